package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestATurnCoversADrawThatIsALittleAboveTheNameplate(t *testing.T) {
	for _, pct := range []protocol.Watts{99, 93} {
		s := settledStreet()
		for i := range s.homes {
			s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts * pct / 100})
		}
		s.run(6 * 60)
		for _, heater := range s.view().Heaters {
			if turn := heater.Cap(s.now.Minute()); turn < heaterWatts || turn > heaterWatts*11/10 {
				t.Fatalf("a heater of %d W that is enrolled at %d%% of that gets turns of %d W", heaterWatts, pct, turn)
			}
		}
	}
}

func TestAScaleForUnderstatedWattsIsNotAppliedToTheNameplate(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3000})
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.devices[0].transformer.section.calibration.errors[byNameplate] = 1
	var drawn float64
	s.flaw = func(_ int, r *protocol.Report) {
		drawn += 2250.0 / 60
		r.Power, r.Drawn = 2250, protocol.WattHours(drawn)
	}
	s.run(20)
	h, now := s.view().Heaters[0], s.now.Minute()
	near(t, "running draw", float64(h.Running(now)), 3000, 100)
	near(t, "cap", float64(h.Cap(now)), 3000, 100)
}

func TestEveryTurnThatIsRefusedLeadsToALargerOneUntilTheHeaterIsTakenToBeOff(t *testing.T) {
	for _, nameplate := range []grid.Device{{Rated: 2800}, {Rated: 3000, Strips: 7500}, {Rated: 3000, MinRest: 20 * protocol.OneMinute}} {
		s := newStreet(1)
		nameplate.ID, nameplate.Home, nameplate.Kind = "D0", "H0", grid.HeatPump
		s.SetDevice(0, "T", nameplate)
		s.flaw = func(_ int, r *protocol.Report) {
			r.Power, r.Drawn, r.Indoor, r.Mode = 0, 0, 1850-protocol.CentiC(r.Sequence), protocol.ModePlan
		}
		var refused []protocol.Watts
		for h := s.view().Heaters[0]; !h.Disobeys; h = s.view().Heaters[0] {
			now := s.now.Minute()
			if slices.Contains(refused, h.Cap(now)) || len(refused) > 6 {
				t.Fatalf("%+v has refused %v, and is offered %d W", nameplate, refused, h.Cap(now))
			}
			refused = append(refused, h.Cap(now))
			s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(now, 0).Then(now+20, h.Cap(now)).Then(now+35, 0)}
			s.run(36)
		}
		if turn := s.view().Heaters[0].Cap(s.now.Minute()); slices.Max(refused) != max(2*nameplate.Rated, (nameplate.Rated+nameplate.Strips)*3/2) || turn != nameplate.Rated {
			t.Errorf("%+v was given up after %v, and is taken to need %d W", nameplate, refused, turn)
		}
	}
}

func TestAGuessAtWhatAHeaterNeedsIsDroppedOnceItRunsFreely(t *testing.T) {
	s := newStreet(1)
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn, r.Indoor, r.Mode = 0, 0, 1850-protocol.CentiC(r.Sequence), protocol.ModePlan
	}
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), heaterWatts*3/2)}
	s.run(10)
	if turn := s.view().Heaters[0].Cap(s.now.Minute()); turn <= heaterWatts*3/2 {
		t.Fatalf("its next turn is of %d W", turn)
	}
	s.flaw, s.plan = func(int, *protocol.Report) {}, nil
	s.run(6 * 60)
	near(t, "its turn, once it is switched on again", float64(s.view().Heaters[0].Cap(s.now.Minute())), heaterWatts, 0)
}

func TestAnUnusedTurnShowsNothingWhereOnlyTheModelSaysThatTheHouseIsCold(t *testing.T) {
	s := newStreet(1)
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn, r.Indoor, r.Mode = 0, 0, r.Setpoint-70, protocol.ModePlan // its sensor is stuck
	}
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), heaterWatts)}
	for minute := 0; minute < 6*60 && !s.view().Heaters[0].Blind; minute++ {
		s.run(1)
		if h := s.view().Heaters[0]; h.Cap(s.now.Minute()) != heaterWatts || h.Stopped {
			t.Fatalf("after %d minutes it needs %d W, and stopped is %v", minute, h.Cap(s.now.Minute()), h.Stopped)
		}
	}
}
