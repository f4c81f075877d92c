package resource

import "testing"

func TestAThermostatsVarianceIsThatOfItsQuarterHours(t *testing.T) {
	const full, drain, minutes = 7.5, 5, 6000
	for _, air := range []float32{0.7, 1, 2, 6} {
		var means [minutes + 15]float32
		var lack, draw, variance float32
		for m := range minutes {
			if lack > 0.5 {
				draw = full
			} else if lack < -0.5 {
				draw = 0
			}
			lack += (drain - draw) / air / 60
			for i := range 15 {
				means[m+i] += draw / 15
			}
		}
		for _, mean := range means[15:minutes] {
			variance += (mean - drain) * (mean - drain) / (minutes - 15)
		}
		s := Store{Full: full, Band: 0.5, LightAir: true, walls: walls{air: air}}
		if got := s.UsualVariance(drain); got < 0.9*variance || got > variance+2 {
			t.Errorf("with %g kWh in a degree of air, the variance is taken as %.1f, and is %.1f", air, got, variance)
		}
	}
}

func TestAThermostatThatWasTakenAtItsMeanDoesNotStartAfresh(t *testing.T) {
	const full, drain, hours = 6, 2, 0.25
	s := Store{Full: full, Unbounded: full, Band: 0.5, Mass: 5, walls: walls{air: 5}}
	s.Release()
	for range 40 { // through a later cut, in which it has no part
		s.RunFree(drain, hours)
	}
	s.InStep = true
	if draw := s.RunFree(drain, hours); draw < 0.9*drain || draw > 1.1*drain {
		t.Errorf("as that cut ends it draws %.1f kW, where its mean is %d", draw, drain)
	}
}
