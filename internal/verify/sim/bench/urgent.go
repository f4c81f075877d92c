package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// Urgent changes begin urgentEvery apart, whether or not the last is in force. One in shedsOneIn is a shed.
	urgentChanges = 40
	urgentEvery   = 500 * time.Millisecond
	shedsOneIn    = 8
)

// timeUrgentChanges excludes homes that are under a plan, and sheds transformers, beside a call, an import and previews.
func (b *bench) timeUrgentChanges(ctx context.Context) error {
	var noise, changes errgroup.Group
	busy, calm := context.WithCancel(ctx)
	defer calm()
	noise.Go(func() error {
		_, err := b.admin.ImportFleet(ctx, fleetcsv.WriteFleet(b.world.Fleet(b.world.Part(0, 1))), schema.ImportOptions{})
		return err
	})
	noise.Go(func() error {
		for busy.Err() == nil {
			if _, err := b.admin.Preview(busy, previewRequest(b.drawCall())); err != nil && busy.Err() == nil {
				return err
			}
		}
		return nil
	})
	for i := 0; i < urgentChanges && clock.Sleep(ctx, urgentEvery); i++ {
		// Each draws from its own part of the fleet, so that none repeats another.
		draw := func(of int) int { return (i*of + b.draw(of)) / urgentChanges }
		if transformer := draw(len(b.world.Transformers)); i%shedsOneIn == 1 {
			changes.Go(func() error { return b.timeShed(ctx, world.TransformerID(transformer)) })
		} else {
			changes.Go(func() error { return b.timeExclusion(ctx, world.HomeID(draw(b.world.Homes))) })
		}
	}
	err := changes.Wait()
	if calm(); err != nil {
		return err
	}
	return noise.Wait()
}

func (b *bench) timeExclusion(ctx context.Context, home string) error {
	return b.timed(exclusionInForce, func() error {
		if err := b.admin.SetMedical(ctx, home, true); err != nil {
			return fmt.Errorf("excluding %s: %w", home, err)
		}
		return b.awaitInForce(ctx, schema.OutstandingQuery{Home: home}, 0)
	})
}

// timeShed waits until each home that has a plan for the shed has acknowledged it, or is silent.
func (b *bench) timeShed(ctx context.Context, transformer string) error {
	return b.timed(shedInForce, func() error {
		event, err := b.admin.Shed(ctx, transformer, schema.Shed{DurationMin: 10})
		if err != nil {
			return fmt.Errorf("shedding %s: %w", transformer, err)
		}
		return poll(ctx, func() (bool, error) {
			status, err := b.admin.EventStatus(ctx, event.ID)
			return status.Homes.Armed+status.Homes.Silent >= status.Homes.Planned, err
		})
	})
}

// drawCall draws a cut that starts soon after the run.
func (b *bench) drawCall() (start protocol.Instant, minutes int, askKWPerHome float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return drawCall(b.random, b.world.Start.Add(10*protocol.OneMinute))
}

func (b *bench) draw(below int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.random.IntN(below)
}
