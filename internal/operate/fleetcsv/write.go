package fleetcsv

import (
	"bytes"
	"encoding/csv"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// formulaStarts are the characters with which a spreadsheet takes a cell for a formula.
const formulaStarts = "=+-@\t\r"

// Text returns a cell that a spreadsheet shows as text and never evaluates. A Reader undoes it.
func Text(text string) string {
	if needsGuard(text) {
		return "'" + text
	}
	return text
}

func needsGuard(text string) bool {
	rest := strings.TrimLeft(text, "' ")
	return rest != "" && strings.ContainsRune(formulaStarts, rune(rest[0]))
}

func unguard(cell string) string {
	if text, guarded := strings.CutPrefix(cell, "'"); guarded && needsGuard(text) {
		return text
	}
	return cell
}

// Files holds CSV files by table name, ready to upload. A table with no rows has no file.
type Files map[string][]byte

// add writes one table, whose rows come from calls to the function that rows is given.
func (f Files) add(tableName string, rows func(write func(cells ...string))) {
	var file bytes.Buffer
	records := csv.NewWriter(&file)
	_ = records.Write(tables[tableName].columns) // writes to memory cannot fail
	empty := true
	rows(func(cells ...string) {
		empty = false
		_ = records.Write(cells)
	})
	records.Flush()
	if !empty {
		f[tableName] = file.Bytes()
	}
}

// WriteFleet returns files that import as fleet.
func WriteFleet(fleet grid.Fleet) Files {
	files := Files{}
	files.add(schema.TableTransformers, func(write func(...string)) {
		for _, t := range fleet.Transformers {
			write(Text(t.ID), Text(t.Feeder), decimal(t.Nameplate, 1000), "1", decimal(t.Limit, 1000),
				Text(t.Region), Text(t.WeatherZone), decimal(t.OtherHomes, 1))
		}
	})
	files.add(schema.TableHomes, func(write func(...string)) {
		for _, h := range fleet.Homes {
			var from, until []string
			for _, optOut := range h.OptOuts {
				from, until = append(from, stamp(optOut.From)), append(until, stamp(optOut.Until))
			}
			write(Text(h.ID), Text(h.Transformer), yesNo(h.Medical), decimal(h.FloorBelow, 100), strings.Join(from, ";"), strings.Join(until, ";"))
		}
	})
	files.add(schema.TableDevices, func(write func(...string)) {
		for _, d := range fleet.Devices {
			write(Text(d.ID), Text(d.Home), d.Kind.String(), decimal(d.Rated, 1000), decimal(d.Strips, 1000),
				decimal(d.MinRun, 1000), decimal(d.MinRest, 1000),
				decimal(d.Capacity, 1000), decimal(d.Reserve, 1000), decimal(d.RoundTripPct, 1), yesNo(d.MayExport))
		}
	})
	return files
}

// WriteHistory returns files that import as histories, whose intervals must divide an hour.
func WriteHistory(histories []grid.History) Files {
	files := Files{}
	files.add(schema.TableMeterHistory, func(write func(...string)) {
		for _, h := range histories {
			for i, load := range h.Load {
				write(Text(h.Transformer), intervalEnd(h, i), decimal(load, 1000))
			}
		}
	})
	files.add(schema.TableDeviceHistory, func(write func(...string)) {
		for _, h := range histories {
			for _, d := range h.Devices {
				for i := range max(len(d.Power), len(d.Indoor)) {
					write(Text(d.Device), intervalEnd(h, i), decimalAt(d.Power, i, 1000), decimalAt(d.Indoor, i, 100))
				}
			}
		}
	})
	return files
}

// WriteWeather returns a file that imports as zones.
func WriteWeather(zones []grid.Weather) Files {
	files := Files{}
	files.add(schema.TableWeather, func(write func(...string)) {
		for _, weather := range zones {
			for _, point := range weather.Points {
				write(Text(weather.Zone), stamp(point.At), decimal(point.Outdoor, 100))
			}
		}
	})
	return files
}

// decimal writes value in a unit that is factor times as coarse. A missing value is blank.
func decimal[Unit ~int32 | ~int64 | ~uint8](value Unit, factor float64) string {
	if int64(value) == grid.Missing {
		return ""
	}
	return strconv.FormatFloat(float64(value)/factor, 'f', -1, 64)
}

func decimalAt[Unit ~int32](series []Unit, i int, factor float64) string {
	if i >= len(series) {
		return ""
	}
	return decimal(series[i], factor)
}

func intervalEnd(h grid.History, i int) string {
	return stamp(h.Start + protocol.Minute(i+1)*h.Interval)
}

func stamp(m protocol.Minute) string {
	if m == 0 {
		return ""
	}
	return m.Start().Time().Format(time.RFC3339)
}

func yesNo(yes bool) string {
	if yes {
		return "yes"
	}
	return "no"
}
