package forecast

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (s *street) sample(slot grid.Slot) (sample Sample) {
	s.Sample(slot, func(got *Sample) { sample = *got })
	return sample
}

func TestHourlyWattsDoNotHideThatPlansAreIgnored(t *testing.T) {
	for _, obeys := range []bool{true, false} {
		s := newStreet(12)
		s.learn(s.history())
		var total protocol.WattHours
		var mean protocol.Watts
		s.flaw = func(home int, r *protocol.Report) {
			if home == 0 {
				if s.now.Minute()%60 == 0 {
					total, mean = r.Drawn, protocol.Watts(r.Drawn-total)
				}
				r.Power, r.Drawn = mean, 5000+total
			}
		}
		s.run(8 * 60)
		if s.cut(180); !obeys {
			s.plan.Caps[0].Watts = 1 // the street's heaters heed only a cap of zero
		}
		if s.run(170); s.Wayward(0) == obeys || s.sample(0).Cleared != obeys {
			t.Errorf("it obeys is %v, and the doubt of it is %q", obeys, s.reasons()["D0"])
		}
	}
}

func TestAHeaterWhoseRoomCoolsIsNotWaywardWhateverItsMeterSays(t *testing.T) {
	s := newStreet(12)
	s.learn(s.history())
	s.run(60)
	s.cut(120)
	from := s.now.Minute()
	s.other += 2000
	s.flaw = func(home int, r *protocol.Report) {
		if home == 0 {
			r.Power, r.Drawn = 2000, r.Drawn+protocol.WattHours(s.now.Minute()-from)*2000/60
		}
	}
	for range 60 {
		if s.run(1); s.Wayward(0) {
			t.Fatal("it would get no more turns")
		}
	}
	near(t, "the room kept for that draw", float64(s.view().Hidden[0]), 2000, 200)
}

func TestRoomIsKeptForAllThatAnUnmeasuredHeaterCanDraw(t *testing.T) {
	s := newStreet(12)
	s.learn(s.history())
	s.flaw = func(home int, r *protocol.Report) {
		if home == 0 {
			r.Power, r.Drawn = protocol.Watts(s.random.Int32()), protocol.WattHours(s.random.Int64())
		}
	}
	s.run(30)
	view, now := s.view(), s.now.Minute()
	near(t, "its mean and that room", float64(view.Heaters[0].Normal(now)+view.Hidden[0]), heaterWatts, 200)
}

func TestAHistoryShowsAWarmSensorBeforeItsHeaterHasRun(t *testing.T) {
	s := newStreet(12)
	h := s.history()
	for _, d := range h.Devices[:6] {
		for hour := range d.Indoor {
			d.Indoor[hour] += 200
		}
	}
	s.learn(h)
	s.flaw = func(home int, r *protocol.Report) {
		if home < 6 {
			r.Indoor += 200
		}
	}
	s.run(5)
	for i, heater := range s.view().Heaters {
		near(t, "a room's temperature", heater.Indoor.C(), s.homes[i].indoor, 0.3)
		near(t, "its setpoint", heater.Setpoint.C(), 20, 0)
	}
}

func TestAHeaterThatIsOverdueIsNeitherPromisedNorPaidUntilItRuns(t *testing.T) {
	s := newStreet(12)
	s.learn(s.history())
	s.flaw = func(home int, r *protocol.Report) {
		if home == 0 {
			r.Power, r.Drawn, r.Indoor = 0, 5000, 1950-protocol.CentiC(r.Sequence)
		}
	}
	if s.run(30); s.sample(0).UnprovenAt == 0 {
		t.Error("it would be paid")
	}
	if s.run(45); !s.view().Heaters[0].Disobeys {
		t.Error("it is counted on")
	}
	s.flaw, s.homes[0].indoor = nil, 18.75
	if s.run(3); s.view().Heaters[0].Disobeys || s.sample(0).UnprovenAt != 0 {
		t.Error("it is not counted on again")
	}
}

func TestAMeterIsUnrelatedOnlyToHeatersThatSwitchByThemselves(t *testing.T) {
	s, random := newStreet(1), rand.New(rand.NewPCG(7, 8))
	h := s.history()
	for hour := range h.Load {
		appliances := protocol.Watts(2000 * random.Float64())
		h.Devices[0].Power[hour] = 3000 - appliances/3
		h.Load[hour] = h.Devices[0].Power[hour] + appliances
	}
	if s.learn(h); s.doubt(schema.SourceHistory).Reason != "" {
		t.Errorf("an exact history is doubted: %s", s.doubt(schema.SourceHistory).Message)
	}
	s, other := newStreet(10), newStreet(20)
	other.homes = other.homes[10:]
	if s.learn(&grid.History{Transformer: "T", Start: h.Start, Interval: 60, Load: other.history().Load, Devices: s.history().Devices}); s.doubt(schema.SourceHistory).Reason == "" {
		t.Error("another street's meter passes")
	}
}

func TestAMeterTellsLateFiguresFromAHeaterThatGoesOnRunning(t *testing.T) {
	for _, obeys := range []bool{true, false} {
		s := newStreet(20)
		s.learn(s.history())
		s.readInSteps(50)
		var past [8][]protocol.Report
		var unseen protocol.Watts
		s.flaw = func(home int, r *protocol.Report) {
			if home < len(past) {
				past[home] = append(past[home], *r)
				old := past[home][max(len(past[home])-25, 0)]
				unseen, r.Power, r.Drawn = unseen+old.Power-r.Power, old.Power, old.Drawn
			}
		}
		if !obeys {
			s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
				load, unseen = load+unseen, 0
				return load, true
			}
		}
		s.run(90)
		drawn := func() (sum float64) {
			for i := range past {
				sum += float64(s.sample(grid.Slot(i)).Drawn)
			}
			return sum
		}
		before := drawn()
		s.baselineErrors(2)
		if got := drawn() - before; got < 1150 != obeys {
			t.Errorf("they obey: %v, and are booked with %.0f Wh in an hour's hold", obeys, got)
		}
	}
}
