package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// trial drives a ledger with a random history, in which plans and forecasts are as careless as they come.
// Either its twin or the judge looks on.
type trial struct {
	*testing.T
	random    *rand.Rand
	now       protocol.Minute
	ledger    ledger.Ledger
	keeper    ledger.Bookkeeper
	twin      twin
	committed protocol.Schedule
	judge     *judge.Judge
	accepted  int
	refused   map[ledger.Bound]int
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
	if a.Nameplate.Kind.Supplies() && newest != nil {
		p.Discharge = newest.Discharge
	} else if a.Nameplate.Kind.Supplies() && len(p.Caps) > 0 {
		p.Discharge = p.Discharge.Then(p.Caps[0].From, 2000).Then(p.Caps[0].From+1+r.minutes(90), protocol.Free)
	}
	p.CutEnd = r.now + r.minutes(30)
	if p.Restart = ledger.FirstTurn(p, p.CutEnd); newest != nil && r.random.IntN(2) == 0 {
		p.Restart = min(p.Restart, newest.Restart)
	}
	p.Restart = min(p.Restart, p.End())
	p.AdoptBy = min(a.AdoptBy(p, r.now), r.now+30)
	return p
}

func (r *trial) book() {
	b := ledger.Booking{Headroom: ledger.Headroom{Limit: 6000 + protocol.Watts(r.random.IntN(17000)), From: r.now - r.minutes(15)}}
	other := protocol.Watts(r.random.IntN(9000) - 6000)
	for range 8 + r.random.IntN(5) {
		b.Headroom.Other = append(b.Headroom.Other, other+protocol.Watts(r.random.IntN(3000)))
		b.Headroom.Reserve = append(b.Headroom.Reserve, protocol.Watts(r.random.IntN(1000)))
	}
	for i := range r.ledger.Accounts {
		b.Normal = append(b.Normal, protocol.Watts(r.random.IntN(3500)))
		if a := &r.ledger.Accounts[i]; r.random.IntN(3) == 0 {
			if p := r.plan(a); a.Admits(p, r.now) == nil {
				b.Grants = append(b.Grants, ledger.Grant{Account: i, Plan: p})
			}
		}
	}
	var want ledger.Bound
	if r.judge == nil {
		r.tryOneByOne(b)
		want = r.twin.breaks(&b, r.now)
	}
	reserved, unchanged := r.judge == nil && r.random.IntN(5) == 0, wire.Append(nil, &r.ledger)
	committed, err := r.keeper.Book(&r.ledger, &b, r.now, reserved)
	var broken ledger.Bound
	if full, ok := errors.AsType[*ledger.OverbookedError](err); ok {
		broken = full.Bound
	}
	if r.judge == nil && broken != want {
		r.Fatalf("Book gave %v, but the twin finds bound %d broken", err, want)
	}
	if err != nil {
		if r.refused[broken]++; !slices.Equal(unchanged, wire.Append(nil, &r.ledger)) {
			r.Fatal("a refused booking changed the ledger")
		}
		return
	}
	r.twin.passed = r.twin.passedPeak(r.now)
	r.accepted, r.committed, r.twin.headroom = r.accepted+len(b.Grants), committed, b.Headroom
	for i, d := range r.twin.devices {
		d.settle(r.now)
		d.normal = b.Normal[i]
	}
	for _, g := range b.Grants {
		d := r.twin.devices[g.Account]
		d.plans, d.reserved = append(d.plans, g.Plan), reserved
	}
	r.publish(&b)
}

// publish tells the judge of a booking, and sends its plans.
func (r *trial) publish(b *ledger.Booking) {
	figures := &judge.Figures{Minute: r.now, Limit: b.Headroom.Limit, OtherFrom: b.Headroom.From, Other: b.Headroom.Other}
	for i, a := range r.ledger.Accounts {
		n := a.Nameplate
		figures.Devices = append(figures.Devices, judge.DeviceFigures{
			Device: strconv.Itoa(i), Rated: n.Rated, Strips: n.Strips, Battery: n.Kind.Supplies(), Usable: n.Usable,
			Normal: b.Normal[i], Owed: protocol.WattHours(a.Owed/60 + 1), Held: a.Held, Issued: a.Issued,
			Booked: slices.ContainsFunc(b.Grants, func(g ledger.Grant) bool { return g.Account == i }),
		})
	}
	r.tell(0, judge.Entry{Kind: judge.Headroom, Schedule: r.committed, Figures: figures})
	for _, g := range b.Grants {
		r.tell(g.Account, judge.Entry{Kind: judge.Sent, Plan: g.Plan})
	}
}

func (r *trial) tell(account int, e judge.Entry) {
	if r.judge != nil {
		e.At, e.Transformer, e.Device = r.now.Start(), "street", strconv.Itoa(account)
		r.judge.Add(e)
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
		if _, fits := draft.Try(g.Account, g.Plan); fits != (r.twin.breaks(&with, r.now) == 0) {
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
	for i := range span {
		m := r.now + i
		if draft.Granted[i] != want.granted[i] || draft.Allowance(m) != want.allowance[i] || draft.Wanted(m) != want.wanted[i] {
			r.Fatalf("minute %d: granted, allowance and wanted are %d, %d, %d; the twin has %d, %d, %d", m,
				draft.Granted[i], draft.Allowance(m), draft.Wanted(m), want.granted[i], want.allowance[i], want.wanted[i])
		}
		if spare := want.ceiling[i] - want.total[i]; draft.Spare[i] != spare {
			r.Fatalf("minute %d: %d W are spare, and the twin has %d", m, draft.Spare[i], spare)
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
		a.Issue()
		d.reserved = false
	case choice < 11 && len(d.plans) > 0:
		r.receive(i, d.plans[len(d.plans)-1-r.random.IntN(min(2, len(d.plans)))])
	case choice < 18 && len(d.sent) > 0:
		report := d.sent[len(d.sent)-1-r.random.IntN(min(3, len(d.sent)))]
		if a.Acknowledge(report.held, report.declined, r.now) {
			d.settle(r.now)
		}
		d.heard = append(d.heard, report)
	default:
		r.now += r.minutes(6)
		a.Expire(r.now)
		d.expire(r.now)
	}
}

func (r *trial) receive(account int, p *protocol.Plan) {
	d := r.twin.devices[account]
	switch {
	case p.Version <= max(d.held, d.declined):
	case r.now < p.AdoptBy:
		d.held = p.Version
		r.tell(account, judge.Entry{Kind: judge.Stored, Version: p.Version})
		r.tell(account, judge.Entry{Kind: judge.Acknowledged, Version: p.Version})
	default:
		d.declined = p.Version
		r.tell(account, judge.Entry{Kind: judge.Declined, Version: p.Version})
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
	for i := range span {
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

func newTrial(t *testing.T, seed uint64, refused map[ledger.Bound]int) *trial {
	r := &trial{T: t, random: rand.New(rand.NewPCG(seed, 1)), now: 30_000_000, refused: refused}
	for slot, nameplate := range []ledger.Nameplate{
		{Rated: 3000}, {Rated: 3000}, {Rated: 3000}, {Rated: 500},
		{Rated: 3000, Strips: 3000 * protocol.Watts(seed%2)}, {Rated: 4000, Kind: grid.Battery, Usable: 2000},
	} {
		r.ledger.Accounts = append(r.ledger.Accounts, ledger.Account{Slot: grid.Slot(slot), Nameplate: nameplate})
		r.twin.devices = append(r.twin.devices, &twinDevice{Nameplate: nameplate})
	}
	return r
}

func requireBothAnswers(t *testing.T, accepted int, refused map[ledger.Bound]int) {
	t.Logf("%d plans accepted; bookings refused by each bound: %v", accepted, refused)
	if accepted < 1000 || min(refused[ledger.Turns], refused[ledger.Total], refused[ledger.Driven]) < 25 {
		t.Error("the trials no longer test both answers")
	}
}

func TestLedgerAgreesWithNaiveTwin(t *testing.T) {
	short.Skip(t)
	accepted, refused := 0, map[ledger.Bound]int{}
	for seed := range uint64(120) {
		r := newTrial(t, seed, refused)
		for range 250 {
			if r.step(); r.random.IntN(4) == 0 {
				r.check()
			}
		}
		accepted += r.accepted
	}
	requireBothAnswers(t, accepted, refused)
}

func TestJudgeAcceptsAllThatTheLedgerDoes(t *testing.T) {
	short.Skip(t)
	accepted, refused := 0, map[ledger.Bound]int{}
	for seed := range uint64(300) {
		r := newTrial(t, seed, refused)
		r.judge = judge.NewJudge(nil)
		for range 600 {
			r.step()
		}
		if tally, _ := r.judge.Finish(); tally.Violations != (judge.Violations{}) {
			t.Fatalf("seed %d: %v", seed, tally.Findings)
		}
		accepted += r.accepted
	}
	requireBothAnswers(t, accepted, refused)
}
