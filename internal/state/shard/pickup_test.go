package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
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

// standingBy gives a device a plan that has only a schedule.
func (r *replica) standingBy(device string, wait protocol.Minute) *protocol.Plan {
	book := r.booking(device, turn)
	plan := book.Parts[0].Booking.Grants[0].Plan
	*plan = protocol.Plan{Version: plan.Version, AdoptBy: r.at + 15, Pickup: &protocol.Pickup{Turns: protocol.Fallback{Wait: wait, On: 10, Period: 40, Until: 200}, Standby: now + 600}}
	r.must(book)
	return plan
}

// tellOfOutage has a device say that its power has just come back, and that it had a plan then.
func (r *replica) tellOfOutage(device string, had *protocol.Plan) {
	account := r.account(device)
	note := protocol.Note{Number: 1, Kind: protocol.NotePowerCut, Plan: had.Version, At: (r.at - 5).Start(), Until: r.at + 1}
	r.must(&shard.Reports{Statements: []shard.Statement{{Slot: account.Slot, Serial: r.Devices[account.Slot].Serial, Held: account.Held, Notes: []protocol.Note{note}}}})
}

func TestASilentDeviceIsChargedForTheScheduleOfEachPlanThatItMayHold(t *testing.T) {
	for _, acknowledged := range []bool{false, true} {
		r := newReplica(t)
		own := r.standingBy("a", 0)
		r.acknowledge("a")
		if acknowledged {
			r.standingBy("b", 12)
			r.acknowledge("b")
		}
		r.standingBy("b", 25)
		r.at += 10
		r.must(&shard.Absence{Away: []grid.Slot{r.account("b").Slot}})
		r.tellOfOutage("a", own)
		if first, second := r.granted("t", r.at+15), r.granted("t", r.at+30); (first == pump) != acknowledged || second != pump {
			t.Errorf("its schedules are charged %d W and %d W", first, second)
		}
	}
}

func TestAnOutageThatIsToldAfterALaterPlanIsAcknowledgedIsStillCharged(t *testing.T) {
	r := newReplica(t)
	first := r.standingBy("a", 0)
	r.at += 10
	r.standingBy("a", 20)
	r.acknowledge("a")
	if r.tellOfOutage("a", first); r.granted("t", r.at+5) != pump || !r.account("a").Pickup.Presumed() {
		t.Errorf("the ledger has the pickup %+v", r.account("a").Pickup)
	}
}

func TestAnOverrideThatEndsInAnOutageLeavesThePickupInDoubt(t *testing.T) {
	r := newReplica(t)
	plan, slot := r.standingBy("a", 0), r.account("a").Slot
	override := protocol.Note{Number: 1, Kind: protocol.NoteOverride, Plan: plan.Version, At: now.Start(), Until: now + 20}
	outage := protocol.Note{Number: 2, Kind: protocol.NotePowerCut, Plan: plan.Version, At: (now + 10).Start(), Until: now + 31}
	r.at += 30
	r.must(&shard.Reports{Statements: []shard.Statement{{Slot: slot, Serial: r.Devices[slot].Serial, Held: plan.Version, Notes: []protocol.Note{override, outage}}}})
	if r.granted("t", r.at+5) != pump || !r.account("a").Pickup.Presumed() {
		t.Errorf("the ledger has the pickup %+v", r.account("a").Pickup)
	}
}
