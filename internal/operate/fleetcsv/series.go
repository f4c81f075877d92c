package fleetcsv

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// sample is one row of a time series, in watts and hundredths of a degree. Either may be grid.Missing.
type sample struct {
	at          protocol.Minute
	power       int32
	temperature int32
	line        int32
}

var weatherTable = table{
	columns:  []string{"zone", "time", "temp_c"},
	required: []string{"time", "temp_c"},
	add: func(r *Reader, row *row) {
		zone := row.group("zone", row.optionalName("zone", defaultZone))
		addSample(r.weather, zone, row, sample{at: row.minute("time"), temperature: row.reading("temp_c", bounds{-70, 60}, 100)})
	},
}

// reading returns a measured value in a unit that is factor times as fine, or grid.Missing.
func (r *row) reading(column string, within bounds, factor float64) int32 {
	number := r.optionalNumber(column, within, math.NaN())
	if math.IsNaN(number) {
		return grid.Missing
	}
	return scaled[int32](number, factor)
}

func addSample(series map[string][]sample, id string, row *row, s sample) {
	if !row.failed {
		s.line = int32(row.line)
		series[id] = append(series[id], s)
	}
}

// order sorts each series by time and drops exact repeats, and returns the ids in order.
func (r *Reader) order(table string, series map[string][]sample) []string {
	ids := slices.Sorted(maps.Keys(series))
	for _, id := range ids {
		slices.SortStableFunc(series[id], func(a, b sample) int { return cmp.Compare(a.at, b.at) })
		series[id] = slices.CompactFunc(series[id], func(a, b sample) bool {
			if a.at == b.at && (a.power != b.power || a.temperature != b.temperature) {
				r.fault(table, int(max(a.line, b.line)), id, "line %d has another value for the same time; keep one", min(a.line, b.line))
			}
			return a.at == b.at
		})
	}
	return ids
}

// Weather returns the zones read, or the faults in their rows.
func (r *Reader) Weather() ([]grid.Weather, error) {
	var zones []grid.Weather
	for _, zone := range r.order(schema.TableWeather, r.weather) {
		weather := grid.Weather{Zone: zone}
		for _, s := range r.weather[zone] {
			if s.temperature != grid.Missing {
				weather.Points = append(weather.Points, grid.Temperature{At: s.at, Outdoor: protocol.CentiC(s.temperature)})
			}
		}
		if len(weather.Points) == 0 {
			r.fault(schema.TableWeather, int(r.weather[zone][0].line), zone, "this zone has no temperatures")
		}
		zones = append(zones, weather)
	}
	return zones, r.err()
}
