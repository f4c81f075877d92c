package cluster

import (
	"context"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// RunUpgrades is RunOrders for a cluster at the last release's format level, which is raised at any moment amid the faults.
func RunUpgrades(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		f := newFleet(s, ordersScenario)
		f.watch, f.foundLevel = newInForce(f), wire.OldestRunning
		s.after(s.between(10*second, outagesFor), func() { f.office.submit("the raising of the level", raiseLevel, must) })
		f.takeOrders(upgraded{f})
	})
}

func raiseLevel(ctx context.Context, b *backend.Backend) error {
	_, err := b.Host.Submit(ctx, control.Command{Level: wire.CurrentFormat, By: operatorName, Change: new(control.RaiseLevel)})
	return err
}

// upgraded is a fleet whose work is not finished until every replica has the new level.
type upgraded struct{ *fleet }

func (u upgraded) finished() bool {
	raised := u.fleet.finished()
	for _, p := range u.processes() {
		for id := range grid.Shard(shardCount) {
			p.server.host.PeekShard(id+1, func(s *shard.State) { raised = raised && s.Level == wire.CurrentFormat })
		}
	}
	return raised
}
