package fleetcsv_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func read(files fleetcsv.Files, options schema.ImportOptions) (*fleetcsv.Reader, error) {
	reader, err := fleetcsv.NewReader(options)
	for table, file := range files {
		if err == nil {
			err = reader.Read(table, bytes.NewReader(file))
		}
	}
	return reader, err
}

func readFleet(files fleetcsv.Files, options schema.ImportOptions) (grid.Fleet, error) {
	reader, err := read(files, options)
	if err != nil {
		return grid.Fleet{}, err
	}
	rows, err := reader.Rows()
	var fleet grid.Fleet // as a first import would leave it
	for _, row := range rows.Transformers {
		transformer, _ := row.Over(nil, grid.DefaultPowerFactor)
		fleet.Transformers = append(fleet.Transformers, transformer)
	}
	for _, row := range rows.Homes {
		fleet.Homes = append(fleet.Homes, row.Over(nil))
	}
	for _, row := range rows.Devices {
		fleet.Devices = append(fleet.Devices, row.Over(nil))
	}
	return fleet, err
}

// readHistory puts every device whose id starts with "d" behind transformer t.
func readHistory(files fleetcsv.Files) ([]grid.History, error) {
	reader, err := read(files, schema.ImportOptions{})
	if err != nil {
		return nil, err
	}
	histories, err := reader.History(func(devices []string) ([]string, error) {
		transformers := make([]string, len(devices))
		for i, device := range devices {
			if strings.HasPrefix(device, "d") {
				transformers[i] = "t"
			}
		}
		return transformers, nil
	})
	return histories.Make(histories.Transformers), err
}

func minute(text string) protocol.Minute {
	at, err := time.Parse("2006-01-02 15:04", text)
	if err != nil {
		panic(err)
	}
	return protocol.InstantOf(at).Minute()
}

func TestWhatIsWrittenReadsBackTheSame(t *testing.T) {
	start := minute("2027-01-18 00:00")
	fleet := grid.Fleet{
		Transformers: []grid.Transformer{{ID: "=1+1", Feeder: `<b>"Mill", Road</b>`, Region: "'=x", WeatherZone: "z", Nameplate: 49_001, Limit: 60_000, OtherHomes: 3}},
		Homes:        []grid.Home{{ID: "007", Transformer: "=1+1", FloorBelow: 175, Medical: true, OptOuts: grid.Spans{{From: start, Until: start + 90}, {From: start + 900, Until: start + 990}}}},
		Devices: []grid.Device{
			{ID: "-a", Home: "007", Kind: grid.HeatPump, Rated: 3125, Strips: 7500, MinRest: 1500},
			{ID: "b", Home: "007", Kind: grid.Battery, Rated: 5000, Capacity: 13_500, Reserve: 2700, RoundTripPct: 88, MayExport: true},
		},
	}
	if got, err := readFleet(fleetcsv.WriteFleet(fleet), schema.ImportOptions{}); err != nil || !reflect.DeepEqual(got, fleet) {
		t.Errorf("fleet: got %+v, %v", got, err)
	}
	history := []grid.History{{
		Transformer: "t", Start: start, Interval: 15, Load: []protocol.Watts{grid.Missing, 41_700, -2000},
		Devices: []grid.DeviceHistory{{Device: "d", Power: []protocol.Watts{0, 3000, 1500}, Indoor: []protocol.CentiC{2100, 2050, grid.Missing}}},
	}}
	if got, err := readHistory(fleetcsv.WriteHistory(history)); err != nil || !reflect.DeepEqual(got, history) {
		t.Errorf("history: got %+v, %v", got, err)
	}
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	const plain = "transformer_id,feeder,kva\nT1,Côte,37.5\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	want := []grid.Transformer{{ID: "T1", Feeder: "Côte", WeatherZone: "default", Nameplate: 36_750, Limit: 36_750}}
	for name, file := range map[string]string{
		"plain":          plain,
		"windows":        "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"old mac":        strings.ReplaceAll(plain, "\n", "\r"),
		"summed":         plain + "Total,,37.5\n(1 row affected)\n",
		"units":          "transformer_id,feeder,kva\n,,kVA\nT1,Côte,37.5 kVA\n",
		"in VA":          "transformer_id,feeder,VA\nT1,Côte,37500\n",
		"unicode text":   utf16,
		"european":       "sep=;\ntransformer_id;feeder;kva\nT1;Côte;37,5",
		"report":         "Northmere \"assets\",,\n,,\n\nKVA, Transformer ID ,Owner,Feeder,,\n 37.50 ,T1,us,\"Côte\",,\n,,,,,\n",
		"second heading": plain + "transformer_id,feeder,kva\n",
	} {
		if got, err := readFleet(fleetcsv.Files{"transformers": []byte(file)}, schema.ImportOptions{}); err != nil || !reflect.DeepEqual(got.Transformers, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestFaultsNameTheLineAndTheFix(t *testing.T) {
	const transformers, homes = "transformer_id,feeder,kva,limit_kw\n", "home_id,transformer_id,medical\n"
	for _, c := range []struct{ table, file, says string }{
		{"transformers", transformers + "T1,f,50,\n\nT1,f,25,\n", "line 4 (T1): this transformer_id is also on line 2"},
		{"transformers", transformers + "T1,f,\"1,250\",\n", "give the option decimal"},
		{"transformers", "transformer_id;feeder;kva\nT1;f;1.250\n", "give the option decimal"},
		{"transformers", transformers + "T1,f,37,5,40\n", "the header has 4 cells and this row has 5"},
		{"transformers", transformers + "T1,f,50\n", "the header has 4 cells and this row has 3"},
		{"transformers", transformers + "T1,Mill Road,50,\nT2,MILL\u00a0ROAD,50,\n", `"MILL ROAD" is spelt "Mill Road" above`},
		{"transformers", transformers + "T1,f,50 kW,\n", "is not a number"},
		{"transformers", transformers + "T1,f,Inf,\n", "it must be from"},
		{"transformers", transformers + "T1,f,50,60000\n", "limit_kw is 60000"},
		{"transformers", transformers + "T1,C\xf4te,50,\n", "save the file as CSV UTF-8"},
		{"transformers", transformers + "T1,\"f,50,\nT2,f,50,\n", "line 2: extraneous or missing \""},
		{"transformers", transformers, "no rows"},
		{"homes", "home_id,transformer_id,medicl\nH1,T1,yes\n", "no column medical, but there is \"medicl\""},
		{"homes", homes + "H1,T1,maybe\n", "write yes or no"},
		{"homes", homes + "1.23457E+11,T1,no\n", "rounded by a spreadsheet"},
		{"homes", "home_id,transformer_id,medical,Medical\nH1,T1,no,yes\n", "appears twice"},
		{"homes", "home_id,name\nH1,Ann\n", "no column transformer_id"},
		{"homes", "home_id,status\nH1,pending\n", "write active or removed"},
		{"homes", homes + "5E+07,T1,no\n", "rounded by a spreadsheet"},
		{"transformers", "transformer_id,feeder,kva,phase\nB,f,25,A\nB,g,25,B\n", "may differ only in kva"},
		{"transformers", "transformer_id,feeder,kva,phase\nB,f,25,A\nB,f,25,A\n", "also on line 2"},
		{"devices", "device_id,home_id,kind,rated_kw\nD/1,H1,furnace,1\n", "MQTT topic"},
		{"devices", "device_id,home_id,kind,rated_kw\nD1,H1,stove,1\n", "write one of heat_pump"},
		{"devices", "device_id,home_id,kind,rated_kw\nD1,H1,Heat Pump,3000\n", "rated_kw is 3000"},
	} {
		_, err := readFleet(fleetcsv.Files{c.table: []byte(c.file)}, schema.ImportOptions{})
		if schema.CodeOf(err) != schema.Invalid || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%q: got %v, want %q", c.file, err, c.says)
		}
	}
}

func TestTimesAreRightOrRefused(t *testing.T) {
	const newYork = "America/New_York"
	for _, c := range []struct{ text, zone, order, want string }{
		{"2027-01-18T17:30:00-05:00", "Europe/Paris", "", "2027-01-18 22:30"},
		{"2027-01-18 17:30", newYork, "", "2027-01-18 22:30"},
		{"2027-07-18 17:30", newYork, "", "2027-07-18 21:30"},
		{"2027-01-18 24:00", "-05:00", "", "2027-01-19 05:00"},
		{"1/18/2027 12:30 AM", "UTC", "", "2027-01-18 00:30"},
		{"02-JAN-2027 17:30", "UTC", "", "2027-01-02 17:30"},
		{"02.01.2027 17:30", "UTC", "", "2027-01-02 17:30"},
		{"01/02/27 5:30:00 PM", "UTC", "dmy", "2027-02-01 17:30"},
		{"2027-03-14 03:00", newYork, "", "2027-03-14 07:00"},
		{"2027-11-07 01:30-05:00", newYork, "", "2027-11-07 06:30"},
		{"2027-11-07 02:00", newYork, "", "2027-11-07 07:00"},
		{"2027-03-14 02:30", newYork, "", "does not exist"},
		{"2027-11-07 01:30", newYork, "", "happens twice in America/New_York, whose clocks go back then; add its offset, -04:00 or -05:00"},
		{"2027-01-18 17:30", "", "", "give the option time_zone"},
		{"01/02/2027 17:30", "UTC", "", "give the option date_order"},
		{"18/01/2027 17:30", "UTC", "mdy", "is not a date and time"},
		{"2027-02-30 17:30Z", "", "", "is not a date and time"},
		{"46405.73", "UTC", "", "is not a date and time"},
	} {
		reader, err := read(fleetcsv.Files{"weather": []byte("time,temp_c\n" + c.text + ",-11\n")}, schema.ImportOptions{TimeZone: c.zone, DateOrder: c.order})
		if err != nil {
			t.Fatal(err)
		}
		zones, err := reader.Weather()
		got := fmt.Sprint(err)
		if err == nil {
			got = zones[0].Points[0].At.Start().Time().String()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s in %q: got %s, want %s", c.text, c.zone, got, c.want)
		}
	}
}

func TestHistoryJoinsSeriesOfDifferentIntervals(t *testing.T) {
	got, err := readHistory(fleetcsv.Files{
		"meter_history": []byte("transformer_id,interval_end,load_kw\n" +
			"t,2027-01-18 01:30Z,30\nt,2027-01-18 00:30Z,10\nt,2027-01-18 00:30Z,10\nt,2027-01-18 02:00Z,NA\n"),
		"device_history": []byte("device_id,interval_end,power_kw\nd,2027-01-18 00:15Z,1\nd,2027-01-18 00:30Z,3\nd,2027-01-18 00:45Z,0.5\n" +
			"d-lone,2027-01-18 01:00Z,1\n"),
	})
	want := []grid.History{{
		Transformer: "t", Start: minute("2027-01-18 00:00"), Interval: 30,
		Load: []protocol.Watts{10_000, grid.Missing, 30_000, grid.Missing},
		Devices: []grid.DeviceHistory{
			{Device: "d", Power: []protocol.Watts{2000, 500, grid.Missing, grid.Missing}},
			{Device: "d-lone", Power: []protocol.Watts{grid.Missing, 1000, grid.Missing, grid.Missing}},
		},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestHistoryFaults(t *testing.T) {
	for rows, says := range map[string]string{
		"d,2027-01-18 00:15Z,1\nd,2027-01-18 00:15Z,2\n": "line 3 (d): line 2 has another value",
		"x,2027-01-18 00:15Z,1\n":                        "line 2 (x): no such device",
		"d,2027-01-18 00:15Z,1\nd,2072-01-18 00:16Z,2\n": "give the latest 62",
	} {
		_, err := readHistory(fleetcsv.Files{"device_history": []byte("device_id,interval_end,power_kw\n" + rows)})
		if err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: got %v, want %q", rows, err, says)
		}
	}
}

// whole reports whether new devices have all that they need.
func whole(fleet grid.Fleet) bool {
	return !slices.ContainsFunc(fleet.Devices, func(d grid.Device) bool {
		return d.Kind == 0 || d.Rated == 0 || d.Kind == grid.Battery && d.Capacity == 0
	})
}

// Whatever is accepted must survive being written and read again.
func FuzzRead(f *testing.F) {
	f.Add("transformer_id;feeder;kva\n'=T1;f;37,5\n")
	f.Add("home_id,transformer_id,medical,opt_out_from,opt_out_until\nh,t,no,1/18/2027 5:30 PM,2027-01-19 24:00Z\n")
	f.Add("device_id,home_id,kind,rated_kw,capacity_kwh\nd,h,battery,5,10\n")
	f.Add("device_id,interval_end,power_kw\nd,2027-01-18 00:15Z,1\nd,2027-01-18 00:35Z,1\n")
	f.Fuzz(func(t *testing.T, file string) {
		_, _ = readHistory(fleetcsv.Files{"device_history": []byte(file)})
		for _, table := range fleetcsv.FleetTables {
			fleet, err := readFleet(fleetcsv.Files{table: []byte(file)}, schema.ImportOptions{TimeZone: "America/New_York"})
			if err != nil {
				continue
			}
			again, err := readFleet(fleetcsv.WriteFleet(fleet), schema.ImportOptions{})
			if table != schema.TableTransformers && whole(fleet) && (err != nil || !reflect.DeepEqual(again, fleet)) {
				t.Fatalf("read %+v, then %+v, %v", fleet, again, err)
			}
		}
	})
}

func BenchmarkRead600000Homes(b *testing.B) {
	var fleet grid.Fleet
	for i := range 600_000 {
		transformer, home := fmt.Sprint("T-", i/20), fmt.Sprint("H-", i)
		if i%20 == 0 {
			fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: transformer, Feeder: "f", Nameplate: 49_000, Limit: 49_000})
		}
		fleet.Homes = append(fleet.Homes, grid.Home{ID: home, Transformer: transformer, FloorBelow: 250})
		fleet.Devices = append(fleet.Devices, grid.Device{ID: home + "-heat", Home: home, Kind: grid.HeatPump, Rated: 3000})
		if i%7 == 0 {
			fleet.Devices = append(fleet.Devices, grid.Device{ID: home + "-battery", Home: home, Kind: grid.Battery, Rated: 5000, Capacity: 10_000, RoundTripPct: 90})
		}
	}
	files := fleetcsv.WriteFleet(fleet)
	for b.Loop() {
		if _, err := readFleet(files, schema.ImportOptions{}); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkReadAWeekOf500Meters(b *testing.B) {
	file := []byte("transformer_id,interval_end,load_kw\n")
	for i := range 500 * 672 {
		file = fmt.Appendf(file, "t%d,%s,%d.%d\n", i/672, (minute("2027-01-01 00:00") + protocol.Minute(i%672*15)).Start().Time().Format(time.RFC3339), i%50, i%10)
	}
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		if _, err := readHistory(fleetcsv.Files{schema.TableMeterHistory: file}); err != nil {
			b.Fatal(err)
		}
	}
}
