package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestWhatATankAndACarOweAfterAHold(t *testing.T) {
	const now protocol.Minute = 30_000_000
	tank := ledger.Nameplate{Kind: grid.WaterHeater, Rated: 4500, Usable: 6000}
	car := ledger.Nameplate{Kind: grid.CarCharger, Rated: 7200}
	hold := func(minutes protocol.Minute) protocol.Schedule {
		return protocol.Schedule{}.Then(now+10, 0).Then(now+10+minutes, protocol.Free)
	}
	for name, c := range map[string]struct {
		ledger.Nameplate
		normal protocol.Watts
		caps   protocol.Schedule
		want   ledger.WattMinutes // in watt-hours
	}{
		"a tank owes its own use, and not a quarter of its rating": {tank, 800, hold(180), 2100},
		"and no more than it holds above its floor":                {tank, 800, hold(900), 6750},
		"a car owes its whole night at once":                       {car, 1500, hold(15), 18_000},
		"and no more, however long it is held":                     {car, 1500, hold(600), 18_000},
		"less its turns":                                           {car, 800, hold(60).Then(now+70, 3700).Then(now+190, protocol.Free), 3600},
	} {
		account := ledger.Account{Nameplate: c.Nameplate, Normal: c.normal}
		if got := account.Behind(&protocol.Plan{Caps: c.caps}, now, c.caps.End()) / 60; got != c.want {
			t.Errorf("%s: it owes %d Wh, want %d", name, got, c.want)
		}
	}
}
