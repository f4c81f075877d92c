package ledger

import "northmere.example/rebound/protocol"

// Span is a run of minutes in which one device's charge does not change.
type Span struct {
	From, Until protocol.Minute
	Granted     protocol.Watts
	// CatchUp is its full draw, if it may be free and owing in these minutes.
	CatchUp protocol.Watts
	// Load is granted plus allowance: its normal draw, if it may have no cap and that is more.
	Load protocol.Watts
}

// appendCharge appends the device's charge from now until the given minute, as adjoining spans, under a forecast
// of its normal draw. If next is not nil, it is counted as one more plan that may be held.
func (a *Account) appendCharge(spans []Span, next *protocol.Plan, normal protocol.Watts, now, until protocol.Minute) []Span {
	debt := a.Debt(normal, now)
	return a.appendChargeOf(spans, a.Plans, next, &debt, now, until)
}

// appendChargeOf is appendCharge for next and only some of the plans that may be held. The whole charge is the greatest of such parts in each minute.
func (a *Account) appendChargeOf(spans []Span, held []*protocol.Plan, next *protocol.Plan, debt *Debt, now, until protocol.Minute) []Span {
	var room [6]course
	courses, d := room[:0], &debt.debtor
	var holds []*protocol.Plan
	for p := range plansWith(held, next) {
		if courses = a.appendCourses(courses, p, debt.owed, now); p.Hold.Any() {
			holds = append(holds, p)
		}
	}
	var few [2]restartRange
	restarts := a.appendRestartRanges(few[:0], next, now)
	unplanned := a.Acknowledged() == nil
	for from := now; from < until; {
		// It is filled in where it lies. Copying one that has just been written field by field stalls the processor.
		spans = append(spans, Span{})
		span, free := &spans[len(spans)-1], unplanned
		span.From, span.Until = from, until
		for i := range restarts {
			restarts[i].charge(span)
		}
		var warming protocol.Watts
		for _, p := range holds {
			warming = max(warming, chargeHold(p, span))
		}
		for i := range courses {
			c := &courses[i]
			span.Until = min(span.Until, c.enter(d, from))
			span.Granted, span.CatchUp = max(span.Granted, c.caps.watts), max(span.CatchUp, c.catchUp)
			free = free || c.caps.watts == protocol.Free
		}
		for i := range courses {
			courses[i].pass(d, from, span.Until)
		}
		if span.Load = span.Granted; free {
			span.Load = max(span.Load, d.normal, warming)
		}
		from = span.Until
	}
	return spans
}

// granted returns the part of the device's charge that is granted in the running minute. No debt or forecast has a say in that.
func (a *Account) granted(now protocol.Minute) protocol.Watts {
	var room [1]Span
	return a.appendChargeOf(room[:0], a.Plans, nil, new(Debt), now, now+1)[0].Granted
}

func (s *Span) charge() charge {
	return charge{s.Granted, s.Load, max(s.Load, s.CatchUp), max(s.Granted, s.CatchUp)}
}

// Raises reports whether p, as one more plan that may be held, would add to the
// device's charge in any minute from now on. One that does not always fits.
func (a *Account) Raises(p *protocol.Plan, now protocol.Minute) bool {
	before, after := a.appendCharge(nil, nil, a.Normal, now, Never), a.appendCharge(nil, p, a.Normal, now, Never)
	return len(appendChanges(nil, before, after)) > 0
}

// charge is the sums that the bounds apply to.
type charge struct{ granted, load, total, driven protocol.Watts }

func (c charge) none() bool { return c.granted|c.load|c.total|c.driven == 0 }

func (c charge) plus(d charge) charge {
	return charge{c.granted + d.granted, c.load + d.load, c.total + d.total, c.driven + d.driven}
}

func (c charge) minus(d charge) charge {
	return charge{c.granted - d.granted, c.load - d.load, c.total - d.total, c.driven - d.driven}
}

// above returns how far each sum is above another charge's, if at all.
func (c charge) above(d charge) charge {
	return charge{max(0, c.granted-d.granted), max(0, c.load-d.load), max(0, c.total-d.total), max(0, c.driven-d.driven)}
}

// change is what one more plan adds to a device's charge in a run of minutes.
type change struct {
	from, until protocol.Minute
	charge
}

// appendChanges compares two charges over the same minutes. One more plan never lowers a charge, so the second may be of that plan alone.
func appendChanges(changes []change, before, after []Span) []change {
	for len(before) > 0 {
		was, is := &before[0], &after[0]
		until := min(was.Until, is.Until)
		if added := is.charge().above(was.charge()); !added.none() {
			changes = append(changes, change{})
			c := &changes[len(changes)-1]
			c.from, c.until, c.charge = max(was.From, is.From), until, added
		}
		if was.Until == until {
			before = before[1:]
		}
		if is.Until == until {
			after = after[1:]
		}
	}
	return changes
}

// cursor walks a schedule forwards.
type cursor struct {
	rest  protocol.Schedule
	watts protocol.Watts
}

// advance moves to minute m, and returns the minute of the next step.
func (c *cursor) advance(m protocol.Minute) protocol.Minute {
	for len(c.rest) > 0 {
		if c.rest[0].From > m {
			return c.rest[0].From
		}
		c.watts, c.rest = c.rest[0].Watts, c.rest[1:]
	}
	return Never
}
