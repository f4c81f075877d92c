package shard_test

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// homeUpdate is one of newReplica's homes, whose device has the same id.
func homeUpdate(id, transformer string) shard.HomeUpdate {
	return shard.HomeUpdate{Home: grid.Home{ID: id, Transformer: transformer}, Devices: []grid.Device{{ID: id, Home: id, Kind: grid.HeatPump, Rated: pump}}}
}

func departure(home string, epoch shard.Version) *shard.Update {
	leaving := homeUpdate(home, "t")
	leaving.Leave = epoch
	return &shard.Update{Version: epoch, Homes: []shard.HomeUpdate{leaving}}
}

// arrivalAt brings home "a" in.
func arrivalAt(transformer string, handover []byte, version shard.Version) *shard.Update {
	arriving := homeUpdate("a", transformer)
	arriving.Handover = handover
	return &shard.Update{Version: version, Homes: []shard.HomeUpdate{arriving}}
}

// letGo sends home "a" away.
func (r *replica) letGo(epoch shard.Version) (handover []byte) {
	r.Helper()
	return r.must(departure("a", epoch)).Receipt.Departures[0].Handover
}
