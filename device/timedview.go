package device

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// Entry is a hold that a thermostat stores.
type Entry struct {
	// Version is that of the plan which it was written for.
	Version protocol.Version
	Hold    protocol.Hold
	// Ref is the maker's name for it.
	Ref string
}

// Keeps reports whether an entry is a hold, from a minute on. A thermostat may round an offset down.
func (e Entry) Keeps(h protocol.Hold, now protocol.Minute) bool {
	const rounding = 3 // of the units alone
	now += protocol.EarlyRise
	return e.Hold.Until == h.Until && max(e.Hold.From, now) == max(h.From, now) && e.Hold.Offset <= h.Offset+rounding
}

// View is what a thermostat that is in touch with its cloud has shown.
type View struct {
	// Asked is the timer when it was asked for. Online is for how long the thermostat had then been in touch.
	Asked, Online protocol.Millis
	// At is the cloud's own time as it answered, or zero. It serves until the dispatcher has told the time.
	At protocol.Instant
	// Entries are the holds that bridges have written, and that have not ended.
	Entries []Entry
	// Unsure says that the thermostat may have any of them or none. Such a view serves only to take holds away.
	Unsure bool
	// Adds says that a write leaves older entries in place, until they are removed.
	Adds bool
	// Tells says that the cloud tells of every override, in Dismissed. A missing entry then shows none.
	Tells     bool
	Dismissed []Dismissal
	// Thermostat is the maker's name for it, if that is known. What one had says nothing of another that replaces it.
	Thermostat string
	// Outranked says that one of them should be running, and a setting of the resident's runs in its place.
	Outranked bool
	// Setpoint is the resident's own, and Lowest the lowest in their schedule. Each is zero if it is not known.
	Setpoint, Lowest protocol.CentiC
}

func (v *View) hasNewer(than protocol.Version) bool {
	return slices.ContainsFunc(v.Entries, func(e Entry) bool { return e.Version > than })
}

// Dismissal is a cloud's word that a resident ended a hold. Later views may repeat it.
type Dismissal struct {
	Entry
	At protocol.Instant
}

// tooDeep reports whether a hold could take the room under protocol.LowestFloor.
func (v *View) tooDeep(h protocol.Hold) bool {
	setpoint := cmp.Or(v.Setpoint, v.Lowest)
	return setpoint != 0 && h.Offset > protocol.Leeway{Lowest: v.Lowest}.Deepest(setpoint)
}

// watch is what has been seen of a thermostat since the boot. Losing it only delays an answer.
type watch struct {
	// compared says that the view has been set against what was seen before, which needs the time.
	view             View
	viewed, compared bool
	// removals are those that may still be on their way, the newest last.
	removals []removal
	// missingSince is the timer at which a hold was last found gone, and untoldSince that of the last override that had no time.
	missingSince, untoldSince protocol.Millis
	// watchedIn is the last minute in which its holds are known to have been as they were last compared, or zero.
	watchedIn protocol.Minute
	// cloudBegan is the cloud's time when the timer read zero, or zero.
	cloudBegan protocol.Instant
	// suddenUntil is the timer until which no bridge can remove a hold of the last view on account of one that has landed since.
	suddenUntil protocol.Millis
	// crowdedSince is when the first was taken of the views that have shown an older hold beside that of version crowdedBy. That is zero if the last did not.
	crowdedSince protocol.Instant
	crowdedBy    protocol.Version
	word
	progress
}

type removal struct {
	ref   string
	begun protocol.Millis
}

// progress is what has been seen since the plan that is being written arrived.
type progress struct {
	// looked says that there has been a view, and due is when the next could lead to an answer.
	looked bool
	due    protocol.Instant
	// emptySince is when the first was taken of the views that have shown no hold, or zero.
	emptySince protocol.Instant
	// steady is the only hold that views have shown since steadySince, when no write could land any longer.
	steady      protocol.Version
	steadySince protocol.Instant
}

// inferredBy marks a plan that was not received, but read off an entry that another bridge wrote. No write can be in time for it.
const inferredBy protocol.Minute = 1

func inferred(p *protocol.Plan) bool { return p.AdoptBy == inferredBy && p.Hold.Any() }

func infer(e Entry) *protocol.Plan {
	h := protocol.Hold{From: min(e.Hold.From, e.Hold.Until-protocol.EarlyRise-1), Until: e.Hold.Until, Offset: max(e.Hold.Offset, 1)}
	return &protocol.Plan{Version: e.Version, AdoptBy: inferredBy, CutEnd: h.Until, Hold: h, Caps: h.Caps(1, h.Until+protocol.LongestRestart)}
}

// See takes a view, unless it has had a later one. It reports whether to send a report now.
func (t *Timed) See(timer protocol.Millis, v View) (reportNow bool) {
	if t.viewed && v.Asked < t.view.Asked {
		return false
	}
	if t.view, t.viewed, t.compared = v, true, false; v.At != 0 {
		t.cloudBegan = v.At.Add(-timer)
	}
	// A resident who turns far down takes the hold away. That needs neither the dispatcher nor the time.
	for _, e := range v.Entries {
		if v.Outranked || v.tooDeep(e.Hold) {
			t.memory.Withdrawn = max(t.memory.Withdrawn, e.Version)
			reportNow = t.overrideHold(timer, e, t.clock.now(timer)) || reportNow
		}
	}
	for _, d := range v.Dismissed {
		reportNow = t.overrideHold(timer, d.Entry, d.At) || reportNow
	}
	if !t.clock.settled() && !v.Unsure {
		t.keepAbsences()
	}
	if !t.clock.settled() || t.memory.Lost || v.Unsure {
		return reportNow
	}
	at, _ := t.clock.bounds(v.Asked)
	newest, found := t.newest(at.Minute())
	if found && newest.Version > t.newestKnown() {
		t.take(timer, infer(newest))
	}
	reportNow = t.compare(timer) || reportNow
	if t.Writing() != nil {
		t.follow(timer, at)
		reportNow = t.answer(timer, at) || reportNow
	}
	return reportNow
}

// stray reports whether the dispatcher has been told that the thermostat does not have an entry, or never booked it as it is.
func (t *Timed) stray(e Entry, now protocol.Minute) bool {
	if plan := t.Writing(); plan != nil && e.Version == plan.Version {
		return !e.Keeps(plan.Hold, now)
	}
	return e.Version <= t.answered() && (e.Version > t.memory.Held || !e.Keeps(t.Hold(), now)) && e.Hold.Until > now
}

// newest returns the entry that wins.
func (t *Timed) newest(now protocol.Minute) (newest Entry, found bool) {
	for _, e := range t.view.Entries {
		if e.Version > newest.Version && !t.stray(e, now) {
			newest, found = e, true
		}
	}
	return newest, found
}

// has reports whether the entry that wins is a plan's hold.
func (t *Timed) has(plan *protocol.Plan, now protocol.Minute) bool {
	newest, found := t.newest(now)
	return found && newest.Keeps(plan.Hold, now)
}

// single reports whether every entry is the same hold as the one that wins.
func (t *Timed) single(now protocol.Minute) bool {
	newest, _ := t.newest(now)
	return !slices.ContainsFunc(t.view.Entries, func(e Entry) bool { return t.stray(e, now) || !e.Keeps(newest.Hold, now) })
}

// follow notes how far the write has come.
func (t *Timed) follow(timer protocol.Millis, at protocol.Instant) {
	w, now := t.memory.Writing, at.Minute()
	if _, latest := t.clock.bounds(t.view.Asked); latest < w.Arrived {
		return
	}
	if t.looked = true; len(t.view.Entries) > 0 {
		t.emptySince = 0
	} else if t.emptySince == 0 || w.Plan.Hold.Any() && t.emptySince < w.Plan.AdoptBy.Start() { // or else its hold cannot have landed since
		t.emptySince = at
	}
	newest, _ := t.newest(now)
	if _, latest := t.clock.bounds(timer); t.single(now) {
		t.crowdedBy = 0
	} else if newest.Version != t.crowdedBy {
		t.crowdedSince, t.crowdedBy = latest, newest.Version
	}
	if newest.Version != t.steady || !t.single(now) {
		t.steady, t.steadySince = newest.Version, 0
	}
	if newest.Version == w.Plan.Version {
		w.Shown, w.Alone = true, w.Alone || t.single(now)
	}
	if old := t.Hold(); len(t.view.Entries) == 0 && now < old.Until-protocol.EarlyRise && !t.withdrawn(old) && !t.missing() {
		w.TookBack = true
	}
	if at >= w.AcceptedAt.Add(writeTime) && now < w.Plan.Hold.Until-protocol.EarlyRise {
		w.AcceptedAt = 0
	}
	if w.Shown || t.overtaken != nil && newest.Version == t.overtaken.Version {
		w.OpenUntil = 0
	}
	if next := t.memory; w != next.Writing {
		next.Writing = w
		t.commit(timer, &next)
	}
}

// answer acknowledges or declines the plan that is being written, if the view settles it. It reports whether it did.
func (t *Timed) answer(timer protocol.Millis, at protocol.Instant) bool {
	if t.due = 0; !t.looked || !t.single(at.Minute()) || t.missing() {
		return false
	}
	next, plan := t.memory, t.Writing()
	taken := t.taken(at)
	t.due = t.settledAt(at, taken)
	// A cloud may keep a write for a thermostat that was away.
	if waits := writeTime - t.view.Online; waits > 0 && (!taken || next.Writing.Contested) {
		t.due = max(t.due, at.Add(waits))
	}
	if at < t.due {
		return false
	}
	// To decline would say that the acknowledged hold is still there. A plan in between may have taken it back.
	w := &t.memory.Writing
	gone := !taken && w.TookBack && len(t.view.Entries) == 0
	freed := gone && next.Held < w.FreeIn && w.FreeIn < plan.Version
	if next.Writing = (Writing{}); taken {
		next.Held, next.Plan = plan.Version, plan
	} else if t.unseen(at) || gone && !freed && !t.withdrawn(t.Hold()) {
		next.Unconfirmed = plan.Version
	} else if next.Declined = plan.Version; len(t.view.Entries) > 0 {
		// To decline is also to deny every plan between the two versions.
		if e, _ := t.newest(at.Minute()); e.Version > next.Held {
			if next.Held, next.Plan = e.Version, t.overtaken; t.overtaken == nil || t.overtaken.Version != e.Version {
				next.Plan = infer(e)
			}
		}
	}
	if freed {
		next.Held, next.Plan = w.FreeIn, nil
	}
	if !t.commit(timer, &next) {
		return false
	}
	t.overtaken, t.progress = nil, progress{}
	return true
}

// taken reports whether the thermostat does as the plan that is being written says. It must show one hold or none.
func (t *Timed) taken(at protocol.Instant) bool {
	w := &t.memory.Writing
	plan, arrived, empty := w.Plan, w.Arrived.Minute(), len(t.view.Entries) == 0
	switch {
	case w.Shown:
		return empty || t.has(plan, at.Minute())
	case !followable(plan):
		return false
	case arrived >= plan.AdoptBy: // only a removal for an earlier plan, or by another bridge, can have been in time
		return empty && !plan.Hold.Any() && w.TookBack
	case !empty:
		return t.has(plan, at.Minute())
	case plan.Hold.Any():
		// A first hold that the cloud accepted for a thermostat which has been in touch ever since is taken to have run.
		ran := t.unseen(at) && !w.Contested && !t.view.Tells && w.AcceptedAt != 0 && t.view.Online >= at.Sub(w.AcceptedAt)+Fresh
		return ran || t.repeats(plan, at.Minute())
	}
	first, _ := t.ends()
	return first == 0 || t.emptySince.Minute() < max(first-protocol.EarlyRise, plan.AdoptBy) // or else the hold may have run to its own end
}

// repeats reports whether a plan has the acknowledged hold again, and no plan in between can have taken that back.
func (t *Timed) repeats(plan *protocol.Plan, now protocol.Minute) bool {
	w := &t.memory.Writing
	return plan.Hold.Sets() == t.Hold().Sets() && (!w.Frees && !w.Missed || t.withdrawn(plan.Hold) || !w.TookBack && now >= plan.Hold.Until-protocol.EarlyRise)
}

// unseen reports whether the hold of the plan that is being written may have come and gone since the thermostat was last seen.
func (t *Timed) unseen(at protocol.Instant) bool {
	w := &t.memory.Writing
	return (w.Writes > 0 || w.Shared) && w.Plan.Hold.Any() && !t.withdrawn(w.Plan.Hold) && len(t.view.Entries) == 0 &&
		min(at, t.emptySince).Minute() >= w.Plan.Hold.Until-protocol.EarlyRise
}

// ends bounds those of the holds that the thermostat may have had since the plan arrived. They are zero if it can have had none.
func (t *Timed) ends() (first, last protocol.Minute) {
	w := &t.memory.Writing
	first, last = w.FirstEnd, w.LastEnd
	if end := t.Hold().Until; end+protocol.EarlyRise >= w.Arrived.Minute() {
		first, last = min(cmp.Or(first, end), end), max(last, end)
	}
	return first, last
}

// calledOff reports whether a cloud that confirms every change has confirmed the take-back of the only hold.
// That is answered at once. Until then a standby has only the booking to go by, and could hold the room again.
func (t *Timed) calledOff() bool {
	w := &t.memory.Writing
	return t.view.Tells && w.TookBack && w.LastEnd == 0 && !w.Missed && !w.Shared
}

// settledAt returns when a view like the last would settle the answer. An answer frees the restart of every other hold,
// so it waits until no write can land, and until any restart that may have begun is over.
func (t *Timed) settledAt(at protocol.Instant, taken bool) (due protocol.Instant) {
	w := &t.memory.Writing
	if w.Contested && (!taken || !t.calledOff()) {
		due = w.Arrived.Add(settleTime)
	}
	if !taken && followable(w.Plan) {
		due = max(due, w.Plan.AdoptBy.Start())
	}
	near := func(end protocol.Minute) bool { return end != 0 && max(at, due).Minute() >= end-protocol.EarlyRise }
	newest, found := t.newest(at.Minute())
	first, last := t.ends()
	switch {
	case found && newest.Version != w.Plan.Version && (w.Missed || w.Contested && near(w.FirstEnd)):
		// A newer entry may have come and gone, and another bridge be removing this one on its account.
		if at < due {
			return due
		}
		t.steadySince = cmp.Or(t.steadySince, at)
		return t.steadySince.Add(settleTime)
	case found || w.Alone, taken && !w.Contested && w.Plan.Hold.Any():
	case w.Missed:
		return max(due, (t.emptySince.Minute() + protocol.LongestRestart).Start())
	case near(first):
		return max(due, (min(t.emptySince.Minute(), last+protocol.EarlyRise) + protocol.LongestRestart).Start())
	}
	return due
}
