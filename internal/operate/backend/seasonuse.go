package backend

import (
	"cmp"
	"context"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// homesAtALook bounds how long a shard's state is held while its homes are counted.
const homesAtALook = 512

// useOf sums a home's events in a season. One that is excluded will serve none that are booked, whatever plans it had for them.
func useOf(use *season.Use, span grid.Span, now protocol.Minute, excluded bool) schema.HomeUse {
	events, minutes := use.Sum(span, 0)
	booked, ahead := use.Sum(grid.Span{From: max(now+1, span.From), Until: span.Until}, 0)
	if excluded {
		events, minutes, booked, ahead = events-booked, minutes-ahead, 0, 0
	}
	return schema.HomeUse{Events: int(events), Hours: float64(minutes) / 60, BookedEvents: int(booked), BookedHours: float64(ahead) / 60}
}

// HomeUses implements api.Programmes. It reads this server's replicas.
func (b *Backend) HomeUses(ctx context.Context, name string, without []protocol.EventID, yield func(schema.HomeUse) error) (schema.Programme, error) {
	var programme control.Programme
	var terms schema.Programme
	shards, err := read(ctx, b, func(s *control.State) (_ []grid.Shard, err error) {
		if programme, err = s.FindProgramme(name); err == nil {
			terms = s.DescribeProgramme(programme)
		}
		return s.Directory.Shards(), err
	})
	if err == nil {
		err = b.syncShards(ctx, shards)
	}
	now := b.Host.Clock.Now().Minute()
	for _, id := range shards {
		for first, more := 0, true; more && err == nil; first += homesAtALook {
			var uses []schema.HomeUse
			b.Host.PeekShard(id, func(s *shard.State) {
				more = first+homesAtALook < len(s.Homes)
				for i := first; i < min(first+homesAtALook, len(s.Homes)); i++ {
					if home := &s.Homes[i]; home.Standing == shard.Enrolled {
						served := s.Served(home, now)
						served.Forget(without)
						use := useOf(served, programme.Season(), now, home.Medical)
						use.Home, use.Feeder = home.ID, s.Transformers[home.Behind()].Feeder
						uses = append(uses, withRoom(use, &terms))
					}
				}
			})
			err = cmp.Or(ctx.Err(), yieldAll(uses, yield))
		}
	}
	return terms, err
}

func withRoom(use schema.HomeUse, terms *schema.Programme) schema.HomeUse {
	if terms.MaxEvents > 0 {
		use.EventsLeft = new(max(terms.MaxEvents-use.Events, 0))
	}
	if terms.MaxHours > 0 {
		use.HoursLeft = new(max(math.Round(60*(terms.MaxHours-use.Hours))/60, 0))
	}
	return use
}

// SeasonUse implements api.Programmes.
func (b *Backend) SeasonUse(ctx context.Context, name string, without []protocol.EventID, limit int) (sum schema.SeasonUse, err error) {
	sum.AsOf, sum.List = b.Now(), []schema.HomeUse{}
	trim := func() {
		slices.SortFunc(sum.List, func(x, y schema.HomeUse) int {
			return cmp.Or(cmp.Compare(y.Hours, x.Hours), y.Events-x.Events, cmp.Compare(x.Home, y.Home))
		})
		sum.List = sum.List[:min(len(sum.List), limit)]
	}
	var hours float64
	sum.Programme, err = b.HomeUses(ctx, name, without, func(use schema.HomeUse) error {
		// Four fifths are used once what is left is a quarter of that.
		switch events, left := use.EventsLeft, use.HoursLeft; {
		case events != nil && *events == 0, left != nil && *left < 1 && use.Hours > 0:
			sum.Spent++
		case events != nil && 4**events <= use.Events, left != nil && 4**left <= use.Hours:
			sum.Near++
		}
		sum.Homes, sum.List, hours = sum.Homes+1, append(sum.List, use), hours+use.Hours
		if len(sum.List) >= 2*limit {
			trim()
		}
		return nil
	})
	trim()
	sum.MeanHours = math.Round(100*hours/float64(max(sum.Homes, 1))) / 100
	return sum, err
}
