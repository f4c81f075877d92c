package account_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

const (
	begins  protocol.Minute = 30_000_000
	restart protocol.Minute = 30
)

// rig is a dispatcher, a cloud, its thermostats and some bridges, in virtual time.
type rig struct {
	*testing.T
	dice *rand.Rand
	now  protocol.Instant
	step protocol.Millis
	// maker is nil unless a real driver speaks to the cloud.
	maker   maker
	later   timed.Queue[func()]
	limits  account.Limits
	homes   []*home
	bridges []*bridge
	// The cloud takes up to delay to pass a write on. It loses so many of them, and so many of its answers, in a hundred.
	delay            protocol.Millis
	losses, failures int
	downUntil        protocol.Instant
	allowance        int
	// timeless says that the dispatcher does not know the time.
	timeless bool
	// refuse, if not nil, may fail a request.
	refuse            func(*account.Request) account.Reply
	requests          []protocol.Instant
	refs, throttlings int
}

// home is a thermostat, and the dispatcher's account of it.
type home struct {
	entries   []device.Entry
	readings  []device.Reading
	setpoint  protocol.CentiC
	revision  int
	offline   bool
	onlineAt  protocol.Instant
	fault     protocol.Fault
	poisons   bool
	keepsHold bool // its cloud fails every removal
	wasHeld   bool
	dismissed protocol.Minute
	story     []string
	// removedAt has when a removal of each hold was last sent, and seenAt is when a driver last saw any.
	seenAt    protocol.Instant
	removedAt map[protocol.Version]protocol.Instant

	// plans are those that are charged.
	plans                  []*protocol.Plan
	issued, held, declined protocol.Version
	overriddenUntil        protocol.Minute
	report                 protocol.Report
	heardAt                protocol.Instant
	recorded               uint32
	// overrides counts those in the record, and dismissals the holds that its resident has ended.
	overrides, dismissals int
	// risingUntil is when the restart ends that began at rose.
	rose, risingUntil protocol.Minute
}

type bridge struct {
	*account.Account
	stores []device.RAMStore
	// copied says that the stores are empty or a copy.
	copied      bool
	driver      driver.Driver
	pace        account.Pace
	runs        []device.Run
	booted      protocol.Instant
	deadUntil   protocol.Instant
	cutOffUntil protocol.Instant
}

func newRig(t *testing.T, seed uint64, homes, bridges int) *rig {
	r := &rig{T: t, dice: rand.New(rand.NewPCG(seed, 77)), now: begins.Start(), step: protocol.Second, delay: protocol.Second}
	r.limits = account.Limits{PerMinute: 60, AtOnce: 2, Batch: 25, SurveyEvery: 3 * protocol.OneMinute}
	for range homes {
		r.homes = append(r.homes, &home{setpoint: 2000, removedAt: map[protocol.Version]protocol.Instant{}})
	}
	for range bridges {
		r.bridges = append(r.bridges, &bridge{stores: make([]device.RAMStore, homes), copied: true})
	}
	return r
}

func minutes(n int) protocol.Millis { return protocol.Millis(n) * protocol.OneMinute }

func (r *rig) within(d protocol.Millis) protocol.Instant {
	return r.now.Add(1 + protocol.Millis(r.dice.Int64N(int64(d))))
}

func (r *rig) chance(percent int) bool { return r.dice.IntN(100) < percent }

func (r *rig) boot(b *bridge) {
	said := make([][2]protocol.Version, len(b.stores))
	config := account.Config{Limits: r.limits, Pace: b.pace, Runs: b.runs, Epoch: r.now, Send: func(member int, report *protocol.Report, _ bool) {
		if answer := [2]protocol.Version{report.Held, report.Declined}; answer != said[member] {
			said[member] = answer
			r.tell(r.homes[member], "bridge %d holds %d and declines %d", slices.Index(r.bridges, b), report.Held, report.Declined)
		}
		if r.now >= b.cutOffUntil {
			r.hear(member, report)
		}
	}}
	for i := range b.stores {
		config.Members = append(config.Members, account.Member{Device: strconv.Itoa(i), Store: &b.stores[i], Memory: b.stores[i].Memory, Copied: b.copied})
	}
	if b.Account, b.booted = account.New(config), r.now; r.maker != nil {
		b.driver = r.maker.open(b)
	}
	b.copied = false
}

// wipe loses a bridge's stores.
func (b *bridge) wipe() {
	clear(b.stores)
	b.copied = true
}

// run lets time pass, and calls each at every step.
func (r *rig) run(d protocol.Millis, each ...func()) {
	for end := r.now.Add(d); r.now < end && !r.Failed(); r.now = r.now.Add(r.step) {
		for r.later.Next() <= r.now {
			r.later.Take()()
		}
		for _, b := range r.bridges {
			if b.Account == nil && r.now >= b.deadUntil {
				r.boot(b)
			}
			if a := b.Account; a != nil {
				a.Tick(r.now.Sub(b.booted))
				if runs, changed := a.Runs(r.now.Sub(b.booted)); changed {
					b.runs = runs
				}
				for request := a.Next(r.now.Sub(b.booted)); request != nil; request = a.Next(r.now.Sub(b.booted)) {
					if e := request.Errand; e.Kind > device.LookFirst {
						r.tell(r.homes[request.Members[0]], "bridge %d writes (%t) or removes %d", slices.Index(r.bridges, b), e.Kind == device.Write, e.Entry.Version)
						if e.Kind == device.Remove {
							r.homes[request.Members[0]].removedAt[e.Entry.Version] = r.now
						}
					}
					reply := r.serve(b, request)
					r.later.Add(r.now.Add(r.step), func() {
						if b.Account == a {
							a.Finish(r.now.Sub(b.booted), request, reply)
						}
					})
				}
			}
		}
		if r.maker != nil {
			r.maker.live()
		}
		for i, h := range r.homes {
			r.audit(i, h)
		}
		for _, do := range each {
			do()
		}
	}
}

// serve is the cloud.
func (r *rig) serve(b *bridge, request *account.Request) (reply account.Reply) {
	if r.maker != nil {
		reply, _ = driver.Ask(r.Context(), b.driver, request) // the reply has the fault
		for i, shown := range reply.Shown {
			if shown.View != nil && len(shown.View.Entries) > 0 {
				r.homes[request.Members[i]].seenAt = r.now
			}
		}
		return reply
	}
	r.requests = append(slices.DeleteFunc(r.requests, func(at protocol.Instant) bool { return r.now.Sub(at) >= protocol.OneMinute }), r.now)
	if most := int(r.limits.PerMinute) * len(r.bridges); len(r.requests) > most+2*len(r.bridges) {
		r.Errorf("%d requests came in a minute", len(r.requests))
	}
	if r.refuse != nil {
		if reply := r.refuse(request); reply.Fault != 0 {
			return reply
		}
	}
	switch {
	case r.allowance > 0 && len(r.requests) > r.allowance:
		r.throttlings++
		return account.Reply{Fault: protocol.FaultCloudThrottles, Unsent: true}
	case r.now < r.downUntil:
		return account.Reply{Fault: protocol.FaultCloudDown}
	case slices.ContainsFunc(request.Members, func(i int) bool { return r.homes[i].poisons }):
		return account.Reply{Fault: protocol.FaultCloudGarbled}
	case request.Surveys():
		for _, h := range r.homes {
			reply.Shown = append(reply.Shown, account.Shown{Online: !h.offline, Revision: strconv.Itoa(h.revision)})
		}
	case request.Errand.Kind == device.Look:
		for _, i := range request.Members {
			h := r.homes[i]
			view := &device.View{At: r.now, Online: r.now.Sub(h.onlineAt), Adds: true, Entries: slices.Clone(h.entries), Setpoint: h.setpoint}
			reply.Shown = append(reply.Shown, account.Shown{Fault: h.fault, Online: !h.offline, View: view, Readings: h.readings})
		}
	case request.Errand.Kind == device.Remove && r.homes[request.Members[0]].keepsHold:
		return account.Reply{Fault: protocol.FaultCloudDown}
	case !r.chance(r.losses):
		r.pass(r.homes[request.Members[0]], request.Errand)
	}
	if r.chance(r.failures) {
		return account.Reply{Fault: protocol.FaultCloudDown}
	}
	return reply
}

// pass takes a change to a thermostat. It is lost if that is out of touch.
func (r *rig) pass(h *home, errand device.Errand) {
	r.later.Add(r.within(r.delay), func() {
		if h.offline {
			return
		}
		defer r.tell(h, "a change lands")
		if h.revision++; errand.Kind == device.Remove {
			h.entries = slices.DeleteFunc(h.entries, func(e device.Entry) bool { return e.Ref == errand.Entry.Ref })
			return
		}
		r.refs++
		errand.Entry.Ref = strconv.Itoa(r.refs)
		h.entries = append(h.entries, errand.Entry)
	})
}

// hear is the dispatcher, which frees a plan by the ledger's rules.
func (r *rig) hear(member int, report *protocol.Report) {
	h := r.homes[member]
	h.report = *report
	known := report.Held == h.held || len(h.plans) == 0 || report.Held < h.plans[0].Version || slices.ContainsFunc(h.plans, func(p *protocol.Plan) bool { return p.Version == report.Held })
	if report.Held >= h.held && known {
		h.held, h.declined = report.Held, max(h.declined, report.Declined)
		h.plans = slices.DeleteFunc(h.plans, func(p *protocol.Plan) bool {
			return p.Version < h.held || p.Version > h.held && p.Version <= report.Declined
		})
	}
	d := protocol.Downlink{TimeEcho: report.AskTime}
	for _, note := range report.Notes {
		if note.Number > h.recorded && note.Kind == protocol.NoteOverride {
			h.overriddenUntil, h.overrides = max(h.overriddenUntil, note.Until), h.overrides+1
			r.tell(h, "an override until %d is recorded", note.Until-begins)
		}
		h.recorded = max(h.recorded, note.Number)
		d.Recorded = h.recorded
	}
	if report.AskTime != 0 && !r.timeless {
		d.Time = r.now
	}
	if d.Time != 0 || report.Held < h.held {
		d.Acknowledged = protocol.Acknowledged{Version: h.held, Issued: h.issued, Recorded: h.recorded, OverriddenUntil: h.overriddenUntil, HeardAt: h.heardAt}
		for _, p := range h.plans {
			d.Acknowledged.Charge(p, r.now.Minute())
		}
	}
	h.heardAt = r.now
	if plan := h.offered(); plan != nil && max(report.Held, report.Declined) < plan.Version {
		d.Plan = plan
	}
	if d != (protocol.Downlink{}) {
		r.send(member, d)
	}
}

func (h *home) offered() *protocol.Plan {
	if n := len(h.plans); n > 0 && h.plans[n-1].Version > h.held {
		return h.plans[n-1]
	}
	return nil
}

func (r *rig) send(member int, d protocol.Downlink) {
	for _, b := range r.bridges {
		r.later.Add(r.now, func() {
			if b.Account != nil && r.now >= b.cutOffUntil {
				b.Receive(r.now.Sub(b.booted), member, d)
				driver.Overhear(b.driver, member, &d)
			}
		})
	}
}

// issue books a hold, or none. Like the ledger's, the plan must be adopted before it differs from any that the thermostat may have.
func (r *rig) issue(member int, hold protocol.Hold) *protocol.Plan {
	h, now := r.homes[member], r.now.Minute()
	plan := &protocol.Plan{Version: h.issued + 1, AdoptBy: now + 600, Hold: hold}
	if hold.Any() {
		plan.CutEnd, plan.Caps = hold.From+1, hold.Caps(3000, hold.Until+restart)
	}
	others := slices.Clone(h.plans)
	if len(others) == 0 || others[0].Version != h.held {
		others = append(others, new(protocol.Plan))
	}
	for _, other := range others {
		if m, differ := plan.Caps.FirstDifference(other.Caps, now); differ {
			plan.AdoptBy = min(plan.AdoptBy, m)
		}
	}
	if plan.AdoptBy <= now {
		return nil
	}
	h.issued, h.plans = plan.Version, append(h.plans, plan)
	r.tell(h, "plan %d is issued", plan.Version)
	r.send(member, protocol.Downlink{Plan: plan})
	return plan
}

func (r *rig) holdIn(from, until protocol.Minute) protocol.Hold {
	return protocol.Hold{From: r.now.Minute() + from, Until: r.now.Minute() + until, Offset: 150}
}

// audit sets what a thermostat does against what is charged: it is held only under a plan, and each restart is booked for as long as it lasts.
func (r *rig) audit(member int, h *home) {
	now := r.now.Minute()
	for len(h.plans) > 0 && max(h.plans[0].End(), h.plans[0].AdoptBy) <= now { // as the ledger forgets them
		h.plans = h.plans[1:]
	}
	if n := len(h.entries); n > 0 {
		h.entries = slices.DeleteFunc(h.entries, func(e device.Entry) bool { return e.Hold.Until <= now })
		h.revision += n - len(h.entries)
	}
	held := slices.ContainsFunc(h.entries, func(e device.Entry) bool { return e.Hold.At(now) != 0 })
	if h.wasHeld && !held {
		h.rose, h.risingUntil = now, now+restart
	}
	if h.wasHeld = held; !held && now >= h.risingUntil || now < max(h.dismissed, h.overriddenUntil)+restart {
		return
	}
	first, last, covered := protocol.Minute(1<<30), protocol.Minute(0), false
	for _, p := range h.plans {
		if p.Hold.Any() {
			first, last, covered = min(first, p.Hold.Until-protocol.EarlyRise), max(last, p.End()), covered || p.Hold.At(now) != 0
		}
	}
	if held && !covered || !held && (h.rose < first || now >= last) {
		r.Fatalf("minute %d: home %d is held (%t) or restarting (since %d) with no booking:\n%s", now-begins, member, held, h.rose-begins, strings.Join(h.story, "\n"))
	}
}

// tell keeps the last things that happened to a home, to explain a failure.
func (r *rig) tell(h *home, format string, args ...any) {
	const kept = 24
	h.story = append(h.story[max(0, len(h.story)-kept):], fmt.Sprintf("%.1f: %s; %s", r.now.Sub(begins.Start()).Seconds()/60, fmt.Sprintf(format, args...), h))
}

func (h *home) String() string {
	text := fmt.Sprintf("held %d, declined %d, issued %d; it stores", h.held, h.declined, h.issued)
	for _, e := range h.entries {
		text += fmt.Sprintf(" %d:%d-%d", e.Version, e.Hold.From-begins, e.Hold.Until-begins)
	}
	text += "; charged are"
	for _, p := range h.plans {
		text += fmt.Sprintf(" %d:%d-%d by %d", p.Version, max(p.Hold.From-begins, 0), max(p.Hold.Until-begins, 0), p.AdoptBy-begins)
	}
	return text
}
