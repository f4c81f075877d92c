package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// mostKW is about the most that protocol.Watts holds. The intake names any load near it.
const mostKW = 2e6

// meterReading is schema.MeterReading as meter systems write it. No load is refused here,
// or one meter in watts would cost every other its reading.
type meterReading struct {
	Transformer string   `json:"transformer" minLength:"1"`
	End         feedTime `json:"end"`
	IntervalS   float64  `json:"interval_s" minimum:"1" maximum:"3600"`
	LoadKW      *float64 `json:"load_kw" nullable:"true" doc:"The mean over the interval, or null if the meter gave none."`
}

// weather is schema.Weather, with times as feeds write them.
type weather struct {
	Zone   string        `json:"zone" minLength:"1"`
	Points []temperature `json:"points" minItems:"1"`
}

type temperature struct {
	At       feedTime `json:"at"`
	OutdoorC float64  `json:"outdoor_c" doc:"A zone with any temperature outside -70 to 60 is listed as unused."`
}

type weatherInput struct {
	Confirm bool `query:"confirm" doc:"Take even temperatures that look like Fahrenheit."`
	Body    []weather
}

// feedTime is a time in RFC 3339, or in any form with an offset that a file may have.
type feedTime struct {
	at time.Time
	// lettered is its text, if that ends in letters such as CST, whose meaning depends on the cluster's zone.
	lettered string
}

// Schema implements huma.SchemaProvider.
func (feedTime) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Description: "A time with its offset.", Examples: []any{"2027-01-18T17:30:00-05:00"}}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *feedTime) UnmarshalText(text []byte) error {
	at, err := fleetcsv.ParseTime(string(text), nil)
	if err != nil {
		return fmt.Errorf("the time %.60q %w", text, err)
	}
	if *t = (feedTime{at: at}); bytes.HasSuffix(bytes.ToUpper(bytes.TrimSpace(text)), []byte("T")) {
		t.lettered = string(text)
	}
	return nil
}

// feedClock returns what reads the times of one request. It looks the cluster's zone up only if one needs it.
func (s *service) feedClock(ctx context.Context) func(feedTime) (time.Time, error) {
	localNow := sync.OnceValues(func() (time.Time, error) { return s.localNow(ctx) })
	return func(t feedTime) (time.Time, error) {
		if t.lettered == "" {
			return t.at, nil
		}
		now, err := localNow()
		if err != nil {
			return time.Time{}, err
		}
		return fleetcsv.ParseTime(t.lettered, now.Location())
	}
}

func (s *service) feedMeters(ctx context.Context, in *body[[]meterReading]) (schema.Accepted, error) {
	readings := make([]grid.MeterReading, 0, len(in.Body))
	var empty intake.Refusals
	timeOf := s.feedClock(ctx)
	for _, reading := range in.Body {
		if reading.LoadKW == nil {
			empty.Add(reading.Transformer, intake.Finding{Reason: intake.MeterEmpty}, 1)
			continue
		}
		end, err := timeOf(reading.End)
		if err != nil {
			return schema.Accepted{}, err
		}
		readings = append(readings, grid.MeterReading{
			Transformer: reading.Transformer,
			End:         protocol.InstantOf(end),
			Interval:    protocol.Millis(math.Round(reading.IntervalS)) * protocol.Second,
			Load:        protocol.WattsOf(min(max(*reading.LoadKW, -mostKW), mostKW)),
		})
	}
	unused, err := s.backend.FeedMeters(ctx, readings)
	return less(schema.Accepted{Readings: len(in.Body)}, append(unused, empty.List...)), err
}

func (s *service) feedWeather(ctx context.Context, in *weatherInput) (schema.Accepted, error) {
	var zones []grid.Weather
	var impossible intake.Refusals
	timeOf := s.feedClock(ctx)
	for _, zone := range in.Body {
		// One such point puts the zone's unit in doubt, and so its other points too.
		if i := slices.IndexFunc(zone.Points, func(p temperature) bool { return p.OutdoorC < intake.Coldest || p.OutdoorC > intake.Hottest }); i >= 0 {
			impossible.Add(zone.Zone, intake.Finding{Reason: intake.WeatherImpossible, Seen: float32(zone.Points[i].OutdoorC)}, len(zone.Points))
			continue
		}
		taken := grid.Weather{Zone: zone.Zone}
		for j, point := range zone.Points {
			when, err := timeOf(point.At)
			if err := cmp.Or(err, checkYear("at", when)); err != nil {
				return schema.Accepted{}, schema.Errorf(schema.Invalid, "zone %s, point %d: %v", zone.Zone, j, err)
			}
			at := protocol.InstantOf(when).Minute()
			if j > 0 && at <= taken.Points[j-1].At {
				return schema.Accepted{}, schema.Errorf(schema.Invalid, "zone %s, point %d: points must be in time order, at least a minute apart", zone.Zone, j)
			}
			taken.Points = append(taken.Points, grid.Temperature{At: at, Outdoor: protocol.CentiC(math.Round(point.OutdoorC * 100))})
		}
		zones = append(zones, taken)
	}
	return s.takeWeather(ctx, zones, schema.Accepted{}, in.Confirm, impossible.List...)
}

// takeWeather sets the zones that pass the intake, unless the answer is that of a dry run. The answer also lists the zones that were left out before.
func (s *service) takeWeather(ctx context.Context, zones []grid.Weather, answer schema.Accepted, confirmed bool, leftOut ...schema.Unused) (schema.Accepted, error) {
	answer.Readings = 0
	for _, zone := range leftOut {
		answer.Readings += zone.Readings
	}
	for _, zone := range zones {
		answer.Readings += len(zone.Points)
	}
	sound, unused, err := s.backend.CheckWeather(ctx, zones, confirmed)
	if err == nil && !answer.DryRun {
		// Zones that were doubted may be confirmed under the same id. A copy of this request must not take them.
		err = s.backend.SetWeather(AsStep(ctx, map[bool]string{true: "confirmed"}[confirmed], zones), caller(ctx), sound)
	}
	return less(answer, append(unused, leftOut...)), err
}

// less takes the readings that were not used out of an answer's count, and lists the first of them.
func less(answer schema.Accepted, unused []schema.Unused) schema.Accepted {
	for _, u := range unused {
		answer.Skipped += u.Readings
	}
	slices.SortStableFunc(unused, func(a, b schema.Unused) int { return cmp.Compare(a.ID, b.ID) })
	answer.Readings, answer.Unused = max(answer.Readings-answer.Skipped, 0), unused[:min(len(unused), schema.MaxUnused)]
	return answer
}

// leavesOutAZone reports whether an answer tells of impossible weather. That is sent unasked, or the feed would never learn of it.
func leavesOutAZone(out any) bool {
	answer, _ := out.(schema.Accepted)
	return slices.ContainsFunc(answer.Unused, func(u schema.Unused) bool { return u.Reason == intake.WeatherImpossible.String() })
}
