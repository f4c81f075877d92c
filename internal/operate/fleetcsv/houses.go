package fleetcsv

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// HouseTables lists the tables that Houses draws on.
var HouseTables = []string{schema.TableHouseMeters, schema.TableMeterMap}

var (
	houseTable = table{
		columns: []string{"meter_id", "home_id", "transformer_id", "interval_end", "load_kw", "interval_min", "interval_start",
			"export_kw", "register_kwh", "direction", "date", "unit", "time_zone"},
		required: []string{"meter_id", "interval_end", "load_kw"},
		add:      (*Reader).addHouse,
	}
	meterMapTable = table{
		columns:  []string{"meter_id", "home_id", "transformer_id"},
		required: []string{"meter_id"},
		add: func(r *Reader, row *row) {
			r.houses.mapped[row.uniqueID()] = place{row.optionalName("home_id", ""), row.optionalName("transformer_id", "")}
		},
	}
)

// place says where a meter is. Either part may be empty.
type place struct{ home, transformer string }

// channel is one direction of one meter.
type channel struct {
	meter string
	place
	flow flow
	// register says that its samples are running totals, and energy that they are watt-hours.
	register, energy bool
	// interval is zero unless the file states it.
	interval protocol.Minute
}

// houseFiles is what has been read of billing meters.
type houseFiles struct {
	*series
	channels map[string]*channel // by the id of their series
	mapped   map[string]place
	// day has the positions of a day's intervals, if each row holds one.
	day []int
	// register says that the main column has running totals, and headed what its header says that it counts.
	register bool
	headed   flow
	// gross has the position of the kWh that stand in for a blank net reading, as a home with no panels may have.
	gross []int
	// spare is the first of a day's columns that are for the hour that comes twice, or zero until a row has shown that.
	spare int
	// otherUnits counts the rows of volts, therms and the like, and otherUnit is the first such unit.
	otherUnits int
	otherUnit  string
	// last spares the rows of one channel that come together from being checked again.
	last struct {
		cells [4]string
		id    string
	}
}

func (r *Reader) addHouse(row *row) {
	h := &r.houses
	if at := row.sources["unit"].position; at >= 0 && at < len(row.cells) {
		name := row.unitWord(row.cells[at])
		if _, metered := meteredUnits[name]; !metered && name != "" {
			h.otherUnits, h.otherUnit = h.otherUnits+1, cmp.Or(h.otherUnit, name)
			return
		}
	}
	id := h.channelOf(row)
	load := bounds{-10_000, 10_000}
	switch {
	case row.failed:
		return
	case h.day != nil:
		h.addDay(id, row, load)
		return
	case h.register:
		h.addReading(id, row, "register_kwh", bounds{0, 2e6})
	default:
		if at := row.sources["load_kw"].position; h.gross != nil && max(at, h.gross[0]) < len(row.cells) && row.text("load_kw") == "" {
			row.cells[at] = row.cells[h.gross[0]]
		}
		h.addReading(id, row, "load_kw", load)
	}
	if c := *h.channels[id]; row.has("export_kw") && c.flow != received {
		c.flow = received
		h.addReading(h.enter(c), row, "export_kw", load)
	}
}

// layOut notes what a header says of all its rows.
func (h *houseFiles) layOut(row *row, header header) {
	column := "load_kw"
	if h.register = !row.has(column); h.register {
		column = "register_kwh"
	}
	if at := row.sources[column].position; at >= 0 && saysNet(header.cells[at]) {
		h.headed = net
		for i, cell := range header.cells {
			if name := fold(cell); netHeader.MatchString(fold(header.cells[at])) && strings.Contains(name, "kwh") && (deliveredHeader.MatchString(name) || energyHeader.MatchString(name)) {
				h.gross = append(h.gross, i)
			}
		}
	}
	if h.day != nil && row.has("export_kw") && h.headed != net {
		row.reader.note("In %s, a day's exports cannot be shared among its intervals, and were left out. Give them rows of their own, with the direction received.", row.table)
	}
}

func (h *houseFiles) addReading(id string, row *row, column string, within bounds) {
	h.add(id, row, sample{power: row.reading(column, within, 1000), temperature: grid.Missing})
	c := h.channels[id]
	c.register, c.energy = column == "register_kwh", row.measureOf(column).energy
}

// channelOf returns the id of a row's series.
func (h *houseFiles) channelOf(row *row) string {
	cells := [...]string{row.text("meter_id"), row.text("home_id"), row.text("transformer_id"), row.text("direction")}
	if cells == h.last.cells && h.last.id != "" {
		return h.last.id
	}
	c := channel{place: place{row.optionalName("home_id", ""), row.optionalName("transformer_id", "")}, interval: row.statedInterval()}
	c.meter, _ = row.id()
	var known bool
	if c.flow, known = flowOf(cells[3], h.headed); !known {
		row.fail("direction is %.40q; write delivered, received or net, or leave the column out with map %s.direction=", cells[3], row.table)
	}
	if row.failed {
		return ""
	}
	h.last.cells, h.last.id = cells, h.enter(c)
	return h.last.id
}

// enter notes a channel. A meter that has moved is where its last row puts it.
func (h *houseFiles) enter(c channel) (id string) {
	id = c.meter + string(c.flow)
	if known := h.channels[id]; known == nil {
		h.channels[id] = &c
	} else {
		known.home, known.transformer = cmp.Or(c.home, known.home), cmp.Or(c.transformer, known.transformer)
	}
	return id
}

// statedInterval returns the length that a row gives its interval, or zero.
func (r *row) statedInterval() protocol.Minute {
	if stated := r.number("interval_min", bounds{1, 60}); stated > 0 || r.timeColumn != "interval_end" || !r.has("interval_start") {
		return protocol.Minute(math.Round(stated))
	}
	end, _ := r.moment()
	start, _ := r.inRowsZone(joinDate(r.text("date"), r.text("interval_start")))
	if length := end.at - start.at; length > 0 && length <= hour {
		if (length+1)%5 == 0 { // it ends at 00:14
			length++
		}
		return length
	}
	return 0
}

// Houses returns the billing meters' readings, or the faults in the rows. A utility's export always has a few meters
// whose series make no sense, so up to one in a hundred is left out with a note.
func (r *Reader) Houses() (all []grid.HouseReadings, _ error) {
	h := &r.houses
	if err := r.err(); err != nil {
		return nil, err
	}
	if h.otherUnits > 0 {
		skipped := fmt.Sprintf("%s of neither power nor energy, such as %.40q, were skipped. If that column has no units, leave it out with map %s.unit=", schema.Count(h.otherUnits, "row"), h.otherUnit, h.table)
		if len(h.samples) == 0 {
			return nil, schema.Errorf(schema.Invalid, "%s has no load: %s", h.table, skipped)
		}
		r.note("In %s, %s", h.table, skipped)
	}
	r.spoilt = map[string]schema.RowError{}
	ids := r.dropBlank(h.series, r.order(h.series))
	if err := h.checkExports(ids); err != nil {
		return nil, err
	}
	intervals := map[protocol.Minute]int{}
	for _, id := range ids[:min(len(ids), 1000)] {
		intervals[cmp.Or(h.channels[id].interval, shortestGap(h.samples[id].unpack()))]++
	}
	usual := protocol.Minute(math.MaxInt32)
	for _, interval := range slices.Sorted(maps.Keys(intervals)) {
		if interval <= hour && (usual > hour || intervals[interval] > intervals[usual]) {
			usual = interval
		}
	}
	for _, id := range ids {
		c, samples := h.channels[id], h.samples[id].unpack()
		delete(h.samples, id)
		samples, interval := r.houseMeans(id, samples, usual)
		if _, spoilt := r.spoilt[id]; !spoilt {
			mapped := h.mapped[c.meter]
			all = appendRuns(all, samples, grid.HouseReadings{
				Meter: c.meter, Home: cmp.Or(c.home, mapped.home), Transformer: cmp.Or(c.transformer, mapped.transformer), Exported: c.flow == received, Net: c.flow == net, Interval: interval,
			})
		}
	}
	spoilt := slices.SortedFunc(maps.Values(r.spoilt), func(a, b schema.RowError) int { return cmp.Or(a.Line-b.Line, strings.Compare(a.ID, b.ID)) })
	r.spoilt = nil
	for _, f := range spoilt {
		if len(spoilt)*readingsPerWildValue > len(ids) {
			r.fault(f.Table, f.Line, f.ID, "%s", f.Message)
		} else {
			r.note("Meter %s was skipped, for line %d: %s.", f.ID, f.Line, f.Message)
		}
	}
	if err := r.err(); err != nil || len(all) > 0 {
		return grid.PreferNet(all, false), err // exports stay, since a delivered reading may later replace the net one
	}
	return nil, schema.Errorf(schema.Invalid, "no row of %s has a reading; check that it was sent, and that the right column is mapped", h.table)
}

// houseMeans makes a channel's ordered samples the mean power of intervals that end at their times.
func (r *Reader) houseMeans(id string, samples []sample, usual protocol.Minute) ([]sample, protocol.Minute) {
	h := &r.houses
	fault := func(s sample, format string, args ...any) { r.fault(h.table, int(s.line), id, format, args...) }
	snapToBeat(samples)
	interval := min(shortestGap(samples), cmp.Or(h.channels[id].interval, math.MaxInt32))
	if interval > hour && len(samples) <= 2 {
		interval = usual
	}
	short := !h.starts && interval <= hour && endsAMinuteShort(samples, interval)
	for i := 0; short && i < len(samples); i++ {
		samples[i].at++
	}
	samples, last := nearReadings(samples)
	switch change := changeOfInterval(samples, interval, true); {
	case r.now != 0 && last.at > r.now+mostAhead:
		fault(last, "it is dated %s, which has yet to come; check the year, and the option date_order", stamp(last.at))
	case interval > hour && len(samples) > 1:
		fault(samples[1], "its rows are over an hour apart; export intervals of an hour or less")
	case interval > hour:
		fault(last, "there are too few rows to tell how long an interval is; give the option set %s.interval_min=MINUTES", h.table)
	case change >= 0:
		fault(samples[change], "its interval is %d minutes here and %d elsewhere; import the two periods separately", samples[change].at-samples[change-1].at, interval)
	case h.channels[id].register:
		toRises(samples, interval, h.channels[id].flow == net)
	default:
		h.energy = h.channels[id].energy
		h.rescale(samples, interval)
	}
	return samples, interval
}

// toRises turns a register's watt-hours into mean watts. One that has gone back was rolled over or exchanged, unless it is net and a home could have given so much.
func toRises(samples []sample, interval protocol.Minute, net bool) {
	var given int32
	if net {
		const mostExported = 30_000 // watts
		given = mostExported * int32(interval) / int32(hour)
	}
	for i := len(samples) - 1; i >= 0; i-- {
		s := &samples[i]
		if i == 0 || samples[i-1].blank() || s.power < samples[i-1].power-given || s.at-samples[i-1].at != interval {
			s.power = grid.Missing
		} else {
			s.power = int32(min(int64(s.power-samples[i-1].power)*int64(hour)/int64(interval), math.MaxInt32))
		}
	}
}

// appendRuns adds a channel's samples, as one run for each stretch that has no long gap.
func appendRuns(all []grid.HouseReadings, samples []sample, run grid.HouseReadings) []grid.HouseReadings {
	const longestGap = 16 // intervals
	samples = slices.DeleteFunc(samples, sample.blank)
	for len(samples) > 0 {
		n := 1
		for ; n < len(samples); n++ {
			if gap := samples[n].at - samples[n-1].at; gap%run.Interval != 0 || gap > longestGap*run.Interval {
				break
			}
		}
		run.Start = samples[0].at - run.Interval
		run.Load = slices.Repeat([]protocol.Watts{grid.Missing}, int((samples[n-1].at-run.Start)/run.Interval))
		for _, s := range samples[:n] {
			run.Load[(s.at-run.Start)/run.Interval-1] = protocol.Watts(s.power)
		}
		all, samples = append(all, run), samples[n:]
	}
	return all
}
