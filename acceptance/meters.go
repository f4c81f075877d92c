package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const houseMeterColumns = "meter_id,home_id,interval_end,load_kw\n"

// importHistory gives the cluster its weather, and a week of what meters and devices read with no plans.
func (r *run) importHistory(ctx context.Context) error {
	status, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	now := status.Now.UTC().Truncate(time.Hour)
	weather := schema.Weather{Zone: r.prefix + "zone"}
	for hour := -historyHours; hour <= historyHours; hour++ {
		at := now.Add(time.Duration(hour) * time.Hour)
		weather.Points = append(weather.Points, schema.Temperature{At: at, OutdoorC: habits{winter: r.winter}.outdoorC(at)})
	}
	if err := r.admin.SetWeather(ctx, []schema.Weather{weather}); err != nil {
		return err
	}
	random, first := r.random("history"), now.Add(-historyHours*time.Hour)
	end := func(hour int) string { return first.Add(time.Duration(hour+1) * time.Hour).Format(time.RFC3339) }
	meters, devices, houses := table("transformer_id,interval_end,load_kw\n"), table("device_id,interval_end,power_kw,indoor_c\n"), table(houseMeterColumns)
	for _, t := range r.history.Transformers {
		var loadKW [historyHours]float64
		for _, home := range t.Homes {
			habits := r.habitsOf(home)
			past := newHouse(random, habits, first)
			for hour := range historyHours {
				kw, otherKW, indoorC := past.liveAnHour(habits, first.Add(time.Duration(hour)*time.Hour))
				devices.row("%s,%s,%.3f,%.2f", home.Devices[0].ID, end(hour), kw[audit.Heater], indoorC)
				for _, d := range home.Devices[1:] {
					if d.Kind != audit.Battery {
						devices.row("%s,%s,%.3f,", d.ID, end(hour), kw[d.Kind])
					}
				}
				wholeKW := otherKW + kw[audit.Heater] + kw[audit.Tank] + kw[audit.Charger]
				if loadKW[hour] += wholeKW; t.Region == r.prefix+peaksRegion {
					houses.row("%s-meter,%[1]s,%s,%.3f", home.ID, end(hour), wholeKW)
				}
			}
		}
		for hour, kw := range loadKW {
			meters.row("%s,%s,%.3f", t.ID, end(hour), kw+meterNoiseKW*random.NormFloat64())
		}
	}
	_, err = r.admin.ImportHistory(ctx, map[string][]byte{schema.TableMeterHistory: meters, schema.TableDeviceHistory: devices}, schema.ImportOptions{})
	if err == nil && r.winter {
		_, err = r.admin.ImportHouseMeters(ctx, map[string][]byte{schema.TableHouseMeters: houses}, schema.ImportOptions{})
	}
	return err
}

// liveAnHour runs the house with no plan, and returns its means.
func (h *house) liveAnHour(habits habits, from time.Time) (kw map[audit.Kind]float64, otherKW, indoorC float64) {
	var sum supply
	for minute := range time.Duration(60) {
		m := habits.at(from.Add(minute * time.Minute))
		s := h.runFree(m, time.Minute)
		sum = supply{sum.heat + s.heat, sum.tank + s.tank, sum.car + s.car}
		otherKW, indoorC = otherKW+m.other.KW()/60, indoorC+h.indoorC/60
	}
	return map[audit.Kind]float64{audit.Heater: sum.heat.KW() / 60, audit.Tank: sum.tank.KW() / 60, audit.Charger: sum.car.KW() / 60}, otherKW, indoorC
}

// feedMeters sends each transformer's true load, each minute.
func (r *run) feedMeters(ctx context.Context, homes map[*audit.Transformer][]*home) {
	random := r.random("meters")
	for sleep(ctx, r.clock.real(time.Minute)) {
		var readings []schema.MeterReading
		for t, behind := range homes {
			end, kw := r.readMeter(behind)
			if !t.Dark.Cover(end.Add(-time.Minute)) {
				kw += meterNoiseKW * random.NormFloat64()
			}
			if !end.IsZero() {
				readings = append(readings, schema.MeterReading{Transformer: t.ID, End: end, IntervalS: 60, LoadKW: kw})
			}
		}
		// A reading that is lost to a fault is part of the test.
		go pick(random, r.each).FeedMeters(ctx, readings) //nolint:errcheck
	}
}

// readMeter returns a transformer's present load. In a winter run it is that of the last minute which all its homes have lived through, if there is one.
func (r *run) readMeter(behind []*home) (end time.Time, kw float64) {
	end, street := r.clock.now().Truncate(time.Minute), behind[0].street
	if !r.winter {
		for _, home := range behind {
			kw += protocol.Watts(home.watts.Load()).KW()
		}
		return end, kw + street.Other.KW()
	}
	for _, home := range behind {
		home.do(func() {})
	}
	street.Lock()
	defer street.Unlock()
	if index := int(end.Sub(winterStart)/time.Minute) - 1; index > 1 && index < len(street.Minutes) {
		return end, street.Minutes[index].KW
	}
	return time.Time{}, 0
}

// sendHouseMeters imports what the billing meters of the region with the peaks have read.
func (r *run) sendHouseMeters(ctx context.Context, until time.Time) error {
	houses := table(houseMeterColumns)
	for _, street := range r.streets {
		street.Lock()
		for _, home := range street.Homes {
			for i, h := range home.Hours {
				if end := winterStart.Add(time.Duration(i+1) * time.Hour); street.Region == r.prefix+peaksRegion && !end.After(until) {
					houses.row("%s-meter,%[1]s,%s,%.3f", home.ID, end.Format(time.RFC3339), h.DevicesKWh+h.OtherKWh)
				}
			}
		}
		street.Unlock()
	}
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		_, err := r.admin.ImportHouseMeters(ctx, map[string][]byte{schema.TableHouseMeters: houses}, schema.ImportOptions{})
		return err
	})
}

// checkEvent asks the command line to compare an event with the house meters.
func (c *cluster) checkEvent(ctx context.Context, event protocol.EventID) (check schema.MeterCheck, err error) {
	err = eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, c.binary, "event", "check", fmt.Sprint(event), "--json", "--profile", c.run.profile).Output()
		if err != nil {
			return fmt.Errorf("rebound event check %d: %w", event, err)
		}
		return json.Unmarshal(output, &check)
	})
	return check, err
}
