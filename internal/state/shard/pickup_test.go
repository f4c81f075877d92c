package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A backup from before an upgrade restores at format 4, though devices may have had pickups since.
func TestAPickupThatComesBackAfterARestoreIsChargedOnlyFromFormat5(t *testing.T) {
	for level, charged := range map[wire.Level]bool{wire.Format4: false, wire.Format5: true} {
		r, state := newRestored(t), new(shard.State)
		if err := wire.Decode(wire.Append(nil, r.State), state); err != nil {
			t.Fatal(err)
		}
		state.Level = level
		slot := r.account("a").Slot
		plan := &protocol.Plan{Version: 1, AdoptBy: now, Pickup: &protocol.Pickup{Turns: protocol.Fallback{On: 20, Period: 40, Until: 200}, Standby: now + 600}}
		outage := protocol.Note{Number: 1, Kind: protocol.NotePowerCut, Plan: plan.Version, At: (now + 5).Start(), Until: now + 30}
		for i, said := range []shard.Statement{{Slot: slot, Held: plan.Version, Plan: plan}, {Slot: slot, Held: plan.Version, Notes: []protocol.Note{outage}}} {
			command := &shard.Command{Level: level, Epoch: term, At: outage.Until.Start(), Change: &shard.Reports{Statements: []shard.Statement{said}}}
			if err := state.Apply(command, term, uint64(100+i)).Err; err != nil {
				t.Fatal(err)
			}
		}
		if pickup := state.Account(slot).Pickup; (pickup != nil) != charged {
			t.Errorf("at format %d the ledger has the pickup %+v", level, pickup)
		}
	}
}
