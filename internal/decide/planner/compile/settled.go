package compile

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// keepFree returns caps without those that they add to an old plan in some cuts. The simulation avoids them only to the nearest step.
func (f *fitter) keepFree(caps protocol.Schedule, old *protocol.Plan, cuts []commitment.Span) protocol.Schedule {
	for _, cut := range cuts {
		if from := max(f.origin, cut.From); from < cut.Until {
			caps = ledger.Rewrite(caps, from, cut.Until, func(m protocol.Minute, limit protocol.Watts) protocol.Watts {
				if old.Caps.At(m) == protocol.Free {
					return protocol.Free
				}
				return limit
			})
		}
	}
	return caps
}

// deepens reports whether a plan has been made to fit by adding to a settled cut. Its device then keeps the plan that it has.
func (f *fitter) deepens(a *attempt) bool {
	return a.old != nil && !slices.Equal(a.next.Caps, f.keepFree(a.next.Caps, a.old, a.Settled))
}
