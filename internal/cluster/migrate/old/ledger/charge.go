package ledger

import "northmere.example/rebound/protocol"

// Span is a run of minutes in which one device's charge does not change.
type Span struct {
	From, Until protocol.Minute
	Granted     protocol.Watts
	// MayBeFree means that the device may have no cap in these minutes.
	MayBeFree bool
}

// Load returns granted plus allowance, for a device with the given normal draw.
func (s Span) Load(normal protocol.Watts) protocol.Watts {
	if s.MayBeFree {
		return max(s.Granted, normal)
	}
	return s.Granted
}

// AppendCharge appends the device's charge from now until the given minute, as
// adjoining spans. If next is not nil, it is counted as one more plan that may be held.
func (a *Account) AppendCharge(spans []Span, next *protocol.Plan, now, until protocol.Minute) []Span {
	var room [8]cursor
	cursors, unplanned := room[:0], a.Acknowledged() == nil
	restarts := restartRange{earliest: Never}
	for i := 0; i <= len(a.Plans); i++ {
		p := next
		if i < len(a.Plans) {
			p = a.Plans[i]
		}
		switch {
		case p == nil:
		case p.End() <= now:
			unplanned = true
		default:
			cursors = append(cursors, cursor{rest: p.Caps, cap: protocol.Free})
			restarts.include(p)
		}
	}
	if restarts.earliest < restarts.latest {
		cursors = append(cursors, restarts.cursor(&[2]protocol.Step{}))
	}
	for from := now; from < until; {
		span := Span{From: from, Until: until, MayBeFree: unplanned}
		for i := range cursors {
			c := &cursors[i]
			span.Until = min(span.Until, c.advance(from))
			span.Granted = max(span.Granted, c.cap)
			span.MayBeFree = span.MayBeFree || c.cap == protocol.Free
		}
		spans, from = append(spans, span), span.Until
	}
	return spans
}

// cursor walks a schedule forwards.
type cursor struct {
	rest protocol.Schedule
	cap  protocol.Watts
}

// advance moves to minute m, and returns the minute of the next step.
func (c *cursor) advance(m protocol.Minute) protocol.Minute {
	for len(c.rest) > 0 {
		if c.rest[0].From > m {
			return c.rest[0].From
		}
		c.cap, c.rest = c.rest[0].Watts, c.rest[1:]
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
