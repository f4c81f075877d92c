package forecast

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// readInSteps gives each thermostat a coarse sensor, with its steps in another place.
func (s *street) readInSteps(step protocol.CentiC) {
	s.flaw = func(home int, r *protocol.Report) {
		offset := protocol.CentiC(home) % step
		r.Indoor = (r.Indoor+offset+step/2)/step*step - offset
	}
}

// lightAirStreet has light air over heavy walls.
func lightAirStreet(homes int) *street {
	s := newStreet(homes)
	for i := range s.homes {
		h := &s.homes[i]
		h.wattHoursPerC, h.wallWattsPerC, h.wallWattHoursPerC, h.wall = h.wattHoursPerC/3, 1500, 6000, 20
	}
	return s
}

// baselineErrors holds every home for some half hours. It returns the mean baseline in each, over what they would have drawn.
func (s *street) baselineErrors(halfHours int) (ratios []float64) {
	twins := append([]testHome(nil), s.homes...)
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	for range halfHours {
		var baseline, truth float64
		for range 30 {
			for i := range twins {
				truth += s.step(&twins[i], s.now.Minute(), false)
			}
			s.run(1)
			s.Samples("F", func(sample *Sample) { baseline += float64(sample.Normal) })
		}
		ratios = append(ratios, baseline/truth)
	}
	return ratios
}

func TestCoarseSensorsShowTheirHousesCapacityWithinTheHour(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(3000)
	s.learn(s.history())
	s.readInSteps(56)
	s.run(60)
	var warming, truth float64
	for i, heater := range s.view().Heaters {
		warming, truth = warming+1/float64(heater.Capacity(s.now.Minute())), truth+1/s.homes[i].wattHoursPerC
	}
	near(t, "how fast they warm, over the truth", warming/truth, 1, 0.05)
}

func TestCoarseSensorsGiveLightHousesNoWalls(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(1000)
	s.learn(s.history())
	s.readInSteps(25)
	for range 36 {
		if s.run(10); s.view().Heaters[0].Walls != (Walls{}) {
			t.Fatalf("walls are %+v after %d minutes, want none", s.view().Heaters[0].Walls, s.now.Minute()-dawn)
		}
	}
}

func TestWallsBehindCoarseSensorsAreNotTakenForAThaw(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := lightAirStreet(1000)
	s.learn(s.history())
	s.readInSteps(25)
	s.run(180)
	for _, ratio := range s.baselineErrors(4) {
		near(t, "the baseline over the truth", ratio, 1, 0.05)
	}
}

func TestHeavyHousesShowAWarmSpellsEndWhilePlansDisturbThem(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := lightAirStreet(1000)
	s.learn(s.history())
	s.free = func(protocol.Minute) float64 { return 420 }
	s.run(240)
	s.free, s.flaw = nil, func(_ int, r *protocol.Report) { r.Mode = protocol.ModePlan }
	s.run(60)
	near(t, "degrees colder", s.Outlook("F", s.now).Colder.C(), 0, 1)
}

// sunshine lasts from 07:00 to 17:00. Days differ, and the one after the history is a usual one.
func sunshine(m protocol.Minute) float64 {
	skies := [...]float64{0.3, 1.5, 1.4, 0.4, 1.5, 0.5, 1.4, 1}
	hour := (float64(m%1440) + 0.5) / 60
	return 700 * skies[int(m-dawn+7*1440)/1440%len(skies)] * math.Cos(min(math.Abs(hour-12), 5)*math.Pi/10)
}

func TestBrightDaysInAHistoryAreNoEvents(t *testing.T) {
	t.Parallel()
	s := newStreet(200)
	s.free = sunshine
	s.learn(s.history())
	var saved float64
	for i, heater := range s.view().Heaters {
		saved += (s.normal(&s.homes[i]) - float64(heater.Normal(dawn+12*60))) / float64(len(s.homes))
	}
	near(t, "watts that a usual noon saves", saved, 700, 100)
}

func TestTheBaselineOfHeavyHousesFollowsThemThroughSunset(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := lightAirStreet(1000)
	s.free = sunshine
	s.learn(s.history())
	s.now = (dawn + 11*60).Start()
	s.run(360)
	for _, ratio := range s.baselineErrors(4) {
		near(t, "the baseline over the truth", ratio, 1, 0.04) // 0.07 kW a home
	}
}

func TestHeavyHousesShowAWindThatRisesInADeepCut(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		after protocol.Minute
		watts float64 // 315 are worth 4.5 degrees
	}{{60, -315}, {62, -315}, {64, -315}, {33, -315}, {61, 315}, {60, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := lightAirStreet(1000)
			s.learn(s.history())
			s.run(180)
			rises := s.now.Minute() + c.after
			s.free = func(m protocol.Minute) float64 { return c.watts * float64(min(max(m-rises, 0), 1)) }
			// A sudden change sets these thermostats swinging together from one half hour to the next.
			ratios := s.baselineErrors(6)
			for i := 3; i < 5; i++ {
				near(t, "an hour's baseline over the truth", (ratios[i]+ratios[i+1])/2, 1, 0.04) // 0.07 kW a home
			}
		})
	}
}
