package allocate

import "testing"

func TestNoUnitIsWeighedAgainstMoreThanAFewHundredOthers(t *testing.T) {
	for _, units := range []int{0, 1, 20, largestCircle, largestCircle + 1, 1000, 5000} {
		s := Site{Units: make([]Unit, units)}
		var seen int
		for c := range s.circles() {
			if len(c) > largestCircle || len(c) < units && units <= largestCircle {
				t.Errorf("of %d units, a circle has %d", units, len(c))
			}
			for range c {
				if own := s.circleOf(seen); &own[0] != &c[0] || len(own) != len(c) {
					t.Fatalf("of %d units, number %d is in two circles", units, seen)
				}
				seen++
			}
		}
		if seen != units {
			t.Errorf("of %d units, %d are in a circle", units, seen)
		}
	}
}
