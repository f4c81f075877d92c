package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// normals is a forecast of a 3 kW heat pump's normal draw, from nothing to the most that a booking may carry.
var normals = []protocol.Watts{0, 1200, 2000, 2400, pump, 2 * pump, 100_000, 100_000_000}

func TestNoForecastHidesTheStripsOfColdHomes(t *testing.T) {
	const sixHoursOff = cutStart + 360
	for _, normal := range normals {
		s := newColdStreet(50_000)
		s.Accounts, s.other, s.normal = s.Accounts[:10], 0, normal
		for i := range s.Accounts {
			s.Accounts[i].Nameplate.Strips = 5000
		}
		if s.offer(t, func(int) protocol.Schedule { return heldOff(cutStart, sixHoursOff) }) == 0 {
			t.Errorf("80 kW fits on 50, with a normal draw of %d W", normal)
		}
	}
}

func TestNoForecastOfFreeHomesMakesRoomForTurns(t *testing.T) {
	for _, normal := range normals {
		// Thirty homes with no plan draw 22.5 kW at the least, beside 16 kW of other load.
		s := newColdStreet(50_000)
		for range 20 {
			s.Accounts = append(s.Accounts, ledger.Account{Nameplate: ledger.Nameplate{Rated: pump}})
		}
		s.normal = normal
		var grants []ledger.Grant
		for i := range 10 {
			grants = append(grants, s.plan(i, cutEnd, 360))
		}
		if _, err := s.keeper.Book(&s.Ledger, s.forecast(grants...), now, false); err == nil {
			t.Errorf("30 kW of turns fit beside them on 50, with a normal draw of %d W", normal)
		}
	}
}

func TestOneDevicesForecastCannotLiftTheNoEventPeak(t *testing.T) {
	s := newColdStreet(50_000)
	b := s.forecast()
	b.Normal[0] = 1_000_000
	if ceiling := s.Ceiling(&b.Headroom, b.Normal, now); ceiling > 56_000 {
		t.Errorf("the no-event peak of 53 kW has become %d W", ceiling)
	}
}
