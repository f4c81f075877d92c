package resource

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// behindHub returns a house with strips, whose compressor starts 2.5 degrees down.
func behindHub(s Store, reading Reading) Store {
	s.Mass, s.air, s.FloorBelow, s.Floor, s.Deepest, s.Boost = 5, 5, 350, 3.5, 1.95, 0.9
	s.holdBySetpoint(3.25, 7.5, &forecast.Heater{Deadband: 100}, reading)
	return s
}

func TestAHeaterBehindAHubTakesWholeTurnsAndWaitsForItsOwnCall(t *testing.T) {
	s := behindHub(Store{Turn: 2.9, Full: 2.9, Least: 0.8, Band: 0.5}, Reading{Setpoint: 2100})
	if s.Divisible() || s.Turn != 3.25 || s.Boost != 0 {
		t.Errorf("its turns are of %v to %v kW, and its boost is %v", s.Least, s.Turn, s.Boost)
	}
	for hour := range 4 {
		s.RunHeld(0, 1, 1)
		if turn := s; s.OnceCalling(2.9, 1, 0.25) == 0 != (hour < 2) || (turn.RunHeld(3.25, 1, 0.25) == 0) != (hour < 2) {
			t.Errorf("lacking %v degrees, it is idle: %t", s.Lack, s.Idle())
		}
	}
}

func TestAHeaterBehindAHubWorksAroundItsLoweredSetpoint(t *testing.T) {
	for own, floor := range map[protocol.CentiC]float32{2100: 2.5, 2125: 2.25} {
		s := behindHub(Store{Turn: 3, Full: 3, Band: 0.5, Surge: 7.5}, Reading{Setpoint: own})
		for _, c := range []struct {
			above     float32
			on, heats bool
		}{{0, false, true}, {0.1, false, false}, {0.9, true, true}, {1.1, true, false}} {
			if s.State = (State{Lack: floor - c.above, On: c.on}); s.RunHeld(0, 1, 0.25) > 0 != c.heats {
				t.Errorf("set to %d, it is not so that %+v", own, c)
			}
		}
	}
}

func TestAnInverterBehindAHubOvershootsOnceAfterAHold(t *testing.T) {
	s := behindHub(Store{Turn: 3, Full: 3, Least: 0.8}, Reading{Setpoint: 2100})
	s.RunHeld(0, 1, 0.25)
	var warmest float32
	for range 24 {
		s.RunHeld(s.Turn, 1, 0.25)
		warmest = min(warmest, s.Lack)
	}
	if warmest > -0.49 || s.Lack < -0.01 {
		t.Errorf("it lacks %v degrees at the least, and %v in the end", warmest, s.Lack)
	}
}

func TestATurnBehindAHubCoversTheStripsOfADefrost(t *testing.T) {
	for abilities, want := range map[protocol.Abilities]float32{0: 3.25, protocol.RunsStrips: 10.75} {
		for _, turn := range []float32{3, 7.5} { // the second is heated by its strips alone
			if s := behindHub(Store{Turn: turn, Full: turn}, Reading{Setpoint: 2100, Abilities: abilities}); s.Least != max(want, turn) || s.Turn-s.Passing != max(turn, 3.25) {
				t.Errorf("with abilities %d its turns are of %v kW, %v of them in passing", abilities, s.Least, s.Passing)
			}
		}
	}
}

func TestAHeaterBehindAHubKeepsFurtherFromAFloorRunThatHasStripsInIt(t *testing.T) {
	stripsOnly, defrosts := behindHub(Store{}, Reading{Setpoint: 2100}), behindHub(Store{Surge: 7.5}, Reading{Setpoint: 2100, Abilities: protocol.RunsStrips})
	if stripsOnly.Floor != 2 || defrosts.Floor != 2 {
		t.Errorf("their floors are %v and %v degrees down", stripsOnly.Floor, defrosts.Floor)
	}
}

func TestAnInverterBehindAHubSlowsAsItNearsItsSetpoint(t *testing.T) {
	s := behindHub(Store{Turn: 3, Full: 3, Least: 0.8}, Reading{Setpoint: 2100})
	s.Lack = 0.3
	first, last := s.RunSettling(1, 0.25, 1.0/60), float32(0)
	for range 120 {
		last = s.RunSettling(1, 0.25, 1.0/60)
	}
	if !s.PicksItsSpeed() || first != s.Full || last < 1 || last > 1.05 {
		t.Errorf("it drew %v kW at first, and %v in the end", first, last)
	}
}
