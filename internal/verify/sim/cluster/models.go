package cluster

import (
	"reflect"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
)

// concludeModels checks a shard's on every server, and counts it if all have been lent the same. After faults they need not have been.
func (f *fleet) concludeModels(number grid.Shard) {
	first := f.processes()[0].server.host.Shard(number).Loans()
	same := len(first) > 0
	for _, p := range f.processes() {
		checkModels(p.server.host, number)
		same = same && reflect.DeepEqual(p.server.host.Shard(number).Loans(), first)
	}
	if same {
		f.counts["lent to all"]++
	}
}

// checkModels fails the run unless a server's rows give every save of the models that its state names. Each has checksums, so it is then the one that was committed.
func checkModels(h *host.Host, number grid.Shard) {
	h.PeekShard(number, func(state *shard.State) {
		for i, section := range state.Sections {
			chains := []record.Chain{section.Kept}
			for _, old := range section.Shelf() {
				chains = append(chains, old.Kept)
			}
			for _, chain := range chains {
				if _, err := chain.Read(h.Record(number), uint32(i)); err != nil {
					fail("server %d has lost the models of %s: %v", h.Node.ID(), section.Feeder, err)
				}
			}
		}
	})
}
