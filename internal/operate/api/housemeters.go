package api

import (
	"cmp"
	"context"
	"math"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Intake says how billing meters' readings are taken.
type Intake int

// The ways.
const (
	Fed      Intake = iota // they are committed before the answer
	Imported               // the same, once the shards have the whole fleet
	Tried                  // they are only checked
)

// houseReadings is schema.HouseReadings, with times as feeds write them.
type houseReadings struct {
	Meter       string       `json:"meter,omitempty" maxLength:"128" doc:"Any id that stays the same. It may be left out where home has only one meter."`
	Home        string       `json:"home,omitempty" maxLength:"128" doc:"If it is enrolled, the fleet's map gives the transformer."`
	Transformer string       `json:"transformer,omitempty" maxLength:"128" doc:"For a home that is not enrolled."`
	Start       feedTime     `json:"start"`
	IntervalS   float64      `json:"interval_s" minimum:"60" maximum:"3600" multipleOf:"60"`
	KWh         []meteredKWh `json:"kwh" maxItems:"21600" doc:"What the home drew in each interval from start, or null where that is not known. It may be net of what it gave back."`
	Exported    bool         `json:"exported,omitempty" doc:"This channel counts what the home gave back."`
}

func (s *service) routeHouseMeters() {
	answer(s, bulky(operation("POST /v1/feeds/house-meters", schema.RoleOperator, "feed-house-meters", "Send billing meters' readings")), s.feedHouses)
	importing(s, operation("POST /v1/imports/house-meters", schema.RoleOperator, "import-house-meters", "Import billing meters' readings"),
		fleetcsv.HouseTables, s.importHouses)
	answer(s, classed(scan, operation("GET /v1/events/{event}/meter-check", schema.RoleViewer, "meter-check", "Compare an event's report with billing meters")),
		func(ctx context.Context, in *EventPath) (schema.MeterCheck, error) {
			return s.backend.MeterCheck(ctx, in.Event)
		})
}

func (s *service) feedHouses(ctx context.Context, in *body[[]houseReadings]) (schema.Accepted, error) {
	readings, timeOf := make([]grid.HouseReadings, len(in.Body)), s.feedClock(ctx)
	var answer schema.Accepted
	for i, given := range in.Body {
		start, err := timeOf(given.Start)
		if err := cmp.Or(err, checkYear("start", start)); err != nil {
			return schema.Accepted{}, schema.Errorf(schema.Invalid, "body[%d]: %v", i, err)
		}
		if given.Meter == "" && given.Home == "" {
			return schema.Accepted{}, schema.Errorf(schema.Invalid, "body[%d]: give meter or home, or a reading that is sent twice would count twice", i)
		}
		r := grid.HouseReadings{
			Meter: cmp.Or(given.Meter, given.Home), Home: given.Home, Transformer: given.Transformer, Exported: given.Exported,
			Start: protocol.InstantOf(start).Add(protocol.OneMinute / 2).Minute(), Interval: protocol.Minute(given.IntervalS / 60),
			Load: make([]protocol.Watts, len(given.KWh)),
		}
		for j, energy := range given.KWh {
			if r.Load[j] = grid.Missing; !math.IsNaN(float64(energy)) {
				r.Load[j] = protocol.WattsOf(min(max(float64(energy)*3600/given.IntervalS, -mostKW), mostKW))
			}
		}
		readings[i], answer.Readings = r, answer.Readings+r.Count()
	}
	unused, err := s.backend.TakeHouses(ctx, readings, Fed)
	return less(answer, unused), err
}

func (s *service) importHouses(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (schema.Accepted, error) {
	readings, err := files.Houses()
	if err != nil {
		return schema.Accepted{}, err
	}
	answer, as := accepted(files, options), Imported
	for i := range readings {
		answer.Readings += readings[i].Count()
	}
	if options.DryRun {
		as = Tried
	}
	unused, err := s.backend.TakeHouses(ctx, readings, as)
	return less(answer, unused), err
}

// meteredKWh is a number, or NaN for null. A pointer would cost each of a million readings an allocation.
type meteredKWh float64

// Schema implements huma.SchemaProvider.
func (meteredKWh) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeNumber, Nullable: true}
}

// UnmarshalJSON implements json.Unmarshaler.
func (k *meteredKWh) UnmarshalJSON(text []byte) (err error) {
	number := math.NaN()
	if string(text) != "null" {
		number, err = strconv.ParseFloat(string(text), 64)
	}
	*k = meteredKWh(number)
	return err
}
