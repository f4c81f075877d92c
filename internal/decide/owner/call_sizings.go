package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/protocol"
)

// An operator weighs a few cuts for some minutes, and their figures should move only as the homes do.
const (
	weighing    = protocol.Minute(15)
	cutsWeighed = 16
)

// weighed is how a cut was last sized. It holds no plans.
type weighed struct {
	at     protocol.Minute
	order  planner.Order
	sizing *planner.Sizing
}

// isFor allows for a start that moves with the clock.
func (w weighed) isFor(o planner.Order) bool {
	was := &w.order
	return was.End-was.Start == o.End-o.Start && max(was.Start-o.Start, o.Start-was.Start) <= weighing &&
		was.CeilingPct == o.CeilingPct && was.Shed == o.Shed && slices.Equal(was.Only, o.Only)
}

// lately returns how the section last sized much the same cut, or nil.
func (s *section) lately(asked planner.Order) *planner.Sizing {
	for _, w := range slices.Backward(s.weighed) {
		if w.isFor(asked) && s.owner.now.Minute() <= w.at+weighing {
			return w.sizing
		}
	}
	return nil
}

func (s *section) remember(q *quote) {
	others := slices.DeleteFunc(s.weighed, func(w weighed) bool { return w.isFor(q.asked) })
	s.weighed = append(slices.Delete(others, 0, max(0, len(others)+1-cutsWeighed)), weighed{q.from.at.Minute(), q.asked, q.offer.Sizing})
}
