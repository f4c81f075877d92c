package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// twin is the ledger's rule written in the plainest way: it forgets nothing, and counts one minute at a time.
type twin struct {
	devices  []*twinDevice
	headroom ledger.Headroom
}

type twinDevice struct {
	normal   protocol.Watts
	plans    []*protocol.Plan // every one booked and not aborted
	reserved bool
	heard    []answer // committed reports
	// The device itself, and the reports that it has sent.
	answer
	sent []answer
}

type answer struct{ held, declined protocol.Version }

// mayHold returns the plans that no report has ruled out. Nil stands for none.
func (d *twinDevice) mayHold() []*protocol.Plan {
	possible := func(v protocol.Version) bool {
		return !slices.ContainsFunc(d.heard, func(a answer) bool { return v < a.held || v > a.held && v <= a.declined })
	}
	var plans []*protocol.Plan
	if possible(0) {
		plans = append(plans, nil)
	}
	for _, p := range d.plans {
		if possible(p.Version) {
			plans = append(plans, p)
		}
	}
	return plans
}

func charge(plans []*protocol.Plan, normal protocol.Watts, now, m protocol.Minute) (granted, allowance protocol.Watts) {
	var slots []protocol.Minute
	var restartLoad protocol.Watts
	free := false
	for _, p := range plans {
		if p == nil || p.End() <= now {
			free = true
			continue
		}
		free = free || p.Caps.At(m) == protocol.Free
		granted = max(granted, p.Caps.At(m))
		slots, restartLoad = append(slots, p.Restart), max(restartLoad, p.RestartLoad())
	}
	if len(slots) > 0 && slices.Min(slots) != slices.Max(slots) && slices.Min(slots) <= m && m <= slices.Max(slots) {
		granted = max(granted, restartLoad)
	}
	if free {
		allowance = max(0, normal-granted)
	}
	return granted, allowance
}

const span = 200 // minutes that a test looks ahead

type sums struct{ granted, allowance, wanted [span]protocol.Watts }

func (w *twin) sums(b *ledger.Booking, withGrants bool, now protocol.Minute) (s sums) {
	for i, d := range w.devices {
		plans := d.mayHold()
		for _, g := range b.Grants {
			if withGrants && g.Account == i {
				plans = append(plans, g.Plan)
			}
		}
		for m := range protocol.Minute(span) {
			granted, allowance := charge(plans, b.Normal[i], now, now+m)
			s.granted[m] += granted
			s.allowance[m] += allowance
		}
	}
	for m := range protocol.Minute(span) {
		if block := int((now + m - b.Headroom.From) / 15); block < len(b.Headroom.Other) {
			s.wanted[m] = max(0, b.Headroom.Limit-b.Headroom.Other[block]-b.Headroom.Reserve[block]-s.allowance[m])
		}
	}
	return s
}

func (w *twin) accepts(b *ledger.Booking, now protocol.Minute) bool {
	before, after := w.sums(b, false, now), w.sums(b, true, now)
	for m := range span {
		raised := after.granted[m] > before.granted[m] || after.allowance[m] > before.allowance[m]
		if raised && after.granted[m] > after.wanted[m] {
			return false
		}
	}
	return true
}

// trial drives a ledger and its twin with the same random history.
type trial struct {
	*testing.T
	random            *rand.Rand
	now               protocol.Minute
	ledger            ledger.Ledger
	keeper            ledger.Bookkeeper
	twin              twin
	committed         protocol.Schedule
	accepted, refused int
}

func (r *trial) minutes(n int) protocol.Minute { return protocol.Minute(r.random.IntN(n)) }

// plan makes a plan that follows the newest for a few minutes, and then goes its own way.
func (r *trial) plan(a *ledger.Account) *protocol.Plan {
	p, m := &protocol.Plan{Version: a.Issued + 1}, r.now+1+r.minutes(20)
	newest := a.Newest()
	if newest != nil {
		for _, step := range newest.Caps {
			if step.From < m {
				p.Caps = append(p.Caps, step)
			}
		}
	}
	for range r.random.IntN(6) {
		p.Caps = p.Caps.Then(m, []protocol.Watts{0, 0, 500, 3000, 3000, protocol.Free}[r.random.IntN(6)])
		m += 1 + r.minutes(25)
	}
	p.Caps = p.Caps.Then(m, protocol.Free)
	if p.Restart = r.now + r.minutes(30); newest != nil && r.random.IntN(2) == 0 {
		p.Restart = newest.Restart
	}
	p.Restart = min(p.Restart, p.End())
	p.CutEnd, p.AdoptBy = p.Restart, min(a.AdoptBy(p, r.now), r.now+30)
	return p
}

func (r *trial) book() {
	b := ledger.Booking{Headroom: ledger.Headroom{Limit: 9000 + protocol.Watts(r.random.IntN(14000)), From: r.now - r.minutes(15)}}
	for range 8 + r.random.IntN(5) {
		b.Headroom.Other = append(b.Headroom.Other, protocol.Watts(r.random.IntN(3000)-500))
		b.Headroom.Reserve = append(b.Headroom.Reserve, protocol.Watts(r.random.IntN(1000)))
	}
	for i := range r.ledger.Accounts {
		b.Normal = append(b.Normal, protocol.Watts(r.random.IntN(2000)))
		if a := &r.ledger.Accounts[i]; r.random.IntN(3) == 0 {
			if p := r.plan(a); a.Admits(p, r.now) == nil {
				b.Grants = append(b.Grants, ledger.Grant{Account: i, Plan: p})
			}
		}
	}
	r.tryOneByOne(b)
	want, reserved, unchanged := r.twin.accepts(&b, r.now), r.random.IntN(5) == 0, wire.Append(nil, &r.ledger)
	committed, err := r.keeper.Book(&r.ledger, &b, r.now, reserved)
	if (err == nil) != want {
		r.Fatalf("Book gave %v, but the twin accepts: %v", err, want)
	}
	if err != nil {
		if r.refused++; !slices.Equal(unchanged, wire.Append(nil, &r.ledger)) {
			r.Fatal("a refused booking changed the ledger")
		}
		return
	}
	r.accepted, r.committed, r.twin.headroom = r.accepted+len(b.Grants), committed, b.Headroom
	for i, d := range r.twin.devices {
		d.normal = b.Normal[i]
	}
	for _, g := range b.Grants {
		d := r.twin.devices[g.Account]
		d.plans, d.reserved = append(d.plans, g.Plan), reserved
	}
}

// tryOneByOne checks each answer of a draft against the twin's.
func (r *trial) tryOneByOne(b ledger.Booking) {
	var draft ledger.Draft
	draft.Open(&r.ledger, b.Headroom, b.Normal, r.now, r.now+span)
	grants := b.Grants
	b.Grants = nil
	for _, g := range grants {
		with := b
		with.Grants = append(slices.Clone(b.Grants), g)
		if _, fits := draft.Try(g.Account, g.Plan); fits != r.twin.accepts(&with, r.now) {
			r.Fatalf("Try gave %v, and the twin the opposite", fits)
		} else if fits {
			b = with
		}
		if r.random.IntN(4) == 0 && draft.Tried(g.Account) != nil {
			draft.Undo(g.Account)
			b.Grants = b.Grants[:len(b.Grants)-1]
		}
	}
	r.compare(&draft, r.twin.sums(&b, true, r.now))
}

func (r *trial) compare(draft *ledger.Draft, want sums) {
	for i := range protocol.Minute(span) {
		m := r.now + i
		if draft.Granted[i] != want.granted[i] || draft.Allowance(m) != want.allowance[i] || draft.Wanted(m) != want.wanted[i] {
			r.Fatalf("minute %d: granted, allowance and wanted are %d, %d, %d; the twin has %d, %d, %d", m,
				draft.Granted[i], draft.Allowance(m), draft.Wanted(m), want.granted[i], want.allowance[i], want.wanted[i])
		}
	}
}

// step makes one thing happen. Plans and reports are lost, repeated and reordered freely.
func (r *trial) step() {
	i := r.random.IntN(len(r.twin.devices))
	d, a := r.twin.devices[i], &r.ledger.Accounts[i]
	switch choice := r.random.IntN(20); {
	case choice < 3:
		r.book()
	case d.reserved && choice < 6:
		a.Abort()
		d.plans, d.reserved = d.plans[:len(d.plans)-1], false
	case d.reserved:
		a.Release()
		d.reserved = false
	case choice < 11 && len(d.plans) > 0:
		d.receive(d.plans[len(d.plans)-1-r.random.IntN(min(2, len(d.plans)))], r.now)
	case choice < 18 && len(d.sent) > 0:
		report := d.sent[len(d.sent)-1-r.random.IntN(min(3, len(d.sent)))]
		a.Acknowledge(report.held, report.declined)
		d.heard = append(d.heard, report)
	default:
		r.now += r.minutes(6)
		a.Expire(r.now)
	}
}

func (d *twinDevice) receive(p *protocol.Plan, now protocol.Minute) {
	switch {
	case p.Version <= max(d.held, d.declined):
	case now < p.AdoptBy:
		d.held = p.Version
	default:
		d.declined = p.Version
	}
	d.sent = append(d.sent, d.answer)
}

// check compares the sums, and holds them against the plans that the devices really have.
func (r *trial) check() {
	b := ledger.Booking{Headroom: r.twin.headroom}
	for _, d := range r.twin.devices {
		b.Normal = append(b.Normal, d.normal)
	}
	var draft ledger.Draft
	draft.Open(&r.ledger, r.ledger.Headroom, nil, r.now, r.now+span)
	r.compare(&draft, r.twin.sums(&b, false, r.now))
	for i := range protocol.Minute(span) {
		var allowed protocol.Watts
		for _, d := range r.twin.devices {
			if at := slices.IndexFunc(d.plans, func(p *protocol.Plan) bool { return p.Version == d.held }); at >= 0 {
				allowed += max(0, d.plans[at].Caps.At(r.now+i))
			}
		}
		if committed := max(0, r.committed.At(r.now+i)); allowed > draft.Granted[i] || draft.Granted[i] > committed {
			r.Fatalf("minute %d: devices may draw %d W, the ledger grants %d W, and the committed headroom is %d W", r.now+i, allowed, draft.Granted[i], committed)
		}
	}
}

func TestLedgerAgreesWithNaiveTwin(t *testing.T) {
	var accepted, refused int
	for seed := range uint64(120) {
		r := trial{T: t, random: rand.New(rand.NewPCG(seed, 1)), now: 30_000_000}
		for slot := range grid.Slot(6) {
			r.ledger.Accounts = append(r.ledger.Accounts, ledger.Account{Slot: slot})
			r.twin.devices = append(r.twin.devices, new(twinDevice))
		}
		for range 250 {
			r.step()
			r.check()
		}
		accepted, refused = accepted+r.accepted, refused+r.refused
	}
	t.Logf("%d plans accepted, %d bookings refused", accepted, refused)
	if accepted < 1000 || refused < 200 {
		t.Errorf("only %d plans accepted and %d bookings refused: the trials no longer test both answers", accepted, refused)
	}
}
