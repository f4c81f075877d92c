package control

import (
	"fmt"
	"strings"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// dispatcher signs what the coordinator does to an event.
const dispatcher = "dispatcher"

// Shortfall says that an admitted event is now expected to give less than it promised.
type Shortfall struct {
	// At is the minute that falls shortest, and Expected what it should give.
	At       protocol.Minute  `wire:"1"`
	Expected commitment.Watts `wire:"2"`
	// Causes has codes that schema.ExplainReason knows.
	Causes []string `wire:"3"`
	// Since is when the event first fell short. Apply sets it.
	Since protocol.Instant `wire:"4"`
	// Missing is by how much each minute falls short. It shows which is the shortest once the cut has been shortened.
	Missing commitment.Profile `wire:"120"`
}

// Reassess records what an event is now expected to give. What it was admitted with stays. Only the coordinator makes one.
//
//wire:kind 41
type Reassess struct {
	Event protocol.EventID `wire:"1"`
	// Revision is that of the order which the shards were asked about. A later one makes it void.
	Revision int32 `wire:"2"`
	// Shortfall is nil if the promise is expected to be kept.
	Shortfall *Shortfall `wire:"3"`
}

func (r *Reassess) apply(s *State, c *Command) (Outcome, error) {
	e := s.event(r.Event)
	if e == nil || int(r.Revision) != len(e.revisions) || r.Shortfall == nil && e.shortfall == nil {
		return Outcome{}, nil
	}
	row, before := action{verb: schema.VerbReassess, event: r.Event, detail: "the rest of the cut is expected to give what was admitted"}, e.shortfall
	if e.shortfall = nil; r.Shortfall != nil {
		e.shortfall = new(*r.Shortfall)
		if e.shortfall.Since = c.At; before != nil {
			e.shortfall.Since = before.Since
		}
		row.detail = fmt.Sprintf("at %v, %s", readable(r.Shortfall.At), e.explain(e.shortfall))
	}
	s.note(&Command{At: c.At, By: dispatcher}, row)
	return Outcome{}, nil
}

// promised returns what the operator was promised, by the call and by each extension and target, for the cut as it now stands.
func (e *event) promised() (promised commitment.Profile) {
	end := e.order.Start
	for i := range e.revisions {
		r := &e.revisions[i]
		added := commitment.Flat(commitment.Span{From: max(end, r.offer.From), Until: r.end}, e.extended(r))
		if i == 0 && e.round().shaped() {
			added = r.offer.Shaped
		}
		if end = r.end; r.target.stands() {
			promised = promised.Within(commitment.Span{From: e.order.Start, Until: r.target.From})
			added = r.target.Until(end)
		}
		promised = promised.Plus(added).Plus(r.joined).Within(commitment.Span{From: e.order.Start, Until: end})
	}
	return promised
}

// extended returns what is promised for the minutes that a revision adds. It is no more than for the call, or for the target that took its place.
func (e *event) extended(r *revision) commitment.Watts {
	called, offered := &e.revision(1).offer, max(0, r.offer.Firm+r.offer.Moving)
	if target := e.targetBefore(r); target != nil {
		return min(offered, target.Admitted)
	}
	if e.round().shaped() {
		most, _ := e.lastStepOn(called.Shaped).Least(commitment.Span{From: r.end - r.byMin, Until: r.end})
		return min(offered, most)
	}
	return min(offered, called.Firm)
}

// An event falls short when ShortPct of its promise is missing in some minute, and is whole again under WholePct.
const ShortPct, WholePct = 3, 1

// standingShortfall returns the event's shortfall in the cut as it now stands, or nil.
func (e *event) standingShortfall() *Shortfall {
	if e.shortfall == nil || e.shortfall.At < e.latest().end {
		return e.shortfall
	}
	short := *e.shortfall
	missing, at := short.Missing.Within(commitment.Span{From: e.order.Start, Until: e.latest().end}).Peak()
	promised := e.promised().At(at)
	if 100*missing <= ShortPct*promised {
		return nil
	}
	short.At, short.Expected = at, max(0, promised-missing)
	return &short
}

// expectation returns the kW now expected of an event, and its shortfall if it has one.
func (e *event) expectation(now protocol.Minute) (float64, *schema.Shortfall) {
	promised, short := e.promised(), e.standingShortfall()
	if short == nil {
		m := max(e.order.Start, min(max(now, e.revision(1).offer.From), e.latest().end-1))
		if now >= e.latest().end || e.order.Shed != "" {
			return promised.At(m).KW(), nil
		}
		return commitment.Likeliest(promised.At(m), e.homes, e.order.Target != nil).KW(), nil
	}
	return short.Expected.KW(), &schema.Shortfall{
		Since: short.Since.Time(), At: short.At.Start().Time(), AdmittedKW: promised.At(short.At).KW(), ExpectedKW: short.Expected.KW(),
		Causes: short.Causes, Reason: "Only " + e.explain(short) + ".",
	}
}

func (e *event) explain(short *Shortfall) string {
	causes := make([]string, len(short.Causes))
	for i, cause := range short.Causes {
		causes[i] = schema.ExplainReason(cause)
	}
	return fmt.Sprintf("%.1f of the %.1f kW admitted are now expected: %s", short.Expected.KW(), e.promised().At(short.At).KW(), strings.Join(causes, "; "))
}

// ShortfallAlarms returns an alarm for each event that is expected to fall short in a cut that is not over.
func (s *State) ShortfallAlarms(now protocol.Minute) (alarms []schema.Alarm) {
	for _, e := range s.events {
		if short := e.standingShortfall(); short != nil && now < e.latest().end {
			alarms = append(alarms, schema.Alarm{
				ID: fmt.Sprint("event_short:", e.order.Event), Code: "event_short", Severity: schema.Warning,
				Message: fmt.Sprintf("Event %d: only %s.", e.order.Event, e.explain(short)),
				KW:      max(e.promised().At(short.At)-short.Expected, 0).KW(),
			})
		}
	}
	return alarms
}
