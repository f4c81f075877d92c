package openadr

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// completed fills in an update. The view may show the event's time in another shape than it was sent in,
// and a period from one shape with intervals from the other would be a span that nobody asked for.
func (l linked) completed(update eventRequest, now time.Time) (eventRequest, error) {
	shown, sent := l.view().eventRequest, l.sent.updatedBy(update)
	if cmp.Or(update.Period, &period{}).Start == "" && (!update.repeats(l.sent) || sent.Duration != l.sent.Duration) {
		sent = l.followingMove(sent)
	}
	length := cmp.Or(update.Period, &period{}).Duration
	switch {
	case (length != "" || update.Duration != "") && len(update.Intervals) <= 1 && l.shortensOrExtends(sent, shown.updatedBy(update)):
		return update, invalid("this duration shortens the event from the start that was sent, and extends it from the start that is shown; send the start too")
	case update.repeats(l.sent):
	case l.startIsOverruled(update, shown, now) && !l.sent.cancelledBy(sent):
		return update, invalid("the intervals have starts of their own, which this start contradicts; move them too, or leave them out")
	case sameDocument(shown, l.sent):
	case update.repeats(shown), update.start() != "" && update.Intervals == nil && l.changedSinceSent() && (length == "" || shown.isOneInterval() && l.sent.isOneInterval()):
		return shown.updatedBy(update), nil
	case update.Intervals == nil && length != "" && !isZero(length) && !l.sent.isOneInterval():
		return update, invalid("this duration could be of the event as it is shown, or of each interval as it was sent; send the intervals too")
	}
	return sent, nil
}

// changedSinceSent reports whether the control room has amended the event, or moved its end.
func (l linked) changedSinceSent() bool {
	was, _ := signalOf(l.sent, l.origin(l.sent))
	return len(l.sinceAmended()) > 1 || l.live().End.After(l.live().Call.Start) && !schema.NextMinute(was.end).Equal(l.live().End)
}

// followingMove returns a body whose start was filled in, with that moved as far as the control room has moved the event.
func (l linked) followingMove(sent eventRequest) eventRequest {
	was, _ := signalOf(l.sent, l.origin(l.sent))
	sent.Period = sent.Period.later(l.movedFrom(was.start))
	return sent
}

// movedFrom returns how far the control room has moved the event from a start that it once had.
func (l linked) movedFrom(start time.Time) time.Duration {
	if called := l.called(); start.Before(called.Call.Start) && start.Before(soonestFrom(called.CalledAt)) {
		start = called.Call.Start
	}
	for _, e := range slices.Backward(l.sinceAmended()[1:]) {
		if moved := e.Call.Start.Sub(schema.NextMinute(start)); e.Replaces != 0 || moved == 0 {
			return moved
		}
	}
	return 0
}

// shortensOrExtends reports whether two readings of an update move the end in opposite directions. They can if the cut began later than was sent.
func (l linked) shortensOrExtends(asSent, asShown eventRequest) bool {
	was, _ := signalOf(l.sent, l.origin(l.sent))
	early, _ := signalOf(asSent, l.origin(l.sent))
	late, _ := signalOf(asShown, l.origin(l.sent))
	end := schema.NextMinute(early.end)
	return early.value > 0 && early.start.Before(late.start) && !end.Equal(schema.NextMinute(was.end)) && end.Before(l.live().End) && late.end.After(l.live().End)
}

// repeats reports whether all that an update says of the event's time is as in another body.
func (e eventRequest) repeats(known eventRequest) bool {
	own, other := *cmp.Or(e.Period, &period{}), *cmp.Or(known.Period, &period{})
	alike := func(a, b interval) bool {
		return sameDocument(a.Period, b.Period) && sameDocument(a.Payloads, b.Payloads)
	}
	return (own.Start == "" || sameTime(own.Start, other.Start)) && (own.Duration == "" || sameLength(own.Duration, other.Duration)) &&
		(e.Intervals == nil || slices.EqualFunc(e.Intervals, known.Intervals, alike))
}

// startIsOverruled reports whether an update's period asks for a move, while its first interval keeps a start of its own, which would win.
func (l linked) startIsOverruled(update, shown eventRequest, now time.Time) bool {
	own := func(e eventRequest) string { return eventRequest{Intervals: e.Intervals}.start() }
	start, kept, whole := update.start(), own(update), l.sent.updatedBy(update)
	asSent := sameTime(kept, own(l.sent))
	switch {
	case kept == "" || meansNow(kept) || !asSent && !sameTime(kept, own(shown)):
		return false
	case cmp.Or(update.Period, &period{}).Start == "" || whole.beginsAt(start, now) || sameTime(start, shown.start()):
		return false
	case sameTime(start, l.sent.start()), meansNow(start) && (l.sent.startsNow() || cmp.Or(l.sent.Period, &period{}).Start == ""):
		// The client's own start is a move only beside intervals that show the control room's.
		was, _ := signalOf(l.sent, l.origin(l.sent))
		return !asSent && l.movedFrom(was.start) != 0
	}
	// Many clients write an unset time as the start that means now, and that must not hold up a shortening.
	asked, _ := signalOf(whole, now)
	return !meansNow(start) || l.live().Call.Start.After(now.Add(immediateNotice)) && !schema.NextMinute(asked.end).Before(l.live().End)
}

// beginsAt reports whether a start is that of the event's earliest interval, or of the earliest that asks for anything.
func (e eventRequest) beginsAt(start string, now time.Time) bool {
	at, err := time.Parse(time.RFC3339, start)
	parts, _ := partsOf(e, now)
	cut := slices.IndexFunc(parts, func(part signal) bool { return part.value > 0 })
	return err == nil && cut >= 0 && (at.Equal(parts[0].start) || at.Equal(parts[cut].start))
}

// cancelledBy reports whether a completed update leaves nothing to cut.
func (e eventRequest) cancelledBy(sent eventRequest) bool {
	asked, err := signalOf(sent, time.Unix(0, 0))
	return e.zeroedBy(sent) || err == nil && asked.value == 0
}

// givesLength reports whether an update has any duration.
func (e eventRequest) givesLength() bool {
	given := func(p *period) bool { return p != nil && p.Duration != "" && !isZero(p.Duration) }
	return given(&period{Duration: e.Duration}) || given(e.Period) || slices.ContainsFunc(e.Intervals, func(i interval) bool { return given(i.Period) })
}

// intervalsFrom returns the event's intervals, with any starts of their own moved as far as a new start moves the event.
func (e eventRequest) intervalsFrom(start string) []interval {
	from, errFrom := time.Parse(time.RFC3339, e.start())
	to, errTo := time.Parse(time.RFC3339, start)
	if errFrom != nil || errTo != nil || e.startsNow() || meansNow(start) || to.Equal(from) {
		return e.Intervals
	}
	moved := slices.Clone(e.Intervals)
	for i := range moved {
		moved[i].Period = moved[i].Period.later(to.Sub(from))
	}
	return moved
}

// later returns the period moved in time, if it gives a time for its start.
func (p *period) later(by time.Duration) *period {
	moved := *cmp.Or(p, &period{})
	start, err := time.Parse(time.RFC3339, moved.Start)
	if err != nil || meansNow(moved.Start) || by == 0 {
		return p
	}
	moved.Start = start.Add(by).Format(time.RFC3339Nano)
	return &moved
}

// sameTime and sameLength allow for a client that has read a value, and spells it in its own way.
func sameTime(a, b string) bool {
	first, err := time.Parse(time.RFC3339, a)
	second, _ := time.Parse(time.RFC3339, b)
	return a == b || err == nil && b != "" && first.Equal(second)
}

func sameLength(a, b string) bool {
	first, errA := parseDuration(a)
	second, errB := parseDuration(b)
	return errA == nil && errB == nil && first == second
}

// isOneInterval reports whether the event's period alone gives its length.
func (e eventRequest) isOneInterval() bool {
	return len(e.Intervals) == 1 && e.Intervals[0].Period == nil && isZero(cmp.Or(e.Duration, "PT0S"))
}

// updatedBy fills in what an update leaves absent or null, and without which it would say nothing of the cut.
func (e eventRequest) updatedBy(update eventRequest) eventRequest {
	if update.Targets == nil {
		update.Targets = e.Targets
	}
	if update.PayloadDescriptors == nil {
		update.PayloadDescriptors = e.PayloadDescriptors
	}
	if len(update.Intervals) == 0 || update.Intervals[0].Period == nil {
		own, stored := *cmp.Or(update.Period, &period{}), *cmp.Or(e.Period, &period{})
		if own.Start, own.Duration = cmp.Or(own.Start, stored.Start), cmp.Or(own.Duration, stored.Duration); own != (period{}) {
			update.Period = &own
		}
	}
	if update.Intervals == nil {
		update.Intervals, update.Duration, update.Priority = e.intervalsFrom(update.start()), cmp.Or(update.Duration, e.Duration), cmp.Or(update.Priority, e.Priority)
	}
	return update
}

// changeTo returns the change that turns the event into sent, which is update completed. It may be none. An amendment is left empty, and comes with its signal.
// inherited are its program's targets.
func (l linked) changeTo(sent, update eventRequest, inherited []string, now time.Time) (none schema.ChangeRequest, asked signal, err error) {
	origin := l.origin(l.sent)
	if origin.IsZero() {
		// "Now" can stand for the start of an event that has begun, or is about to, and not for one still ahead.
		origin = earlier(l.origin(sent), now.Add(immediateNotice))
	}
	was, _ := signalOf(l.sent, origin) // checked before it was stored
	asked, err = signalOf(sent, origin)
	sameTargets := len(sent.Targets)+len(l.sent.Targets) == 0 || slices.Equal(scopeOf(sent.Targets, inherited), scopeOf(l.first().Call.Scope, nil))
	switch {
	case sent.ProgramID != l.sent.ProgramID:
		return none, asked, invalid("programID must stay %s", l.sent.ProgramID)
	case l.sent.cancelledBy(sent):
		return schema.ChangeRequest{Cancel: true}, asked, nil
	}
	switch err = cmp.Or(err, sent.checkForm()); {
	case err != nil:
		return none, asked, err
	case !sameTargets:
		return none, asked, schema.Errorf(schema.Conflict, "an event's targets cannot change; delete it and create another")
	case !l.sameStart(was.start, asked.start) && !l.origin(sent).IsZero():
		// Many clients write an unset time so, and a cut must not be brought forward by accident.
		return none, asked, schema.Errorf(schema.Conflict, "an event cannot be moved to a start that means now; give the time")
	case !l.sameStart(was.start, asked.start):
		if update.Intervals != nil || update.Duration != "" || cmp.Or(update.Period, &period{}).Duration != "" {
			asked, err = l.withNewStart(was, asked, update.givesLength())
		}
		return schema.ChangeRequest{Amend: new(schema.Amendment)}, asked, err
	}
	if moved := l.movedFrom(was.start) - l.movedFrom(asked.start); moved != 0 {
		// A client that gives the control room's start has seen its end too, so any length that it gives is meant.
		if was = was.later(moved); update.start() != "" && update.givesLength() {
			was.end = l.live().End
		}
	}
	return l.changeInPlace(was, asked, update.Intervals != nil && !l.live().Call.Start.Before(soonestFrom(now)))
}

// withNewStart returns the signal of an update that moves the start, and has intervals or a duration. As in changeInPlace, it leaves an end or a length that it does not change.
func (l linked) withNewStart(was, asked signal, givesLength bool) (signal, error) {
	live := signalFrom(l.live().Event, was.payload)
	shortened := live.length() < was.length() && live.end.Before(asked.end)
	switch {
	case live.length() <= 0:
	case !givesLength && asked.length() == was.length() && l.changedSinceSent():
		asked.end = asked.start.Add(live.length())
	case schema.NextMinute(asked.end).Equal(schema.NextMinute(was.end)) && !l.read && (l.movedFrom(was.start) == 0 || shortened):
		if asked.end = live.end; !asked.end.After(asked.start) {
			return asked, schema.Errorf(schema.Conflict, "the control room has made this event end at %s; send an earlier start, or a new end", live.end.Format(time.RFC3339))
		}
	}
	return asked, nil
}

// changeInPlace is changeTo for an update that keeps the start. Its end and its values each count only if they differ from those
// last sent, so a client that repeats itself undoes nothing that the control room has done. The result is compared with the cut itself.
// With setsValues, a new end takes the update's values with it, whatever was last sent.
func (l linked) changeInPlace(was, asked signal, setsValues bool) (none schema.ChangeRequest, _ signal, _ error) {
	live := signalFrom(l.live().Event, was.payload)
	keepsEnd, keepsValues := schema.NextMinute(asked.end).Equal(schema.NextMinute(was.end)), was.sameLevels(asked)
	switch end := asked.end; {
	case keepsEnd && keepsValues:
		return none, asked, nil
	case l.movedFrom(asked.start) != 0:
		return none, asked, schema.Errorf(schema.Conflict, "the control room has moved this event to %s; send that start, or leave it out", live.start.Format(time.RFC3339))
	case keepsEnd && live.end.After(live.start):
		asked.end = live.end
	case keepsValues && !setsValues && (len(l.sinceAmended()) > 1 || l.retargetedElsewhere()):
		asked = live.within(live.start, live.end)
		asked.end = end
	}
	asked, err := asked.cut(live.start)
	if !live.sameLevels(asked) {
		return schema.ChangeRequest{Amend: new(schema.Amendment)}, asked, err
	}
	return schema.ChangeRequest{ByMin: int(asked.end.Sub(live.end).Minutes())}, asked, err
}

func (l linked) sameStart(was, asked time.Time) bool {
	for _, e := range slices.Backward(l.sinceAmended()) {
		if schema.NextMinute(asked).Equal(e.Call.Start) {
			return true
		}
		if schema.NextMinute(was).Equal(e.Call.Start) { // the client has left any earlier start behind
			break
		}
	}
	// An event that had begun when it was posted may be said to start at any time before its cut did.
	return asked.Equal(was) || was.Before(l.called().CalledAt) && asked.Before(l.called().Call.Start)
}
