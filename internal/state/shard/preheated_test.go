package shard

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A cancel may come just after steering has drawn a boost out, and must still find the home preheated.
func TestABoostThatGoesOnIntoItsCutIsPreheating(t *testing.T) {
	e := &Event{Order: Order{Event: 1, Start: 1000, End: 1120}}
	account := &ledger.Account{Nameplate: ledger.Nameplate{Kind: grid.HeatPump}}
	plan := &protocol.Plan{Events: []protocol.EventID{1}, Boost: 90, BoostUntil: e.Start + 13}
	for level, warms := range map[wire.Level]bool{wire.Format6: false, wire.Format7: true} {
		if s := (&State{Level: level}); s.warms(account, plan, e) != warms {
			t.Errorf("at level %v, preheating is not %v", level, warms)
		}
	}
}
