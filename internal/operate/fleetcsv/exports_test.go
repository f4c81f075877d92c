package fleetcsv_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// meterSummary reads one meter's export in New York, and gives its start in UTC, its interval and its watts, or the refusal.
func meterSummary(header, rows string, options schema.ImportOptions) string {
	options.TimeZone = "America/New_York"
	file := "transformer_id," + header + "\nt," + strings.ReplaceAll(rows, "|", "\nt,")
	reader, err := read(fleetcsv.Files{schema.TableMeterHistory: []byte(file)}, options)
	if err != nil {
		return err.Error()
	}
	reader.SetClock(time.Date(2027, 12, 1, 0, 0, 0, 0, time.UTC))
	histories, err := reader.History(func([]string) ([]string, error) { return nil, nil })
	if err != nil {
		return err.Error()
	}
	h := histories.Of(histories.Transformers[0])
	return fmt.Sprint(h.Start.Start().Time().Format("01-02 15:04 "), int(h.Interval), h.Load)
}

func TestMeterExportsAsUtilitiesWriteThem(t *testing.T) {
	const (
		plain    = "interval_end,load_kw"
		quarters = "2027-01-18 00:15,1|2027-01-18 00:30,2"
		usage    = "meter_history.load_kw=Usage"
	)
	for _, c := range []struct{ name, header, rows, mapped, unit, want string }{
		{"kWh", "interval_end,kWh", quarters, "", "", "01-18 05:00 15 [4000 8000]"},
		{"mapped Wh", "interval_end,Delivered (Wh)", quarters, "meter_history.load_kw=Delivered (Wh)", "", "15 [4 8]"},
		{"watts", "interval_end,Load (W)", quarters, "", "", "15 [1 2]"},
		{"accounts", plain, "2027-01-18 00:15,(1.5)|2027-01-18 00:30,2-|2027-01-18 00:45,1\u00a0250", "", "", "15 [-1500 -2000 1250000]"},
		{"another unit in a cell", plain, "2027-01-18 00:15,1 kWh", "", "", "is not a number"},
		{"doubtful unit", "interval_end,Usage", quarters, usage, "", "give the option unit meter_history.load_kw=UNIT"},
		{"settled unit", "interval_end,Usage", quarters, usage, "meter_history.load_kw=kwh", "15 [4000 8000]"},
		{"apparent power", "interval_end,kVA", quarters, "meter_history.load_kw=kVA", "", "is in doubt"},
		{"kWh with a row lost", "interval_end,kWh", quarters + "|2027-01-18 01:00,1", "", "", fmt.Sprint("15 [4000 8000 ", grid.Missing, " 4000]")},
		{"one row of kWh", "interval_end,kWh", "2027-01-18 00:15,1", "", "", "too few rows"},
		{"starts", "interval_start,load_kw", quarters, "", "", "01-18 05:15 15 [1000 2000]"},
		{"starts mapped as ends", "Begin,load_kw", quarters, "meter_history.interval_end=Begin", "", "01-18 05:15 15 [1000 2000]"},
		{"date apart", "date," + plain, "2027-01-18,23:45,1|2027-01-18,00:00,2|2027-01-19,00:15,3", "", "", "01-19 04:30 15 [1000 2000 3000]"},
		{"hour ending", "date," + plain, "1/18/2027,23,1|1/18/2027,24,2", "", "", "01-19 03:00 60 [1000 2000]"},
		{"last second", plain, "2027-01-18 00:59:59,1|2027-01-18 01:59:59,2", "", "", "01-18 05:00 60 [1000 2000]"},
		{"subtotal", plain, quarters + "|Total,3", "", "", "15 [1000 2000]"},
		{"repeated hour", plain, "2027-11-07 00:00,1|2027-11-07 01:00,2|2027-11-07 01:00,3|2027-11-07 02:00,4", "", "", "11-07 03:00 60 [1000 2000 3000 4000]"},
		{"repeated hour, newest first", plain, "2027-11-07 02:00,4|2027-11-07 01:00,3|2027-11-07 01:00,2|2027-11-07 00:00,1", "", "", "11-07 03:00 60 [1000 2000 3000 4000]"},
		{"repeated hour ending", plain, "2027-11-07 01:00,1|2027-11-07 02:00,2|2027-11-07 02:00,3|2027-11-07 03:00,4", "", "", "11-07 04:00 60 [1000 2000 3000 4000]"},
		{"repeated halves", plain, "2027-11-07 01:00,1|2027-11-07 01:30,2|2027-11-07 01:00,3|2027-11-07 01:30,4|2027-11-07 02:00,5", "", "", "11-07 04:30 30 [1000 2000 3000 4000 5000]"},
		{"marked hour", plain, "2027-11-07 01:00 EST,2|2027-11-07 01:00 EDT,1", "", "", "11-07 04:00 60 [1000 2000]"},
		{"skipped hour ending", plain, "2027-03-14 01:00,1|2027-03-14 02:00,2|2027-03-14 04:00,3", "", "", "03-14 05:00 60 [1000 2000 3000]"},
		{"skipped hour left blank", plain, "2027-03-14 01:00,1|2027-03-14 02:00,|2027-03-14 02:30,|2027-03-14 03:00,2", "", "", "03-14 05:00 60 [1000 2000]"},
		{"daily", plain, "2027-01-18 00:00,480|2027-01-19 00:00,480|2027-01-20 00:00,480", "", "", "intervals of an hour or less"},
		{"next year", plain, "2028-01-18 00:15,1", "", "", "has yet to come"},
	} {
		var options schema.ImportOptions
		if c.mapped != "" {
			options.Map = []string{c.mapped}
		}
		options.Unit = strings.Fields(c.unit)
		if got := meterSummary(c.header, c.rows, options); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestEnergyIsRefusedIfItsIntervalChanges(t *testing.T) {
	rows := "2027-01-18 00:45,1"
	for hour := 1; hour < 9; hour++ {
		rows += fmt.Sprintf("|2027-01-18 %02d:00,4", hour)
	}
	if got := meterSummary("interval_end,kWh", rows, schema.ImportOptions{}); !strings.Contains(got, "60 minutes here and 15 elsewhere") {
		t.Error(got)
	}
}

func TestWeatherInFahrenheitWithASummaryOfTheDay(t *testing.T) {
	for header, mapped := range map[string][]string{"Temp (°F)": nil, "DryBulbF": {"weather.temp_c=DryBulbF"}} {
		file := "time," + header + "\n2027-01-18 00:00Z,\n2027-01-18 00:00Z,14\n"
		reader, err := read(fleetcsv.Files{schema.TableWeather: []byte(file)}, schema.ImportOptions{Map: mapped})
		if err != nil {
			t.Fatal(err)
		}
		if zones, err := reader.Weather(); err != nil || zones[0].Points[0].Outdoor != -1000 {
			t.Errorf("%s: got %v, %v", header, zones, err)
		}
	}
}

func TestABankIsRatedByItsSmallestUnit(t *testing.T) {
	const file = "transformer_id,feeder,kva,power_factor,phase\nB,f,50,1,A\nsingle,f,25,1,A\nB,f,25,1,B\nB,f,25,1,C\nopen,f,10,1,A\nopen,f,10,1,B\n"
	fleet, err := readFleet(fleetcsv.Files{schema.TableTransformers: []byte(file)}, schema.ImportOptions{})
	var got []string
	for _, transformer := range fleet.Transformers {
		got = append(got, fmt.Sprint(transformer.ID, " ", int(transformer.Limit)))
	}
	if err != nil || strings.Join(got, ", ") != "B 75000, single 25000, open 17321" {
		t.Errorf("got %v, %v", got, err)
	}
}
