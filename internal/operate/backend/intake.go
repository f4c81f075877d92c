package backend

import (
	"cmp"
	"context"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const usualSourcesListed = 100

// byShard sorts rows by the shard of their transformer. Those of unknown transformers go under zero.
func byShard[Row any](s *control.State, rows []Row, transformer func(*Row) string) map[grid.Shard][]Row {
	sorted := map[grid.Shard][]Row{}
	for i := range rows {
		_, id, _ := s.Directory.Transformer(transformer(&rows[i]))
		sorted[id] = append(sorted[id], rows[i])
	}
	return sorted
}

// handIn gives each shard's owner its requests, and adds what they did not use to unused.
func (b *Backend) handIn(ctx context.Context, feeds feeds, unused []schema.Unused) ([]schema.Unused, error) {
	more, err := feeds.send(b.Host, func(id grid.Shard, request owner.Request) (*owner.Reply, error) {
		if err := b.checkCaller(ctx); err != nil { // a fleet's history takes minutes
			return nil, err
		}
		return b.Host.Feed(ctx, id, api.ArrivalOf(ctx).RequestID, request)
	})
	return append(unused, more...), err
}

// ImportHistory implements api.Fleet.
func (b *Backend) ImportHistory(ctx context.Context, _ string, history grid.Histories, dryRun bool) ([]schema.Unused, error) {
	// Models learn from the fleet and the weather as their shard has them.
	if err := b.awaitDelivery(ctx); err != nil {
		return nil, err
	}
	var sorted map[grid.Shard][]string
	b.Host.PeekControl(func(s *control.State) {
		sorted = byShard(s, history.Transformers, func(id *string) string { return *id })
	})
	unknown := sorted[0]
	if len(unknown) > 0 && len(sorted) == 1 {
		err := schema.Errorf(schema.Invalid, "none of these transformers is enrolled, so nothing was imported; import the fleet first")
		for _, id := range unknown[:min(len(unknown), schema.MaxRowErrors)] {
			err.Rows = append(err.Rows, schema.RowError{Table: schema.TableMeterHistory, ID: id, Message: "no transformer has this id"})
		}
		return nil, err
	}
	var unused intake.Refusals
	for _, id := range unknown {
		readings := 0
		for _, load := range history.Of(id).Load {
			if load != grid.Missing {
				readings++
			}
		}
		unused.Add(id, intake.Finding{Reason: intake.MeterUnknown}, readings)
	}
	return b.handIn(ctx, historyFeeds(history, sorted, dryRun), unused.List)
}

// FeedMeters implements api.Fleet.
func (b *Backend) FeedMeters(ctx context.Context, readings []grid.MeterReading) ([]schema.Unused, error) {
	sorted, err := read(ctx, b, surely(func(s *control.State) map[grid.Shard][]grid.MeterReading {
		return byShard(s, readings, func(r *grid.MeterReading) string { return r.Transformer })
	}))
	if err != nil {
		return nil, err
	}
	var unused intake.Refusals
	for _, r := range sorted[0] {
		unused.Add(r.Transformer, intake.Finding{Reason: intake.MeterUnknown}, 1)
	}
	return b.handIn(ctx, meterFeeds(sorted), unused.List)
}

// CheckWeather implements api.Fleet.
func (b *Backend) CheckWeather(ctx context.Context, weather []grid.Weather, confirmed bool) (sound []grid.Weather, _ []schema.Unused, _ error) {
	unused, err := read(ctx, b, surely(func(s *control.State) (unused intake.Refusals) {
		sound = nil
		inUse := s.Directory.WeatherZones()
		for _, zone := range weather {
			if f := intake.CheckForecast(s.Weather(zone.Zone), zone.Points); f.Reason != intake.Sound && !confirmed {
				unused.Add(zone.Zone, f, len(zone.Points))
				unused.List[len(unused.List)-1].Message += " If it is right, confirm it."
				continue
			}
			if sound = append(sound, zone); !inUse[zone.Zone] {
				unused.Add(zone.Zone, intake.Finding{Reason: intake.WeatherUnknownZone}, len(zone.Points))
			}
		}
		return unused
	}))
	return sound, unused.List, err
}

// SetWeather implements api.Fleet.
func (b *Backend) SetWeather(ctx context.Context, by string, weather []grid.Weather) error {
	return b.order(ctx, by, "", &control.SetWeather{Zones: weather})
}

var nextSteps = map[schema.SourceKind]string{
	schema.SourceMeter:   "It returns by itself once its readings are sound. If this lasts, have the meter and its feed checked.",
	schema.SourceHistory: "It does not return by itself. Correct the file, and import it again.",
	schema.SourceHouses:  "It returns once sound readings are sent. Check the feed or the file of house meters.",
	schema.SourceWeather: "It returns by itself once its forecasts are sound. If this lasts, check the weather feed.",
	schema.SourceDevice:  "It returns by itself when its fault stops. If this lasts, ask the resident or the maker to check it.",
}

// Quality implements api.Fleet.
func (b *Backend) Quality(ctx context.Context, query schema.QualityQuery) (schema.Quality, error) {
	reach, err := b.reach(ctx, query.Scope)
	if err != nil {
		return schema.Quality{}, err
	}
	ask := &views.QualityQuery{Feeders: reach.Feeders, Kind: query.Kind, Limit: cmp.Or(query.Limit, usualSourcesListed)}
	replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Query: &owner.Query{Quality: ask}})
	if err != nil {
		return schema.Quality{}, err
	}
	all := intake.Tally{Kinds: []schema.KindQuality{}, Sources: []schema.Source{}}
	var zones []schema.Source
	for _, r := range replies {
		all.Merge(r.View.Quality.Tally)
		zones = append(zones, r.View.Quality.Zones...)
	}
	for _, zone := range intake.MergeZones(zones) {
		all.Add(zone, query.Kind)
	}
	all.Trim(ask.Limit)
	for i := range all.Sources {
		all.Sources[i].NextStep = nextSteps[all.Sources[i].Kind]
	}
	return schema.Quality{AsOf: b.Now(), Kinds: all.Kinds, Sources: all.Sources, Incomplete: missing}, nil
}
