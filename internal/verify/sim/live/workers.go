package live

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/schema"
)

// placedAfter outlasts the pause between two moves of shards, and all but the largest takeover.
const placedAfter = 3 * time.Second

// awaitPlacement waits until shards have stopped moving to the workers, so that a run starts on a cluster at rest.
func awaitPlacement(ctx context.Context, cluster *local.Cluster) error {
	if len(cluster.Workers()) == 0 {
		return nil
	}
	admin, err := cluster.Client(cluster.Servers()...)
	if err != nil {
		return err
	}
	defer admin.Close()
	for before := (schema.Cluster{}); ; {
		now, err := admin.Cluster(ctx)
		if err != nil || slices.EqualFunc(now.Shards, before.Shards, func(a, b schema.Shard) bool { return a.Epoch == b.Epoch }) {
			return err
		}
		if before = now; !clock.Sleep(ctx, placedAfter) {
			return ctx.Err()
		}
	}
}
