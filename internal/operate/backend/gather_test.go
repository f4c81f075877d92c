package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

func TestAShardThatIsTakenOverWhileOthersPlanIsAskedAgain(t *testing.T) {
	const planning = 25 * time.Second
	for _, c := range []struct {
		away    time.Duration
		missing int
	}{{8 * time.Second, 0}, {time.Hour, 2}} {
		synctest.Test(t, func(t *testing.T) {
			b, began, shards := newByHand(t).backend, time.Now(), []grid.Shard{1, 2, 3}
			_, missing, err := b.collect(shards, b.whileOthersWork(t.Context(), len(shards), func(id grid.Shard) (*owner.Reply, error) {
				switch {
				case id == 1:
					time.Sleep(planning)
				case time.Since(began) < c.away:
					time.Sleep(host.Patience)
					return nil, schema.Errorf(schema.Unavailable, "it has no owner")
				}
				return new(owner.Reply), nil
			}))
			if took := time.Since(began); err != nil || missing != c.missing || took > planning+host.Patience {
				t.Errorf("with two shards away for %v, %d were missing after %v of simulated time: %v", c.away, missing, took, err)
			}
		})
	}
}
