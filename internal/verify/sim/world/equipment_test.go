package world

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// street is like houses that each need 3 kW of heat, with no other load.
func street(t *testing.T, homeType, more string) *World {
	return newWorld(t, fmt.Sprintf(`
run: {end: d2 16:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -10}]}, sun_by_hour: {0: 0, 9.99: 0, 10: 0.5, 14: 0.5, 14.01: 0}}
links: {unreachable_pct_at_any_time: 0}
residents: {override_pct_per_event_hour: 0}
grid: {feeders: [{name: oak, home_mix: one, transformers: [{count: 1, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {one: {it: 100}}
home_types: {it: {heat_pump_kw: 3, %s}}
home_model: {heat_loss_kw_per_c: 0.1, heat_capacity_kwh_per_c: 2, setpoint_c: 20, base_load_kw: 0, heat_pump_cop_by_outdoor_c: 2, %s`, homeType, more))
}

const (
	oneSpeed  = `speeds: [{heat_kw: 6, draw_kw: 2.4}]`
	twoSpeeds = `speeds: [{heat_kw: 2, draw_kw: 0.5}, {heat_kw: 6, draw_kw: 2.5}]`
	defrost   = `defrost: {below_c: 4, every_min: 54, for_min: 6}`
)

func TestEquipmentDrawsWhatItsPhysicsGives(t *testing.T) {
	short.Skip(t)
	// In a defrost it takes 17.2% of 6 kW, so an hour's run gives 0.9 × 6 − 0.1 × 1.032 kWh.
	const frosted = 0.9*6 - 0.1*1.032
	for _, c := range []struct {
		homeType, more   string
		trueKW, reportKW float64
	}{
		{oneSpeed, "}", 1.2, 1.2},
		{oneSpeed + ", reports_nameplate: true", "}", 1.2, 1.5},
		{oneSpeed + ", rooms: 3", "}", 1.2, 1.2},
		{twoSpeeds, "}", 1, 1},
		{twoSpeeds + ", heat_loss_x: 0.5", "}", 0.39, 0.39}, // 0.375 at its lowest speed, and each run starts faster,
		{oneSpeed + ", " + defrost, "}", 2.4 * 3 / frosted, 2.4 * 3 / frosted},
		{oneSpeed + ", backup_strip_kw: 5, reports_nameplate: true, " + defrost, "}", 2.9 * 3 / (frosted + 0.5), 3 * 3 / (frosted + 0.5)},
		{"backup_strip_kw: 5, lockout_below_c: -5, reports_nameplate: true", "}", 3, 3},
		{"", "window_m2: 4}", 1.5 - 2*4.0/24/2, 1.5 - 2*4.0/24/2},
		{"solar_kw: 6", "}", 1.5 - 3*4.0/24, 1.5},
		{"", "away: {pct_of_homes: 100, setpoint_c: 10}}", 1, 1},
		{"", "}\ndevices: {power_error_pct: 20, energy_step_wh: 100}", 1.5, 1.8},
		{"", "base_load_pct_that_heats_home: 0}\ntimeline: [{at: d1 16:00, do: change_setpoints, pct_of_homes: 100, by_c: -3, for_min: 2000}]", 1.35 - 0.125, 1.35 - 0.125},
	} {
		w := street(t, c.homeType, c.more)
		l := listen(w, []int{0}).play()
		var drawn protocol.WattHours
		for _, r := range l.last {
			drawn += r.Drawn
		}
		requireNear(t, c.homeType+c.more+": the true kW", mean(l.of(judge.Load)[0].Truth.Load)/20_000, c.trueKW, 0.03)
		requireNear(t, c.homeType+c.more+": the reported kW", float64(drawn)/24/20_000, c.reportKW, 0.03)
	}
}

const realHomes = `
run: {start: d1 09:00, end: d2 03:00}
weather: {sun_by_hour: {7: 0, 12: 0.4, 17: 0}, unforecast: [{from: d1 18:00, until: d1 20:00, c: -4}]}
grid: {feeders: [{name: oak, home_mix: real, unenrolled_homes_per_transformer: 4, transformers: [{count: 3, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {real: {relay: 30, solar: 30, evening: 20, flat: 20}}
home_types:
  relay: {heat_pump_kw: 3, ` + oneSpeed + `, ` + defrost + `, backup_strip_kw: 5, lockout_below_c: -11, reports_nameplate: true}
  solar: {heat_pump_kw: 3, ` + twoSpeeds + `, solar_kw: 8, battery_kwh: 10, battery_kw: 5, battery_habit: self_use}
  evening: {heat_pump_kw: 3, solar_kw: 8, battery_kwh: 10, battery_kw: 5, battery_habit: evening}
  flat: {resistance_heat_kw: 6, rooms: 3}
home_model:
  window_m2: 3
  appliance_bursts: {minutes: 30, sigma: 0.8}
  night_setback: {pct_of_homes: 50, c: 3, from: d1 22:00, until: d2 06:00}
  away: {pct_of_homes: 10, setpoint_c: 7}
devices: {temperature_step_c: 0.5, pct_with_stuck_sensor: 10, pct_that_ignore_plans: 20}
timeline:
- {at: d1 16:20:03, do: reboot_devices, pct_of_devices: 40, down_s: 45, clock: lost}
- {at: d1 17:00, do: grid_outage, for_min: 20.5, links_return_after_s: 60}
- {at: d1 18:00, do: change_setpoints, pct_of_homes: 50, by_c: -3, for_min: 60}
`

func TestWithNoEventARealHomeIsExactlyItsTwin(t *testing.T) {
	w := newWorld(t, realHomes)
	l := listen(w, w.TransformersIn(nil)).play()
	for _, entry := range l.of(judge.Load) {
		if truth := entry.Truth; !slices.Equal(truth.Load, truth.Twins[0]) || truth.HeatDebt != 0 || truth.BatteryDebt != 0 {
			t.Errorf("%s differs from its first twin", truth.Transformer)
		}
	}
	for d, r := range l.last {
		if parsed, ok := ParseDevice(d.ID()); !ok || parsed != d || r.Indoor%50 != 0 {
			t.Errorf("%s reads back as %s, and reports %v", d.ID(), parsed.ID(), r.Indoor)
		}
	}
}

func TestBatteriesKeepTheirHabitsInTheRunAndTheHistory(t *testing.T) {
	const battery = "solar_kw: 4, battery_kwh: 40, battery_kw: 5, battery_start_pct: 60, battery_habit: "
	for habit, want := range map[string]map[int]float64{ // the homes' kW in some hours
		"rest":     {18: 1.5, 12: -0.5},
		"self_use": {18: 0, 23: 0},
		"evening":  {18: 0, 23: 1.5, 0: 3.5, 12: 1.5},
	} {
		w := street(t, battery+habit, "}")
		load := listen(w, []int{0}).play().of(judge.Load)[0].Truth.Load
		for hour, kw := range want {
			from := modulo(hour-16, 24) * 60
			requireNear(t, fmt.Sprintf("%s: the kW at %d:00", habit, hour), mean(load[from:from+60])/20_000, kw, 0.45)
		}
		if past := w.History(0).Devices[1].Power; (slices.Min(past) < 0) != (habit != "rest") {
			t.Errorf("%s: the lowest hour in the history is %d W", habit, slices.Min(past))
		}
	}
}

// follow has every heater hold a plan from 17:00 until 21:00.
func follow(w *World, plan protocol.Plan, caps ...protocol.Watts) *listener {
	return followFor(w, 240, plan, caps...)
}

func followFor(w *World, minutes int, plan protocol.Plan, caps ...protocol.Watts) *listener {
	l, start := listen(w, []int{0}), w.Start.Minute()+60
	plan.Version, plan.AdoptBy = 1, start
	for i, limit := range caps {
		plan.Caps = plan.Caps.Then(start+protocol.Minute(i*minutes/len(caps)), limit)
	}
	plan.Caps, plan.BoostUntil = plan.Caps.Then(start+protocol.Minute(minutes), protocol.Free), start+120
	for minute := range protocol.Minute(10) {
		l.partition.Advance((w.Start.Minute() + minute).Start())
		for port := range Port(l.partition.Ports()) {
			l.partition.Send((w.Start.Minute() + minute).Start(), port, protocol.Downlink{Plan: &plan})
		}
	}
	return l.play()
}

func TestACapLetsRunOnlyWhatItCovers(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		homeType, more string
		limit          protocol.Watts
		kw             float64
	}{
		{twoSpeeds, "}", 700, 0.7},
		{twoSpeeds, "}", 400, 0},
		{"speeds: [{heat_kw: 2.9, draw_kw: 2.4}]", "}", 2400, 2.4},
		{"speeds: [{heat_kw: 2.9, draw_kw: 2.4}], reports_nameplate: true", "}", 2400, 0},
		{"backup_strip_kw: 5, lockout_below_c: -5", "}", 3000, 0},
		{"backup_strip_kw: 2.9, lockout_below_c: -5", "}", 2900, 2.9},
		{twoSpeeds, "}\ndevices: {pct_that_ignore_plans: 100}", 0, 1},
	} {
		l := follow(street(t, c.homeType, c.more), protocol.Plan{FloorBelow: 250}, c.limit)
		requireNear(t, fmt.Sprintf("%s under %d W: the kW", c.homeType, c.limit), mean(l.of(judge.Load)[0].Truth.Load[90:120])/20_000, c.kw, 0.1)
		if breaches := l.of(judge.Breach); len(breaches) > 0 {
			t.Errorf("%s: %s", c.homeType, breaches[0].Reason)
		}
	}
}

func TestABoostBreachesComfortIfItIsTooHighOrForNothing(t *testing.T) {
	for _, c := range []struct {
		boost protocol.CentiC
		caps  []protocol.Watts
		want  string
	}{
		{90, []protocol.Watts{3000, 0}, ""},
		{120, []protocol.Watts{3000, 0}, "over 1.5 °C"},
		{50, []protocol.Watts{3000}, "no hold ahead"},
	} {
		breaches := follow(street(t, "", "}"), protocol.Plan{FloorBelow: 250, Boost: c.boost}, c.caps...).of(judge.Breach)
		if (len(breaches) > 0) != (c.want != "") || c.want != "" && !strings.Contains(breaches[0].Reason, c.want) {
			t.Errorf("a boost of %v gave %d breaches, want %q", c.boost, len(breaches), c.want)
		}
	}
}

func TestBurstsKeepTheMeanAndUnforecastWeatherIsInNoForecast(t *testing.T) {
	short.Skip(t)
	const homes = `
run: {end: d2 16:00}
grid: {feeders: [{name: oak, home_mix: heat_pumps, transformers: [{count: 1, kva: 50, homes_each: 100}]}]}
`
	load := func(more string) (*World, []protocol.Watts) {
		w := newWorld(t, homes+more)
		return w, listen(w, []int{0}).play().of(judge.Load)[0].Truth.Load
	}
	calm, usual := load("")
	_, bursty := load("home_model: {appliance_bursts: {minutes: 30, sigma: 0.8}}")
	windy, colder := load("weather: {unforecast: [{from: d1 16:00, until: d2 16:00, c: -5}]}")
	requireNear(t, "the load with bursts, as a share of that without", mean(bursty)/mean(usual), 1, 0.02)
	requireNear(t, "the kW that wind adds", (mean(colder)-mean(usual))/100_000, 5*0.125*math.Exp(0.02)/2.35, 0.04)
	if slices.Equal(bursty, usual) || !slices.Equal(calm.Forecast()[0].Points, windy.Forecast()[0].Points) {
		t.Error("bursts changed nothing, or the forecast shows the wind")
	}
}
