package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestAKettleInABatterysFirstReportIsNotForeseenForTheWholeCut(t *testing.T) {
	s, run := batteryHome(4)
	s.setpoint = func(protocol.Minute) float64 { return 10 } // so that no heater runs
	s.run(30)
	if foreseen := run(1, func() protocol.Watts { return 900 + 3000 }); foreseen > 1300 {
		t.Errorf("homes draw 900 W, and %.0f W are foreseen", foreseen)
	}
	near(t, "a load that lasts", run(300, func() protocol.Watts { return 2000 }), 2000, 200)
}

func batteryHome(homes int) (s *street, run func(minutes int, homeLoad func() protocol.Watts) (foreseen float64)) {
	s = newStreet(homes)
	s.SetDevice(grid.Slot(homes), "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
	report := protocol.Report{Stored: 8000}
	return s, func(minutes int, homeLoad func() protocol.Watts) float64 {
		for range minutes {
			report.Sequence, report.HomeLoad = report.Sequence+1, homeLoad()
			s.Observe(grid.Slot(homes), s.now.Add(protocol.OneMinute), &report)
			s.run(1)
		}
		return float64(s.view().Batteries[0].HomeLoad(s.now.Minute() + 20))
	}
}

func TestABatterysHomeLoadSurvivesMoves(t *testing.T) {
	battery := grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 10_000}
	s := newStreet(10)
	s.SetDevice(10, "T", battery)
	s.learn(s.history())
	for minute := range 120 {
		s.flaw = func(home int, r *protocol.Report) {
			if home == 0 {
				s.Observe(10, s.now, &protocol.Report{Sequence: uint64(minute + 1), Stored: 9000, HomeLoad: r.Power + 600})
			}
		}
		s.run(1)
	}
	load := func(s *street) float64 { return float64(s.view().Batteries[0].HomeLoad(s.now.Minute())) }
	before := load(s)

	busy := newStreet(10)
	busy.other *= 3
	busy.learn(busy.history())
	busy.run(120)
	busy.SetDevice(10, "T", battery)
	if err := busy.RestoreDevice(10, s.SaveDevice(10)); err != nil {
		t.Fatal(err)
	}
	near(t, "its load on a busier feeder", load(busy), before, 0.05*before)

	for slot := grid.Slot(5); slot < 10; slot++ {
		s.RemoveDevice(slot)
	}
	near(t, "its load once half of its neighbours have left", load(s), before, 0.05*before)
}

func TestABatterysHomeLoadIsAGuessUntilItIsRead(t *testing.T) {
	s, run := batteryHome(4)
	if s.run(30); !s.view().Batteries[0].Guessed {
		t.Error("a load that was never read is taken as known")
	}
	if run(2, func() protocol.Watts { return 900 }); s.view().Batteries[0].Guessed {
		t.Error("a load that was read is taken as a guess")
	}
}

func TestAHomesLoadIsNotLearnedWhileItsPanelsHideIt(t *testing.T) {
	s, run := batteryHome(4)
	s.setpoint = func(protocol.Minute) float64 { return 10 }
	s.run(30)
	load := protocol.Watts(-2000)
	// The sun goes down over four hours.
	foreseen := run(240, func() protocol.Watts { load += 12; return load })
	near(t, "its load at dusk", foreseen, 900, 100)
	if bursts := s.Outlook("F", s.now).Bursts; bursts > 0.05 {
		t.Errorf("%.2f of its load is taken to come in bursts", bursts)
	}
}

// The street's meter falls as the neighbours' batteries start, while the homes that ours see draw just as before.
func TestAFallInTheStreetsLoadIsNoBurstInEveryHome(t *testing.T) {
	const homes = 100
	s := newStreet(homes)
	s.setpoint = func(protocol.Minute) float64 { return 5 } // so that no heater runs
	for i := range homes {
		s.SetDevice(grid.Slot(homes+i), "T", grid.Device{ID: fmt.Sprint("B", i), Home: fmt.Sprint("H", i), Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
	}
	for minute := range uint64(90) {
		for i := range homes {
			s.Observe(grid.Slot(homes+i), s.now.Add(protocol.OneMinute), &protocol.Report{Sequence: minute + 1, Stored: 8000, HomeLoad: 900})
		}
		s.other = homes * (900 - 6*float64(minute))
		s.run(1)
	}
	near(t, "the share of a home's load in bursts", float64(s.Outlook("F", s.now).Bursts), 0, 0.05)
}
