package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestHeavyHousesShowASlowOrWeakWindInADeepCut(t *testing.T) {
	short.Skip(t)
	for name, c := range map[string]struct {
		watts float64 // 315 are worth 4.5 degrees
		over  protocol.Minute
	}{"slow": {-315, 30}, "weak": {-140, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := lightAirStreet(1000)
			s.learn(s.history())
			s.run(180)
			rises := s.now.Minute() + 60
			s.free = func(m protocol.Minute) float64 {
				return c.watts * float64(min(max(m-rises, 0), c.over)) / float64(c.over)
			}
			ratios := s.baselineErrors(5)
			near(t, "an hour's baseline over the truth", (ratios[3]+ratios[4])/2, 1, 0.04) // 0.07 kW a home
		})
	}
}

func TestAWindowOpenedInACutEarnsLittle(t *testing.T) {
	t.Parallel()
	baseline := func(opens bool) (sum float64) {
		s := lightAirStreet(100)
		s.learn(s.history())
		s.run(180)
		if s.plan = (&protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}); opens {
			s.homes[0].wattsPerC *= 2.5
		}
		for range 180 {
			s.run(1)
			s.Sample(0, func(sample *Sample) { sum += float64(sample.Normal) })
		}
		return sum
	}
	if more := baseline(true) / baseline(false); more > 1.35 {
		t.Errorf("an open window multiplies the baseline by %.2f", more)
	}
}

func TestANewOwnerGoesOnWithTheMirrors(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := lightAirStreet(400)
	s.learn(s.history())
	s.run(180)
	start := s.now.Minute()
	s.free = func(m protocol.Minute) float64 { return -315 * float64(min(max(m-start-20, 0), 1)) }
	s.flaw = func(home int, _ *protocol.Report) {
		if home == 0 && s.now.Minute() == start+70 {
			saved := s.Save("F")
			s.Models = New()
			if s.enrol(s.Models); s.Restore(saved) != nil {
				t.Fatal("the save does not open")
			}
		}
	}
	ratios := s.baselineErrors(5)
	near(t, "an hour's baseline over the truth", (ratios[3]+ratios[4])/2, 1, 0.05)
}

func TestABrightDayIsNotCarriedIntoTheNight(t *testing.T) {
	t.Parallel()
	s := newStreet(300)
	s.free = sunshine
	s.learn(s.history())
	s.free = func(m protocol.Minute) float64 { return 1.5 * sunshine(m) }
	s.now = (dawn + 11*60).Start()
	s.run(150)
	var forecast, truth float64
	for i, heater := range s.view().Heaters {
		forecast, truth = forecast+float64(heater.Normal(dawn+22*60)), truth+s.normal(&s.homes[i])
	}
	near(t, "the night's forecast over the truth", forecast/truth, 1, 0.04)
}

func TestAHeldInverterIsNotItsOwnBaseline(t *testing.T) {
	s := newStreet(20)
	drawn := make([]float64, len(s.homes))
	s.flaw = func(home int, r *protocol.Report) {
		if r.Indoor, r.Power = 2000, 0; r.Mode == protocol.ModeNormal {
			r.Power = protocol.Watts(s.normal(&s.homes[home]) * min(0.5+float64(s.now.Minute()-dawn)/200, 1))
		}
		drawn[home] += float64(r.Power) / 60
		r.Drawn = protocol.WattHours(drawn[home])
	}
	s.run(180)
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	s.run(2)
	s.Samples("F", func(sample *Sample) {
		if sample.Own {
			t.Errorf("%s is held off, and what it draws is its baseline", sample.Device)
		}
		near(t, "its baseline over what it drew", float64(sample.Normal)/s.normal(&s.homes[sample.Slot]), 1, 0.05)
	})
}
