package fleetcsv_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func readHouses(file string) ([]grid.HouseReadings, error) {
	files := fleetcsv.Files{schema.TableHouseMeters: []byte(file), schema.TableMeterMap: []byte("Meter No,Transformer\nm,T\n")}
	reader, err := read(files, schema.ImportOptions{TimeZone: "America/New_York"})
	if err != nil {
		return nil, err
	}
	return reader.Houses()
}

// across writes a cell for each of so many intervals, from 1.
func across(count int, cell func(n int) string) (cells string) {
	for n := 1; n <= count; n++ {
		cells += "," + cell(n)
	}
	return cells
}

var (
	quarterEnds = across(96, func(n int) string { return fmt.Sprintf("%02d:%02d", n/4, n%4*15) })
	quarters    = across(96, func(n int) string { return fmt.Sprint(0.25 * float64(n%4)) })
	houseFiles  = map[string]string{
		"plain":        "meter_id,interval_end,load_kw\nm,2027-01-18 00:15,1\nm,2027-01-18 00:30,2\n",
		"green button": "Name,Ann\n\nMeter,TYPE,DATE,START TIME,END TIME,USAGE,UNITS\nm,Electric usage,2027-01-18,00:00,00:14,0.25,kWh\nm,Electric usage,2027-01-18,00:15,00:29,0.5,kWh\n",
		"two channels": "ESIID,USAGE_DATE,USAGE_START_TIME,USAGE_END_TIME,USAGE_KWH,ESTIMATED_ACTUAL,CONSUMPTION_SURPLUSGENERATION\nm,01/18/2027,00:00,00:15,0.25,A,Consumption\nm,01/18/2027,00:00,00:15,0,A,Surplus Generation\nm,01/18/2027,00:15,00:30,0.5,E,Consumption\n",
		"two columns":  "Meter Number;Start Time;kWh Delivered;kWh Received\nm;18.01.2027 00:00;0,25;0\nm;18.01.2027 00:15;0,5;0\n",
		"title case":   "Meter,End Time,K Wh Delivered\nm,2027-01-18 00:15,0.25\nm,2027-01-18 00:30,0.5\n",
		"other units":  "meter,interval_end,value,uom\nm,2027-01-18T05:15Z,250,Wh\nm,2027-01-18T05:15Z,241,V\nm,2027-01-18T05:15Z,3,kVARh\nm,2027-01-18T05:30Z,500,Wh\n",
		"a register":   "meter_id,interval_end,Register (kWh)\nm,2027-01-18 00:00,48100.5\nm,2027-01-18 00:15,48100.75\nm,2027-01-18 00:30,48101.25\n",
		"a day a row":  "Meter,Date,UOM" + quarterEnds + ",Total\nm,2027-01-18,kWh" + quarters + ",36\n",
		"with flags":   "Meter,Read Date" + across(100, func(n int) string { return fmt.Sprintf("kWh_%d,Q%[1]d", n) }) + "\nm,1/18/2027" + strings.ReplaceAll(quarters, ",", ",A,")[2:] + ",A,,,,,,,,\n",
	}
)

func TestHouseMetersAsMeterSystemsExportThem(t *testing.T) {
	for name, file := range houseFiles {
		got, err := readHouses(file)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		r := got[0]
		if r.Meter != "m" || r.Transformer != "T" || r.Exported || r.Start != minute("2027-01-18 05:00") || r.Interval != 15 || r.Load[0] != 1000 || r.Load[1] != 2000 {
			t.Errorf("%s: %+v", name, r)
		}
		if two := strings.HasPrefix(name, "two"); two != (len(got) == 2 && got[1].Exported) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestADayOnOneRowAsTheClocksChange(t *testing.T) {
	header := "meter_id,date,unit" + across(25, func(n int) string { return fmt.Sprint("HE", n) })
	for date, hours := range map[string]int{"2027-03-14": 23, "2027-11-07": 25} {
		got, err := readHouses(header + "\nm," + date + ",kWh,1,1" + strings.Repeat(",", 25-hours) + strings.Repeat(",1", hours-2) + "\n")
		if err != nil || len(got) != 1 || got[0].Count() != hours || len(got[0].Load) != hours {
			t.Errorf("%s: %+v, %v", date, got, err)
		}
	}
}

func TestADaysSpareColumnsAreFoundWhereverTheyAre(t *testing.T) {
	for _, spare := range []int{1, 2, 3, 24} {
		for _, filler := range []string{"", "0"} {
			day := func(unread int) string {
				return across(25, func(n int) string {
					switch {
					case n == spare+1:
						return filler
					case n > spare:
						n--
					}
					return map[bool]string{false: fmt.Sprint(n)}[n == unread]
				})
			}
			// The second day has an unread hour where other files have their spare one.
			got, err := readHouses("meter_id,date,unit" + across(25, func(n int) string { return fmt.Sprint("HE", n) }) + "\nm,2027-01-18,kWh" + day(0) + "\nm,2027-01-19,kWh" + day(5-spare%4) + "\n")
			if err != nil || len(got) != 1 || got[0].Count() != 47 {
				t.Fatalf("with %q after hour %d: %+v, %v", filler, spare, got, err)
			}
			for i, load := range got[0].Load {
				if load != grid.Missing && int(load) != 1000*(i%24+1) {
					t.Errorf("with %q after hour %d, hour %d has %d W", filler, spare, i+1, load)
				}
			}
		}
	}
}

func TestExportsMayOverlapOnTheNightThatTheClocksGoBack(t *testing.T) {
	zone, _ := time.LoadLocation("America/New_York")
	for _, varies := range []int{0, 1} {
		var rows []string
		for n := range 32 {
			at := time.Date(2027, 11, 7, 2, 15*n, 0, 0, time.UTC)
			rows = append(rows, fmt.Sprintf("m,%s,%d\n", at.In(zone).Format("2006-01-02 15:04"), 1+n*varies))
		}
		want, err := readHouses("meter_id,interval_start,kW\n" + strings.Join(rows, ""))
		if err != nil || want[0].Count() != len(rows) {
			t.Fatalf("%+v, %v", want, err)
		}
		for _, from := range []int{0, 10, 24} {
			if got, err := readHouses("meter_id,interval_start,kW\n" + strings.Join(slices.Concat(rows, rows[from:]), "")); !reflect.DeepEqual(got, want) {
				t.Errorf("with the rows from %d again: %+v, %v", from, got, err)
			}
		}
	}
}

func TestAFewSenselessMetersCostOnlyThemselves(t *testing.T) {
	file := "meter_id,interval_end,kWh\nodd,2027-01-18 01:00,1\nodd,2027-01-18 01:00,2\n"
	if _, err := readHouses(file); err == nil {
		t.Error("a file whose only meter contradicts itself was taken")
	}
	for n := range 100 {
		file += fmt.Sprintf("m%d,2027-01-18 01:00,1\nm%[1]d,2027-01-18 02:00,1\n", n)
	}
	if got, err := readHouses(file); err != nil || len(got) != 100 {
		t.Errorf("%d meters, %v", len(got), err)
	}
}

func FuzzHouses(f *testing.F) {
	for _, file := range houseFiles {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file string) {
		got, _ := readHouses(file)
		for _, r := range got {
			if r.Interval < 1 || r.Interval > 60 || r.Count() == 0 {
				t.Fatalf("%+v", r)
			}
		}
	})
}

func BenchmarkADayOf2000HouseMeters(b *testing.B) {
	long, wide := new(strings.Builder), new(strings.Builder)
	long.WriteString("meter_id,home_id,interval_end,kWh\n")
	wide.WriteString("meter_id,home_id,date,unit" + quarterEnds + "\n")
	for m := range 2000 {
		fmt.Fprintf(wide, "m%d,h%[1]d,2027-01-18,kWh%s\n", m, quarters)
		for n := 1; n <= 96; n++ {
			fmt.Fprintf(long, "m%d,h%[1]d,2027-01-18 %02d:%02d,0.%03d\n", m, n/4, n%4*15, n*7)
		}
	}
	for name, file := range map[string]string{"long": long.String(), "wide": wide.String()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := readHouses(file); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
