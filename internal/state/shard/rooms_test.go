package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// refit replaces the heat pump of home "a" with a battery and two baseboards.
func refit(transformer string, version shard.Version) *shard.Update {
	update := homeUpdate("a", transformer)
	update.Devices = []grid.Device{
		{ID: "battery", Home: "a", Kind: grid.Battery, Rated: 100},
		{ID: "hall", Home: "a", Kind: grid.Resistance, Rated: 100},
		{ID: "attic", Home: "a", Kind: grid.Resistance, Rated: 100},
	}
	return &shard.Update{Version: version, Homes: []shard.HomeUpdate{update}}
}

func TestAReplacedDeviceThatHoldsAPlanIsMovedAndReleasedWithItsHome(t *testing.T) {
	r := newReplica(t)
	r.holdNextPlan()
	r.must(refit("t", 1))
	r.must(refit("u", 2))
	if r.granted("t", turn) != pump || r.granted("u", turn) != pump {
		t.Errorf("its turn is charged as %d W where it was, and %d W where it is", r.granted("t", turn), r.granted("u", turn))
	}
	r.must(&shard.FreeHome{Home: "a"})
	if plan := r.account("a").Newest(); plan.End() != 0 {
		t.Errorf("after a release its newest plan is %+v", plan)
	}
}

func TestEveryDeviceOfAHomeTravelsHeatersFirst(t *testing.T) {
	from, to := newReplica(t), newReplica(t)
	from.holdNextPlan()
	from.must(refit("t", 1))
	to.letGo(1)
	leaving, arriving := refit("t", 2), refit("u", 3)
	leaving.Homes[0].Leave = 2
	arriving.Homes[0].Handover = from.must(leaving).Receipt.Departures[0].Handover
	to.must(arriving)

	var ids []string
	for _, slot := range to.FindHome("a").Devices {
		if ids = append(ids, to.Devices[slot].ID); to.Account(slot) == nil {
			t.Errorf("%s has no account", to.Devices[slot].ID)
		}
		if _, _, stays := from.Lookup(to.Devices[slot].ID); stays {
			t.Errorf("%s is in both shards", to.Devices[slot].ID)
		}
	}
	if want := []string{"a", "hall", "attic", "battery"}; !slices.Equal(ids, want) || to.granted("u", turn) != pump {
		t.Errorf("it came with %v, and %d W of turns; want %v and %d", ids, to.granted("u", turn), want, pump)
	}
}
