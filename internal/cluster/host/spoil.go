package host

import "northmere.example/rebound/internal/model/grid"

// Spoil is a fault for simulations. At a shard's next entry, this server's replica doubles its transformers' limits.
func (h *Host) Spoil(id grid.Shard) { h.Shard(id).spoiling.Store(true) }

// spoilIfAsked runs where an entry is applied, since nothing else may write the state.
func (g *Shard) spoilIfAsked() {
	if g.spoiling.CompareAndSwap(true, false) {
		for _, t := range g.state.Transformers {
			t.Limit *= 2
		}
	}
}
