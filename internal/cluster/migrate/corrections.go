package migrate

import (
	old "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/model/grid"
)

// A home had room for one opt-out.
func init() {
	rule(func(h *old.Home) any {
		home := fieldsOf(h, "OptOutFrom", "OptOutUntil")
		if h.OptOutFrom < h.OptOutUntil {
			home["OptOuts"] = grid.Spans{{From: h.OptOutFrom, Until: h.OptOutUntil}}
		}
		return home
	})
}
