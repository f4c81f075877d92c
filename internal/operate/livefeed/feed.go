// Package livefeed adds up shards' figures into the samples that a control room follows, and keeps the latest for its readers.
package livefeed

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/schema"
)

// Kept is how many samples a reader can resume from: those of ten minutes.
const Kept = int(10 * time.Minute / schema.LiveEvery)

// Feed holds a server's latest samples. Each reader takes them at its own pace, so nothing waits for a slow one. The zero value is ready.
type Feed struct {
	mu      sync.Mutex
	samples []*schema.LiveSample
	// problem is why the last attempt gave no sample.
	problem error
	// changed is closed when either changes.
	changed chan struct{}
}

// Add publishes a sample, which must not change afterwards. If the time was set back, it takes the place of later ones.
func (f *Feed) Add(sample *schema.LiveSample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.samples = slices.DeleteFunc(f.samples, func(s *schema.LiveSample) bool { return !s.At.Before(sample.At) })
	f.samples = append(slices.Delete(f.samples, 0, max(len(f.samples)+1-Kept, 0)), sample)
	f.announce(nil)
}

// Fail turns readers away until the next sample, so that they go to another server.
func (f *Feed) Fail(problem error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.announce(problem)
}

func (f *Feed) announce(problem error) {
	if f.changed != nil {
		close(f.changed)
	}
	f.problem, f.changed = problem, nil
}

// Next returns the first sample after a time, and waits for it if need be. For the zero time it returns the latest.
func (f *Feed) Next(ctx context.Context, after time.Time) (*schema.LiveSample, error) {
	for waited := false; ; waited = true {
		sample, changed, err := f.find(after, waited)
		if sample != nil || err != nil {
			return sample, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *Feed) find(after time.Time, waited bool) (*schema.LiveSample, <-chan struct{}, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.samples); n > 0 && f.problem == nil {
		// Another server may be a sample ahead. A reader that is further ahead saw a time that has since been set back.
		if latest := f.samples[n-1]; after.IsZero() || waited && latest.At.Before(after) {
			return latest, nil, nil
		}
		if i := slices.IndexFunc(f.samples, func(s *schema.LiveSample) bool { return s.At.After(after) }); i >= 0 {
			return f.samples[i], nil, nil
		}
	}
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	return nil, f.changed, f.problem
}

// Narrow returns a sample with only the feeders that a query names.
func Narrow(sample *schema.LiveSample, query schema.LiveQuery) schema.LiveSample {
	narrow := *sample
	if query.FleetOnly || len(query.Feeders) > 0 {
		narrow.Feeders = nil
		for _, name := range query.Feeders {
			if i, found := slices.BinarySearchFunc(sample.Feeders, name, compareName); found {
				narrow.Feeders = append(narrow.Feeders, sample.Feeders[i])
			}
		}
	}
	return narrow
}
