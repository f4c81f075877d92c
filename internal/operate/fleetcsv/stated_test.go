package fleetcsv_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestAUnitIsTakenFromWhereverAFileStatesIt(t *testing.T) {
	const kW, kWh, doubt = "15 [1000 2000]", "15 [4000 8000]", "is in doubt"
	for _, c := range []struct{ header, first, second, mapped, want string }{
		{"Volume,Unit", "1,kWh", "2,kWh", "load_kw=Volume", kWh},
		{"Volume,Eenheid", "1,KWH", "2000,Wh", "load_kw=Volume", kWh},
		{"Load,UOM", "1,kWh", "2,kWh", "load_kw=Load", kWh},
		{"Usage,Maat", "1,kW", "2,kW", "load_kw=Usage unit=Maat", kW},
		{"Value", "1 kWh", "2 kWh", "load_kw=Value", kWh},
		{"Verbruik", "1", "2", "load_kw=Verbruik", "line 1: the unit of the column \"Verbruik\" " + doubt},
		{"Volume,Unit", "1,kWh", "2,", "load_kw=Volume", "line 3 (t): the unit"},
		{"Volume,Unit", "1,kWh", "2,kVArh", "load_kw=Volume", "its row is in kvarh"},
		{"load_kw,Unit", "1,kW", "2,therms", "", "its row is in therms"},
		{"Volume,Unit", "1,kWh", "2,kW", "load_kw=Volume", "some rows have power"},
		{"load_kw,Unit", "1,kWh", "2,kWh", "", "its row says kWh"},
		{"load_kw,Unit", "1,kWh", "2,kWh", "unit=", kW},
		{"load_kw,Unit", "1,4B", "2,4B", "", kW},
		{"load_kw,Unit", "1,C", "2,F", "", kW},
		{"Load,Load", "7,1", "7,2", "load_kw=Load", "HEADER#2"},
		{"Load,Load", "7,1", "7,2", "load_kw=Load#2", kW},
	} {
		var options schema.ImportOptions
		for _, mapped := range strings.Fields(c.mapped) {
			options.Map = append(options.Map, "meter_history."+mapped)
		}
		if got := meterSummary("interval_end,"+c.header, "2027-01-18 00:15,"+c.first+"|2027-01-18 00:30,"+c.second, options); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
	_, err := read(fleetcsv.Files{schema.TableMeterHistory: []byte("All values in kWh\ntransformer_id,interval_end,Load\nt,2027-01-18 00:15Z,1\n")},
		schema.ImportOptions{Map: []string{"meter_history.load_kw=Load"}})
	if !strings.Contains(fmt.Sprint(err), doubt) {
		t.Errorf("under a title in kWh: %v", err)
	}
}

// weatherIn returns the times and temperatures of a file whose first column is the time, or its refusal.
func weatherIn(title, header, rows, zone string) string {
	timeHeader, _, _ := strings.Cut(header, ",")
	file := strings.ReplaceAll(title+header+"|"+rows, "|", "\n")
	reader, err := read(fleetcsv.Files{schema.TableWeather: []byte(file)}, schema.ImportOptions{TimeZone: zone, Map: []string{"weather.time=" + timeHeader}})
	if err != nil {
		return err.Error()
	}
	zones, err := reader.Weather()
	if err != nil {
		return err.Error()
	}
	first := zones[0].Points[0]
	return fmt.Sprint(len(zones[0].Points), first.At.Start().Time().Format(" from 2006-01-02 15:04 at "), int(first.Outdoor), reader.Notes())
}

func TestAZoneIsTakenFromWhereverAFileStatesIt(t *testing.T) {
	const newYork, row = "America/New_York", "2027-07-18 15:00,1"
	for _, c := range []struct{ title, header, row, zone, want string }{
		{"", "Date/time UTC,temp_c", row, "", "15:00 at 100 []"},
		{"", "Date/time UTC,temp_c", row, newYork, "15:00 at 100 [In weather, times are read in UTC and not in America/New_York"},
		{"", "Date/TimeUtc,temp_c", row, newYork, "15:00 at"},
		{"", "time_gmt,temp_c", row, newYork, "15:00 at"},
		{"", "Time (UTC+01:00),temp_c", row, newYork, "14:00 at"},
		{"", "Time (GMT-8),temp_c", row, "", "23:00 at"},
		{"", "Time (America/Los_Angeles),temp_c", row, newYork, "22:00 at"},
		{"", "Time (EST),temp_c", row, newYork, "19:00 at 100 []"},
		{"", "Time (EST),temp_c", row, "", "has no offset"},
		{"", "Time (PST),temp_c", row, newYork, "23:00 at"},
		{"", "Outcome est,temp_c", row, newYork, "19:00 at 100 []"},
		{"Time zone: UTC|", "time,temp_c", row, newYork, "15:00 at"},
		{"Time zone: (UTC-05:00) Eastern Time (US & Canada)|", "time,temp_c", row, newYork, "19:00 at 100 []"},
		{"Time zone: (UTC-05:00) Eastern Time (US & Canada)|", "time,temp_c", row, "", "has no offset"},
		{"Time zone: (UTC-08:00) Pacific Time|", "time,temp_c", row, newYork, "not in America/New_York"},
		{"Time zone: GMT Standard Time|", "time,temp_c", row, "Europe/London", "14:00 at 100 []"},
		{"Time zone: (UTC) Coordinated Universal Time|", "time,temp_c", row, "Europe/London", "15:00 at"},
		{"", "time,temp_c,Time Zone", row + ",Europe/Paris", "UTC", "15:00 at 100 [In weather, times are read in UTC"},
		{"", "time,temp_c,Time Zone", row + ",Europe/Paris", newYork, "not in America/New_York"},
		{"", "time,temp_c,Time Zone", row + ",EDT", newYork, "19:00 at 100 []"},
		{"Made at noon UTC|", "time,temp_c", row, newYork, "19:00 at"},
		{"", "time,temp_c,Time Zone", row + ",Europe/Paris", newYork, "13:00 at"},
		{"", "time,temp_c,Time Zone", row + ",Eastern", newYork, "19:00 at"},
		{"", "time utc,temp_c,Time Zone", row + ",Europe/Paris", "UTC", "15:00 at"},
	} {
		if got := weatherIn(c.title, c.header, c.row, c.zone); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestTimesAsWeatherServicesAndSpreadsheetsWriteThem(t *testing.T) {
	for _, text := range []string{
		"202701181500", "2027011815", "20270118150001", "20270118T2000Z", "20270118:1500", "1800302400", "1800302400000", "46405.625",
		"2027-01-18 20:00:00 +0000 UTC", "2027-01-18 21:00 UTC+1", "2027-01-18 14:59:58", "2027-01-18 15:00:02.5",
	} {
		if got := weatherIn("", "time,temp_c", text+",1", "America/New_York"); !strings.Contains(got, "2027-01-18 20:00 at") {
			t.Errorf("%s: got %s", text, got)
		}
	}
	for _, text := range []string{"46405.63", "20271318150", "202701182500", "1500"} {
		if got := weatherIn("", "time,temp_c", text+",1", "UTC"); !strings.Contains(got, "is not a date and time") {
			t.Errorf("%s: got %s", text, got)
		}
	}
	if at, err := fleetcsv.ParseTime("2027-01-18T20:00:02+0000", nil); err != nil || at.Unix() != 1800302402 {
		t.Errorf("a feed's time was read as %v, %v", at, err)
	}
}

func TestAMarkForNoReadingCostsWeatherOnlyItsOwnHour(t *testing.T) {
	for mark, want := range map[string]string{"-99": "2 from", "-99.9": "2 from", "99.9": "2 from", "#DIV/0!": "2 from", "Err:502": "2 from", "64": "temp_c is 64"} {
		if got := weatherIn("", "time,temp_c", "2027-01-18 15:00,1|2027-01-18 16:00,"+mark+"|2027-01-18 17:00,1|2027-06-01 00:00,", "UTC"); !strings.Contains(got, want) {
			t.Errorf("%s: got %s", mark, got)
		}
	}
}

func TestStampsThatAreALittleLateOrBlankChangeNothing(t *testing.T) {
	rows := func(late func(i int) time.Duration) string {
		var all []string
		for i := range 24 {
			all = append(all, fmt.Sprint(time.Date(2027, 1, 18, 0, 15*i, 0, 0, time.UTC).Add(late(i)).Format(time.DateTime), ",", i))
		}
		return strings.Join(all, "|")
	}
	exact := rows(func(int) time.Duration { return 0 })
	for _, header := range []string{"interval_end,kWh", "interval_start,kW", "interval_end,kW"} {
		want := meterSummary(header, exact, schema.ImportOptions{})
		for name, untidy := range map[string]string{
			"seconds": rows(func(i int) time.Duration { return time.Duration(i%5-1) * time.Second }),
			"minutes": rows(func(i int) time.Duration { return []time.Duration{0, 70, 0, 0, 120, 0, -60}[i%7] * time.Second }),
			"blanks":  "2026-01-01 00:00,|" + exact + "|2028-01-01 00:00,null",
		} {
			if got := meterSummary(header, untidy, schema.ImportOptions{}); got != want || !strings.Contains(got, " 15 [") {
				t.Errorf("%s under %s: got %s, want %s", name, header, got, want)
			}
		}
	}
}

func TestAWhollyBlankMeterIsNamed(t *testing.T) {
	reader, _ := read(fleetcsv.Files{
		schema.TableMeterHistory:  []byte("transformer_id,interval_end,load_kw\nt,2027-01-18 00:15Z,\n"),
		schema.TableDeviceHistory: []byte("device_id,interval_end,power_kw\nd,2027-01-18 00:15Z,1\n"),
	}, schema.ImportOptions{})
	_, err := reader.History(func([]string) ([]string, error) { return []string{"t"}, nil })
	if notes := fmt.Sprint(reader.Notes()); err != nil || !strings.Contains(notes, "every reading is blank for 1 id, such as t") {
		t.Errorf("%s, %v", notes, err)
	}
}

func TestANumberGuardedAsTextIsRead(t *testing.T) {
	const file = "home_id,note,medical\n=\"007\",=\"5,4\",yes\n\"=\"\"008\"\"\",=,yes\n\"a,=\"\"b\"\"\",,yes"
	reader, _ := fleetcsv.NewReader(schema.ImportOptions{})
	if err := reader.Read(schema.TableHomes, iotest.OneByteReader(strings.NewReader(file))); err != nil {
		t.Fatal(err)
	}
	rows, err := reader.Rows()
	if err != nil || len(rows.Homes) != 3 || rows.Homes[0].ID != "007" || rows.Homes[1].ID != "008" || rows.Homes[2].ID != `a,="b"` {
		t.Errorf("%+v, %v", rows.Homes, err)
	}
}
