package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// A large fleet gets fewer hours of history, to keep the upload to minutes.
	maxHistoryRows      = 15_000_000
	minHistoryIntervals = 24
	// hoursPerUpload counts each transformer's. An upload waits for several commits, however small it is.
	hoursPerUpload = 100 * 7 * 24
	// devicesPerImport keeps an import within the memory that a server allows it.
	devicesPerImport = 1_000_000
)

// Load gives a cluster what a utility has before a run: some history of one part of count, and with
// part 0 the whole fleet and the forecast. Zero hours of history means as many as suit the fleet's size.
// It returns how long the import of the fleet took.
func Load(ctx context.Context, w *world.World, profile client.Config, part, count, hours int) (took time.Duration, _ error) {
	admin, err := client.New(patiently(profile))
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	admin.Prefer(profile.Servers[part%len(profile.Servers)])
	status, err := admin.Status(ctx)
	if err != nil {
		return 0, err
	}
	if !status.Now.Equal(w.Start.Time()) {
		return 0, fmt.Errorf("the cluster's clock must stand at the start of the run: found it with 'rebound init --simulate-from %s --speed %g'",
			w.Start.Time().Format(time.RFC3339), w.Run.Speedup)
	}
	if part == 0 {
		if took, err = loadFleet(ctx, w, admin); err != nil {
			return 0, err
		}
	} else if status.Homes < w.Homes {
		return 0, errors.New("load part 1 first, which has the fleet")
	}
	return took, loadHistory(ctx, w, w.Part(part, count), cmp.Or(hours, max(maxHistoryRows/max(w.Homes, 1), minHistoryIntervals)), admin)
}

func loadFleet(ctx context.Context, w *world.World, admin *client.Client) (took time.Duration, err error) {
	for rest := w.Fleet(w.Part(0, 1)); len(rest.Transformers)+len(rest.Devices) > 0; {
		next := rest
		next.Devices = rest.Devices[:min(len(rest.Devices), devicesPerImport)]
		rest = grid.Fleet{Devices: rest.Devices[len(next.Devices):]}
		files, began := fleetcsv.WriteFleet(next), time.Now()
		if _, err := admin.ImportFleet(ctx, files, schema.ImportOptions{}); err != nil {
			return 0, fmt.Errorf("loading the fleet: %w", err)
		}
		took += time.Since(began)
	}
	if _, err := admin.ImportWeather(ctx, fleetcsv.WriteWeather(w.Forecast()), schema.ImportOptions{}); err != nil {
		return 0, fmt.Errorf("loading the weather: %w", err)
	}
	// A cluster that has yet to finish its upgrade keeps no such count, and starts from its guess.
	err = admin.SetPastOverrides(ctx, operator.PastOverrides(w))
	if code := schema.CodeOf(err); err != nil && code != schema.Conflict && code != schema.NotFound {
		return 0, fmt.Errorf("loading the past overrides: %w", err)
	}
	return took, nil
}

func loadHistory(ctx context.Context, w *world.World, all []int, intervals int, admin *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for transformers := range slices.Chunk(all, hoursPerUpload/min(intervals, 7*24)) {
		group.Go(func() error {
			var histories []grid.History
			var houses []grid.HouseReadings
			for _, t := range transformers {
				histories = append(histories, latest(w.History(t), intervals))
				for _, r := range w.HouseHistory(t) {
					drop := max(len(r.Load)-intervals, 0)
					r.Start, r.Load = r.Start+protocol.Minute(drop)*r.Interval, r.Load[drop:]
					houses = append(houses, r)
				}
			}
			if _, err := admin.ImportHistory(ctx, fleetcsv.WriteHistory(histories), schema.ImportOptions{}); err != nil {
				return fmt.Errorf("loading history: %w", err)
			}
			if len(houses) == 0 {
				return nil
			}
			if _, err := admin.ImportHouseMeters(ctx, fleetcsv.WriteHouses(houses), schema.ImportOptions{}); err != nil {
				return fmt.Errorf("loading house meters: %w", err)
			}
			return nil
		})
	}
	return group.Wait()
}

// latest returns the last intervals of h.
func latest(h grid.History, intervals int) grid.History {
	length := len(h.Load)
	for _, d := range h.Devices {
		length = max(length, len(d.Power))
	}
	drop := max(length-intervals, 0)
	h.Start += protocol.Minute(drop) * h.Interval
	h.Load = h.Load[min(drop, len(h.Load)):]
	for i := range h.Devices {
		d := &h.Devices[i]
		d.Power, d.Indoor = d.Power[min(drop, len(d.Power)):], d.Indoor[min(drop, len(d.Indoor)):]
	}
	return h
}
