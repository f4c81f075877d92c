package device

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// A bridge's memory may be a copy, or empty, and another bridge may run beside it. The dispatcher has what all of them have said,
// and tells that with the time. A memory that is behind takes it up.

// word is what is kept of the dispatcher's last word, and of other bridges.
type word struct {
	// heard says that there has been one. AskedAt is the timer at which it was asked for, and awaited the newest plan that then awaited an answer.
	heard   bool
	askedAt protocol.Millis
	awaited protocol.Version
	// unbroken is as in that word, and holding the acknowledged plan if that covered its hold.
	unbroken protocol.Unbroken
	holding  protocol.Version
	// abreast says that whatever a standby may have done before the boot is allowed for.
	abreast bool
	// abreastUntil is the end of the last run that came abreast with this memory, or zero if that is not known.
	abreastUntil protocol.Instant
	// rivalUntil is the timer until which another bridge is taken to be running.
	rivalUntil protocol.Millis
}

// Copied says that its memory is empty or a copy, so that a bridge may have done things that it lacks. It must come before any downlink.
func (t *Timed) Copied() {
	t.memory.Sight.Copied, t.memory.Writing.Alone = true, false // another hold may have been written since
	t.share()
	t.save()
}

// Run is the time for which one bridge has run, by the dispatcher's clock. It had been told the time by From, and sent no report after Until.
type Run struct {
	From  protocol.Instant `json:"from"`
	Until protocol.Instant `json:"until"`
}

// Follows gives the last few runs that had its memory. Without them, a standby is taken to have run since. It must come before any downlink.
func (t *Timed) Follows(runs []Run) {
	at := t.memory.Sight.AbreastAt
	if i := slices.IndexFunc(runs, func(r Run) bool { return r.From <= at && at <= r.Until }); i >= 0 {
		t.abreastUntil = runs[i].Until
	}
}

// share stores that another bridge may have acted on what is known here.
func (t *Timed) share() {
	if t.shareHolds(); t.Writing() != nil && !t.memory.Writing.Shared {
		t.memory.Writing.Shared = true
		t.save()
	}
}

// shareHolds stores that another bridge may have removed any hold that was seen here. A history would not show whose doing that was.
func (t *Timed) shareHolds() {
	t.mark(func(s *Sighted) { s.Shared = true })
	t.forgetUnwatched(func(Entry) bool { return true })
}

// Rival says that another bridge speaks for the thermostat too.
func (t *Timed) Rival(timer protocol.Millis) {
	t.rivalUntil = timer + askSeldom + settleTime
	t.share()
}

// hear takes the dispatcher's word, if a downlink has it. It reports whether to send a report now.
func (t *Timed) hear(timer protocol.Millis, d *protocol.Downlink) (reportNow bool) {
	if t.memory.Lost {
		return false
	}
	a := &d.Acknowledged
	if d.Time != 0 && askedInBoot(d.TimeEcho, t.memory.Boots) && t.clock.settled() {
		if asked := t.clock.booted + protocol.Millis(d.TimeEcho&(1<<timerBits-1)); asked >= t.askedAt {
			if t.heard, t.askedAt, t.awaited, t.unbroken, t.holding = true, asked, a.Offered, a.Unbroken, 0; a.Hold.Any() {
				t.holding = a.Version
			}
		}
	}
	// No bridge acts without being heard. So none has, if the last report was that of a run which had every plan before it.
	if !t.abreast && t.heard && a.HeardAt != 0 && a.HeardAt <= t.abreastUntil {
		t.comeAbreast(timer)
	}
	if reportNow = a.Version > t.memory.Held; reportNow {
		t.adopt(timer, a)
	}
	if !t.abreast && a.Offered == 0 && a.Issued > t.newestKnown() {
		t.shareHolds()
		t.mark(func(s *Sighted) { s.Overlooked = true })
	}
	if a.Recorded > 0 && len(t.undated) == 0 && t.clock.known {
		t.numberFrom(timer, a)
	}
	return reportNow
}

// adopt takes a plan that another bridge has acknowledged.
func (t *Timed) adopt(timer protocol.Millis, a *protocol.Acknowledged) {
	m := &t.memory
	w := &m.Writing
	switch m.Held = a.Version; {
	case w.Plan != nil && w.Plan.Version == a.Version:
		m.Plan = w.Plan
	case t.overtaken != nil && t.overtaken.Version == a.Version:
		m.Plan = t.overtaken
	case a.Hold.Any():
		m.Plan = infer(Entry{Version: a.Version, Hold: a.Hold})
	default:
		m.Plan = nil
	}
	if t.share(); w.Plan == nil || w.Plan.Version <= a.Version {
		*w, t.overtaken, t.progress = Writing{}, nil, progress{}
	}
	// The other bridge has made the notes of a hold that has begun.
	t.terms, t.compared = t.termsOf(m.Plan), false
	m.Engaged = a.Hold.Any() && a.Hold.From <= t.clock.now(timer).Minute()
	if !slices.ContainsFunc(m.Sight.Holds, func(s Sighted) bool { return s.Version >= a.Version }) {
		t.expectHeld()
	}
	m.Sight.Kept = true
	t.save()
}

// numberFrom goes on from the last note in the record. A note with a number that the record has used would be taken for a repeat.
func (t *Timed) numberFrom(timer protocol.Millis, a *protocol.Acknowledged) {
	m := &t.memory
	behind := a.Recorded > m.LastNote
	// A copy's last note may have the number of another bridge's override.
	if (behind || m.Sight.Copied) && a.OverriddenUntil > m.OverrideUntil {
		m.OverrideUntil, m.Withdrawn = a.OverriddenUntil, max(m.Withdrawn, a.Version, a.Offered)
	}
	if !behind {
		return
	}
	overrides := slices.DeleteFunc(slices.Concat(m.Notes, m.Sight.Untold), func(n protocol.Note) bool {
		return n.Kind != protocol.NoteOverride || a.OverriddenUntil > cmp.Or(n.At, t.clock.now(t.untoldSince)).Minute()
	})
	m.Notes, m.LastNote, m.Sight.Untold = nil, a.Recorded, overrides
	if hold := t.Hold(); hold.Any() && hold.From <= t.clock.now(timer).Minute() {
		if m.Engaged = true; hold.Until <= t.clock.now(timer).Minute() {
			m.RestartedAfter = t.terms.cutEnd
		}
	}
	t.save()
}

// allowForStandby takes a take-back that was open at the boot, or any plan that was issued before it, as one that a standby may have acted on.
// A memory that is the bridge's own does not show whether another ran meanwhile, and the dispatcher may not know.
func (t *Timed) allowForStandby(timer protocol.Millis, newPlan bool) {
	if t.abreast || !t.clock.settled() {
		return
	}
	if s := &t.memory.Sight; len(s.Holds)+len(s.Unwatched) > 0 && (newPlan || t.memory.Writing.Frees) {
		s.SharedUntil = t.clock.now(timer).Add(settleTime)
		t.shareHolds()
	}
	if t.heard && t.awaited <= t.newestKnown() {
		t.comeAbreast(timer)
	}
}

func (t *Timed) comeAbreast(timer protocol.Millis) {
	t.abreast, t.memory.Sight.AbreastAt = true, t.clock.now(timer)
	t.save()
}

// catchUp ends the doubt of a copied memory, once it has every plan that an earlier bridge can have acted on.
func (t *Timed) catchUp(timer protocol.Millis) {
	if t.tell(timer); t.memory.Sight.Copied && t.heard && t.awaited <= t.newestKnown() {
		if t.memory.Sight.Copied = false; t.Writing() != nil {
			t.memory.Sight.SharedUntil = t.clock.now(timer).Add(settleTime)
		} else {
			t.mark(func(s *Sighted) { s.Shared = timer < t.rivalUntil }) // no bridge has had a cause to remove anything
		}
		t.save()
	}
}
