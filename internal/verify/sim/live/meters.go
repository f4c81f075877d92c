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

// meterFeed is the utility's metering system. Transformers' readings that no server takes are lost, and billing meters' are sent again.
type meterFeed struct {
	mu      sync.Mutex
	waiting []schema.MeterReading
	houses  []grid.HouseReadings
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
		f.sendHouses(ctx, api)
	}
}

func (f *meterFeed) addHouses(readings []grid.HouseReadings) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.houses = append(f.houses, readings...)
}

// sendHouses sends one batch, so that the transformers' meters never wait long.
func (f *meterFeed) sendHouses(ctx context.Context, api *client.Client) {
	f.mu.Lock()
	due := f.houses[:min(len(f.houses), maxFeed)]
	f.mu.Unlock()
	if len(due) == 0 {
		return
	}
	batch := make([]schema.HouseReadings, len(due))
	for i, r := range due {
		batch[i] = schema.HouseReadings{Meter: r.Meter, Home: r.Home, Transformer: r.Transformer, Start: r.Start.Start().Time(), IntervalS: 60 * int(r.Interval)}
		for _, load := range r.Load {
			batch[i].KWh = append(batch[i].KWh, new(load.KW()*float64(r.Interval)/60))
		}
	}
	if _, err := api.FeedHouseMeters(ctx, batch); err == nil {
		f.mu.Lock()
		f.houses = f.houses[len(due):]
		f.mu.Unlock()
	}
}

// briskly suits requests during a run. On a sped-up clock, ten real seconds
// spent on a paused server would be many minutes of the operator's time.
func briskly(profile client.Config, c clock.Clock) client.Config {
	profile.AttemptTimeout = max(c.Real(10*protocol.Second), time.Second)
	profile.Patience = time.Nanosecond
	return profile
}
