package fleetcsv_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// medicalIn returns the medical homes of a list, or its refusal. The home Sum 5 is enrolled.
func medicalIn(file string, set ...string) string {
	reader, _ := fleetcsv.NewReader(schema.ImportOptions{Set: set})
	reader.SetKnown(func(_, id string) bool { return id == "Sum 5" })
	if err := reader.Read(schema.TableHomes, strings.NewReader(strings.ReplaceAll(file, "|", "\n"))); err != nil {
		return err.Error()
	}
	rows, err := reader.Rows()
	if err != nil {
		return err.Error()
	}
	var ids []string
	for _, home := range rows.Homes {
		if home.Medical {
			ids = append(ids, home.ID)
		}
	}
	return fmt.Sprint(len(rows.Homes), " rows ", ids)
}

func TestNoMedicalFlagIsLostInSilence(t *testing.T) {
	const noted, full = "home_id,medical,note|", "home_id,transformer_id,medical,note|"
	for _, c := range []struct{ name, file, set, want string }{
		{"a stray comma", full + "a,t,no,|b,t,,yes,", "", "line 3 (b): the header has 4 cells and this row has 5"},
		{"one in every row", full + "a,t,,yes,|b,t,,yes,", "", "line 2 (a): the header has 4 cells"},
		{"a lost comma under padding", "home_id,note,medical,,|a,yes,,", "", "the header has 5 cells and this row has 4"},
		{"ditto marks", noted + `a,yes,oxygen|b,yes,"|c,yes,lift|d,yes,"|e,yes,`, "", "line 3 (b): a quote joins lines 3 to 5"},
		{"ditto marks in a row", `home_id,note,medical|a,",yes|b,",yes`, "", "a quote joins lines 2 to 3"},
		{"a note of two lines", noted + `a,yes,"oxygen,|at night"|b,yes,`, "", "2 rows [a b]"},
		{"an address of two lines", `home_id,address,medical|a,"1 Elm St|Flat 2, Town",yes`, "", "1 rows [a]"},
		{"a header sorted among the rows", "a,yes,|" + noted + "z,yes,", "", "line 1 looks like a row"},
		{"a title", "Medical list,May,|" + noted + "z,yes,", "", "1 rows [z]"},
		{"a home named like a total", noted + "Total Care 12,yes,|Total,1,", "", "1 rows [Total Care 12]"},
		{"a new one", full + "Total Care 12,t,1,|Total for t,t,1,|Total: 1,,,", "", "1 rows [Total Care 12]"},
		{"an enrolled one", "home_id,note|Sum 5,|Sum 6,", "homes.medical=yes", "1 rows [Sum 5]"},
		{"blanks that are filled", "home_id,medical|a,NULL|b,N/A|c,|d,no", "homes.medical=yes", "4 rows [a b c]"},
		{"rows of blanks", "home_id,medical|,-|NULL,NULL|NA,", "homes.medical=yes", "1 rows [NA]"},
		{"no id", "home_id,medical|NULL,yes", "", "home_id is empty"},
	} {
		if got := medicalIn(c.file, strings.Fields(c.set)...); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestAHeadersUnitIsReadOrDoubted(t *testing.T) {
	const kW, kWh, watts, doubt = "[1000 2000]", "[4000 8000]", "[1 2]", "is in doubt"
	for header, want := range map[string]string{
		"LOADKWH": kWh, "Energy (kW-h)": kWh, "NETKWHDEL": kWh, "Net kW hr": kWh, "Kilowatt hours": kWh, "Kilowatts": kW, "netkw": kW,
		"loadw": watts, "Net W": watts, "Load (W) net": watts, "Load w/o solar": kW, "Load w/ solar (kW)": kW, "Power Draw": kW, "Load A": kW,
		"NETW": doubt, "NETMW": doubt, "W net": doubt, "Load (A)": doubt, "Load %": doubt, "Load [pu]": doubt, "kW x10": doubt, "NETKVA": doubt,
	} {
		got := meterSummary("interval_end,"+header, "2027-01-18 00:15,1|2027-01-18 00:30,2", schema.ImportOptions{Map: []string{"meter_history.load_kw=" + header}})
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", header, got, want)
		}
	}
	for file, want := range map[string]string{
		"time,tempf\n2027-01-18 00:00Z,14":                    "default [{30003840 -1000}]",
		"zone,time,temp_c\nNULL,2027-01-18 00:00Z,-10":        "default [{30003840 -1000}]",
		"zone,time,temp_c\nNA,2027-01-18 00:00Z,-10":          "NA [",
		"time,temp_c,Wind\n,K,kW\n2027-01-18 00:00Z,14,3":     doubt,
		"time,temp_c\n01.02.2027 0:00Z,1\n01.13.2027 0:00Z,1": "give the option date_order",

		"time,temp_c\n2026-01-18 00:00Z,1\n2027-01-18 01:00Z,1\n2027-01-18 02:00Z,1": "line 2 (default): it is dated 2026",
	} {
		reader, err := read(fleetcsv.Files{schema.TableWeather: []byte(file)}, schema.ImportOptions{})
		got := fmt.Sprint(err)
		if err == nil {
			zones, err := reader.Weather()
			if got = fmt.Sprint(err); err == nil {
				got = fmt.Sprintf("%s %d", zones[0].Zone, zones[0].Points)
			}
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", file, got, want)
		}
	}
}

func TestAPointThatMayMarkThousandsIsRefused(t *testing.T) {
	for file, refused := range map[string]bool{
		"device_id\tRated (W)\tStrips (kW)\nd\t3.500\t7,5":     true,
		"device_id|rated_kw\nd|3.500\ne|7,5":                   true,
		"device_id\tRated (W)\nd\t3.500":                       true,
		"device_id,rated_kw,strips_kw\nd,3.500,\"7,5\"":        true,
		"device_id\trated_kw\nd\t3.500":                        false,
		"device_id\tRated (W)\tStrips (kW)\nd\t350.125\t7.500": true,
		"device_id\tRated (W)\nd\t350.125\ne\t3500.125":        false,
	} {
		_, err := readFleet(fleetcsv.Files{schema.TableDevices: []byte(file)}, schema.ImportOptions{})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "line 2 (d): rated_kw") {
			t.Errorf("%q: got %v", file, err)
		}
	}
}

func TestABankKeepsItsWeakestLimit(t *testing.T) {
	for rows, want := range map[string]string{
		"25,10,A|25,none,B|25,none,C":   "30000",
		"25,none,A|25,40,B|25,40,C":     "73500",
		"25,40,A|50,none,B|50,none,C":   "120000",
		"25,none,A|50,none,B|50,none,C": "73500",
		"50,,A|50,,NULL":                "also on line 2",
		"50,,A|50,,unknown":             "also on line 2",
		"25,10,A|25,,B":                 "every phase or none",
	} {
		file := "transformer_id,feeder,kva,limit_kw,phase\nB,f," + strings.ReplaceAll(rows, "|", "\nB,f,")
		fleet, err := readFleet(fleetcsv.Files{schema.TableTransformers: []byte(file)}, schema.ImportOptions{})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(int(fleet.Transformers[0].Limit))
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", rows, got, want)
		}
	}
}

func TestOptOutsBeginByTheLocalClock(t *testing.T) {
	for _, c := range []struct{ from, given, cluster, want string }{
		{"2027-01-19 17:00 CST", "America/Havana", "UTC", "2027-01-19 22:00"},
		{"2027-07-19 17:00 CST", "America/Havana", "UTC", "2027-07-19 22:00"},
		{"2027-01-19 17:00 CST", "", "Asia/Shanghai", "2027-01-19 09:00"},
		{"2027-01-19 17:00 CST", "America/Chicago", "Asia/Shanghai", "2027-01-19 23:00"},
		{"2027-01-19 17:00 CST", "", "America/New_York", "2027-01-19 23:00"},
		{"2027-09-05", "", "America/Santiago", "2027-09-05 04:00"},
		{"2027-11-07", "", "America/Havana", "2027-11-07 04:00"},
	} {
		reader, _ := fleetcsv.NewReader(schema.ImportOptions{TimeZone: c.given})
		zone, _ := time.LoadLocation(c.cluster)
		reader.SetClock(time.Date(2027, 1, 1, 0, 0, 0, 0, zone))
		_ = reader.Read(schema.TableHomes, strings.NewReader("home_id,opt_out_from,opt_out_until\nh,"+c.from+",9999-12-31"))
		if rows, err := reader.Rows(); err != nil || rows.Homes[0].OptOuts[0].From != minute(c.want) {
			t.Errorf("%+v: got %+v, %v", c, rows, err)
		}
	}
}

func TestADaysLastRowMayEndAtMidnightUnderItsOwnDate(t *testing.T) {
	zone, _ := time.LoadLocation("America/New_York")
	for _, first := range []string{"2027-01-18", "2027-03-13", "2027-03-14", "2027-11-06", "2027-11-07"} {
		for _, step := range []time.Duration{time.Hour, 15 * time.Minute} {
			start, _ := time.ParseInLocation(time.DateOnly, first, zone)
			var plain, byStart, byEnd []string
			for at := start; at.Before(start.AddDate(0, 0, 3)); at = at.Add(step) {
				end, kW := at.Add(step), len(plain)
				plain = append(plain, fmt.Sprintf("%s,%d", end.Format(time.RFC3339), kW))
				byStart = append(byStart, fmt.Sprintf("%s,%s,%d", at.Format(time.DateOnly), end.Format("15:04"), kW))
				byEnd = append(byEnd, fmt.Sprintf("%s,%d", end.Format("2006-01-02,15:04"), kW))
			}
			want := meterSummary("interval_end,load_kw", strings.Join(plain, "|"), schema.ImportOptions{})
			for _, rows := range [][]string{byStart, byEnd} {
				for range 2 {
					if got := meterSummary("date,interval_end,load_kw", strings.Join(rows, "|"), schema.ImportOptions{}); got != want {
						t.Errorf("from %s to %s: got %.150s", rows[0], rows[len(rows)-1], got)
					}
					slices.Reverse(rows)
				}
			}
		}
	}
}

func TestOddlySpacedReadingsKeepTheirHours(t *testing.T) {
	rowsAt := func(minutes ...int) string {
		var rows []string
		for _, m := range minutes {
			rows = append(rows, fmt.Sprintf("2027-01-18 %02d:%02dZ,%d", m/60, m%60, (m+59)/60))
		}
		return strings.Join(rows, "|")
	}
	const eight = "01-18 00:00 60 [1000 2000 3000 4000 5000 6000 7000 8000"
	for _, c := range []struct{ name, column, rows, want string }{
		{"a stray one", "kW", rowsAt(60, 120, 127, 180, 240, 300, 360, 420, 480), eight},
		{"a stray first one", "kW", rowsAt(7, 60, 120, 180, 240, 300, 360, 420, 480), eight},
		{"a change of interval", "kW", rowsAt(60, 120, 180, 240, 300, 360, 420, 435, 450, 465, 480, 495, 510, 525, 540), eight + " 9000]"},
		{"last minutes", "kW", rowsAt(59, 119, 179, 239, 299, 359, 419, 479), eight},
		{"last minutes of quarters", "kWh", rowsAt(14, 29, 44), "00:00 15 [4000 4000 4000]"},
		{"a clock that wanders", "kW", rowsAt(15, 29, 45, 60), "00:00 15 [1000 1000 1000 1000]"},
		{"energy on such a clock", "kWh", rowsAt(15, 29, 45, 60), "16 minutes here and 14 elsewhere"},
		{"a separator after every row", "kW", "2027-01-18 00:15Z,1,|2027-01-18 00:30Z,2,", "15 [1000 2000]"},
		{"and after one", "kW", "2027-01-18 00:15Z,1|2027-01-18 00:30Z,2,", "this row has 4"},
	} {
		if got := meterSummary("interval_end,"+c.column, c.rows, schema.ImportOptions{}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %.200s, want %s", c.name, got, c.want)
		}
	}
}

func TestAReadingIsSharedAmongTheIntervalsThatItOverlaps(t *testing.T) {
	got, err := readHistory(fleetcsv.Files{
		"meter_history":  []byte("transformer_id,interval_end,load_kw\nt,2027-01-18 01:00Z,9\nt,2027-01-18 02:00Z,9\n"),
		"device_history": []byte("device_id,interval_end,power_kw\nd,2027-01-18 01:15Z,4\nd,2027-01-18 02:15Z,8\n"),
	})
	if err != nil || fmt.Sprintf("%d", got[0].Devices[0].Power) != "[4000 7000 8000]" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBlankReadingsAreNotCounted(t *testing.T) {
	reader, err := read(fleetcsv.Files{"meter_history": []byte("transformer_id,interval_end,load_kw\nt,2027-01-18 01:00Z,NULL\nt,2027-01-18 02:00Z,9\n")}, schema.ImportOptions{})
	if err != nil || reader.Readings() != 1 {
		t.Errorf("got %d, %v", reader.Readings(), err)
	}
}

func TestAFinerMetersReadingsAreAllCounted(t *testing.T) {
	got, err := readHistory(fleetcsv.Files{
		"meter_history":  []byte("transformer_id,interval_end,load_kw\nt,2027-01-18 00:30Z,9\nt,2027-01-18 01:00Z,9\nt,2027-01-18 01:30Z,9\nt,2027-01-18 02:00Z,\n"),
		"device_history": []byte("device_id,interval_end,power_kw\nd,2027-01-18 01:00Z,4\nd,2027-01-18 02:00Z,8\n"),
	})
	if err != nil || got[0].ReadingsIn(0) != 2 || got[0].ReadingsIn(1) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnErrorCodeCostsOnlyItsOwnReading(t *testing.T) {
	// history returns so many hours of a device that draws 2 kW, but for some values that it has first.
	history := func(hours int, first ...string) fleetcsv.Files {
		file := []byte("device_id,interval_end,power_kw,indoor_c\n")
		for i := range hours {
			value := "2,20"
			if i < len(first) {
				value = first[i]
			}
			file = fmt.Appendf(file, "d,%s,%s\n", time.Date(2027, 1, 1, i, 0, 0, 0, time.UTC).Format(time.RFC3339), value)
		}
		return fleetcsv.Files{schema.TableDeviceHistory: file}
	}
	for name, c := range map[string]struct {
		files    fleetcsv.Files
		readings int
		note     string
	}{
		"words":             {history(4, "ERR,-", "#VALUE!,-", "---,-"), 1, `3 values of power_kw could be no reading, such as "ERR" on line 2`},
		"codes":             {history(6, "-9999,", "999999.99,", "65535,", "-32768,", "4294967295,"), 1, "5 values of power_kw"},
		"no thermometer":    {history(2, "2,-999", "2,-999"), 2, "2 values of indoor_c"},
		"a rare wild value": {history(300, "2,20", "73412,", "E05,"), 298, `"73412" on line 3`},
		"watts":             {history(300, "3012,", "3020,", "2990,", "3005,"), 0, ""},
		"no reading at all": {history(2, "on,20", "off,20"), 0, ""},
		"a doubtful mark":   {history(300, `"1,250",20`), 0, ""},
	} {
		reader, err := read(c.files, schema.ImportOptions{})
		if err == nil {
			_, err = reader.History(func([]string) ([]string, error) { return []string{"t"}, nil })
		}
		if (err != nil) != (c.readings == 0) || err == nil && (reader.Readings() != c.readings || !strings.Contains(fmt.Sprint(reader.Notes()), c.note)) {
			t.Errorf("%s: %d readings, %q and %v", name, reader.Readings(), reader.Notes(), err)
		}
	}
}

func TestAUnitForAColumnThatTakesNoneIsRefused(t *testing.T) {
	for option, refused := range map[string]bool{"devices.min_run_s=min": true, "devices.round_trip_pct=pu": true, "devices.kind=kW": true, "devices.rated_kw=W": false} {
		if _, err := fleetcsv.NewReader(schema.ImportOptions{Unit: []string{option}}); (err != nil) != refused {
			t.Errorf("%s: got %v", option, err)
		}
	}
}

func TestAnErrorCodeIsNoReadingEvenWhereItCouldBeOne(t *testing.T) {
	file := []byte("transformer_id,interval_end,Load (W)\n")
	for i, value := range []string{"16000", "-9999.0", "65535.00", "-32768", "99999", "9999", "-999"} {
		file = fmt.Appendf(file, "t,%s,%s\n", time.Date(2027, 1, 1, i, 0, 0, 0, time.UTC).Format(time.RFC3339), value)
	}
	reader, err := read(fleetcsv.Files{schema.TableMeterHistory: file}, schema.ImportOptions{})
	if err == nil {
		_, err = reader.History(func([]string) ([]string, error) { return nil, nil })
	}
	if err != nil || reader.Readings() != 3 || !strings.Contains(fmt.Sprint(reader.Notes()), "4 values of load_kw") {
		t.Errorf("%d readings, %q and %v", reader.Readings(), reader.Notes(), err)
	}
}

func TestNoRowAboveTheHeaderPassesForATitle(t *testing.T) {
	for _, c := range []struct {
		table, file string
		row         bool
	}{
		{schema.TableHomes, "10481,2027-01-25,2027-02-01|home_id,opt_out_from,opt_out_until", true},
		{schema.TableHomes, "enrolled,removed|home_id,status", true},
		{schema.TableHomes, "new,enrolled|home_id,transformer_id", true},
		{schema.TableHomes, "enrolled,|home_id,medical", true},
		{schema.TableTransformers, "t0,30|transformer_id,limit_kw", true},
		{schema.TableDevices, "A-7,h,heat_pump,3|device_id,home_id,kind,rated_kw", true},
		{schema.TableWeather, "2027-01-25T00:00Z,-3|time,temp_c", true},
		{schema.TableMeterHistory, "a,2027-01-25T00:00Z,3|transformer_id,interval_end,load_kw", true},
		{schema.TableMeterHistory, "enrolled,,|transformer_id,interval_end,load_kw", false},
		{schema.TableMeterHistory, "Exported,2027-01-25T00:00Z,|transformer_id,interval_end,load_kw", false},
		{schema.TableWeather, "2027-01-25T00:00Z,|time,temp_c", false},
		{schema.TableHomes, "Report 12,May|home_id,transformer_id", false},
		{schema.TableHomes, "2027-01-25,export|home_id,transformer_id", false},
		{schema.TableMeterHistory, "Period,2027-01-11,2027-01-18|transformer_id,interval_end,load_kw", false},
		{schema.TableMeterHistory, "Interval report,Run 18 Jan 2027,Page 1|transformer_id,interval_end,load_kw", false},
		{schema.TableHomes, "18-Jan-2027,Register|home_id,transformer_id", false},
		{schema.TableHomes, "RPT001,Medical register|home_id,medical", false},
		{schema.TableHomes, "enrolled,yes|home_id,medical,note", true},
		{schema.TableHomes, "enrolled,yes,\"oxygen,|at night\"|home_id,medical,note", true},
		{schema.TableHomes, "RPT001,|home_id,transformer_id", false},
		{schema.TableHomes, "Total,12|home_id,transformer_id", false},
		{schema.TableHomes, "Feeder,F1|home_id,transformer_id", false},
	} {
		reader, _ := fleetcsv.NewReader(schema.ImportOptions{})
		reader.SetKnown(func(_, id string) bool { return id == "enrolled" })
		err := reader.Read(c.table, strings.NewReader(strings.ReplaceAll(c.file, "|", "\n")))
		if strings.Contains(fmt.Sprint(err), "above the header") != c.row {
			t.Errorf("%s: got %v", c.file, err)
		}
	}
}
