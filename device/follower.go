// Package device follows dispatch plans on a thermostat, heat pump, battery, water heater or car charger.
//
// The logic has no clock, network or goroutine of its own. Its host:
//
//   - starts a Heater, Battery, Tank or Charger with what its Store last saved;
//   - calls Step at least once every Boot.Tick, and drives the equipment as told;
//   - passes each downlink to Receive, and sends a report at once if that says so;
//   - calls FillReport every ten seconds, adds its measurements, and sends the result;
//   - calls Override when a resident asks for normal service.
//
// Every call takes the reading of a timer that never runs backwards within one
// boot. Nothing here depends on being connected, so losing contact changes nothing.
// Nor does it depend on the Store: if that fails the device goes on heating, and says so in its reports.
// Values are not safe for concurrent use.
package device

import (
	"cmp"
	"fmt"

	"northmere.example/rebound/protocol"
)

// Boot is what a device knows when it starts.
type Boot struct {
	Timer protocol.Millis
	// Tick is the longest time between calls of Step. The device stops that much earlier.
	Tick   protocol.Millis
	Store  Store
	Memory Memory // as last saved; zero on a new device
	// Clock is the real-time clock, or zero if it was lost. ClockError bounds its error.
	Clock      protocol.Instant
	ClockError protocol.Millis
	// DriftPPM bounds the timer's error, if that can be more than 125 parts in a million.
	DriftPPM int
	// PowerLost, if not zero, is when the mains failed before this start.
	PowerLost protocol.Instant
	// PowerBackFor is how long the mains has been back, on a host that is slow to start. Again says that an earlier start has told of that power cut.
	PowerBackFor protocol.Millis
	Again        bool
	// Without lists the abilities that the device is neither to use nor to declare, as where its equipment cannot honour them.
	Without protocol.Abilities
}

// Follower is the part that every kind of device shares: which plan it holds,
// what time it is, and what it has yet to tell the dispatcher.
type Follower struct {
	clock        clock
	tick         protocol.Millis
	runNeeds     protocol.Millis // the longest that its compressor takes to rest and then run, or zero
	caps         cursor
	terms        terms // of memory.Plan, if that is not nil
	mode         protocol.Mode
	unsaved      bool // memory is ahead of the store
	askedForPlan bool // the next report carries it
	pickup       pickup
	after        afterPickup
	reports      uint32
	abilities    protocol.Abilities
	memory       Memory
	store        Store
	offered      *protocol.Plan // arrived before the dispatcher confirmed the time
	undated      []undatedNote
	fallback     protocol.Millis // the timer when memory.Clockless was last advanced
	savedNote    uint32          // the newest note in the store
	fullUntil    protocol.Millis // the timer until which the store is taken to have no room for a plan, or zero
	run          lockedRun
	leastTurn    protocol.Watts // zero unless it declares RunsStrips
	unread       *Boot          // kept until the store can be read
}

func newFollower(boot Boot) (Follower, error) {
	if boot.Tick <= 0 || boot.Store == nil {
		return Follower{}, fmt.Errorf("device: Boot needs a Store and a positive Tick")
	}
	f := Follower{clock: newClock(boot), tick: boot.Tick, memory: boot.Memory.clone(), store: boot.Store, fallback: boot.Timer, abilities: (protocol.Episodes | protocol.PicksUp) &^ boot.Without}
	if f.terms, f.savedNote = f.termsOf(f.memory.Plan), f.memory.LastNote; f.memory.Unread {
		f.unread = new(boot)
	}
	f.memory.Boots++
	f.beginPickup(boot)
	f.resumeTurns(boot)
	if boot.PowerLost != 0 && !boot.Again && len(f.memory.Notes) < maxPowerCutNotes {
		f.note(boot.Timer-boot.PowerBackFor, protocol.Note{Kind: protocol.NotePowerCut, At: boot.PowerLost})
	}
	f.save()
	return f, nil
}

// Held returns the highest version that the device has stored.
func (f *Follower) Held() protocol.Version { return f.memory.Held }

// Plan returns the plan that the device follows, or nil if it has none or that has ended.
func (f *Follower) Plan() *protocol.Plan {
	if f.memory.Passed >= f.terms.end {
		return nil
	}
	return f.memory.Plan
}

// Fault says whether the device's storage has failed. Every report tells the dispatcher.
func (f *Follower) Fault() protocol.Fault {
	switch {
	case f.memory.Lost:
		return protocol.FaultMemoryLost
	case f.unsaved, f.fullUntil != 0:
		return protocol.FaultCannotSave
	}
	return 0
}

// overridden reports whether an override had yet to end when the time was last known.
func (f *Follower) overridden() bool { return f.memory.OverrideUntil > f.memory.Passed }

// Now returns the device's best guess at the time, or zero if it has no clock.
func (f *Follower) Now(timer protocol.Millis) protocol.Instant { return f.clock.now(timer) }

// Mode returns what governed the last Step.
func (f *Follower) Mode() protocol.Mode { return f.mode }

// Receive takes a downlink, whose plan must be valid, as DecodeDownlink ensures.
// It reports whether to send a report now rather than at the usual time.
func (f *Follower) Receive(timer protocol.Millis, d *protocol.Downlink) (reportNow bool) {
	if d.Time != 0 && f.clock.answer(timer, f.memory.Boots, d.TimeEcho, d.Time) {
		f.dateNotes(timer)
		f.rememberDoubt(timer)
		f.passTime(timer)
	} else if d.Time == 0 && d.TimeEcho != 0 && askedInBoot(d.TimeEcho, f.memory.Boots) {
		f.undated = nil // the dispatcher cannot tell the time either, and a note with none beats no note
	}
	f.forgetNotes(d.Recorded)
	if p := d.Plan; p != nil && !f.memory.Lost {
		newest := max(f.memory.Held, f.memory.Declined)
		if p.Version <= newest {
			reportNow = p.Version == newest // a repeat means that the acknowledgement was lost
		} else if f.offered == nil || p.Version > f.offered.Version {
			f.offered = p
			reportNow = f.clock.hurry()
		}
	}
	if f.offered != nil && f.clock.settled() {
		reportNow = f.decide(timer) || reportNow
	}
	if d.AskPlan && f.memory.Held != 0 {
		f.askedForPlan, reportNow = true, true
	}
	return reportNow
}

// rememberDoubt stores how wrong the real-time clock has proved to be. After a
// reboot the plan runs on that clock until the dispatcher answers, which may be never.
func (f *Follower) rememberDoubt(timer protocol.Millis) {
	if f.clock.realTime == 0 {
		return
	}
	// Small changes are not worth a write: the claimed error is added at boot, and covers them.
	if doubt, stored := f.clock.doubt(timer), f.memory.ClockDoubt; doubt > stored+f.clock.claimedError/2 || doubt < stored/2 {
		f.memory.ClockDoubt = doubt
		f.save()
	}
}

// decide adopts or declines the offered plan. Either takes effect only once it
// is durable, since the dispatcher frees headroom on hearing of it.
func (f *Follower) decide(timer protocol.Millis) bool {
	plan, next := f.offered, f.memory
	f.offered = nil
	if _, latest := f.clock.bounds(timer); latest.Minute() < plan.AdoptBy && !f.spoilsOverride(timer, plan) && !f.cutsRun(timer, plan) && !f.starves(plan) {
		next.Held, next.Plan = plan.Version, plan
		next.Engaged = next.Engaged && f.Plan() != nil
	} else {
		next.Declined = plan.Version
	}
	if f.store.Save(&next) != nil {
		return f.refuse(timer) // the dispatcher repeats the plan
	}
	if f.unsaved, f.savedNote = false, next.LastNote; next.Held == plan.Version {
		f.fullUntil = 0
	}
	f.memory, f.caps, f.terms = next, cursor{}, f.termsOf(next.Plan)
	return true
}

// spoilsOverride reports whether a plan comes so near the end of an override that it could leave no time for a run, and the
// resident with no heat. It is declined only where that leaves the device free.
func (f *Follower) spoilsOverride(timer protocol.Millis, plan *protocol.Plan) bool {
	_, latest := f.clock.bounds(timer)
	from, through := f.memory.OverrideUntil.Start(), latest.Add(f.runNeeds)
	return f.runNeeds > 0 && latest < from && from <= through && f.terms.end <= f.memory.OverrideUntil && new(cursor).lowest(plan, from, through) != unlimited
}

// Override frees the device at once, until the given minute or the end of its
// plan's episode, whichever is later. Newer plans do not end it, and it ends a pickup. It reports whether
// there was anything to override; if so, send a report now.
func (f *Follower) Override(timer protocol.Millis, until protocol.Minute) bool {
	until = max(until, f.OverrideEnd(timer))
	if until <= max(f.memory.OverrideUntil, f.memory.Passed) {
		return false
	}
	f.memory.OverrideUntil, f.pickup = until, pickup{}
	f.note(timer, protocol.Note{Kind: protocol.NoteOverride, Until: until})
	f.save()
	return true
}

// OverrideEnd returns when an override that began now would end, or zero if there is no plan or pickup. With no clock, that is with the whole plan.
func (f *Follower) OverrideEnd(timer protocol.Millis) protocol.Minute {
	return max(f.episodeEnd(timer), f.pickupEnd(timer))
}

func (f *Follower) episodeEnd(timer protocol.Millis) protocol.Minute {
	plan := f.Plan()
	if plan == nil {
		return 0
	}
	if !f.abilities.Has(protocol.Episodes) || !f.clock.known {
		return plan.End()
	}
	_, latest := f.clock.bounds(timer)
	return plan.OverrideEnd(latest.Minute())
}

// FillReport sets every field of r that is not a measurement. r.Notes is valid until the next call on f.
func (f *Follower) FillReport(timer protocol.Millis, r *protocol.Report) {
	f.reports++
	r.Sequence = uint64(f.memory.Boots)<<32 | uint64(f.reports)
	r.At, r.Uptime = f.clock.now(timer), timer-f.clock.booted
	r.Held, r.Declined, r.Mode, r.Fault = f.memory.Held, f.memory.Declined, f.mode, f.Fault()
	r.AskTime, r.Abilities = f.clock.ask(timer, f.memory.Boots), f.abilities
	r.Notes, r.Plan = f.reportableNotes(), nil
	if f.askedForPlan {
		// One that has ended goes whole too: its pickup may stand by, and nothing else shows how much of a cut was made.
		f.askedForPlan, r.Plan = false, cmp.Or(f.memory.Plan, &protocol.Plan{Version: f.memory.Held, AdoptBy: 1})
	}
}
