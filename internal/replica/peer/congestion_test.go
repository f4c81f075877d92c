package peer

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAStandingQueueIsCongestion(t *testing.T) {
	trips := func(count int, ms time.Duration) []time.Duration {
		return slices.Repeat([]time.Duration{ms * time.Millisecond}, count)
	}
	for name, c := range map[string]struct {
		trips []time.Duration
		want  bool
	}{
		"a standing queue":        {slices.Concat(trips(5, 1), trips(6, 220)), true},
		"that drains for a while": {slices.Concat(trips(5, 1), trips(6, 220), trips(10, 1)), true},
		"that has gone":           {slices.Concat(trips(5, 1), trips(6, 220), trips(20, 1)), false},
		"bursts":                  {slices.Concat(trips(5, 1), trips(5, 900), trips(1, 1), trips(5, 900)), false},
		"a long route":            {trips(100, 300), false},
		"a route that got longer": {slices.Concat(trips(5, 1), trips(1200, 200)), false},
	} {
		var link congestion
		for _, trip := range c.trips {
			link.observe(trip)
		}
		if link.standing() != c.want {
			t.Errorf("%s: congested is %t", name, link.standing())
		}
	}
}
