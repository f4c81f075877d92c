package device

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// A resident's override needs evidence. That is the cloud's own word, or else a hold that was seen, and is seen gone before its end
// though no bridge had a cause to remove it. Only the dispatcher knows of every such cause, so it is asked before the override is noted.

// Sight is what must be remembered of a Timed thermostat's holds. Its lists are never changed in place.
type Sight struct {
	// Kept is false in a memory that has never had one.
	Kept bool `json:"kept,omitempty"`
	// Thermostat is as in the last view.
	Thermostat string    `json:"thermostat,omitempty"`
	Holds      []Sighted `json:"holds,omitempty"`
	// Unwatched are holds that are over, and may have been dismissed while no bridge could look.
	Unwatched []Entry `json:"unwatched,omitempty"`
	// Copied says that a bridge may have gone on from this memory. It lasts until every plan that was issued meanwhile is known.
	Copied bool `json:"copied,omitempty"`
	// SharedUntil is when the last change of that bridge's has landed.
	SharedUntil protocol.Instant `json:"shared_until,omitempty"`
	// AbreastAt is when a run last came to have allowed for all that another bridge may have done before it.
	AbreastAt protocol.Instant `json:"abreast_at,omitempty"`
	// Untold are overrides that wait for the dispatcher's first word, which says how notes are to be numbered.
	Untold []protocol.Note `json:"untold,omitempty"`
}

// Sighted is a hold that was seen.
type Sighted struct {
	Version protocol.Version `json:"version"`
	Hold    protocol.Hold    `json:"hold"`
	// Ref is empty for one that only another bridge has seen.
	Ref string `json:"ref,omitempty"`
	// LeftBy is zero unless a removal of it has begun here, and is when that has landed or been lost. Shared says that another bridge may have begun one.
	LeftBy protocol.Instant `json:"left_by,omitempty"`
	Shared bool             `json:"shared,omitempty"`
	// Overlooked says that plans have come and gone since it was seen, which only another bridge can have had.
	Overlooked bool `json:"overlooked,omitempty"`
	// SeenIn is the last minute in which it was seen while a plan was unanswered, and no change could be waiting for the thermostat. It is zero if there was none.
	SeenIn protocol.Minute `json:"seen_in,omitempty"`
	// Outdated says that a newer one has been seen beside it.
	Outdated bool `json:"outdated,omitempty"`
	// GoneAt is when it was first seen gone, or zero. Replaced says that a newer one was there then, and Sudden that it had been seen less than overlap before.
	GoneAt   protocol.Instant `json:"gone_at,omitempty"`
	Replaced bool             `json:"replaced,omitempty"`
	Sudden   bool             `json:"sudden,omitempty"`
	// AbsentAt stands in for GoneAt, by the cloud's clock, until the time is known.
	AbsentAt protocol.Instant `json:"absent_at,omitempty"`
}

func (s Sighted) entry() Entry { return Entry{Version: s.Version, Hold: s.Hold} }

// is goes by the maker's name, since a write that was repeated can land after a resident has dismissed the first.
func (s Sighted) is(e Entry, now protocol.Minute) bool {
	if s.Ref != "" {
		return e.Ref == s.Ref
	}
	return e.Version == s.Version || e.Keeps(s.Hold, now)
}

// leaves notes what is there in the first view without it. Another bridge may have removed only some of a write's repeats, for a hold that has since ended.
func (s *Sighted) leaves(v *View) {
	repeated := s.Shared && slices.ContainsFunc(v.Entries, func(e Entry) bool { return e.Version == s.Version })
	s.Replaced, s.Outdated = repeated || v.hasNewer(s.Version), repeated || s.Outdated
}

// plain reports whether it is gone, and no bridge can have removed it on account of a newer hold.
func (s Sighted) plain() bool { return !s.Replaced || s.Sudden }

// expectHeld takes the acknowledged hold as the only one that has been seen. The caller saves.
func (t *Timed) expectHeld() {
	if t.memory.Sight.Holds = nil; t.Hold().Any() {
		t.memory.Sight.Holds = []Sighted{{Version: t.memory.Held, Hold: t.Hold().Sets(), Shared: true}}
	}
}

func (t *Timed) sight(holds []Sighted, thermostat string) {
	if s := &t.memory.Sight; !slices.Equal(holds, s.Holds) || len(holds) > 0 && s.Thermostat != thermostat {
		s.Kept, s.Holds, s.Thermostat = true, holds, thermostat
		t.save()
	}
}

// mark stores a change to each hold that was seen.
func (t *Timed) mark(change func(*Sighted)) {
	holds := slices.Clone(t.memory.Sight.Holds)
	for i := range holds {
		change(&holds[i])
	}
	t.sight(holds, t.memory.Sight.Thermostat)
}

// leave stores that an entry is about to be removed.
func (t *Timed) leave(timer protocol.Millis, e Entry) {
	_, latest := t.clock.bounds(timer)
	if s := &t.memory.Sight; !slices.ContainsFunc(s.Holds, func(s Sighted) bool { return s.is(e, 0) }) { // its view came before the time was known
		s.Holds = append(slices.Clip(s.Holds), Sighted{Version: e.Version, Hold: e.Hold, Ref: e.Ref})
	}
	t.mark(func(s *Sighted) {
		if s.Version == e.Version || s.is(e, 0) {
			s.LeftBy = latest.Add(writeTime)
		}
	})
}

// missing reports whether a hold has been seen gone, and is yet to be judged. Nothing is written or answered meanwhile.
func (t *Timed) missing() bool {
	return slices.ContainsFunc(t.memory.Sight.Holds, func(s Sighted) bool { return s.GoneAt != 0 })
}

// undoesDismissal reports whether a write from here has landed in place of a missing hold, and the dispatcher has been too long in answering.
func (t *Timed) undoesDismissal(timer protocol.Millis, e Entry) bool {
	w := &t.memory.Writing
	return t.compared && timer >= t.missingSince+Fresh && w.Writes > 0 && !w.Frees && !w.Missed && !inferred(w.Plan) &&
		slices.ContainsFunc(t.memory.Sight.Holds, func(s Sighted) bool {
			return s.GoneAt != 0 && s.plain() && e.Hold.From < s.Hold.Until && !t.explained(s)
		})
}

// replaced reports whether the view is of another thermostat than the one whose holds were seen.
func (t *Timed) replaced() bool {
	return t.memory.Sight.Thermostat != "" && t.memory.Sight.Thermostat != t.view.Thermostat
}

// keepAbsences stores which holds the view lacks. They may have reached their own ends by the time that it can be compared.
func (t *Timed) keepAbsences() {
	v := &t.view
	if t.replaced() {
		return
	}
	t.mark(func(s *Sighted) {
		switch {
		case s.Ref == "" || s.GoneAt != 0:
		case slices.ContainsFunc(v.Entries, func(e Entry) bool { return s.is(e, 0) }):
			s.AbsentAt = 0
		case s.AbsentAt == 0:
			s.AbsentAt = v.At
			s.leaves(v)
		}
	})
}

// compare sets the view against what was seen before. It reports whether to send a report now.
func (t *Timed) compare(timer protocol.Millis) (reportNow bool) {
	_, at := t.clock.bounds(timer)
	now, v, before := at.Minute(), &t.view, t.memory.Sight.Holds
	replaced := t.replaced()
	if replaced {
		before = nil
	}
	var holds []Sighted
	asked, _ := t.clock.bounds(v.Asked)
	shared := t.memory.Sight.Copied || at < t.memory.Sight.SharedUntil || timer < t.rivalUntil || t.Writing() != nil && inferred(t.Writing())
	for _, e := range v.Entries {
		seen := Sighted{Version: e.Version, Hold: e.Hold, Ref: e.Ref, Shared: shared, Outdated: v.hasNewer(e.Version)}
		for _, s := range before {
			if s.Version == e.Version && (asked < s.LeftBy || v.Online < writeTime) { // a cloud may keep it for a thermostat that was away
				seen.LeftBy = max(seen.LeftBy, s.LeftBy)
			}
			if s.is(e, now) {
				seen.SeenIn = s.SeenIn
			}
		}
		if t.Writing() != nil && v.Online >= writeTime {
			seen.SeenIn = asked.Minute()
		}
		if !t.stray(e, now) {
			holds = append(holds, seen)
		}
	}
	for _, s := range before {
		if v.Tells || slices.ContainsFunc(v.Entries, func(e Entry) bool { return s.is(e, now) }) {
			continue
		}
		if s.GoneAt == 0 {
			if s.Sudden = timer < t.suddenUntil && !s.Outdated; s.AbsentAt != 0 && v.At != 0 {
				s.GoneAt = s.AbsentAt.Add(max(0, at.Sub(v.At))) // a slow cloud must not make it seem to have gone early
			} else {
				s.GoneAt = at
				s.leaves(v)
			}
			if t.explained(s) && !t.suspect(s) {
				t.keepUnwatched(s)
				continue
			}
			t.missingSince, reportNow = timer, true
		}
		holds = append(holds, s)
	}
	t.compared, t.suddenUntil, t.watchedIn = true, v.Asked+overlap, asked.Minute()
	t.forgetUnwatched(func(e Entry) bool { return replaced || now > e.Hold.Until+historyWait })
	t.sight(holds, v.Thermostat)
	return t.judge(timer) || reportNow
}

// ended reports whether a hold that is gone was due to go, whatever plans there have been since.
func (t *Timed) ended(s Sighted) bool {
	gone := s.GoneAt.Minute()
	return s.LeftBy != 0 || s.Outdated && s.Replaced || gone >= s.Hold.Until-protocol.EarlyRise || t.memory.OverrideUntil >= s.Hold.Until || t.stray(s.entry(), gone)
}

// suspect reports whether a hold went early, with no newer one in its place and no take-back open. Only the dispatcher can then say if some plan explains that.
func (t *Timed) suspect(s Sighted) bool {
	plan := t.Writing()
	return !s.Replaced && !t.ended(s) && (plan == nil || plan.Hold.Any() || s.outlasted(plan.AdoptBy))
}

// outlasted reports whether it was seen once every removal had landed that had a cause until some minute.
func (s Sighted) outlasted(m protocol.Minute) bool {
	return m.Start().Add(settleTime) <= s.SeenIn.Start()
}

// inexcusable reports whether the dispatcher's word shows that no bridge, whatever it knew, can have let a suspect hold go.
// A bridge removes a hold only for a plan that has none, or beside a newer hold, which would still be there.
func (t *Timed) inexcusable(s Sighted) bool {
	u := &t.unbroken
	covered := s.Version <= t.holding || u.Since != 0 && u.Since <= s.Version
	return t.suspect(s) && covered && s.GoneAt.Minute() < u.Until-protocol.EarlyRise && (u.From == 0 || s.outlasted(u.From))
}

// explained reports whether anything but its resident, as far as is known here, may have ended a hold that is gone.
func (t *Timed) explained(s Sighted) bool {
	w, gone := &t.memory.Writing, s.GoneAt.Minute()
	switch {
	case t.ended(s), s.Overlooked:
		return true
	case w.Plan == nil || w.Plan.Version <= s.Version:
		return false
	case s.Shared && (w.Frees || w.Missed):
		return true
	}
	// Where writes add, a newer hold takes this one away only through a bridge that has seen both for the overlap.
	unaided := t.view.Adds && (s.Sudden && gone < w.FirstEnd-protocol.EarlyRise || !s.Shared && (w.Writes > 0 || !s.Replaced))
	return !unaided && (s.Replaced || gone >= w.FirstEnd-protocol.EarlyRise)
}

// judge settles what is missing, as far as the dispatcher's word allows. It reports whether to send a report now.
func (t *Timed) judge(timer protocol.Millis) (reportNow bool) {
	if !t.compared || !t.missing() {
		return false
	}
	holds := slices.DeleteFunc(slices.Clone(t.memory.Sight.Holds), func(s Sighted) bool {
		askedSince := func(since protocol.Millis) bool { return t.heard && t.askedAt >= since && t.awaited <= t.newestKnown() }
		since, w := t.missingSince, &t.memory.Writing
		switch {
		case s.GoneAt == 0:
			return false
		case t.inexcusable(s):
		case t.explained(s):
			return !t.suspect(s) || askedSince(since)
		case w.Plan != nil && (w.Frees || w.Missed || !s.plain() || s.GoneAt.Minute() >= w.FirstEnd-protocol.EarlyRise):
			since += 2 * AskWhileReplacing // if only another bridge can have removed it, that one has answered by then, or is overheard
		}
		current := askedSince(since)
		reportNow = current && t.overrideHold(timer, s.entry(), s.GoneAt) || reportNow
		return current
	})
	t.sight(holds, t.memory.Sight.Thermostat)
	return reportNow
}

// overrideHold takes a hold as ended by its resident, at a time that is zero if it is not known. It reports whether that is news.
// The dispatcher then charges for a thermostat that may run at any time.
func (t *Timed) overrideHold(timer protocol.Millis, e Entry, at protocol.Instant) bool {
	m, until := &t.memory, e.Hold.Until+protocol.EarlyRise
	if m.OverrideUntil >= e.Hold.Until || max(e.Hold.From, at.Minute()) < m.OverrideUntil { // it is another end of a hold that is overridden
		return false
	}
	for _, other := range t.view.Entries {
		if other.Hold.From < e.Hold.Until {
			until = max(until, other.Hold.Until+protocol.EarlyRise)
		}
	}
	note := protocol.Note{Kind: protocol.NoteOverride, At: at, Plan: e.Version}
	if held := t.Hold(); held.Any() && held.From < e.Hold.Until && e.Hold.From < held.Until {
		note.Plan, until = m.Held, max(until, t.OverrideEnd(timer))
	}
	if plan := t.Writing(); plan != nil && plan.Hold.From < e.Hold.Until { // a later end may be on its way
		until = max(until, m.Writing.LastEnd+protocol.EarlyRise)
	}
	note.Until, m.OverrideUntil, m.Withdrawn = until, until, max(m.Withdrawn, t.newestKnown())
	m.Sight.Untold, t.untoldSince = append(slices.Clip(m.Sight.Untold), note), timer
	if t.tell(timer); len(m.Sight.Untold) > 0 {
		t.save()
	}
	return true
}

// tell numbers the overrides that are untold, once the dispatcher has been heard.
func (t *Timed) tell(timer protocol.Millis) {
	m := &t.memory
	if len(m.Sight.Untold) == 0 || !t.clock.known {
		return
	}
	for _, note := range m.Sight.Untold {
		t.note(timer, note)
		told := &m.Notes[len(m.Notes)-1]
		told.At, told.Plan = cmp.Or(note.At, t.clock.now(t.untoldSince)), note.Plan
	}
	m.Sight.Untold = nil
	t.save()
}
