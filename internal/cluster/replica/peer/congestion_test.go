package peer

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestOnlyAStandingQueueIsCongestion(t *testing.T) {
	trips := func(count int, ms time.Duration) []time.Duration {
		return slices.Repeat([]time.Duration{ms * time.Millisecond}, count)
	}
	for name, c := range map[string]struct {
		trips  []time.Duration
		want   bool
		drains int
	}{
		"a standing queue":        {slices.Concat(trips(5, 1), trips(6, 220)), true, 0},
		"that drains for a while": {slices.Concat(trips(5, 1), trips(6, 220), trips(10, 1)), true, 1},
		"that has gone":           {slices.Concat(trips(5, 1), trips(6, 220), trips(20, 1)), false, 1},
		"bursts":                  {slices.Concat(trips(5, 1), trips(5, 900), trips(1, 1), trips(5, 900)), false, 0},
		"a long route":            {trips(100, 300), false, 0},
		"a route that got longer": {slices.Concat(trips(5, 1), trips(1200, 200)), false, 1},
	} {
		var link congestion
		for _, trip := range c.trips {
			if link.observe(trip) {
				c.drains--
			}
		}
		if link.standing() != c.want || c.drains != 0 {
			t.Errorf("%s: congested is %t, with %d drains too few", name, link.standing(), c.drains)
		}
	}
}

func TestTheEndOfCongestionReopensStreamsAndSparesSnapshots(t *testing.T) {
	l := new(link)
	l.current = t.Context()
	l.streams, l.endStreams = context.WithCancel(l.current)
	calls, streams := l.session(), l.streams
	for _, ms := range []time.Duration{1, 220, 220, 220, 220, 220, 220, 1} {
		l.timeProbe(ms * time.Millisecond)
	}
	if streams.Err() == nil || l.streams.Err() != nil || calls.Err() != nil {
		t.Errorf("old streams: %v; new streams: %v; calls: %v", streams.Err(), l.streams.Err(), calls.Err())
	}
}
