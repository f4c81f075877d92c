package migrate

import (
	"testing"

	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	oldledger "northmere.example/rebound/internal/cluster/migrate/old/ledger"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
)

func TestHomeReplannedInMidCutStillOwesAllOfIt(t *testing.T) {
	start := noon.Minute()
	plan := &protocol.Plan{Version: 2, Events: []protocol.EventID{1}, Caps: protocol.Schedule{}.Then(start+120, 0).Then(start+180, protocol.Free)}
	s := old.New()
	s.Homes = []old.Home{{Transformers: []int32{0}}}
	s.Devices = []old.Device{{Device: oldgrid.Device{Kind: oldgrid.HeatPump, Rated: 3000}}}
	s.Events = []*old.Event{{Order: old.Order{Event: 1, Start: start, End: start + 180}}}
	s.Transformers = []*old.Transformer{{Ledger: oldledger.Ledger{Accounts: []oldledger.Account{{Normal: 1600, Issued: 2, Held: 2, Plans: []*protocol.Plan{plan}}}}}}
	converted, err := oldShard{s}.convert()
	check(t, err)
	account := converted.(*shard.State).Transformers[0].Ledger.Accounts[0]
	if got, want := account.Owes(start+180), ledger.WattMinutes(180*1400); got != want {
		t.Errorf("it owes %d watt-minutes at the end of the cut, want %d", got, want)
	}
}
