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
	var room [6]course
	courses, d, owed := room[:0], a.debtor(normal), a.Owes(now)
	restarts := restartRange{earliest: Never}
	for i := 0; i <= len(a.Plans); i++ {
		p := next
		if i < len(a.Plans) {
			p = a.Plans[i]
		}
		if p == nil {
			continue
		}
		if courses = append(courses, newCourse(p, owed)); p.End() > now {
			restarts.include(p)
		}
	}
	var between cursor
	if restarts.earliest < restarts.latest {
		between = restarts.cursor(&[2]protocol.Step{})
	}
	unplanned := a.Acknowledged() == nil
	for from := now; from < until; {
		span, free := Span{From: from, Until: min(until, between.advance(from))}, unplanned
		span.Granted = between.watts
		for i := range courses {
			c := &courses[i]
			span.Until = min(span.Until, c.enter(&d, from))
			span.Granted, span.CatchUp = max(span.Granted, c.caps.watts), max(span.CatchUp, c.catchUp)
			free = free || c.caps.watts == protocol.Free
		}
		for i := range courses {
			courses[i].pass(&d, from, span.Until)
		}
		if span.Load = span.Granted; free {
			span.Load = max(span.Load, d.normal)
		}
		spans, from = append(spans, span), span.Until
	}
	return spans
}

func (s Span) charge() charge {
	return charge{s.Granted, s.Load, max(s.Load, s.CatchUp), max(s.Granted, s.CatchUp)}
}

// charge is the sums that the bounds apply to.
type charge struct{ granted, load, total, driven protocol.Watts }

func (c charge) plus(d charge) charge {
	return charge{c.granted + d.granted, c.load + d.load, c.total + d.total, c.driven + d.driven}
}

func (c charge) minus(d charge) charge {
	return charge{c.granted - d.granted, c.load - d.load, c.total - d.total, c.driven - d.driven}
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

// restartRange is the restart slots that a set of plans names, and their largest restart load.
type restartRange struct {
	earliest, latest protocol.Minute
	load             protocol.Watts
}

func (r *restartRange) include(p *protocol.Plan) {
	r.earliest, r.latest = min(r.earliest, p.Restart), max(r.latest, p.Restart)
	r.load = max(r.load, p.RestartLoad())
}

// cursor charges the load from the earliest slot through the latest, and is zero elsewhere.
func (r *restartRange) cursor(steps *[2]protocol.Step) cursor {
	steps[0], steps[1] = protocol.Step{From: r.earliest, Watts: r.load}, protocol.Step{From: r.latest + 1}
	return cursor{rest: steps[:]}
}
