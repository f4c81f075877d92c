package resource

import "testing"

func TestAHeaterBehindAHubTakesWholeTurnsAndWaitsForItsOwnCall(t *testing.T) {
	s := Store{Turn: 2.9, Full: 2.9, Least: 0.8, Mass: 5, Band: 0.5, Floor: 2.5, Deepest: 2, walls: walls{air: 5}}
	s.holdBySetpoint(3.2, 0, false)
	if s.Divisible() || s.Turn != 3.2 {
		t.Errorf("its turns are of %v to %v kW, and its hub needs 3.2", s.Least, s.Turn)
	}
	for hour := range 4 {
		if s.RunHeld(0, 1, 1); s.Idle() != (hour < 2) {
			t.Errorf("lacking %v degrees, it is idle: %t", s.Lack, s.Idle())
		}
	}
}

func TestATurnBehindAHubCoversTheStripsOfADefrost(t *testing.T) {
	for metered, want := range map[bool]float32{false: 3, true: 10.5} {
		s := Store{Turn: 3, Full: 3, Least: 3, Surge: 7.5}
		if s.holdBySetpoint(3, 0, metered); s.Least != want {
			t.Errorf("metered: %t; its turns are of %v kW", metered, s.Least)
		}
	}
}
