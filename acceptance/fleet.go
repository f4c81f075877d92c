package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"slices"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The grid. Twenty homes draw 40 kW on average, and 76 kW if all heat at once.
const (
	homesPerTransformer   = 20
	transformersPerFeeder = 5
	powerFactor           = 0.98
	historyHours          = 7 * 24

	steadyRegion = "steady" // has one event, which nobody changes
	spareRegion  = "spare"  // has none until the faults are over
	busyRegion   = "busy"
)

var regions = []string{steadyRegion, spareRegion, busyRegion, busyRegion, busyRegion, busyRegion}

// table is a CSV file in the making.
type table []byte

func (t *table) row(format string, args ...any) { *t = fmt.Appendf(*t, format+"\n", args...) }

// enrol lays out the grid, and imports it with its weather and a week of history.
func (r *run) enrol(ctx context.Context) error {
	r.layOut()
	transformers := table("transformer_id,feeder,region,weather_zone,kva\n")
	homes := table("home_id,transformer_id,medical\n")
	devices := table("device_id,home_id,kind,rated_kw,capacity_kwh,reserve_kwh\n")
	for _, t := range r.history.Transformers {
		transformers.row("%s,%s,%s,%szone,%.0f", t.ID, t.Feeder, t.Region, r.prefix, t.Limit.KW()/powerFactor)
		for _, home := range t.Homes {
			homes.row("%s,%s,%s", home.ID, cmp.Or(home.MappedTo, t.ID), map[bool]string{true: "yes", false: "no"}[home.Medical])
			devices.row("%s,%s,heat_pump,%g,,", home.Devices[0].ID, home.ID, heatPump.Rated.KW())
			for _, second := range home.Devices[1:] {
				devices.row("%s,%s,battery,%g,%d,%d", second.ID, home.ID, battery.Rated.KW(), batteryWh/1000, reserveWh/1000)
			}
		}
	}
	files := map[string][]byte{schema.TableTransformers: transformers, schema.TableHomes: homes, schema.TableDevices: devices}
	result, err := r.admin.ImportFleet(ctx, files, schema.ImportOptions{})
	if err != nil {
		return err
	}
	if result.Homes.Unchanged+result.Homes.Changed > 0 {
		return fmt.Errorf("this cluster has already had seed %d; choose another", r.seed)
	}
	log.Printf("enrolled %d devices in %d homes on %d transformers", result.Devices.Added, result.Homes.Added, result.Transformers.Added)
	return r.importHistory(ctx)
}

func (r *run) layOut() {
	random := r.random("grid")
	perRound := homesPerTransformer * transformersPerFeeder * len(regions)
	for i := range (r.homes + perRound - 1) / perRound * perRound / homesPerTransformer {
		feeder := i / transformersPerFeeder
		t := &audit.Transformer{
			ID:     fmt.Sprintf("%st%d", r.prefix, i),
			Feeder: fmt.Sprintf("%sf%d", r.prefix, feeder),
			Region: r.prefix + regions[feeder%len(regions)],
			Limit:  pick(random, []protocol.Watts{50, 50, 50, 60, 75}) * 1000 * 98 / 100,
			Other:  homesPerTransformer * otherWatts,
		}
		for j := range homesPerTransformer {
			id := fmt.Sprintf("%sh%d", r.prefix, i*homesPerTransformer+j)
			home := &audit.Home{ID: id, Medical: random.Float64() < 0.02, Devices: []*audit.Device{{ID: id + "-heat"}}}
			if random.Float64() < 0.15 {
				home.Devices = append(home.Devices, &audit.Device{ID: id + "-battery"})
			}
			t.Homes = append(t.Homes, home)
		}
		r.history.Transformers = append(r.history.Transformers, t)
	}
	// Each busy transformer's first home is enrolled on another one, for operators to correct.
	busy := r.busy()
	for i, t := range busy {
		t.Homes[homeToMove].MappedTo = busy[(i+pick(random, []int{1, transformersPerFeeder}))%len(busy)].ID
	}
}

func (r *run) busy() []*audit.Transformer {
	return slices.DeleteFunc(slices.Clone(r.history.Transformers), func(t *audit.Transformer) bool { return t.Region != r.prefix+busyRegion })
}

func (r *run) importHistory(ctx context.Context) error {
	status, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	now := status.Now.UTC().Truncate(time.Hour)
	weather := schema.Weather{Zone: r.prefix + "zone"}
	for hour := -historyHours; hour <= historyHours; hour++ {
		weather.Points = append(weather.Points, schema.Temperature{At: now.Add(time.Duration(hour) * time.Hour), OutdoorC: outdoorC})
	}
	if err := r.admin.SetWeather(ctx, []schema.Weather{weather}); err != nil {
		return err
	}
	random := r.random("history")
	meters, devices := table("transformer_id,interval_end,load_kw\n"), table("device_id,interval_end,power_kw,indoor_c\n")
	for _, t := range r.history.Transformers {
		var heatingKW [historyHours]float64
		end := func(hour int) string {
			return now.Add(time.Duration(hour+1-historyHours) * time.Hour).Format(time.RFC3339)
		}
		for _, home := range t.Homes {
			past := newHouse(random)
			for hour := range historyHours {
				kw, indoorC := 0.0, 0.0
				for range 60 {
					kw += past.followThermostat(time.Minute).KW() / 60
					indoorC += past.indoorC / 60
				}
				heatingKW[hour] += kw
				devices.row("%s,%s,%.3f,%.2f", home.Devices[0].ID, end(hour), kw, indoorC)
			}
		}
		for hour, kw := range heatingKW {
			meters.row("%s,%s,%.3f", t.ID, end(hour), kw+t.Other.KW()+meterNoiseKW*random.NormFloat64())
		}
	}
	_, err = r.admin.ImportHistory(ctx, map[string][]byte{schema.TableMeterHistory: meters, schema.TableDeviceHistory: devices}, schema.ImportOptions{})
	return err
}

// feedMeters sends each transformer's true load, each minute.
func (r *run) feedMeters(ctx context.Context, homes map[*audit.Transformer][]*home) {
	random := r.random("meters")
	for sleep(ctx, r.clock.real(time.Minute)) {
		var readings []schema.MeterReading
		for t, behind := range homes {
			kw := t.Other.KW() + meterNoiseKW*random.NormFloat64()
			for _, home := range behind {
				kw += protocol.Watts(home.watts.Load()).KW()
			}
			readings = append(readings, schema.MeterReading{Transformer: t.ID, End: r.clock.now().Truncate(time.Minute), IntervalS: 60, LoadKW: kw})
		}
		// A reading that is lost to a fault is part of the test.
		go pick(random, r.each).FeedMeters(ctx, readings) //nolint:errcheck
	}
}
