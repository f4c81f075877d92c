package fleetcsv

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"slices"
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
	return rest != "" && strings.ContainsRune(formulaStarts, rune(rest[0])) || strings.EqualFold(rest, null)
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
// They fill so many of its columns, from the first.
func (f Files) add(tableName string, columns int, rows func(write func(cells ...string))) {
	var file bytes.Buffer
	records := csv.NewWriter(&file)
	_ = records.Write(tables[tableName].columns[:columns]) // writes to memory cannot fail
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
	files.add(schema.TableTransformers, 8, func(write func(...string)) {
		for _, t := range fleet.Transformers {
			write(Text(t.ID), Text(t.Feeder), decimal(t.Nameplate, 1000), "1", decimal(t.Limit, 1000),
				Text(cmp.Or(t.Region, none)), Text(t.WeatherZone), decimal(t.OtherHomes, 1))
		}
	})
	files.add(schema.TableHomes, 6, func(write func(...string)) {
		for _, h := range fleet.Homes {
			var from, until []string
			for _, optOut := range h.OptOuts {
				from, until = append(from, stamp(optOut.From)), append(until, stamp(optOut.Until))
			}
			write(Text(h.ID), Text(h.Transformer), YesNo(h.Medical), decimal(h.FloorBelow, 100), strings.Join(from, ";"), strings.Join(until, ";"))
		}
	})
	files.add(schema.TableDevices, 11, func(write func(...string)) {
		for _, d := range fleet.Devices {
			write(Text(d.ID), Text(d.Home), d.Kind.String(), decimal(d.Rated, 1000), decimal(d.Strips, 1000),
				decimal(d.MinRun, 1000), decimal(d.MinRest, 1000),
				decimal(d.Capacity, 1000), decimal(d.Reserve, 1000), decimal(d.RoundTripPct, 1), YesNo(d.MayExport))
		}
	})
	return files
}

// HomeColumns lists a home's columns, but for those of its account.
func HomeColumns() []string {
	return slices.DeleteFunc(Columns(schema.TableHomes), func(column string) bool { return strings.HasPrefix(column, "account_") })
}

// HomeCells returns a listed home under HomeColumns, as it imports back unchanged.
func HomeCells(h schema.HomeRow) []string {
	var from, until []string
	for _, optOut := range h.OptOuts {
		from, until = append(from, optOut.From.UTC().Format(time.RFC3339)), append(until, optOut.Until.UTC().Format(time.RFC3339))
	}
	return []string{Text(h.ID), Text(h.Transformer), YesNo(h.Medical), plain(h.FloorBelowC), strings.Join(from, ";"), strings.Join(until, ";"), string(h.Status)}
}

// DeviceCells is HomeCells for a device.
func DeviceCells(d schema.DeviceRow) []string {
	battery := make([]string, 4)
	kind := grid.KindNamed(d.Kind)
	if kind.Stores() {
		battery[0], battery[1] = plain(d.CapacityKWh), plain(d.ReserveKWh)
	}
	if kind.Supplies() {
		battery[2], battery[3] = strconv.Itoa(d.RoundTripPct), YesNo(d.MayExport)
	}
	return slices.Concat([]string{Text(d.ID), Text(d.Home), d.Kind, plain(d.RatedKW), plain(d.StripsKW), plain(d.MinRunS), plain(d.MinRestS)}, battery, []string{string(d.Status), ""})
}

func plain(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

// WriteHistory returns files that import as histories, whose intervals must divide an hour.
func WriteHistory(histories []grid.History) Files {
	files := Files{}
	files.add(schema.TableMeterHistory, 3, func(write func(...string)) {
		for _, h := range histories {
			for i, load := range h.Load {
				write(Text(h.Transformer), intervalEnd(h, i), decimal(load, 1000))
			}
		}
	})
	files.add(schema.TableDeviceHistory, 4, func(write func(...string)) {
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

// WriteHouses returns a file that imports as the readings of meters that count what their homes drew.
func WriteHouses(readings []grid.HouseReadings) Files {
	files := Files{}
	files.add(schema.TableHouseMeters, 6, func(write func(...string)) {
		for _, r := range readings {
			for i, load := range r.Load {
				write(Text(r.Meter), Text(r.Home), Text(r.Transformer), stamp(r.Start+protocol.Minute(i+1)*r.Interval), decimal(load, 1000), decimal(r.Interval, 1))
			}
		}
	})
	return files
}

// WriteWeather returns a file that imports as zones.
func WriteWeather(zones []grid.Weather) Files {
	files := Files{}
	files.add(schema.TableWeather, 3, func(write func(...string)) {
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
	return plain(float64(value) / factor)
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

// YesNo returns a flag's cell.
func YesNo(yes bool) string {
	if yes {
		return "yes"
	}
	return "no"
}
