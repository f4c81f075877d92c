package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	previews    = 3
	records     = 50
	reportsPoll = 2 * time.Second
)

// timePreviews stops short if another preview would run into the timeline's first step, or the preview before it.
func (b *bench) timePreviews(ctx context.Context) error {
	var took protocol.Millis
	for i := 0; i < previews && b.Clock.Now().Add(2*took) < b.world.Start.Add(b.lead()); i++ {
		began := b.Clock.Now()
		start, minutes, ask := b.drawCall()
		if _, err := b.timePreview(ctx, start, minutes, ask); err != nil {
			return err
		}
		took = b.Clock.Now().Sub(began)
	}
	return nil
}

func (b *bench) timePreview(ctx context.Context, start protocol.Instant, minutes int, askKWPerHome float64) (offer schema.Offer, err error) {
	err = b.timed(preview, func() error {
		got, err := b.admin.Preview(ctx, previewRequest(start, minutes, askKWPerHome))
		if err != nil {
			return err
		}
		if got.Homes != b.world.Homes || got.MissingShards > 0 || len(got.Offers) != 1 {
			return fmt.Errorf("%d offers cover %d of %d homes, with %d shards missing", len(got.Offers), got.Homes, b.world.Homes, got.MissingShards)
		}
		offer = got.Offers[0]
		return nil
	})
	return offer, err
}

func previewRequest(start protocol.Instant, minutes int, askKWPerHome float64) schema.PreviewRequest {
	return schema.PreviewRequest{Start: start.Time(), DurationsMin: []int{minutes}, AskKWPerHome: askKWPerHome}
}

// timeRecords reads the records of homes from all over the fleet.
func (b *bench) timeRecords(ctx context.Context) error {
	plans := 0
	for i := range records {
		home := world.HomeID(i * b.world.Homes / records)
		err := b.timed(homeRecord, func() error {
			return b.admin.Record(ctx, schema.RecordQuery{Home: home}, func(entry schema.Entry) error {
				if entry.Home != "" && entry.Home != home {
					return fmt.Errorf("the record of %s has an entry about %s", home, entry.Home)
				}
				if entry.Kind == schema.EntryPlan {
					plans++
				}
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	events, err := b.admin.Events(ctx)
	if err == nil && plans == 0 && len(events) > 0 && events[0].AdmittedKW > 0 {
		err = errors.New("an event was admitted, but none of the records has a plan")
	}
	return err
}

// watchReports samples the age of the reduction report of each event whose cut is under way.
// A report that lacks a shard is no newer than the last whole one.
func (b *bench) watchReports(ctx context.Context) error {
	asOf := map[protocol.EventID]time.Time{}
	for clock.Sleep(ctx, reportsPoll) {
		events, err := b.admin.Events(ctx)
		if err != nil {
			return err
		}
		for _, e := range events {
			if now := b.Clock.Now().Time(); e.Decision == schema.Refused || now.Before(e.Call.Start) || !now.Before(e.End) {
				continue
			}
			report, err := b.admin.Reduction(ctx, e.ID, schema.ReductionQuery{})
			if err != nil && schema.CodeOf(err) != schema.Unavailable {
				return err
			}
			if asOf[e.ID].IsZero() {
				asOf[e.ID] = e.Call.Start
			}
			if report.MissingShards == 0 && report.AsOf.After(asOf[e.ID]) {
				asOf[e.ID] = report.AsOf
			}
			b.record(reportAge, b.Clock.Now().Time().Sub(asOf[e.ID]).Seconds())
		}
	}
	return nil
}
