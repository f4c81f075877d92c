package backend

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	// placedAtOnce keeps short the time for which the control state is held, and streetsPerRequest an owner's pause.
	placedAtOnce, streetsPerRequest = 20_000, 256
	// mostStreetMeters stops a file that puts a whole town behind one transformer.
	mostStreetMeters = 10_000
)

// TakeHouses implements api.Fleet.
func (b *Backend) TakeHouses(ctx context.Context, readings []grid.HouseReadings, as api.Intake) ([]schema.Unused, error) {
	err := b.Host.Sync(ctx, host.ControlGroup)
	if err == nil {
		err = b.checkCaller(ctx)
	}
	if err == nil && as != api.Fed {
		err = b.awaitDelivery(ctx)
	}
	if err != nil {
		return nil, err
	}
	var unused intake.Refusals
	streets := grid.Streets(b.placeHouses(readings, &unused))
	for _, street := range streets {
		if meters := map[string]bool{}; len(street.Meters) > mostStreetMeters && slices.ContainsFunc(street.Meters, func(r grid.HouseReadings) bool {
			meters[r.Meter] = true
			return len(meters) > mostStreetMeters
		}) {
			return nil, schema.Errorf(schema.Invalid, "transformer %.60q has over %d meters; check that the right column names it", street.Transformer, mostStreetMeters)
		}
	}
	var sorted map[grid.Shard][]grid.Street
	b.Host.PeekControl(func(s *control.State) {
		sorted = byShard(s, streets, func(street *grid.Street) string { return street.Transformer })
	})
	for _, street := range sorted[0] {
		for i := range street.Meters {
			unused.Add(street.Transformer, intake.Finding{Reason: intake.MeterUnknown}, street.Meters[i].Count())
		}
	}
	if len(streets) > 1 {
		if err := b.findMovedMeters(ctx, streets, sorted); err != nil {
			return nil, err
		}
	}
	return b.handIn(ctx, houseFeeds(sorted, as), unused.List)
}

// findMovedMeters tells each street which of the meters that count on it the request has behind another transformer.
func (b *Backend) findMovedMeters(ctx context.Context, streets []grid.Street, sorted map[grid.Shard][]grid.Street) error {
	sent := map[uint32]string{}
	for _, street := range streets {
		for _, r := range street.Meters {
			sent[intake.Mark(r.Meter)] = street.Transformer
		}
	}
	shards := slices.DeleteFunc(slices.Sorted(maps.Keys(sorted)), func(id grid.Shard) bool { return id == 0 })
	errs := make([]error, len(shards))
	sched.Each(b.Host, len(shards), func(n int) {
		var query owner.Query
		streets := sorted[shards[n]]
		for _, street := range streets {
			query.HouseMeters = append(query.HouseMeters, street.Transformer)
		}
		var view *owner.View
		view, errs[n] = b.query(ctx, shards[n], query)
		for i := 0; errs[n] == nil && i < len(streets); i++ {
			id := streets[i].Transformer
			streets[i].Left = slices.DeleteFunc(view.HouseMeters[id], func(mark uint32) bool { return cmp.Or(sent[mark], id) == id })
		}
	})
	return cmp.Or(errs...)
}

// placeHouses gives the readings of enrolled homes their transformers, and drops those that have none.
func (b *Backend) placeHouses(readings []grid.HouseReadings, unused *intake.Refusals) []grid.HouseReadings {
	for part := range slices.Chunk(readings, placedAtOnce) {
		b.Host.PeekControl(func(s *control.State) {
			for i := range part {
				if r, home := &part[i], cmp.Or(part[i].Home, part[i].Meter); (r.Home != "" || r.Transformer == "") && s.Directory.Knows("home_id", home) {
					row, _, _ := s.Directory.Home(home)
					r.Home, r.Transformer = home, row.Transformer
				}
			}
		})
	}
	return slices.DeleteFunc(readings, func(r grid.HouseReadings) bool {
		if r.Transformer == "" {
			unused.Add(r.Meter, intake.Finding{Reason: intake.HouseUnplaced}, r.Count())
		}
		return r.Transformer == ""
	})
}

// houseFeeds never splits a street, since only a request with all of its meters corrects it.
func houseFeeds(sorted map[grid.Shard][]grid.Street, as api.Intake) feeds {
	f := feeds{requests: map[grid.Shard][]func() owner.Request{}}
	for id, rest := range sorted {
		for len(rest) > 0 {
			count, values := 0, 0
			for ; count < min(streetsPerRequest, len(rest)) && values < valuesPerRequest/2; count++ {
				for _, r := range rest[count].Meters {
					values += len(r.Load)
				}
			}
			request := owner.Request{Houses: rest[:count], DryRun: as == api.Tried}
			f.requests[id] = append(f.requests[id], func() owner.Request { return request })
			f.largest, rest = max(f.largest, values), rest[count:]
		}
	}
	return f
}
