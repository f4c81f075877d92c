package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// leanLasts is how long a lean is kept to with no word from the coordinator.
const leanLasts = 3 * protocol.OneMinute

// lean is the share by which the coordinator wants more of an event's sections than their own parts, or less. It is soft.
type lean struct {
	event protocol.EventID
	share float32
	// blend and doubt are as in a Query.
	blend, doubt float32
	at           protocol.Instant
}

func (o *Owner) takeLean(next lean) {
	o.leans = slices.DeleteFunc(o.leans, func(l lean) bool { return l.event == next.event || o.elapsed(l.at, leanLasts) })
	o.leans = append(o.leans, next)
}

// feedback returns what the section's cuts gave in the last minute, by their reports as their holdouts correct those.
func (s *section) feedback() (f planner.Feedback) {
	o, last := s.owner, s.owner.now.Minute()-1
	s.steeredIn = last + 1
	var promised, leaned float32
	for _, e := range o.active {
		if e.Stage != shard.Admitted || e.Shed != "" || !e.Cut().Has(last) || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		own := float32(e.Promised(s.index).At(last))
		promised += own
		var blend float32
		for _, l := range o.leans {
			if l.event == e.Event && !o.elapsed(l.at, leanLasts) {
				leaned, blend, f.Doubt = leaned+own*l.share, l.blend, max(f.Doubt, l.doubt)
			}
		}
		report, _ := o.book.Reduction(e.Event, schema.ReductionQuery{Feeder: s.stored().Feeder}, o.lastPlan)
		if i := int(last - e.Start); i < len(report.Points) && o.measures() {
			f.Measured, f.Known = f.Measured+protocol.WattsOf(report.Points[i].ReductionKW)+protocol.Watts(blend*float32(report.Homes)), true
		}
	}
	f.Lean = leaned / max(promised, 1)
	return f
}

// measures reports whether the latest minutes of a report are measured. A new owner only estimates those before it took over.
func (o *Owner) measures() bool {
	return o.now.Sub(o.started) >= (BalanceMinutes+2)*protocol.OneMinute
}
