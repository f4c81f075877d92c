package fleetcsv

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	hour protocol.Minute = 60
	// maxHistoryDays bounds one transformer's history in one import.
	maxHistoryDays = 62
	// maxHistoryValues bounds the work: a few rows far apart stand for many intervals.
	maxHistoryValues = 200_000_000
)

// HistoryTables lists the tables that History draws on.
var HistoryTables = []string{schema.TableMeterHistory, schema.TableDeviceHistory}

// A history needs interval_end, or else interval_start. Either may be a time of day, with the date in a column of its own.
var meterTable = table{
	columns:  []string{"transformer_id", "interval_end", "load_kw", "interval_start", "date", "unit", "time_zone"},
	required: []string{"transformer_id", "interval_end", "load_kw"},
	add: func(r *Reader, row *row) {
		id, _ := row.id()
		r.meters.add(id, row, sample{power: row.reading("load_kw", bounds{-100_000, 100_000}, 1000), temperature: grid.Missing})
	},
}

var deviceHistoryTable = table{
	columns:  []string{"device_id", "interval_end", "power_kw", "indoor_c", "interval_start", "date", "unit", "time_zone"},
	required: []string{"device_id", "interval_end", "power_kw"},
	add: func(r *Reader, row *row) {
		id, _ := row.id()
		r.devices.add(id, row, sample{
			power:       row.reading("power_kw", bounds{-400, 400}, 1000),
			temperature: row.reading("indoor_c", bounds{-30, 45}, 100),
		})
	},
}

// Readings counts the rows of history and weather that have a value.
func (r *Reader) Readings() int {
	count := 0
	for _, all := range []*series{r.meters, r.devices, r.weather} {
		for _, samples := range all.samples {
			count += samples.valued
		}
	}
	return count
}

// History returns what was read for each transformer, or the faults in the rows.
// transformersOf gives each device's transformer, or "" for an unknown device.
func (r *Reader) History(transformersOf func(devices []string) ([]string, error)) (grid.Histories, error) {
	devicesOn := map[string][]string{}
	metered, devices := r.order(r.meters), r.order(r.devices)
	metered, devices = r.dropBlank(r.meters, metered), r.dropBlank(r.devices, devices)
	r.toMeans(r.meters, metered)
	r.toMeans(r.devices, devices)
	for _, transformer := range metered {
		devicesOn[transformer] = nil
	}
	transformers, err := transformersOf(devices)
	if err != nil {
		return grid.Histories{}, err
	}
	unknown := 0
	for i, device := range devices {
		if transformers[i] == "" {
			unknown++
			r.note("Device %s is not enrolled, so its %s were skipped.", device, schema.Count(r.devices.samples[device].valued, "reading"))
			delete(r.devices.samples, device)
			continue
		}
		devicesOn[transformers[i]] = append(devicesOn[transformers[i]], device)
	}
	if unknown > 0 && unknown == len(devices) {
		r.fault(schema.TableDeviceHistory, r.lines[schema.TableDeviceHistory][devices[0]], devices[0], "no such device, nor any other in this file; import the fleet first")
	}
	if err := r.err(); err != nil {
		return grid.Histories{}, err
	}
	if len(devicesOn) == 0 {
		return grid.Histories{}, schema.Errorf(schema.Invalid, "no row of the history has a reading; check that the right column is mapped")
	}
	r.mendGaps(devicesOn)
	return r.histories(devicesOn)
}

// dropBlank forgets the series that have no reading at all, and returns the ids of the rest.
func (r *Reader) dropBlank(all *series, ids []string) (kept []string) {
	first := ""
	for _, id := range ids {
		if all.samples[id].valued > 0 {
			kept = append(kept, id)
			continue
		}
		first = cmp.Or(first, id)
		delete(all.samples, id)
	}
	if blank := len(ids) - len(kept); blank > 0 {
		r.note("In %s, every reading is blank for %s, such as %s. Those rows were skipped.", all.table, schema.Count(blank, "id"), first)
	}
	return kept
}

func (r *Reader) histories(devicesOn map[string][]string) (grid.Histories, error) {
	seriesOf := func(transformer string) [][]sample {
		series := [][]sample{r.meters.samples[transformer].unpack()}
		for _, device := range devicesOn[transformer] {
			series = append(series, r.devices.samples[device].unpack())
		}
		return series
	}
	transformers, values, costs := slices.Sorted(maps.Keys(devicesOn)), 0, map[string]int{}
	for _, transformer := range transformers {
		series := seriesOf(transformer)
		frame := frameOf(series)
		if days := int(frame.interval) * frame.count / (24 * 60); days > maxHistoryDays {
			return grid.Histories{}, schema.Errorf(schema.Invalid, "the history of transformer %s spans %d days; give the latest %d at most", transformer, days, maxHistoryDays)
		}
		costs[transformer] = frame.count * figuresIn(series)
		if values += 2 * frame.count * len(series); values > maxHistoryValues {
			return grid.Histories{}, schema.Errorf(schema.TooLarge, "the history is too large for one import; split it by transformer")
		}
	}
	return grid.Histories{
		Transformers: transformers,
		Of: func(transformer string) grid.History {
			return historyOf(transformer, devicesOn[transformer], seriesOf(transformer))
		},
		Cost: func(transformer string) int { return costs[transformer] },
	}, nil
}

// figuresIn counts the powers and temperatures that some series have for one interval, at most.
func figuresIn(series [][]sample) (n int) {
	for _, samples := range series {
		for _, value := range [...]func(sample) int32{powerOf, temperatureOf} {
			if anyValued(samples, value) {
				n++
			}
		}
	}
	return n
}

// historyOf takes the meter's samples, and then each device's.
func historyOf(transformer string, devices []string, series [][]sample) grid.History {
	frame := frameOf(series)
	history := grid.History{Transformer: transformer, Start: frame.start, Interval: frame.interval}
	history.Load = means[protocol.Watts](frame, series[0], powerOf)
	history.Readings = frame.counts(series[0], history.Load)
	for i, device := range devices {
		history.Devices = append(history.Devices, grid.DeviceHistory{
			Device: device,
			Power:  means[protocol.Watts](frame, series[i+1], powerOf),
			Indoor: means[protocol.CentiC](frame, series[i+1], temperatureOf),
		})
	}
	return history
}
