package forecast

import (
	"math"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (s *street) reasons() map[string]string {
	reasons := map[string]string{}
	s.Doubts("F", s.now, func(source schema.Source) {
		if source.Kind == schema.SourceDevice && source.State != "" {
			reasons[source.ID] = source.Reason
		}
	})
	return reasons
}

func (s *street) cut(minutes protocol.Minute) {
	now := s.now.Minute()
	s.plan = &protocol.Plan{CutEnd: now + minutes, FloorBelow: 500, Caps: protocol.Schedule{}.Then(now, 0).Then(now+minutes, protocol.Free)}
}

// Each flaw is given to one device of a street, beside a twin street that has none.
func TestAFlawedDeviceIsNamedMendedAndCostsNoOther(t *testing.T) {
	short.Skip(t)
	random := rand.New(rand.NewPCG(5, 6))
	for reason, flaw := range map[string]func(*protocol.Report){
		"":               func(r *protocol.Report) { r.Sequence, r.Uptime = uint64(r.At)*1e6, 0 }, // the protocol allows that
		"coarse_sensor":  func(r *protocol.Report) { r.Indoor = (r.Indoor + 28) / 56 * 56 },
		"coarse_counter": func(r *protocol.Report) { r.Drawn -= r.Drawn % 1000 },
		"fahrenheit":     func(r *protocol.Report) { r.Indoor, r.Setpoint = r.Indoor*9/5+3200, r.Setpoint*9/5+3200 },
		"stuck_sensor":   func(r *protocol.Report) { r.Indoor = 1000 },
		"no_temperature": func(r *protocol.Report) { r.Indoor = -32768 },
		"wild_power":     func(r *protocol.Report) { r.Power = protocol.Watts(random.IntN(40_000)) },
		"wild_counter":   func(r *protocol.Report) { r.Drawn = protocol.WattHours(random.Int64N(1 << 40)) },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			clean, s := newStreet(30), newStreet(30)
			s.flaw = func(home int, r *protocol.Report) {
				if home == 0 {
					flaw(r)
				}
			}
			for _, street := range []*street{clean, s} {
				street.learn(street.history())
				street.run(300)
				street.cut(120)
				street.run(120)
			}
			if got := s.reasons(); got["D0"] != reason || len(got) > 1 || len(clean.reasons()) > 0 {
				t.Errorf("the doubts are %v, and with no flaw %v", got, clean.reasons())
			}
			s.handOver(t)
			now, heaters := s.now.Minute(), s.view().Heaters
			if miss := heaters[0].Indoor.C() - s.homes[0].indoor; miss > 0.35 || miss < -0.8 {
				t.Errorf("the house is taken to be %.2f degrees warmer than it is", miss)
			}
			for i, want := range clean.view().Heaters {
				near(t, "normal draw over that with no flaw", float64(heaters[i].Normal(now))/float64(want.Normal(now)), 1, 0.02+0.04*float64(1-min(i, 1)))
			}
		})
	}
}

func TestADeviceThatGivesNothingIsSetAside(t *testing.T) {
	short.Skip(t)
	random := rand.New(rand.NewPCG(5, 6))
	for reason, flaw := range map[string]func(*protocol.Report){
		"ignores_plans": func(r *protocol.Report) {
			r.Power, r.Drawn = heaterWatts, protocol.WattHours(r.Sequence*heaterWatts/60)
		},
		"not_heating": func(r *protocol.Report) { r.Power, r.Drawn = 0, 5000 },
		"no_meter":    func(r *protocol.Report) { r.Power, r.Drawn = 0, 0 },
		"unmeasured": func(r *protocol.Report) {
			r.Power, r.Drawn = protocol.Watts(random.Int32()), protocol.WattHours(random.Int64())
		},
	} {
		s := newStreet(30)
		s.learn(s.history())
		s.flaw = func(home int, r *protocol.Report) {
			if home == 0 {
				flaw(r)
			}
		}
		s.run(600)
		s.cut(60)
		s.run(15)
		if got, heaters := s.reasons(), s.view().Heaters; got["D0"] != reason || !heaters[0].Disobeys || heaters[1].Disobeys {
			t.Errorf("for %s, the doubts are %v", reason, got)
		}
		s.flaw = nil
		if s.run(600); reason != "ignores_plans" && s.view().Heaters[0].Disobeys {
			t.Errorf("%s: it has not returned", reason)
		}
	}
}

func TestMetersCalibrateWattsThatAreOverstated(t *testing.T) {
	s := newStreet(20)
	s.flaw = func(_ int, r *protocol.Report) { r.Power, r.Drawn = r.Power*5/4, r.Drawn*5/4 }
	s.run(900)
	normal, _ := s.errors()
	near(t, "error in normal draw", normal, 0, 0.06)
	near(t, "other load", float64(s.view().Other[0]), s.other, 0.15*s.other)
}

func TestAHeatPumpsStagesAreLearnedFromItsDraw(t *testing.T) {
	for name, c := range map[string]struct {
		draws               []protocol.Watts
		running, cap, least float64
	}{
		"single speed":    {[]protocol.Watts{0, 2400}, 2400, 3000, 0},
		"inverter":        {[]protocol.Watts{900, 2000}, 2700, 3000, 945},
		"strips alone":    {[]protocol.Watts{0, 7500}, 7500, 7500, 0},
		"both stages":     {[]protocol.Watts{3000, 10_500}, 3000, 3000, 0},
		"wrong nameplate": {[]protocol.Watts{0, 5000}, 5000, 5000, 0},
	} {
		s := newStreet(1)
		s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3000, Strips: 7500})
		s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
		var drawn float64
		s.flaw = func(_ int, r *protocol.Report) {
			r.Power = c.draws[r.Sequence/10%2]
			drawn += float64(r.Power) / 60
			r.Drawn = protocol.WattHours(drawn)
		}
		s.run(39)
		h, now := s.view().Heaters[0], s.now.Minute()
		near(t, name+": running draw", float64(h.Running(now)), c.running, 30)
		near(t, name+": cap", float64(h.Cap(now)), c.cap, 30)
		near(t, name+": least cap", float64(h.Least(now)), c.least, 30)
	}
}

func TestAnUnusedTurnRaisesTheCap(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3000, Strips: 7500})
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 3000)}
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn, r.Indoor, r.Mode = 0, 0, 1850-protocol.CentiC(r.Sequence), protocol.ModePlan
	}
	s.run(10)
	near(t, "cap", float64(s.view().Heaters[0].Cap(s.now.Minute())), 7500, 0)
}

func TestASetpointChangedForACutMovesNoDebtAndLiftsNoBaseline(t *testing.T) {
	for _, by := range []float64{-3, 2} {
		s := newStreet(20)
		s.learn(s.history())
		s.run(60)
		s.cut(120)
		s.run(5)
		s.setpoint = func(protocol.Minute) float64 { return 20 + by }
		s.run(30)
		near(t, "wanted setpoint", s.view().Heaters[0].Wanted.C(), math.Max(20, 20+by), 0)
		var baseline, usual float64
		s.Samples("F", func(sample *Sample) {
			baseline, usual = baseline+float64(sample.NoEvent.Draw(s.now.Minute(), sample.Normal)), usual+s.normal(&s.homes[sample.Slot])
		})
		if baseline > 1.1*usual {
			t.Errorf("changed by %v, the baseline is %.0f W, and usually %.0f W", by, baseline, usual)
		}
	}
}

func TestHeldHomesShowAWindThatRisesInTheCut(t *testing.T) {
	s := newStreet(200)
	s.learn(s.history())
	s.run(60)
	s.cut(180)
	s.run(60)
	near(t, "degrees colder before it", s.Outlook("F", s.now).Colder.C(), 0, 0.5)
	s.outdoor -= 4
	s.run(40)
	near(t, "degrees colder in it", s.Outlook("F", s.now).Colder.C(), 4, 0.8)
}

func TestABatteryThatCoversItsHomeStopsWhenTodaysChargeIsSpent(t *testing.T) {
	s := newStreet(0)
	s.SetDevice(0, "T", grid.Device{ID: "B", Home: "H", Kind: grid.Battery, Rated: 5000, Capacity: 10_000})
	report := protocol.Report{Stored: 4200, Reserve: 2000, HomeLoad: 1200, Power: -1200}
	baselineAfter := func(minutes int) (baseline float64) {
		for range minutes {
			report.Sequence, report.Stored, report.Supplied = report.Sequence+1, report.Stored+protocol.WattHours(report.Power/60), report.Supplied-protocol.WattHours(report.Power/60)
			s.Observe(0, s.now.Add(protocol.OneMinute), &report)
			s.run(1)
		}
		s.Samples("F", func(sample *Sample) { baseline = float64(sample.Normal) })
		return baseline
	}
	baselineAfter(20)
	report.Mode, report.Power, report.HomeLoad = protocol.ModePlan, 0, 1800
	near(t, "baseline while it would have had charge", baselineAfter(50), -1800, 10)
	near(t, "baseline afterwards", baselineAfter(20), 0, 10)
}
