package fleetcsv_test

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestTanksAndChargersAreReadAsUtilitiesListThem(t *testing.T) {
	// An export has one set of columns for every kind, and fills those that do not apply with zeros.
	const file = "device_id,home_id,kind,rated_kw,capacity_kwh,reserve_kwh,round_trip_pct,may_export\n" +
		"T1,H1,Water Heater,4.5,10,,0,no\nT2,H1,water_heater,3,12,3,,\nC1,H1,EV charger,7.2,0,0,0,no\n"
	want := []grid.Device{
		{ID: "T1", Home: "H1", Kind: grid.WaterHeater, Rated: 4500, Capacity: 10_000, Reserve: 4000},
		{ID: "T2", Home: "H1", Kind: grid.WaterHeater, Rated: 3000, Capacity: 12_000, Reserve: 3000},
		{ID: "C1", Home: "H1", Kind: grid.CarCharger, Rated: 7200},
	}
	fleet, err := readFleet(fleetcsv.Files{schema.TableDevices: []byte(file)}, schema.ImportOptions{})
	if err != nil || !slices.Equal(fleet.Devices, want) {
		t.Fatalf("read %+v, %v", fleet.Devices, err)
	}
	for row, want := range map[schema.DeviceRow]string{
		{Kind: "water_heater", CapacityKWh: 10, ReserveKWh: 4}: "10,4,,", {Kind: "car_charger"}: ",,,",
	} {
		if got := strings.Join(fleetcsv.DeviceCells(row)[7:11], ","); got != want {
			t.Errorf("a %s is written with %q, want %q", row.Kind, got, want)
		}
	}
}
