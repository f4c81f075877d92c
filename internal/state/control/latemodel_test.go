package control_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/state/control"
)

func TestAModelThatWasLeftInASaveIsBroughtToItsHomesShard(t *testing.T) {
	c, fleet := loaded(t), town(3, 1)
	c.pass(3)
	fleet.Homes[0].Transformer = "f1-t0"
	c.do(&control.Import{Rows: fleet.Rows()})
	c.elect(c.shardOf("f0-t0"))
	c.pass(2)
	i := slices.IndexFunc(c.sent, func(r coordinator.Request) bool { return r.Query != nil && len(r.Query.LateModels) > 0 })
	if i < 0 {
		t.Fatal("no model was sent")
	}
	if r := c.sent[i]; r.Shard != c.state.Holder(fleet.Homes[0].ID) || len(r.Query.LateModels) != 1 || r.Query.LateModels[0].Device != fleet.Devices[0].ID {
		t.Errorf("shard %d was sent %+v", r.Shard, r.Query.LateModels)
	}
}
