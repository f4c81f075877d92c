package peer

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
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
			if link.observe(trip, 0) {
				c.drains--
			}
		}
		if link.standing() != c.want || c.drains != 0 {
			t.Errorf("%s: congested is %t, with %d drains too few", name, link.standing(), c.drains)
		}
	}
}

func TestProbesThatWaitedForAProcessorSayNothingOfTheLink(t *testing.T) {
	const waited = 100 * time.Millisecond
	for trip, want := range map[time.Duration]bool{3 * waited: false, 20 * waited: true} {
		var link congestion
		link.observe(time.Millisecond, 0)
		for range 30 {
			link.observe(trip, waited)
		}
		if congested, drained := link.standing(), link.observe(time.Millisecond, 0); congested != want || drained != want {
			t.Errorf("with trips of %v, congested is %t and drained %t", trip, congested, drained)
		}
	}
}

func TestAProbeLearnsOfThePeersWaitsUntilTheyAreOld(t *testing.T) {
	var near, far Transport
	ask := func() time.Duration {
		answer := httptest.NewRecorder()
		far.serveProbe(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
		return near.waitedAtEitherEnd(answer.Header())
	}
	now := time.Now()
	near.waits.note(time.Millisecond, now)
	far.waits.note(time.Second, now)
	for spans, want := range []time.Duration{time.Second, time.Second, time.Millisecond} {
		if far.waits.note(0, now.Add(time.Duration(spans)*waitSpan)); ask() != want {
			t.Errorf("after %d spans the wait is %v, want %v", spans, ask(), want)
		}
	}
}

func TestShortOutagesAreNotLostPackets(t *testing.T) {
	var link congestion
	for outage := range 2 * lossySpells {
		for range 5 {
			link.observe(time.Millisecond, 0)
		}
		link.miss()
		if link.observe(time.Second, 0); link.standing() {
			t.Fatalf("it is congested after outage %d", outage+1)
		}
	}
}

func TestALinkThatLosesPacketsIsCongestedNearlyAllTheTime(t *testing.T) {
	const probes = 100_000
	for loss, want := range map[float64][2]float64{0.002: {0, 0.001}, 0.3: {0.99, 1}} {
		var link congestion
		random, congested := rand.New(rand.NewPCG(1, 2)), 0
		for range probes {
			trip := time.Millisecond
			if random.Float64() < loss {
				trip += 200 * time.Millisecond
			}
			if link.observe(trip, 0); link.standing() {
				congested++
			}
		}
		if share := float64(congested) / probes; share < want[0] || share > want[1] {
			t.Errorf("at a loss of %v it was congested for %v of the time", loss, share)
		}
	}
}

func TestTheEndOfCongestionReopensStreamsAndSparesSnapshots(t *testing.T) {
	l := new(link)
	l.current = t.Context()
	l.streams, l.endStreams = context.WithCancel(l.current)
	calls, streams := l.session(), l.streams
	for _, ms := range []time.Duration{1, 220, 220, 220, 220, 220, 220, 1} {
		l.timeProbe(ms*time.Millisecond, 0)
	}
	if streams.Err() == nil || l.streams.Err() != nil || calls.Err() != nil {
		t.Errorf("old streams: %v; new streams: %v; calls: %v", streams.Err(), l.streams.Err(), calls.Err())
	}
}
