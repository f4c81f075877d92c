package live

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	feedEvery = 5 * protocol.Second
	// maxFeed bounds one request.
	maxFeed = 5000
)

// meterFeed is the utility's metering system. Readings that no server takes are lost.
type meterFeed struct {
	mu      sync.Mutex
	waiting []schema.MeterReading
}

func (f *meterFeed) add(readings []grid.MeterReading) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range readings {
		f.waiting = append(f.waiting, schema.MeterReading{
			Transformer: r.Transformer, End: r.End.Time(), IntervalS: int(r.Interval / protocol.Second), LoadKW: r.Load.KW(),
		})
	}
}

func (f *meterFeed) run(ctx context.Context, profile client.Config, server string, c clock.Clock) {
	api, err := client.New(briskly(profile, c))
	if err != nil {
		return // the part has already made a client from this profile
	}
	defer api.Close()
	api.Prefer(server)
	for clock.Sleep(ctx, c.Real(feedEvery)) {
		f.mu.Lock()
		readings := f.waiting
		f.waiting = nil
		f.mu.Unlock()
		for batch := range slices.Chunk(readings, maxFeed) {
			if _, err := api.FeedMeters(ctx, batch); err != nil {
				break
			}
		}
	}
}

// briskly suits requests during a run. On a sped-up clock, ten real seconds
// spent on a paused server would be many minutes of the operator's time.
func briskly(profile client.Config, c clock.Clock) client.Config {
	profile.AttemptTimeout = max(c.Real(10*protocol.Second), time.Second)
	profile.Patience = time.Nanosecond
	return profile
}
