package migrate

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestReleasesAndCancelsOutlastAnUpgrade(t *testing.T) {
	held := protocol.Schedule{{From: 100, Watts: 0}, {From: 700, Watts: protocol.Free}}
	both := &protocol.Plan{Version: 1, Events: []protocol.EventID{1, 2}, CutEnd: 600, Caps: held}
	later := &protocol.Plan{Version: 1, Events: []protocol.EventID{2}, CutEnd: 600, Caps: held}
	lift := &protocol.Plan{Version: 2, AdoptBy: 700}
	s := &shard.State{
		Devices: make([]shard.Device, 3),
		Events: []*shard.Event{
			{Order: shard.Order{Event: 1, Revision: 2, Start: 100, End: 100}},
			{Order: shard.Order{Event: 2, Revision: 1, Start: 500, End: 600}},
		},
		Transformers: []*shard.Transformer{{Ledger: ledger.Ledger{Accounts: []ledger.Account{
			{Slot: 0, Issued: 1, Plans: []*protocol.Plan{both}},
			{Slot: 1, Issued: 2, Plans: []*protocol.Plan{later, lift}},
			{Slot: 2, Issued: 1, Plans: []*protocol.Plan{later}},
		}}}},
	}
	s.Devices[1].OverriddenUntil, s.Devices[2].OverriddenUntil = 700, 700
	inferMandates(s)
	for slot, want := range []shard.Papers{
		{Recall: shard.Recall{Event: 1, Through: 1, From: 100, Until: 600}},
		{ReleasedUntil: 700},
		{}, // its resident overrode
	} {
		if got := s.Devices[slot]; got.Recall != want.Recall || got.ReleasedUntil != want.ReleasedUntil {
			t.Errorf("device %d has the recall %+v, and is released until %d", slot, got.Recall, got.ReleasedUntil)
		}
	}
}

func TestEveryShardHearsOfARecentEventAfterAnUpgrade(t *testing.T) {
	before := oldcontrol.New(2)
	for _, change := range []oldcontrol.Change{
		&oldcontrol.Import{Fleet: oldgrid.Fleet{
			Transformers: []oldgrid.Transformer{{ID: "t", Feeder: "f", Limit: 50_000}},
			Homes:        []oldgrid.Home{{ID: "h", Transformer: "t"}},
			Devices:      []oldgrid.Device{{ID: "d", Home: "h", Kind: oldgrid.HeatPump}},
		}},
		&oldcontrol.Call{Call: schema.Call{Start: noon.Add(protocol.Hour).Time(), DurationMin: 60, AskKWPerHome: 1}},
		&oldcontrol.Decide{Event: 1, Yield: oldcontrol.Yield{FirmWatts: 600}},
	} {
		check(t, errOf(before.Apply(&oldcontrol.Command{At: noon, Change: change})))
	}
	clear(before.Outboxes.Queues)
	converted, err := oldControl{before}.convert()
	check(t, err)
	s := new(control.State)
	check(t, wire.Decode(wire.Append(nil, converted), s))
	if s.DeliveredThrough(s.Version()) {
		t.Error("the other shard is owed nothing")
	}
}
