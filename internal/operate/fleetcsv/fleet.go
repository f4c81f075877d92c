package fleetcsv

import (
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// FleetTables lists the tables that Rows draws on.
var FleetTables = []string{schema.TableTransformers, schema.TableHomes, schema.TableDevices}

// none clears a value, where a blank cell would keep it.
const none = "none"

// maxLimitOverNameplate is far above any winter rating, and catches a limit given in watts.
const maxLimitOverNameplate = 5

// Only the id is required of a file. What a new row needs besides is for the dispatcher to say, which knows the rest.
var (
	transformerTable = table{
		columns:  []string{"transformer_id", "feeder", "kva", "power_factor", "limit_kw", "region", "weather_zone", "other_homes", "phase", "status"},
		required: []string{"transformer_id"},
		add:      (*Reader).addTransformer,
	}
	homeTable = table{
		columns:  []string{"home_id", "transformer_id", "medical", "floor_below_c", "opt_out_from", "opt_out_until", "status", "account_number", "account_from"},
		required: []string{"home_id"},
		add:      (*Reader).addHome,
	}
	deviceTable = table{
		columns: []string{"device_id", "home_id", "kind", "rated_kw", "strips_kw", "min_run_s", "min_rest_s",
			"capacity_kwh", "reserve_kwh", "round_trip_pct", "may_export", "status", "replaces"},
		required: []string{"device_id"},
		add:      (*Reader).addDevice,
	}
)

// cellsByColumn names the cell that a column fills.
var cellsByColumn = map[string]grid.Cells{
	"feeder": grid.FeederCell, "kva": grid.KVACell, "power_factor": grid.PowerFactorCell, "limit_kw": grid.LimitCell,
	"region": grid.RegionCell, "weather_zone": grid.ZoneCell, "other_homes": grid.OtherHomesCell,
	"transformer_id": grid.TransformerCell, "medical": grid.MedicalCell, "floor_below_c": grid.FloorCell,
	"home_id": grid.HomeCell, "kind": grid.KindCell, "rated_kw": grid.RatedCell, "strips_kw": grid.StripsCell,
	"min_run_s": grid.MinRunCell, "min_rest_s": grid.MinRestCell, "capacity_kwh": grid.CapacityCell, "reserve_kwh": grid.ReserveCell,
	"round_trip_pct": grid.RoundTripCell, "may_export": grid.MayExportCell,
}

// These have folded names, with the words that utilities also use.
var (
	kindsByName = map[string]grid.Kind{
		"heatpump": grid.HeatPump, "resistance": grid.Resistance, "baseboard": grid.Resistance,
		"furnace": grid.Furnace, "battery": grid.Battery,
		"waterheater": grid.WaterHeater, "electricwaterheater": grid.WaterHeater, "hotwater": grid.WaterHeater, "tank": grid.WaterHeater,
		"carcharger": grid.CarCharger, "evcharger": grid.CarCharger, "evse": grid.CarCharger, "ev": grid.CarCharger,
	}
	statusesByName = map[string]grid.Status{
		"active": grid.Active, "enrolled": grid.Active, "installed": grid.Active, "inservice": grid.Active,
		"removed": grid.Removed, "terminated": grid.Removed, "inactive": grid.Removed, "closed": grid.Removed, "retired": grid.Removed,
		"unenrolled": grid.Removed, "withdrawn": grid.Removed, "cancelled": grid.Removed, "canceled": grid.Removed, "replaced": grid.Removed,
		"left": grid.Removed, "movedout": grid.Removed, "decommissioned": grid.Removed,
	}
)

// Rows returns the transformers, homes and devices read, and the faults in them. Faulty rows are fit only for a dry run.
func (r *Reader) Rows() (grid.Rows, error) {
	r.noteBanks()
	if r.faulty > 0 {
		r.rows.Transformers = slices.DeleteFunc(r.rows.Transformers, func(t grid.TransformerRow) bool { return t.Status == grid.Removed })
		r.rows.Transformers = firstOfEach(r.rows.Transformers, func(t grid.TransformerRow) string { return t.ID })
		r.rows.Homes = firstOfEach(r.rows.Homes, func(h grid.HomeRow) string { return h.ID })
		r.rows.Devices = firstOfEach(r.rows.Devices, func(d grid.DeviceRow) string { return d.ID })
	}
	return r.rows, r.err()
}

func firstOfEach[Row any](rows []Row, idOf func(Row) string) []Row {
	seen := map[string]bool{"": true}
	return slices.DeleteFunc(rows, func(row Row) (repeat bool) {
		repeat, seen[idOf(row)] = seen[idOf(row)], true
		return repeat
	})
}

func (r *Reader) addTransformer(row *row) {
	t := grid.TransformerRow{Status: row.status(), Blank: row.blanks()}
	t.ID, _ = row.id()
	if t.Status == grid.Removed {
		// It is only named. A unit that was changed out may share its id with the one in service.
		t.Transformer, t.Blank = grid.Transformer{ID: t.ID}, math.MaxUint32
		if r.lines[row.table][t.ID] == row.line {
			delete(r.lines[row.table], t.ID)
		}
		r.rows.Transformers = append(r.rows.Transformers, t)
		return
	}
	kva, mostKW := row.number("kva", bounds{0.1, 100_000}), 100_000.0
	t.Rating, t.PowerFactor = scaled[grid.VoltAmps](kva, 1000), row.number("power_factor", bounds{0.1, 1})
	if kva > 0 {
		mostKW = maxLimitOverNameplate * kva
	}
	if !row.clears("limit_kw") {
		t.Limit = scaled[protocol.Watts](row.number("limit_kw", bounds{0.001, mostKW}), 1000)
	}
	otherHomes := row.number("other_homes", bounds{0, 100_000})
	if t.OtherHomes = int32(otherHomes); otherHomes != math.Trunc(otherHomes) {
		row.fail("other_homes must be a whole number")
	}
	t.Feeder, t.WeatherZone = row.group("feeder", row.optionalName("feeder", "")), row.group("weather_zone", row.optionalName("weather_zone", ""))
	if !row.clears("region") {
		t.Region = row.group("region", row.optionalName("region", ""))
	}
	if phase := fold(row.text("phase")); phase != "" && !notOnePhase.MatchString(phase) {
		r.addPhase(row, t, phase)
		return
	}
	row.uniqueID()
	r.rows.Transformers = append(r.rows.Transformers, t)
}

func (r *Reader) addHome(row *row) {
	home := grid.HomeRow{Status: row.status(), Blank: row.blanks(), Home: grid.Home{
		ID:          row.uniqueID(),
		Transformer: row.optionalName("transformer_id", ""),
		Medical:     row.flag("medical"),
		FloorBelow:  scaled[protocol.CentiC](row.number("floor_below_c", bounds{0, 20}), 100),
		OptOuts:     readOptOuts(row),
	}}
	if home.Account = row.optionalName("account_number", ""); row.clears("account_number") {
		home.Account = grid.NoAccount
	}
	if from := row.minutes("account_from"); len(from) == 1 && home.Account != "" {
		home.AccountFrom = from[0]
	} else if len(from) > 0 {
		row.fail("account_from is one time, and goes with an account_number")
	}
	if !row.has("medical") {
		home.Blank |= grid.MedicalColumn
	}
	r.rows.Homes = append(r.rows.Homes, home)
}

// readOptOuts pairs the times in two cells, each of which may list several.
func readOptOuts(row *row) (optOuts grid.Spans) {
	if row.clears("opt_out_from") && (row.text("opt_out_until") == "" || row.clears("opt_out_until")) {
		return grid.NoOptOuts
	}
	from, until := row.minutes("opt_out_from"), row.minutes("opt_out_until")
	for i := range max(len(from), len(until)) {
		if len(from) != len(until) || from[i] <= 0 || until[i] <= from[i] {
			row.fail("an opt-out needs opt_out_from and a later opt_out_until; a date alone is the start of that day")
			return nil
		}
		optOuts = optOuts.With(grid.Span{From: from[i], Until: until[i]})
	}
	return optOuts
}

func (r *Reader) addDevice(row *row) {
	d := grid.DeviceRow{Status: row.status(), Blank: row.blanks()}
	d.ID, d.Home, d.Kind = row.uniqueID(), row.optionalName("home_id", ""), kindsByName[fold(row.text("kind"))]
	if strings.ContainsAny(d.ID, "/+#") {
		row.fail("device_id is part of an MQTT topic, so it cannot contain / + or #")
	}
	if d.Adds = row.clears("replaces"); !d.Adds && row.text("replaces") != "" {
		d.Replaces = row.name("replaces")
	}
	if d.Kind == 0 && !d.Blank.Has(grid.KindCell) {
		row.fail("kind is %.40q; write one of %s", row.text("kind"), strings.Join(grid.KindNames(), ", "))
	}
	d.Rated = scaled[protocol.Watts](row.number("rated_kw", bounds{0.001, 200}), 1000)
	d.Strips = scaled[protocol.Watts](row.number("strips_kw", bounds{0, 200}), 1000)
	d.MinRun = scaled[protocol.Millis](row.number("min_run_s", bounds{0, 7200}), 1000)
	d.MinRest = scaled[protocol.Millis](row.number("min_rest_s", bounds{0, 7200}), 1000)
	// Exports fill a heater's battery columns with zeros.
	if d.Kind.Stores() || d.Kind == 0 && row.number("capacity_kwh", bounds{0, 1000}) > 0 || d.Kind == 0 && d.Blank.Has(grid.CapacityCell) {
		d.Capacity = scaled[protocol.WattHours](row.number("capacity_kwh", bounds{0.001, 1000}), 1000)
		d.Reserve = scaled[protocol.WattHours](row.number("reserve_kwh", bounds{0, 1000}), 1000)
		if d.Kind == 0 || d.Kind.Supplies() {
			d.RoundTripPct = scaled[uint8](row.number("round_trip_pct", bounds{2, 100}), 1)
			d.MayExport = row.flag("may_export")
		}
	} else {
		d.Blank |= grid.CapacityCell | grid.ReserveCell | grid.RoundTripCell | grid.MayExportCell
	}
	r.rows.Devices = append(r.rows.Devices, d)
}

// blanks returns the cells that give no value.
func (r *row) blanks() (blank grid.Cells) {
	for _, source := range r.cellSources {
		if r.textAt(source) == "" {
			blank |= source.cell
		}
	}
	return blank
}

func (r *row) clears(column string) bool { return strings.EqualFold(r.text(column), none) }

func (r *row) status() grid.Status {
	text := r.text("status")
	if text == "" {
		return 0
	}
	status := statusesByName[fold(text)]
	if status == 0 {
		r.fail("status is %.40q; write active or removed, or leave the column out with map %s.status=", text, r.table)
	}
	return status
}
