package judge

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// maxReportAge is how far the reduction report may lag.
const maxReportAge = 5 * protocol.OneMinute

// event is what the operator was told about one event.
type event struct {
	call       *Exchange
	scope      scope
	exchanges  []*Exchange // the acknowledged ones, the call first
	targets    []target    // those that took the place of the call's
	start, end protocol.Minute
	homes      int
	// asked, promised and reported are in kW for each minute of the run.
	asked, promised, reported series
}

// admitted reports whether homes may have had plans for the event. One that is cancelled before its start may have preheated them.
func (e *event) admitted() bool { return e.call.Status != "refused" }

// ran reports whether any of its cut stands.
func (e *event) ran() bool { return e.admitted() && e.end > e.start }

// over returns when its aftermath begins: as its cut ends, or as it is cancelled before that begins.
func (e *event) over() protocol.Minute {
	if e.ran() {
		return e.end
	}
	return min(e.end, e.exchanges[len(e.exchanges)-1].Answered.Minute())
}

// steps returns each step of the call with its promise. A flat ask has one, and each new target makes another.
func (e *event) steps() (steps []step) {
	x := e.call
	shape, admitted := x.Shape, x.StepsKW
	if len(shape) == 0 {
		shape, admitted = []AskStep{{x.End - x.Start, x.AskPerHome}}, []float64{x.AdmittedKW}
	}
	var risen []float64
	if look := x.Later; look != nil && x.Start.Start().Sub(x.Asked) > LongNotice && look.At.Sub(x.Asked) <= RiseWithin {
		if risen = look.StepsKW; len(x.Shape) == 0 {
			risen = []float64{look.AdmittedKW}
		}
	}
	from := x.Start
	for i, ask := range shape {
		s := step{from: from, until: from + ask.Minutes, askPerHome: ask.AskPerHome}
		for _, figures := range [][]float64{admitted, risen} {
			if i < len(figures) {
				s.admittedKW = max(s.admittedKW, figures[i])
			}
		}
		steps, from = append(steps, s), s.until
	}
	for _, t := range e.targets {
		steps = t.replace(steps)
	}
	return steps
}

// step is a part of an event with one promise.
type step struct {
	from, until protocol.Minute
	askPerHome  protocol.Watts
	admittedKW  float64
}

// gatherEvents replays the operator's log. Calls that repeat a request id are one event.
func (c *conclusion) gatherEvents() {
	for i := range c.run.Exchanges {
		x := &c.run.Exchanges[i]
		if failed := x.Error != ""; failed != x.ExpectError {
			c.fail("expected_answer", "%s %s: expected an error: %t; got %q", x.Action, x.Event, x.ExpectError, x.Error)
		}
		if x.Error != "" {
			continue
		}
		if x.Action == Protect {
			c.protections = append(c.protections, order{c.scopeOf(x), x.Asked.Minute(), cmp.Or(x.End, c.run.PlannedEnd), x.LimitKW})
			continue
		}
		at := slices.IndexFunc(c.events, func(e *event) bool {
			return e.call.ID == x.ID || x.RequestID != "" && e.call.RequestID == x.RequestID && !bookedTogether(e.call, x)
		})
		switch {
		case at < 0 && x.Action == Call:
			e := &event{call: x, scope: c.scopeOf(x), start: x.Start, end: x.Start, asked: c.newSeries(), promised: c.newSeries(), reported: c.newSeries()}
			for _, d := range e.scope {
				e.homes += c.districts[d].homes
			}
			c.events = append(c.events, e)
			c.applyExchange(e, x)
		case at >= 0 && x.Action != Call:
			c.applyExchange(c.events[at], x)
		case at >= 0 && x.ID != c.events[at].call.ID:
			c.tally.violate(&c.tally.Violations.LostAcknowledged, x.Answered, "request %s made two events", x.RequestID)
		}
	}
}

// bookedTogether tells the calls of one request from a repeat of it.
func bookedTogether(a, b *Exchange) bool {
	return a.Asked == b.Asked && a.Event != b.Event &&
		(a.Start != b.Start || !slices.Equal(a.Feeders, b.Feeders) || !slices.Equal(a.Transformers, b.Transformers))
}

func (c *conclusion) applyExchange(e *event, x *Exchange) {
	e.exchanges = append(e.exchanges, x)
	if x.Action == Retarget {
		c.retarget(e, x)
		return
	}
	end := max(x.End, e.start)
	added := e.steps()
	if x != e.call {
		added = []step{{from: e.end, until: end, askPerHome: lastAsk(added, e.end), admittedKW: x.AdmittedKW}}
	}
	for _, s := range added {
		c.during(e.asked, s.from, min(s.until, end)).fill(s.askPerHome.KW() * float64(e.homes))
		c.during(e.promised, s.from, min(s.until, end)).fill(s.admittedKW)
	}
	if e.call.Emergency {
		e.asked = c.area(e.scope).twinMean
	}
	clear(c.during(e.promised, end, e.end))
	e.end = end
}

// lastAsk returns the ask of the last step that begins before end, which is the one that an extension lengthens.
func lastAsk(steps []step, end protocol.Minute) protocol.Watts {
	ask := steps[0].askPerHome
	for _, s := range steps {
		if s.from < end {
			ask = s.askPerHome
		}
	}
	return ask
}

// checkAccount compares what was acknowledged with the dispatcher's final account.
func (c *conclusion) checkAccount(e *event) {
	v := &c.tally.Violations
	at := slices.IndexFunc(c.run.Final, func(f FinalEvent) bool { return f.ID == e.call.ID })
	if at < 0 {
		c.tally.violate(&v.LostAcknowledged, e.call.Answered, "%s was acknowledged and is gone", e.call.Event)
		return
	}
	final := c.run.Final[at]
	copy(c.during(e.reported, e.start, e.end), final.ReportedKW)
	if e.call.Status != "refused" && !c.endIsAsAsked(e, final) {
		c.tally.violate(&v.LostAcknowledged, e.call.Answered, "%s was to end at %s, and ends at %s",
			e.call.Event, stamp(e.end.Start()), stamp(final.End.Start()))
	}
	for _, x := range e.exchanges {
		if got := final.Requests[x.RequestID]; got != x.Operator {
			c.tally.violate(&v.RecordGaps, x.Answered, "%s %s was by %q; the record says %q", x.Action, x.Event, x.Operator, got)
		}
	}
}

// endIsAsAsked reports whether an event ends when the operator was last told, as moved by any
// later change whose answer never came. Such a change counts only if the record has it.
func (c *conclusion) endIsAsAsked(e *event, final FinalEvent) bool {
	told, want, got := e.exchanges[len(e.exchanges)-1], e.end, max(final.End, e.start)
	for _, x := range c.run.Exchanges {
		if x.Error == "" || x.ExpectError || x.Answered < told.Answered || final.Requests[x.RequestID] == "" {
			continue
		}
		if x.Action == Cancel {
			return min(x.Asked.Minute(), want) <= got && got <= want
		}
		want += x.ByMin
	}
	return got == want
}

func (c *conclusion) checkPolls() {
	for _, poll := range c.run.Polls {
		age := poll.At.Sub(poll.AsOf)
		for _, span := range c.run.NoMajority {
			age -= max(min(span.Until, poll.At).Sub(max(span.From, poll.AsOf)), 0)
		}
		if oldest := c.result.OldestReport; oldest == nil || age.Seconds() > *oldest {
			c.result.OldestReport = measured(age.Seconds())
		}
		if age > maxReportAge {
			c.tally.violate(&c.tally.Violations.LateReports, poll.At, "%s's reduction report was %.0f s old", poll.Event, age.Seconds())
		}
	}
}

// overlapping returns e and every event that, directly or through others, shares homes and time with it.
func (c *conclusion) overlapping(e *event) []*event {
	group := []*event{e}
	for i := 0; i < len(group); i++ {
		for _, other := range c.events {
			g := group[i]
			if other.ran() && other.start < g.end && g.start < other.end && g.scope.meets(other.scope) && !slices.Contains(group, other) {
				group = append(group, other)
			}
		}
	}
	return group
}

// nextEvent returns the first event in a district that starts once e has ended, or nil.
func (c *conclusion) nextEvent(e *event, in district) (next *event) {
	for _, other := range c.events {
		if other.ran() && other.scope.has(in) && other.start >= e.over() && (next == nil || other.start < next.start) {
			next = other
		}
	}
	return next
}
