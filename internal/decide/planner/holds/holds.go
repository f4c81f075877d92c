// Package holds plans thermostats that take one timed hold, and end it by their own clocks.
//
// A hold gives most at first, and less as the house's walls cool. So holds are started one by one, to keep a cut flat (start.go).
// Each end is a restart, which needs room on the transformer and under the feeder's ceiling (end.go). A hold that has been
// sent is changed only by moving its end (move.go, putoff.go). journal/timed-holds.md has the reasons.
package holds

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Lead is that of a thermostat whose writes never have to wait.
var Lead = protocol.Leeway{}.Lead(0)

// Thermostat is one that takes timed holds.
type Thermostat struct {
	// Account is its position in its transformer's ledger, and Normal its allowance there.
	Account int
	Normal  protocol.Watts
	House   *forecast.Setback
	// Plan is the one that it is expected to follow, or nil.
	Plan *protocol.Plan
	// Terms has the events, the cut's end and the floor that a plan made now would have. For lists all of those events.
	Terms protocol.Plan
	For   []protocol.EventID
	// FreeBy is the minute by which a plan must have ended.
	FreeBy protocol.Minute
	// Leeway says how long after SentAt it could have a new hold, and how long after now a changed one.
	Leeway protocol.Leeway
	SentAt protocol.Minute
	// NotBefore is the first minute in which a hold would show at its home's meter.
	NotBefore protocol.Minute
	// Offset is that of a new hold, or zero if it may have none. Those with a lower Rank are started first.
	Offset protocol.CentiC
	Rank   float32
	// Movable means that it can be sent a plan now. A new hold for one that cannot is only supposed, and will be planned again when it can.
	Movable bool
	// Outdated means that Plan was made for other orders, and Hurried that a cut of its was given up, so that its hold should end as soon as it can.
	Outdated, Hurried bool
	// Misplaced means that its hold was timed for a cut which has moved.
	Misplaced bool
	// Excluded means that its home must be let go, so its hold can grow no longer.
	Excluded bool
	// Answering means that it will soon say which of two holds it has, and is charged for both until then.
	Answering bool
}

// Site is one transformer.
type Site struct {
	Thermostats []Thermostat
	Ledger      *ledger.Ledger
	// Draft is open on Ledger. Plans that are made are tried on it.
	Draft *ledger.Draft
	// Room is the kW that restarts and warming may add to its ledger.
	Room func(protocol.Minute) float32
	// Slack is the kW by which its ledger may fall short before a restart that is booked has lost its room.
	Slack func(protocol.Minute) float32
	// Spare, unless it is nil, is the kW that new holds and moves may add to its simulated load.
	Spare func(protocol.Minute) float32
	// Effect is what its thermostats draw beyond no event. Holds that are made, moved or supposed are added to it.
	Effect *Series

	// Grants are the plans made for it, and Supposed the holds that are not for now, in no order.
	Grants, Supposed []ledger.Grant
	// Full means that some hold was given up for lack of room here.
	Full bool

	room, spare []float32 // by slot
}

// Section is the transformers of a feeder that have such thermostats.
type Section struct {
	Now   protocol.Minute
	Sites []*Site
	// Room is the kW that new holds and moves may add to the feeder's load.
	Room func(protocol.Minute) float32
	// FeederFull means that some hold was given up for lack of room under the ceiling.
	FeederFull bool

	origin      protocol.Minute
	room        []float32 // by slot
	thermostats int
}

// open samples the room until the holds of a cut have been made up for.
func (x *Section) open(cutEnd protocol.Minute) {
	x.origin, x.thermostats = x.Now/Slot*Slot, 0
	slots := x.slotAfter(max(cutEnd, x.Now)+lingerTime) + tailSlots
	x.room = x.sample(x.Room, slots)
	for _, s := range x.Sites {
		s.room, x.thermostats = x.sample(s.Room, slots), x.thermostats+len(s.Thermostats)
		if s.spare = nil; s.Spare != nil {
			s.spare = x.sample(s.Spare, slots)
		}
	}
}

func (x *Section) sample(room func(protocol.Minute) float32, slots int) []float32 {
	series := make([]float32, slots)
	for k := range series {
		from := max(x.minute(k), x.Now)
		series[k] = min(room(from), room((from+x.minute(k+1))/2), room(x.minute(k+1)-1))
	}
	return series
}

func (x *Section) minute(k int) protocol.Minute { return x.origin + protocol.Minute(k)*Slot }

// slotAfter returns the first slot that begins in minute m or later.
func (x *Section) slotAfter(m protocol.Minute) int { return int(max(m-x.origin+Slot-1, 0) / Slot) }

// plan returns the plan for a hold.
func (r *response) plan(from, until, now protocol.Minute, x *rise) *protocol.Plan {
	t := r.thermostat
	plan := t.Terms
	end := until + protocol.Minute(x.restartSlots)*Slot
	if plan.Hold = (protocol.Hold{From: from, Until: until, Offset: r.offset}); x.warming > 0 {
		plan.Hold.Warming, plan.Hold.WarmBy = t.Normal+x.warming, end+protocol.Minute(x.warmingSlots)*Slot
	}
	plan.Events, plan.Caps = slices.Clone(plan.Events), plan.Hold.Caps(x.load, end)
	r.account.FinishHold(&plan, now)
	return &plan
}

// grant tries a plan on the site's ledger, and keeps it if it fits.
func (s *Site) grant(t *Thermostat, plan *protocol.Plan, now protocol.Minute) bool {
	trial := *plan
	if trial.Version = s.Ledger.Accounts[t.Account].Issued + 1; s.Ledger.Accounts[t.Account].Admits(&trial, now) != nil {
		return false
	}
	if _, fits := s.Draft.Try(t.Account, plan); !fits {
		return false
	}
	s.Grants, t.Movable = append(s.Grants, ledger.Grant{Account: t.Account, Plan: plan, For: t.For}), false
	return true
}
