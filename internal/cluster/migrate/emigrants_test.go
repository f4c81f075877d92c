package migrate

import (
	"testing"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	oldledger "northmere.example/rebound/internal/cluster/migrate/old/ledger"
	oldsettle "northmere.example/rebound/internal/cluster/migrate/old/settle"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAHomeThatMovedUnderAnEarlyReleaseIsCountedOnce(t *testing.T) {
	t.Run("within the scope", func(t *testing.T) { countMovedHome(t, true) })
	t.Run("to a shard that had not heard of the events", func(t *testing.T) { countMovedHome(t, false) })
}

func countMovedHome(t *testing.T, heard bool) {
	start := noon.Minute()
	from, to := old.New(), old.New()
	apply := func(s *old.State, change old.Change) *old.Result {
		result := s.Apply(&old.Command{At: noon, Change: change}, 0, 1)
		check(t, result.Err)
		return result
	}
	street := []oldgrid.Transformer{{ID: "t", Feeder: "f", Limit: 50_000}}
	apply(to, &old.Enrol{Fleet: oldgrid.Fleet{Transformers: street}})
	apply(from, &old.Enrol{Fleet: oldgrid.Fleet{
		Transformers: street,
		Homes:        []oldgrid.Home{{ID: "moves", Transformer: "t"}, {ID: "stays", Transformer: "t"}},
		Devices:      []oldgrid.Device{{ID: "a", Home: "moves", Kind: oldgrid.HeatPump, Rated: 3000}, {ID: "b", Home: "stays", Kind: oldgrid.HeatPump, Rated: 3000}},
	}})
	// Both homes served both events, and the one that moves overrode. It takes along a plan for the second alone.
	for id := range protocol.EventID(2) {
		order := old.Order{Event: id + 1, Revision: 1, Start: start, End: start + 60}
		from.Events = append(from.Events, &old.Event{Order: order, Planned: old.SlotSet{3}, Armed: old.SlotSet{3}, Overrode: old.SlotSet{1}})
		if heard {
			to.Events = append(to.Events, &old.Event{Order: order})
		}
	}
	plan := &protocol.Plan{Version: 1, AdoptBy: start, Events: []protocol.EventID{2}, Caps: protocol.Schedule{}.Then(start, 0).Then(start+60, protocol.Free)}
	account := &from.Transformers[0].Ledger.Accounts[0]
	*account = oldledger.Account{Slot: account.Slot, Issued: 1, Held: 1, Plans: []*protocol.Plan{plan}}
	apply(to, &old.MoveIn{Home: oldgrid.Home{ID: "moves", Transformer: "t"}, Handover: apply(from, &old.MoveOut{Home: "moves"}).Handover})

	var counts [2]shard.Tally
	for _, s := range []*old.State{from, to} {
		converted, err := oldShard{s}.convert()
		check(t, err)
		machine, today := new(releasedLog{Group: 1, Shards: 1}).newMachine()
		check(t, machine.Restore(func(put func([]byte) error) error { return store.Split(converted, put) }))
		state := today.state.(*shard.State)
		for i := range counts {
			verdict := &shard.Verdict{Stage: shard.Admitted, Order: shard.Order{Event: protocol.EventID(i + 1), Revision: 1, Start: start, End: start + 60}}
			check(t, state.Apply(&shard.Command{At: noon, Change: verdict}, 0, 2).Err)
			part := state.Tally(state.Events[i])
			counts[i].Planned, counts[i].Armed, counts[i].Overriding = counts[i].Planned+part.Planned, counts[i].Armed+part.Armed, counts[i].Overriding+part.Overriding
		}
	}
	if want := (shard.Tally{Planned: 2, Armed: 2, Overriding: 1}); counts != [...]shard.Tally{want, want} {
		t.Errorf("the events count %+v, want %+v for each", counts, want)
	}
}

// noRoll is for a book that is read before its event begins.
type noRoll struct{ settle.Roll }

func TestAHomeThatMovedUnderAnEarlyReleaseHasOneSettlementRow(t *testing.T) {
	const kWh = 60_000
	var rows int
	var moved []settle.Part
	for _, transformer := range []string{"in one shard", "in another"} {
		sheet := oldsettle.Sheet{
			Feeder:   "elm",
			Accounts: []oldsettle.Account{{ID: 1, Feeder: "elm", Start: 100, End: 160}},
			Entries:  []oldsettle.Entry{{Home: "h", Transformer: transformer, Rows: []oldsettle.Row{{Event: 1, Baseline: kWh, Served: true}}}},
		}
		book := settle.New(forecast.New(), noRoll{})
		check(t, book.Restore(convertSheet(codec.Append(nil, &sheet))))
		homes, parts := book.Settlements(1, nil)
		rows, moved = rows+len(homes), append(moved, parts...)
	}
	if joined := settle.Join(moved); rows > 0 || len(joined) != 1 || joined[0].BaselineKWh != 2 {
		t.Errorf("it has %d rows, and %+v joined", rows, joined)
	}
}
