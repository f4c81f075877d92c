package host

import (
	"errors"
	"testing"

	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// A server applies each group at its own pace, so its control state can be ahead of its shards.
type soundReplica struct{ Replica }

func (soundReplica) Astray() bool { return false }

func TestAReplicaThatLagsDoesNotCallAGoodPasswordBad(t *testing.T) {
	h := New(Surroundings{Shards: 1})
	h.Attach(soundReplica{})
	close(h.synced)
	deliver := func(change control.Change) {
		state := h.control.state
		if _, err := state.Apply(&control.Command{Change: change}); err != nil {
			t.Fatal(err)
		}
		for lane := range control.Lanes {
			batch, _ := state.Update(1, lane)
			_, _ = state.Apply(&control.Command{Change: &control.Delivered{Batch: batch}})
		}
	}
	password := h.with.Devices.DevicePassword("pump", 0)
	expect := func(when string, want error) {
		if _, err := (devices{h}).Authenticate("pump", password); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	fleet := grid.Fleet{
		Transformers: []grid.Transformer{{ID: "t"}},
		Homes:        []grid.Home{{ID: "h", Transformer: "t"}},
		Devices:      []grid.Device{{ID: "pump", Home: "h", Kind: grid.HeatPump}},
	}
	expect("before this replica has heard of the device", relay.ErrUnavailable)
	deliver(&control.Import{Rows: fleet.Rows()})
	expect("before this replica has the import", relay.ErrUnavailable)
	h.shards[0].state.Apply(&shard.Command{Change: &shard.Enrol{Fleet: fleet}}, 0, 1)
	expect("once it has", nil)

	password = h.with.Devices.DevicePassword("pump", 2)
	expect("before it has heard of a revocation and a reset", relay.ErrUnavailable)
	h.shards[0].state.Apply(&shard.Command{Change: &shard.Revoke{Device: "pump", Serial: 2, Reset: true}}, 0, 2)
	for what, password := range map[string]string{"revoked": h.with.Devices.DevicePassword("pump", 1), "wrong": "guess"} {
		for _, device := range []string{"pump", "stranger"} {
			if _, err := (devices{h}).Authenticate(device, password); !errors.Is(err, relay.ErrRefused) {
				t.Errorf("a %s password for %s got %v", what, device, err)
			}
		}
	}
	expect("once it has", nil)

	deliver(&control.Unenrol{Home: "h"})
	h.shards[0].state.Apply(&shard.Command{Change: &shard.Unenrol{Home: "h"}}, 0, 3)
	expect("after unenrolment", relay.ErrRefused)
}

// A restore gives slots and serials out again, while a gateway may still hold a grant from before it.
func TestAGrantDoesNotPassToAnotherDeviceInTheSameSlot(t *testing.T) {
	enrolled := func(id string) *Shard {
		g := New(Surroundings{Shards: 1}).shards[0]
		g.state.Apply(&shard.Command{Change: &shard.Enrol{Fleet: grid.Fleet{
			Transformers: []grid.Transformer{{ID: "t"}},
			Homes:        []grid.Home{{ID: "h", Transformer: "t"}},
			Devices:      []grid.Device{{ID: id, Home: "h", Kind: grid.HeatPump}},
		}}}, 0, 1)
		return g
	}
	lost, restored := enrolled("x"), enrolled("y")
	grant := relay.Grant{Mark: markOf(&lost.state.Devices[0])}
	if !lost.valid(grant) || restored.valid(grant) {
		t.Errorf("x's grant holds for x: %v, and for y: %v", lost.valid(grant), restored.valid(grant))
	}
}
