package forecast

import "northmere.example/rebound/protocol"

// An order to protect a feeder or a transformer holds homes with no event, and is not paid for. So what it would
// have withheld anyway is no part of a baseline: that is as much as the load with no plan stands above its limit.

// protected is a load that an order may hold under a limit.
type protected struct {
	// over is the watts by which it stood above that before any cut. Protection gives way to comfort, and would have gone on doing so.
	over mean `wire:"1"`
	// limit is zero while it has none.
	limit protocol.Watts `wire:"-"`
	// share is protection's part of all that plans withheld in the last minute.
	share float32 `wire:"-"`
}

// withholding is a load in one minute: its mean with no plan, what it was, and what plans took off it.
type withholding struct{ usual, actual, withheld float32 }

func (w *withholding) add(other withholding) {
	w.usual, w.actual, w.withheld = w.usual+other.usual, w.actual+other.actual, w.withheld+other.withheld
}

func (p *protected) follow(w withholding, cutting bool) {
	if p.share = 0; p.limit == 0 {
		p.over = mean{}
		return
	}
	if !cutting {
		p.over.add(w.actual-float32(p.limit), latelyMinutes)
	}
	if anyway := w.usual - float32(p.limit) - p.unkept(); anyway > 0 {
		p.share = anyway / max(w.withheld, anyway)
	}
}

func (p *protected) unkept() float32 { return max(p.over.value, 0) }

// Protect says what orders now hold a feeder's section under, which is Free if nothing, and which of its transformers they hold under their own limits.
func (m *Models) Protect(feeder string, limit protocol.Watts, transformers []string) {
	s := m.section(feeder)
	if s == nil {
		return
	}
	if s.protected.limit = max(limit, 1); limit == protocol.Free {
		s.protected.limit = 0
	}
	for _, t := range s.transformers {
		t.protected.limit = 0
	}
	for _, id := range transformers {
		if t := m.transformers[id]; t != nil {
			t.protected.limit = t.limit
		}
	}
}
