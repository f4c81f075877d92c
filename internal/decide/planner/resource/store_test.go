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
