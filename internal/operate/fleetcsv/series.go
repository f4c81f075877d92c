package fleetcsv

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// sample is one row of a time series, in watts (or watt-hours) and hundredths of a degree. Either may be grid.Missing.
type sample struct {
	at          protocol.Minute
	power       int32
	temperature int32
	line        int32
}

func (s sample) blank() bool { return s.power == grid.Missing && s.temperature == grid.Missing }

// series holds one table's samples by id, at first in the order of the file.
type series struct {
	table   string
	samples map[string]*packed
	// twice holds, by line, how far off the other moment is at which the clocks showed a row's time.
	twice map[int32]protocol.Minute
	// dayEnds gives the next midnight after each that was written as a date and 00:00.
	dayEnds map[protocol.Minute]protocol.Minute
	// skips has the moments at which a row's time is the first that the clocks skip, and their zones.
	skips map[protocol.Minute]*time.Location
	// starts and energy say that its times begin their intervals, and that its power is in watt-hours.
	starts, energy bool
	// zone is that of the last time in twice.
	zone *time.Location
	// rows counts all its samples, and longest those of the id that has most.
	rows, longest int
}

func newSeries(table string) *series {
	return &series{
		table: table, samples: map[string]*packed{}, twice: map[int32]protocol.Minute{},
		dayEnds: map[protocol.Minute]protocol.Minute{}, skips: map[protocol.Minute]*time.Location{},
	}
}

// MaxZones bounds the zones of a weather file, since each costs far more memory than a row does.
const MaxZones = 50_000

var weatherTable = table{
	columns:  []string{"zone", "time", "temp_c", "date", "unit", "time_zone"},
	required: []string{"time", "temp_c"},
	add: func(r *Reader, row *row) {
		zone := row.optionalName("zone", grid.DefaultZone)
		if len(r.spellings) >= MaxZones && r.spellings[[2]string{"zone", grid.FoldName(zone)}] == "" {
			row.fail("a file may have %d zones; check that this column holds the zone, or split the file", MaxZones)
			return
		}
		r.weather.add(row.group("zone", zone), row, sample{power: grid.Missing, temperature: row.outdoor()})
	},
}

// add gives a sample its row's time.
func (all *series) add(id string, row *row, s sample) {
	all.starts, all.energy = row.starts, row.energy
	when, err := row.moment()
	if err != nil && !s.blank() { // exports fill the hour that the clocks skip with blank rows
		row.fail("%s %.60q %v%s", row.timeColumn, row.timeText(), err, row.reader.standardTimeHint(all.table, when.skippedIn))
	}
	if err != nil || row.failed {
		return
	}
	s.at, s.line = when.at, int32(row.line)
	if when.dayEnd != 0 && !all.starts {
		all.dayEnds[when.at] = when.dayEnd
	}
	if when.skippedIn != nil {
		all.skips[when.at] = when.skippedIn
	}
	if when.other != 0 {
		all.twice[s.line], all.zone = when.other, when.zone
	}
	all.put(id, s)
}

func (all *series) put(id string, s sample) {
	earlier := all.samples[id]
	if earlier == nil {
		earlier = new(packed)
		all.samples[id] = earlier
	}
	earlier.add(s)
	all.rows, all.longest = all.rows+1, max(all.longest, earlier.count)
}

// order sorts each series by time and drops repeats, and returns the ids in order.
func (r *Reader) order(all *series) []string {
	ids := slices.Sorted(maps.Keys(all.samples))
	for _, id := range ids {
		samples := all.samples[id].unpack()
		if len(all.dayEnds) > 0 {
			all.placeMidnights(samples)
		}
		if len(all.twice) > 0 {
			samples = all.dropCopies(samples)
			r.unfold(all, id, samples)
		}
		slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.at, b.at) })
		kept := samples[:0]
		for _, s := range samples {
			switch last := len(kept) - 1; {
			case last < 0 || kept[last].at != s.at:
				kept = append(kept, s)
			case kept[last].blank(): // such as an archive's summary of the day
				kept[last] = s
			case !s.blank() && (s.power != kept[last].power || s.temperature != kept[last].temperature):
				r.fault(all.table, int(s.line), id, "line %d has another value for the same time; keep one%s", kept[last].line, r.standardTimeHint(all.table, all.skips[s.at]))
			}
		}
		all.samples[id] = pack(kept)
	}
	return ids
}

// placeMidnights moves a series' rows at 00:00 to the end of their dates, if that is where the rows beside them in the file are.
func (all *series) placeMidnights(samples []sample) {
	var midnights []int
	votes := 0
	for i, s := range samples {
		end, found := all.dayEnds[s.at]
		if !found {
			continue
		}
		midnights = append(midnights, i)
		for _, beside := range samples[max(i-1, 0):min(i+2, len(samples))] {
			near := func(m protocol.Minute) bool { return beside.at != m && max(beside.at-m, m-beside.at) <= hour }
			if near(end) {
				votes++
			} else if near(s.at) {
				votes--
			}
		}
	}
	// In rows that are in no order, a few such neighbours are chance.
	if 2*votes <= len(midnights) {
		return
	}
	for _, i := range midnights {
		samples[i].at = all.dayEnds[samples[i].at]
		delete(all.twice, samples[i].line)
	}
}

// dropCopies drops the repeats among the rows whose times the clocks show twice, which would pass for the second pass.
// Both passes may truly have one value, so the rows around them say how many copies of that night the file has.
func (all *series) dropCopies(samples []sample) []sample {
	counts := map[sample]int{}
	for _, s := range samples {
		if all.twice[s.line] != 0 {
			s.line = 0
			counts[s]++
		}
	}
	var ordinary []protocol.Minute
	for _, s := range samples {
		if len(counts) > 0 && all.twice[s.line] == 0 && !s.blank() {
			ordinary = append(ordinary, s.at)
		}
	}
	slices.Sort(ordinary)
	place := func(at protocol.Minute) int { i, _ := slices.BinarySearch(ordinary, at); return i }
	copiesAround := func(at protocol.Minute) int {
		copies, next := 1, place(at)
		for _, beside := range ordinary[max(next-1, 0):min(next+1, len(ordinary))] {
			copies = max(copies, place(beside+1)-place(beside))
		}
		return copies
	}
	kept := map[sample]int{}
	return slices.DeleteFunc(samples, func(s sample) bool {
		if all.twice[s.line] == 0 {
			return false
		}
		s.line = 0
		kept[s]++
		return (kept[s]-1)*copiesAround(s.at) >= counts[s]
	})
}

// unfold tells apart the two passes of the hour that is repeated when the clocks go back, by the order of the rows.
func (r *Reader) unfold(all *series, id string, samples []sample) {
	if samples[0].at > samples[len(samples)-1].at {
		slices.Reverse(samples)
	}
	count := map[protocol.Minute]int{}
	for _, s := range samples {
		if all.twice[s.line] != 0 {
			count[s.at]++
		}
	}
	met, previous := map[protocol.Minute]int{}, protocol.Minute(0)
	for i := range samples {
		s := &samples[i]
		first, second := min(s.at, s.at+all.twice[s.line]), max(s.at, s.at+all.twice[s.line])
		switch shown := s.at; {
		case first == second:
		case count[shown] > 1:
			if s.at, met[shown] = first, met[shown]+1; met[shown]%2 == 0 {
				s.at = second
			}
		case len(samples) == 1 && shown == first:
			r.fault(all.table, int(s.line), id, "its time happens twice in %s, whose clocks go back then; add its offset, %s or %s",
				all.zone, offsetAt(first, all.zone), offsetAt(second, all.zone))
		case previous >= first && previous < second:
			s.at = second
		}
		previous = s.at
	}
}

// Weather returns the zones read, or the faults in their rows.
func (r *Reader) Weather() ([]grid.Weather, error) {
	var zones []grid.Weather
	names := r.order(r.weather)
	r.checkDegrees(names)
	for _, zone := range names {
		weather, samples := grid.Weather{Zone: zone}, r.weather.samples[zone].unpack()
		line := int(samples[0].line)
		if samples = slices.DeleteFunc(samples, sample.blank); len(samples) == 0 {
			r.fault(schema.TableWeather, line, zone, "this zone has no temperatures")
		}
		r.checkEnds(zone, samples)
		for _, s := range r.withoutSpikes(samples) {
			weather.Points = append(weather.Points, grid.Temperature{At: s.at, Outdoor: protocol.CentiC(s.temperature)})
		}
		zones = append(zones, weather)
	}
	if err := r.err(); err != nil || len(zones) > 0 {
		return zones, err
	}
	return nil, schema.Errorf(schema.Invalid, "weather: no row has a time and a temperature")
}

// checkEnds faults a first or last row of weather that is far from all the rest. It would replace all the weather between.
func (r *Reader) checkEnds(zone string, samples []sample) {
	const month = 27 * 24 * hour
	n := len(samples)
	if n < 3 {
		return
	}
	for _, three := range [][3]sample{{samples[0], samples[1], samples[2]}, {samples[n-1], samples[n-2], samples[n-3]}} {
		apart := func(i int) protocol.Minute { return max(three[i].at-three[i+1].at, three[i+1].at-three[i].at) }
		if apart(0) > month && apart(1) <= 24*hour {
			r.fault(schema.TableWeather, int(three[0].line), zone, "it is dated %s, far from every other row; check its month and year", stamp(three[0].at))
		}
	}
}
