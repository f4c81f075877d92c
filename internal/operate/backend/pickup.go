package backend

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Pickup implements api.Protections.
func (b *Backend) Pickup(ctx context.Context, request schema.PickupRequest) (none schema.PickupForecast, err error) {
	const usualLimit = 100
	now, query := b.Host.Clock.Now(), &owner.PickupQuery{Limit: cmp.Or(request.Limit, usualLimit)}
	if query.Outage, err = outageOf(request, now.Time()); err != nil {
		return none, err
	}
	done, err := b.Host.AdmitPreview()
	if err != nil {
		return none, err
	}
	defer done()
	var ratings schema.Ratings
	reach, err := read(ctx, b, func(s *control.State) (reach control.Reach, err error) {
		ratings = s.Directory.Ratings()
		query.Order.Scope, reach, err = s.Directory.Select(request.Scope)
		return reach, err
	})
	if err != nil {
		return none, err
	}
	replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Query: &owner.Query{Pickup: query}})
	if err != nil {
		return none, err
	}
	parts := make([]schema.PickupForecast, len(replies))
	for i := range replies {
		if replies[i].View == nil || replies[i].View.Pickup == nil {
			return none, schema.Errorf(schema.Conflict, "a server is too old to answer this; finish the upgrade")
		}
		parts[i] = *replies[i].View.Pickup
	}
	sum := query.Sum(parts)
	sum.AsOf, sum.MissingShards = now.Time(), missing
	if missing == 0 {
		sum.Ratings = ratedPickups(sum, ratings, reach.Feeders)
	}
	return *sum, nil
}

// ratedPickups leaves out a rating unless the forecast has the whole load of all its feeders.
func ratedPickups(f *schema.PickupForecast, ratings schema.Ratings, whole []string) (rated []schema.RatedPickup) {
	add := func(name string, limitKW *float64, feeders ...string) {
		if limitKW == nil || *limitKW == 0 || len(feeders) == 0 || slices.ContainsFunc(feeders, func(feeder string) bool {
			return !slices.Contains(whole, feeder) || len(f.ByFeeder[feeder]) != len(f.Load)
		}) {
			return
		}
		one := schema.RatedPickup{Name: name, LimitKW: *limitKW}
		for k, step := range f.Load {
			var kW float64
			for _, feeder := range feeders {
				kW += f.ByFeeder[feeder][k]
			}
			if k == 0 || kW > one.PeakKW {
				one.PeakKW, one.PeakAt = math.Round(10*kW)/10, step.From
			}
		}
		rated = append(rated, one)
	}
	feedersOf := map[string][]string{}
	for _, feeder := range ratings.Feeders {
		if add(feeder.Name, feeder.LimitKW, feeder.Name); feeder.Substation != nil {
			feedersOf[*feeder.Substation] = append(feedersOf[*feeder.Substation], feeder.Name)
		}
	}
	for _, substation := range ratings.Substations {
		add(substation.Name, substation.LimitKW, feedersOf[substation.Name]...)
	}
	slices.SortStableFunc(rated, func(a, b schema.RatedPickup) int { return cmp.Compare(b.PeakKW/b.LimitKW, a.PeakKW/a.LimitKW) })
	return rated
}

func outageOf(request schema.PickupRequest, now time.Time) (o planner.Outage, err error) {
	const typing, furthest, longest = 5 * time.Minute, 18 * time.Hour, 30 * 24 * 60
	back := request.At
	if back.IsZero() {
		back = now
	}
	switch {
	case back.Before(now.Add(-typing)):
		return o, schema.Errorf(schema.Invalid, "that time has passed; choose a later one, or give none for now")
	case back.After(now.Add(furthest)):
		return o, schema.Errorf(schema.Invalid, "the forecast covers a return of power in the next %.0f hours; ask nearer the time", furthest.Hours())
	case request.OutMin < 0 || request.OutMin > longest:
		return o, schema.Errorf(schema.Invalid, "an outage lasts from 1 to %d minutes", longest)
	}
	if o.Back = max(protocol.InstantOf(back), protocol.InstantOf(now)).Minute(); request.OutMin > 0 {
		o.Lost = o.Back - protocol.Minute(request.OutMin)
	}
	return o, nil
}
