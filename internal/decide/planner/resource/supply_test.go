package resource

import (
	"slices"
	"testing"
)

func TestAFreeBatteryInTheSunIsExpectedToKeepThePaceThatItShows(t *testing.T) {
	usual := []float32{1, 2, 0}
	for _, c := range []struct {
		draw float32
		want []float32
	}{{1, []float32{1, 2, 3}}, {2.5, []float32{2.5, 3.5, 3}}, {5, []float32{3, 4, 3}}} {
		s := Supply{usual: usual, sunny: usual, accepts: []float32{3, 4, 3}}
		if s.showsItsPace(c.draw); !slices.Equal(s.accepts, c.want) {
			t.Errorf("drawing %g kW, it is taken to accept %v, and not %v", c.draw, s.accepts, c.want)
		}
	}
}
