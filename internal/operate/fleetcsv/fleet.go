package fleetcsv

import (
	"math"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// What a blank optional column means.
const (
	defaultZone         = "default"
	defaultPowerFactor  = 0.98
	defaultFloorBelowC  = 2.5
	defaultCompressorS  = 300
	defaultRoundTripPct = 90
)

// maxLimitOverNameplate is far above any winter rating, and catches a limit given in watts.
const maxLimitOverNameplate = 5

var transformerTable = table{
	columns:  []string{"transformer_id", "feeder", "kva", "power_factor", "limit_kw", "region", "weather_zone", "other_homes"},
	required: []string{"transformer_id", "feeder", "kva"},
	add:      (*Reader).addTransformer,
}

// The column medical is required, because a file that lost it would enrol those homes.
var homeTable = table{
	columns:  []string{"home_id", "transformer_id", "medical", "floor_below_c", "opt_out_from", "opt_out_until"},
	required: []string{"home_id", "transformer_id", "medical"},
	add:      (*Reader).addHome,
}

var deviceTable = table{
	columns: []string{"device_id", "home_id", "kind", "rated_kw", "strips_kw", "min_run_s", "min_rest_s",
		"capacity_kwh", "reserve_kwh", "round_trip_pct", "may_export"},
	required: []string{"device_id", "home_id", "kind", "rated_kw"},
	add:      (*Reader).addDevice,
}

// kindsByName has folded names, with the words that utilities also use.
var kindsByName = map[string]grid.Kind{
	"heatpump": grid.HeatPump, "resistance": grid.Resistance, "baseboard": grid.Resistance,
	"furnace": grid.Furnace, "battery": grid.Battery,
}

// Fleet returns the transformers, homes and devices read, or the faults in their rows.
func (r *Reader) Fleet() (grid.Fleet, error) { return r.fleet, r.err() }

func (r *Reader) addTransformer(row *row) {
	id := row.uniqueID()
	nameplateKW := row.number("kva", bounds{0.1, 100_000}) * row.optionalNumber("power_factor", bounds{0.1, 1}, defaultPowerFactor)
	otherHomes := row.optionalNumber("other_homes", bounds{0, 100_000}, 0)
	if otherHomes != math.Trunc(otherHomes) {
		row.fail("other_homes must be a whole number")
	}
	limitKW := row.optionalNumber("limit_kw", bounds{0.001, maxLimitOverNameplate * nameplateKW}, nameplateKW)
	r.fleet.Transformers = append(r.fleet.Transformers, grid.Transformer{
		ID:          id,
		Feeder:      row.group("feeder", row.name("feeder")),
		Region:      row.group("region", row.optionalName("region", "")),
		WeatherZone: row.group("weather_zone", row.optionalName("weather_zone", defaultZone)),
		Nameplate:   scaled[protocol.Watts](nameplateKW, 1000),
		Limit:       scaled[protocol.Watts](limitKW, 1000),
		OtherHomes:  int32(otherHomes),
	})
}

func (r *Reader) addHome(row *row) {
	home := grid.Home{
		ID:          row.uniqueID(),
		Transformer: row.name("transformer_id"),
		Medical:     row.flag("medical"),
		FloorBelow:  scaled[protocol.CentiC](row.optionalNumber("floor_below_c", bounds{0, 20}, defaultFloorBelowC), 100),
		OptOuts:     readOptOuts(row),
	}
	r.fleet.Homes = append(r.fleet.Homes, home)
}

// noOptOuts, as opt_out_from, ends the opt-outs of earlier imports.
const noOptOuts = "none"

// readOptOuts pairs the times in two cells, each of which may list several.
func readOptOuts(row *row) (optOuts grid.Spans) {
	if strings.EqualFold(row.text("opt_out_from"), noOptOuts) && (isBlank(row.text("opt_out_until")) || strings.EqualFold(row.text("opt_out_until"), noOptOuts)) {
		return grid.NoOptOuts
	}
	from, until := row.minutes("opt_out_from"), row.minutes("opt_out_until")
	for i := range max(len(from), len(until)) {
		if len(from) != len(until) || from[i] <= 0 || until[i] <= from[i] {
			row.fail("an opt-out needs opt_out_from and a later opt_out_until")
			return nil
		}
		optOuts = optOuts.With(grid.Span{From: from[i], Until: until[i]})
	}
	return optOuts
}

func (r *Reader) addDevice(row *row) {
	device := grid.Device{ID: row.uniqueID(), Home: row.name("home_id"), Kind: kindsByName[fold(row.text("kind"))]}
	if strings.ContainsAny(device.ID, "/+#") {
		row.fail("device_id is part of an MQTT topic, so it cannot contain / + or #")
	}
	if device.Kind == 0 {
		row.fail("kind is %.40q; write one of %s", row.text("kind"), strings.Join(grid.KindNames[1:], ", "))
	}
	device.Rated = scaled[protocol.Watts](row.number("rated_kw", bounds{0.001, 200}), 1000)
	device.Strips = scaled[protocol.Watts](row.optionalNumber("strips_kw", bounds{0, 200}, 0), 1000)

	protectionS := 0.0
	if device.Kind == grid.HeatPump {
		protectionS = defaultCompressorS
	}
	device.MinRun = scaled[protocol.Millis](row.optionalNumber("min_run_s", bounds{0, 7200}, protectionS), 1000)
	device.MinRest = scaled[protocol.Millis](row.optionalNumber("min_rest_s", bounds{0, 7200}, protectionS), 1000)
	if device.Kind == grid.Battery {
		readBattery(row, &device)
	}
	r.fleet.Devices = append(r.fleet.Devices, device)
}

func readBattery(row *row, battery *grid.Device) {
	capacityKWh := row.number("capacity_kwh", bounds{0.001, 1000})
	battery.Capacity = scaled[protocol.WattHours](capacityKWh, 1000)
	battery.Reserve = scaled[protocol.WattHours](row.optionalNumber("reserve_kwh", bounds{0, capacityKWh}, 0), 1000)
	battery.RoundTripPct = scaled[uint8](row.optionalNumber("round_trip_pct", bounds{2, 100}, defaultRoundTripPct), 1)
	battery.MayExport = row.flag("may_export")
}

// FleetTables lists the tables that Fleet draws on.
var FleetTables = []string{schema.TableTransformers, schema.TableHomes, schema.TableDevices}
