package fleetcsv_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

// hourly writes rows for each of three hours, which end from midnight on. Each text is one hour's rows, or all three's.
func hourly(header string, hours ...string) string {
	file := "Meter,End Time," + header + "\n"
	for n := range 3 {
		for row := range strings.SplitSeq(hours[n%len(hours)], "|") {
			file += fmt.Sprintf("m,2027-01-18 %02d:00,%s\n", n, row)
		}
	}
	return file
}

func TestEveryLayoutGivesWhatAHomeTookLessWhatItGave(t *testing.T) {
	day, values := across(24, func(n int) string { return fmt.Sprint("kWh_", n) }), strings.Repeat(",2", 24)+"\n"
	for _, file := range []string{
		hourly("kWh Delivered,kWh Received", "3,1"),
		hourly("kWh Received,Net kWh", "1,2"),
		hourly("Net Usage (kWh),Export (kWh)", "2,1"),
		hourly("kWh Delivered,Net kWh", "3,2"),
		hourly("kWh Delivered,kWh Received,Net kWh", "3,1,"),
		hourly("kWh,kWh Delivered,kWh Received", "2,3,1"),
		hourly("Direction,kWh", "net,2|received,1"),
		hourly("Channel,kWh", "Net Usage,2|Received,1"),
		hourly("Channel,kWh", "NETUSAGE,2|RECEIVED,1"),
		hourly("Channel,kWh", "Consumption (net),2|Export,1"),
		hourly("Channel,kWh", "Usage,3|Net Usage,2|Received,1"),
		hourly("Direction,kWh", "delivered,3|received,1|net,2"),
		hourly("Direction,kWh", "net,2", "delivered,3|received,1|net,", "net,2"),
		hourly("kWh Delivered,Demand (kW)", "2,4.5"),
		hourly("Usage kWh,kWh Received,Net kWh", "3,1,"),
		hourly("Direction,kWh", "Import from network,3|Export to network,1"),
		hourly("Direction,kWh", "Net Delivered,3|Net Received,1"),
		"Meter,Date" + across(24, func(n int) string { return fmt.Sprintf("Q%d kWh,Q%[1]d Status", n) }) + "\nm,2027-01-18" + strings.Repeat(",2,0", 24) + "\n",
		"Meter,Date" + across(24, func(n int) string { return fmt.Sprintf("Q%d kWh,F%[1]d", n) }) + "\nm,2027-01-18" + strings.Repeat(",2,0", 24) + "\n",
		hourly("kWh Delivered,Net kWh", "2,"),
		hourly("kW,kWh", "4.5,2"),
		hourly("Usage,UOM,Demand (kW)", "2,kWh,4.5"),
		hourly("kWh Delivered,export_kw", "3,1"),
		hourly("register_kwh,Demand (kW)", "100,4.5", "102,4.5", "104,4.5"),
		hourly("register_kwh,export_kw", "100,1", "103,1", "106,1"),
		hourly("register_kwh,kWh Received", "100,0", "103,1", "106,0"),
		hourly("Usage,Units", "2,kWh|0.6,therms|3,CCF|0.1,m3|40,Gallons"),
		hourly("Usage,Units", "2,Kilowatt-hours|0.6,therms"),
		hourly("kWh,Unit", "2,4B", "2,Apt 12", "2,"),
		hourly("Value,UOM", "2,kWh|240,VOLT|240,Voltage|240,Vh|0.9,PF|60,Hz"),
		"Meter,Date,Period Start,Period End" + day + "\nm,2027-01-18,2027-01-18 00:00,2027-01-19 00:00" + values,
		"Meter,Read Date,Period Start" + day + "\nm,2027-01-19,2027-01-18" + values,
		"Meter,Date,Start Time,End Time" + day + "\nm,2027-01-18,00:00,23:59" + values,
		"Meter,Period End" + day + "\nm,2027-01-19 00:00" + values,
		"Meter,Date" + across(24, func(n int) string { return fmt.Sprintf("Status_%d,kWh_%[1]d", n) }) + "\nm,2027-01-18" + strings.Repeat(",0,2", 24) + "\n",
	} {
		got, err := readHouses(file)
		watts, at := 0, minute("2027-01-18 05:00")
		for _, r := range grid.PreferNet(got, true) {
			if at < r.Start || at >= r.End() {
				continue
			}
			if load := r.Load[(at-r.Start)/r.Interval]; load != grid.Missing && r.Exported {
				watts -= int(load)
			} else if load != grid.Missing {
				watts += int(load)
			}
		}
		if watts != 2000 {
			t.Errorf("%.110q is read as %d W, not 2000: %v", file, watts, err)
		}
	}
}

func TestExportsThatMayBeARunningTotalAreRefused(t *testing.T) {
	if got, err := readHouses(hourly("register_kwh,kWh Received", "100,7", "103,8", "106,8")); err == nil || !strings.Contains(err.Error(), "running total") {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestExportsBesideNetReadingsArePassedOn(t *testing.T) {
	got, err := readHouses(hourly("Direction,kWh", "delivered,3|received,1|net,2"))
	if len(got) != 2 || got[0].Exported == got[1].Exported || got[0].Count() != got[1].Count() {
		t.Errorf("got %+v, %v", got, err)
	}
}
