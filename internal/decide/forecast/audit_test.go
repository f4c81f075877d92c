package forecast

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestCoarseSensorsShowAChangeOfWeatherAroundACut(t *testing.T) {
	short.Skip(t)
	for name, c := range map[string]struct {
		street      func(int) *street
		step        protocol.CentiC
		watts       float64 // 350 are worth 5 degrees
		from, until protocol.Minute
	}{
		"a wind drops":      {lightAirStreet, 56, -350, -170, 15},
		"a wind rises":      {lightAirStreet, 28, -350, 15, 300},
		"a mild spell ends": {newStreet, 50, 420, -165, -30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := c.street(600)
			s.learn(s.history())
			s.readInSteps(c.step)
			start := s.now.Minute() + 180
			s.free = func(m protocol.Minute) float64 {
				if m < start+c.from || m >= start+c.until {
					return 0
				}
				return c.watts
			}
			s.run(170)
			s.handOver(t)
			s.run(10)
			ratios := s.baselineErrors(3)
			near(t, "the cut's baseline over the truth", (ratios[0]+ratios[1]+ratios[2])/3, 1, 0.035)
		})
	}
}

// freeHeats holds a street of heat pumps after so many minutes. It gives each house's own degrees of free heat, of which none has any, four times.
func freeHeats(minutes int, each func(degrees float64, ran bool)) {
	s := newStreet(200)
	for i := range s.homes {
		s.homes[i].wattHoursPerC *= 1.5
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: heaterWatts})
	}
	s.learn(s.history())
	s.run(minutes)
	for range 4 {
		s.baselineErrors(1)
		for i := range s.homes {
			y := s.devices[i].diary
			each(float64(y.freeHeat()), slices.ContainsFunc(y.pages, func(p page) bool { return p.watts > heaterWatts*0.9 }))
		}
	}
}

func TestAHeatPumpThatRanFlatOutUntilItWasHeldIsGivenNoFreeHeat(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, minutes := range []int{20, 35, 50, 70} {
		freeHeats(minutes, func(degrees float64, ran bool) {
			if ran || degrees > 0 { // the next test has the rest
				near(t, fmt.Sprint("after ", minutes, " minutes, a house's own degrees of free heat"), degrees, 0, 3)
			}
		})
	}
}

func TestAHouseThatHasOnlyCooledIsStillTakenToBeColder(t *testing.T) {
	t.Parallel()
	var lowest float64
	freeHeats(50, func(degrees float64, _ bool) { lowest = min(lowest, degrees) })
	knownbug.Expect(t, "house_that_only_cooled_seems_colder", lowest < -3, "a house has %.1f degrees of free heat", lowest)
	if lowest < -3.8 {
		t.Error("that is worse than the -3.6 that are known")
	}
}

func TestAHeldHouseMayLoseAllItsOwnFreeHeatAndFourDegreesMore(t *testing.T) {
	for _, c := range []struct{ before, found, want float32 }{{10, 0, 0}, {10, -9, -4}, {-2, -9, -6}} {
		y := diary{warmth: c.before}
		y.own.Values[len(y.own.Values)-1] = c.found
		if got := y.freeHeat(); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestALongOutageInARecoveryIsStillTakenForAChangeOfWeather(t *testing.T) {
	short.Skip(t)
	drift := func(outage int) (degrees float64) {
		s := lightAirStreet(200)
		s.learn(s.history())
		s.readInSteps(50)
		s.run(120)
		from := s.now.Minute()
		s.plan = &protocol.Plan{Caps: protocol.Schedule{{From: from}, {From: from + 120, Watts: protocol.Free}}}
		s.run(150)
		s.powerCut(outage)
		for range 4 {
			s.run(30)
			degrees = max(degrees, math.Abs(float64(s.Outlook("F", s.now).Colder)/100))
		}
		t.Logf("after an outage of %d minutes, the weather is up to %.1f °C out", outage, degrees)
		return degrees
	}
	const tolerated = 2
	if drift(20) > tolerated {
		t.Error("a short outage misleads the audit too")
	}
	long := drift(45)
	knownbug.Expect(t, "long_outage_misleads_the_audit", long > tolerated, "a long outage misleads the audit by %.1f °C", long)
}
