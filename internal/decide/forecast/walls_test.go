package forecast

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

func heavyStreet() *street {
	s := lightAirStreet(300)
	s.learn(s.history())
	s.run(50)
	return s
}

func TestCyclesShowTheWallsBeforeAnyCut(t *testing.T) {
	s := heavyStreet()
	var predicted, cooled float64
	for i, heater := range s.view().Heaters {
		predicted += thermal.UsualCutHours * s.normal(&s.homes[i]) / float64(heater.Capacity(s.now.Minute()))
		h := s.homes[i]
		h.indoor, h.wall = 20, 20
		for range int(60 * thermal.UsualCutHours) {
			s.step(&h, s.now.Minute(), true)
		}
		cooled += 20 - h.indoor
	}
	// The air alone would give three times the cooling. The walls' time is still a guess, on the short side.
	near(t, "predicted cooling over true", predicted/cooled, 1.25, 0.25)
	near(t, "degrees colder", s.Outlook("F", s.now).Colder.C(), 0, 0.5)
}

func TestACutShowsHowLongTheWallsLast(t *testing.T) {
	s := heavyStreet()
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	s.run(180)
	near(t, "logarithm of the walls' hours", -math.Log(float64(s.view().Heaters[0].Walls.WallRate)), math.Log(4), 0.4)
}

// A cycle that is a twentieth too short puts an echo out of phase within two hours.
func TestATwinOfAHeavyHouseKeepsTimeInLongStrides(t *testing.T) {
	s := newStreet(1)
	s.run(1)
	d, a := &s.devices[0], thermal.Air{Balance: -6, COP: 1, PerCOP: 1}
	d.house = thermal.House{Warming: 4, Loss: 0.0175, Exchange: 1}
	afterAnHour := func(stride protocol.Minute) float64 {
		twin := twin{at: dawn, settledAt: dawn, setpoint: 20, phases: [twinPhases]phase{{indoor: 19, walls: 20}}}
		for twin.at < dawn+60 {
			twin.run(d, twin.at+stride, a)
		}
		return float64(twin.phases[0].indoor)
	}
	near(t, "temperature after one stride", afterAnHour(60), afterAnHour(1), 0.03)
}

func TestLightHousesAreGivenNoWalls(t *testing.T) {
	s := newStreet(300)
	s.learn(s.history())
	s.run(120)
	if walls := s.view().Heaters[0].Walls; walls != (Walls{}) {
		t.Errorf("walls are %+v, want none", walls)
	}
}

func TestAHeaterThatNeverStopsKeepsItsHeatLoss(t *testing.T) {
	const loss, lift = 0.03, 40
	var e thermal.Evidence
	e.Add(7*24*loss*lift, 7*24*lift, 0, 0, 2)
	for range 100 { // the house holds steady on a tenth less heat than its week says
		e.Add(0.9*loss*lift/12, lift/12.0, 0, 0, lessonNoise)
	}
	h, _, _, _ := e.Solve(thermal.House{Warming: 2, Loss: loss})
	near(t, "loss over true", float64(h.Loss)/loss, 0.95, 0.06)
}
