package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// feedReaders is how many programs follow the live feed, each on its own connection, and each for every feeder.
const feedReaders = 100

var errRead = errors.New("all samples were read")

// takeTargets records how long each new target took to be answered.
func (b *bench) takeTargets(run *judge.Run) {
	for _, x := range run.Exchanges {
		if x.Action == judge.Retarget && x.Error == "" {
			b.record(targetAnswered, x.Answered.Sub(x.Asked).Seconds())
		}
	}
}

// timeFeed has readers follow the live feed until a moment, and then works out what they cost.
func (b *bench) timeFeed(ctx context.Context, until protocol.Instant) error {
	readers := make([]*client.Client, feedReaders)
	for i := range readers {
		var err error
		if readers[i], err = client.New(b.Cluster.Profile); err != nil {
			return err
		}
		defer readers[i].Close()
	}
	from := b.Clock.Now().Time()
	err := readFeed(ctx, readers, from, until.Time(), func(before, sample *schema.LiveSample) error {
		if sample.Fleet.Quality == schema.LivePartial || sample.At.Sub(before.At) != schema.LiveEvery {
			return fmt.Errorf("a %s sample of %v followed that of %v", sample.Fleet.Quality, sample.At, before.At)
		}
		// A reader's figures are oldest just as the next sample replaces them.
		b.record(feedAge, b.Clock.Now().Time().Sub(before.Fleet.AsOf).Seconds())
		return nil
	})
	if err != nil {
		return err
	}
	// Spread over minutes, their cost is lost in that of the cut. So they read the same samples again at once, and are charged with all that the servers do meanwhile.
	before, err := b.takeCensus(ctx)
	if err == nil {
		err = readFeed(ctx, readers, from, until.Time(), func(_, _ *schema.LiveSample) error { return nil })
	}
	if err != nil {
		return err
	}
	after, err := b.takeCensus(ctx)
	if err == nil {
		b.record(feedCores, (after.servers.cpuSeconds-before.servers.cpuSeconds)/until.Time().Sub(from).Seconds())
	}
	return err
}

// readFeed has all readers take the samples between two times, and checks each with the one before it.
func readFeed(ctx context.Context, readers []*client.Client, from, until time.Time, check func(before, sample *schema.LiveSample) error) error {
	var group errgroup.Group
	for _, reader := range readers {
		group.Go(func() error {
			var before *schema.LiveSample
			err := reader.FollowLive(ctx, schema.LiveQuery{}, from, func(sample schema.LiveSample) (err error) {
				if before != nil {
					err = check(before, &sample)
				}
				if before = &sample; err == nil && !sample.At.Before(until) {
					return errRead
				}
				return err
			}, nil)
			if errors.Is(err, errRead) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
