package main

import (
	"context"
	"time"

	"northmere.example/rebound/schema"
)

// clock is true time: the cluster's clock as it ran before any fault.
type clock struct {
	origin time.Time // in real time
	start  time.Time // the cluster's reading then
	speed  float64
}

func (c clock) now() time.Time {
	return c.start.Add(time.Duration(float64(time.Since(c.origin)) * c.speed))
}

// real converts a duration on the cluster's clock to real time.
func (c clock) real(d time.Duration) time.Duration { return time.Duration(float64(d) / c.speed) }

// startClock starts a simulation's clock if it still stands, and sets true time by the quickest of many readings.
func (r *run) startClock(ctx context.Context) error {
	before, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	sleep(ctx, 100*time.Millisecond)
	after, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	r.history.Speed = max(1, after.Speed)
	if after.Now.Equal(before.Now) {
		r.clock = clock{origin: time.Now(), start: after.Now.UTC(), speed: r.history.Speed}
		return r.admin.StartClock(ctx, schema.ClockStart{Origin: r.clock.origin})
	}
	quickest := time.Hour
	for range 50 {
		asked := time.Now()
		status, err := r.admin.Status(ctx)
		if err != nil {
			return err
		}
		if took := time.Since(asked); took < quickest {
			quickest = took
			r.clock = clock{origin: asked.Add(took / 2), start: status.Now.UTC(), speed: r.history.Speed}
		}
	}
	return nil
}
