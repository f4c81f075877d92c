package device

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// Errand is what should next be asked of a thermostat's cloud. The zero value is nothing.
type Errand struct {
	Kind ErrandKind
	// Entry is the one to write or remove.
	Entry Entry
	// By is the minute in which it becomes too late to begin, or zero if it should be done at once.
	By protocol.Minute
	// LandBy is the minute from which a removal would free the room with no booking. It is zero for one that is wanted however late.
	LandBy protocol.Minute
}

// ErrandKind says what an errand does.
type ErrandKind uint8

// The kinds of errand.
const (
	Look      ErrandKind = iota + 1 // ask what the thermostat shows, to answer a plan
	LookFirst                       // the same, since a write or a removal needs a fresh view
	Write
	Remove
)

// firstLook is how long after a write the thermostat is first asked for it, and the least time between two looks.
const firstLook = 15 * protocol.Second

// Next returns what is to be done now. It changes nothing.
func (t *Timed) Next(timer protocol.Millis) Errand {
	errand := t.change(timer)
	switch age := timer - t.view.Asked; {
	case errand.Kind != 0 && (!t.viewed || age > Fresh):
		return Errand{Kind: LookFirst, By: errand.By}
	case errand.Kind != 0:
		return errand
	case !t.viewed && t.Plan() != nil, t.viewed && !t.compared && !t.view.Unsure && len(t.memory.Sight.Holds) > 0 && t.clock.settled() && age >= firstLook:
		return Errand{Kind: Look}
	case t.Writing() != nil && t.clock.settled() && (!t.viewed || t.worthALook(timer)):
		return Errand{Kind: Look}
	}
	return Errand{}
}

// change returns the write or the removal that the last view calls for.
func (t *Timed) change(timer protocol.Millis) Errand {
	earliest, latest := t.clock.bounds(timer)
	now, plan := latest.Minute(), t.Writing()
	newest, _ := t.newest(now)
	mayBegin := plan != nil && t.clock.settled() && followable(plan) && timer < t.offeredUntil && latest < (plan.AdoptBy-protocol.WriteTime).Start()
	asked, _ := t.clock.bounds(t.view.Asked)
	takingBack := plan != nil && newest.Version < t.memory.Writing.FreeIn && asked < plan.AdoptBy.Start() // so the newest may be about to go
	for _, e := range t.view.Entries {
		switch errand := (Errand{Kind: Remove, Entry: e}); {
		case slices.ContainsFunc(t.removals, func(r removal) bool { return r.ref == e.Ref && timer < r.begun+Fresh }):
		case t.view.tooDeep(e.Hold), e.Version <= t.memory.Withdrawn && t.withdrawn(e.Hold), t.undoesDismissal(timer, e):
			return errand
		case !t.clock.settled():
		case !t.view.Unsure && t.stray(e, now):
			return errand
		case !t.view.Unsure && !takingBack && e.Version < newest.Version && !e.Keeps(newest.Hold, now):
			if plan != nil && (t.crowdedBy != newest.Version || earliest < t.crowdedSince.Add(overlap)) {
				continue
			}
			errand.By = min(e.Hold.Until, newest.Hold.Until) - protocol.EarlyRise - protocol.WriteTime
			return errand
		case mayBegin && !plan.Hold.Any() && e.Version < plan.Version:
			// A release has hours to be adopted, and must not take them.
			if errand.By = min(plan.AdoptBy, max(e.Hold.From, now)) - protocol.WriteTime; plan.AdoptBy < e.Hold.Until {
				errand.LandBy = plan.AdoptBy
			}
			return errand
		}
	}
	if !mayBegin || !plan.Hold.Any() || t.memory.Writing.Shown || t.has(plan, now) || t.repeats(plan, now) && t.viewed && len(t.view.Entries) == 0 ||
		earliest < t.memory.Writing.OpenUntil || t.withdrawn(plan.Hold) || t.view.tooDeep(plan.Hold) || plan.Hold.Until-protocol.EarlyRise <= now {
		return Errand{}
	}
	if t.view.Unsure || t.missing() || t.viewed && len(t.view.Entries) == 0 && plan.Hold.From <= now {
		return Errand{} // a hold that has begun is only ever moved, so a room that is free stays free
	}
	// The view must have been judged, which needs the time, and must show what became of any earlier write.
	if !t.compared && len(t.memory.Sight.Holds) > 0 || asked < t.memory.Writing.OpenUntil {
		return Errand{Kind: LookFirst, By: plan.AdoptBy - protocol.WriteTime}
	}
	return Errand{Kind: Write, Entry: Entry{Version: plan.Version, Hold: plan.Hold.Sets()}, By: plan.AdoptBy - protocol.WriteTime}
}

// withdrawn reports whether a hold would begin before an override ends.
func (t *Timed) withdrawn(h protocol.Hold) bool {
	return t.overridden() && h.From < t.memory.OverrideUntil
}

// worthALook reports whether another view could bring the plan that is being written nearer to an answer.
func (t *Timed) worthALook(timer protocol.Millis) bool {
	now, _ := t.clock.bounds(timer)
	age, open, removed := timer-t.view.Asked, t.memory.Writing.OpenUntil, settleTime
	if n := len(t.removals); n > 0 {
		removed = timer - t.removals[n-1].begun
	}
	switch {
	case !t.looked:
		return true
	case t.crowdedBy != 0 && now < t.crowdedSince.Add(overlap):
		return false
	case now < open: // each wait is as long as the write had then been under way
		return age >= max(firstLook, (writeTime-open.Sub(now))/2)
	case removed < settleTime && len(t.view.Entries) > 0 && (!t.Writing().Hold.Any() || t.due == 0):
		return age >= max(firstLook, removed/2)
	}
	return age >= firstLook && now >= t.due
}

// Begin must come before a write or a removal is sent, and reports whether it may be.
func (t *Timed) Begin(timer protocol.Millis, e Errand) bool {
	if e.Kind == Remove {
		t.removals = append(slices.DeleteFunc(t.removals, func(r removal) bool { return timer >= r.begun+Fresh }), removal{e.Entry.Ref, timer})
		t.ruleOutMissed(timer, e.Entry)
		t.leave(timer, e.Entry)
		return true
	}
	_, latest := t.clock.bounds(timer)
	next := t.memory
	next.Writing.OpenUntil, next.Writing.Writes = latest.Add(writeTime), next.Writing.Writes+1
	return t.commit(timer, &next)
}

// ruleOutMissed notes that the plan which is being written takes back the only entry, and comes straight after it.
// No plan that was missed can then have had a later hold, so the answer need not wait out that one's restart.
// An entry that is unsure shows only the latest end that the thermostat may have.
func (t *Timed) ruleOutMissed(timer protocol.Millis, e Entry) {
	next := t.memory
	if w := &next.Writing; w.Missed && !w.Plan.Hold.Any() && w.Plan.Version == e.Version+1 && len(t.view.Entries) == 1 && !t.view.Unsure {
		w.Missed, w.FirstEnd, w.LastEnd = false, min(cmp.Or(w.FirstEnd, e.Hold.Until), e.Hold.Until), max(w.LastEnd, e.Hold.Until)
		t.commit(timer, &next)
	}
}

// Accepted says that the cloud has answered a write with success. That does not show that the thermostat has it.
func (t *Timed) Accepted(timer protocol.Millis, e Errand) {
	if next := t.memory; e.Kind == Write && t.Writing() != nil && t.Writing().Version == e.Entry.Version {
		next.Writing.AcceptedAt = t.clock.now(timer)
		t.commit(timer, &next)
	}
}

// Unsent says that the cloud has surely done nothing with an errand that was begun, so that it may be tried again at once.
func (t *Timed) Unsent(timer protocol.Millis, e Errand) {
	if next := t.memory; e.Kind == Remove {
		t.removals = slices.DeleteFunc(t.removals, func(r removal) bool { return r.ref == e.Entry.Ref })
	} else if next.Writing.OpenUntil != 0 {
		next.Writing.OpenUntil, next.Writing.Writes = 0, max(next.Writing.Writes-1, 0)
		t.commit(timer, &next)
	}
}
