package virtual

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// randomGrid and randomSteps are templates: <3..9> is a number in that range, and <a|b> is one of the words.
const randomGrid = `
run: {start: d1 16:00, end: d2 02:00, servers: <3|5>}
weather:
  outdoor_c_by_zone: {default: [{at: d1 14:00, c: <-18..12>}, {at: d2 02:00, c: <-24..6>}]}
  forecast_too_warm_by_c: <-2..3>
grid:
  limit_x_nameplate: <1.0|1.3>
  pct_of_homes_on_wrong_transformer: <0|0|10>
  meters: {interval_s: <60|60|900>, pct_of_transformers_without_meter: <0|30>}
  feeders:
  - {name: oak, region: west, home_mix: typical, split_into_feeders: 2, unenrolled_homes_per_transformer: <0|0|3>,
     transformers: [{count: 4, kva: 50, homes_each: <12..20>}, {count: 2, kva: 15, homes_each: <1..4>}]}
  - {name: quarry, region: west, home_mix: electric, cellular_pct: 80, unreachable_pct_at_any_time: <5..25>,
     transformers: [{count: 2, kva: 75, homes_each: <10..21>}]}
  - {name: meadow, home_mix: new_build, transformers: [{count: 2, kva: 50, homes_each: <8..20>}]}
home_types:
  heat_pump_battery: {battery_may_export: <true|false>, battery_kwh: <5..20>}
  heat_pump: {heat_pump_kw: {uniform: [2, <3..6>]}, compressor_min_on_s: <0|300|900>, compressor_min_off_s: <0|300|600>}
home_model:
  heat_capacity_kwh_per_c: {uniform: [<1..4>, <4..10>]}
  deadband_total_c: <0.5|1|1|2>
  comfort_floor_c_below_setpoint: <1|2.5|2.5|4>
  uncontrolled_ev: {pct_of_homes: <0|0|20>, kw: 7, kwh: 15, starts_between: [d1 17:00, d1 22:00]}
links: {report_interval_s: <10|10|30>}
device_clocks: {drift_ppm: {uniform: [-<20..300>, <20..300>]}, outliers: {pct_of_devices: <0|5>, offset_s: {uniform: [-400, 400]}}}
residents: {override_pct_per_event_hour: <2..12>}
timeline:
`

const (
	anyScope   = "scope: <all|all|west|oak|oak-1|quarry|meadow|[oak, meadow]>"
	anyServers = "which: {pick: <random|busiest|last_called>, count: <1|1|2>}"
	anyEvent   = "event: E<1..3>, via: <any|any|other|minority|majority>"
)

var randomSteps = []string{
	"extend_event, by_min: <5..90>, " + anyEvent,
	"extend_event, by_min: <5..90>, " + anyEvent,
	"extend_event, by_min: -<5..60>, " + anyEvent,
	"cancel_event, " + anyEvent,
	"cut_links, pct_of_devices: <10..100>, for_min: <1..300>, connections: <silent|reset>, return_within_s: <0..60>, buffered_reports_per_device: <0|12>, pct_connecting_twice: <0|20>, " + anyScope,
	"lose_device_acks, pct_of_devices: <10..100>, for_min: <5..120>, " + anyScope,
	"redeliver_old_plans, pct_of_devices: <10..100>, " + anyScope,
	"reboot_devices, pct_of_devices: <5..100>, down_s: <1..600>, clock: <kept|lost>, " + anyScope,
	"grid_outage, for_min: <1..90>, links_return_after_s: <0..3600>, " + anyScope,
	"override_wave, pct_of_homes: <5..60>, within_min: <0..30>, " + anyScope,
	"battery_storm_reserve, pct_of_homes: <20..100>, new_reserve_pct: <30..100>, " + anyScope,
	"derate_transformers, most_loaded: <1..5>, limit_pct_of_before: <50..95>, " + anyScope,
	"freeze_meter_readings, pct_of_transformers: <20..100>, for_min: <10..300>, " + anyScope,
	"correct_transformer_map, pct_of_errors: <20..100>",
	"unenroll_homes, homes: <1..15>, " + anyScope,
	"kill_servers, which: all, restart_after_s: <10..900>",
	"kill_servers, which: {pick: <random|busiest>}, restart_after_s: <10..600>, disks: <kept|empty|old>",
	"power_loss_servers, restart_after_s: <10..600>, " + anyServers,
	"pause_servers, for_s: <1..400>, " + anyServers,
	"partition_servers, for_s: <5..900>, one_way: <true|false>, " + anyServers,
	"step_server_clock, by_s: <-600..600>, which: {pick: busiest}",
	"slow_disk, fsync_ms: <20..2000>, for_min: <5..60>, " + anyServers,
	"add_server",
	"replace_server, which: {pick: busiest}",
	"rolling_restart_servers, gap_s: <5..120>",
	"move_shards, every_s: <10..300>, for_min: <5..120>, " + anyScope,
}

var placeholder = regexp.MustCompile(`<[^>]*>`)

func randomScenario(seed int64) string {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	at := func(second float64) string {
		return fmt.Sprintf("d1 %d:%02d:%06.3f", int(second)/3600, int(second)/60%60, second-float64(int(second)/60*60))
	}
	text := fmt.Sprintf("seed: %d%s", seed, randomGrid)
	var moments []float64
	for event := 1; event <= 3; event++ {
		called := float64(16*60+5+random.IntN(60*event)) * 60
		text += fmt.Sprintf("- {at: %s, do: call_event, event: E%d, start: %s, duration_min: <15..150>, ask_kw_per_home: <0.3|0.6|1.5>, min_kw_per_home: <0|0|0|0.3>, %s}\n",
			at(called), event, at(called+float64(3+random.IntN(30))*60), anyScope)
		moments = append(moments, called)
	}
	// Half of the steps come hard on the heels of another, which is when things are in flight.
	for range 14 {
		moment := float64(16*3600+600) + random.Float64()*6*3600
		if random.IntN(2) == 0 {
			moment = moments[random.IntN(len(moments))] + random.ExpFloat64()*[]float64{0.02, 1, 60}[random.IntN(3)]
		}
		moments = append(moments, float64(int(moment)))
		text += fmt.Sprintf("- {at: %s, do: %s}\n", at(float64(int(moment*1000))/1000), randomSteps[random.IntN(len(randomSteps))])
	}
	return placeholder.ReplaceAllStringFunc(text, func(choice string) string {
		choice = strings.Trim(choice, "<>")
		if from, to, isRange := strings.Cut(choice, ".."); isRange {
			least, _ := strconv.Atoi(from)
			greatest, _ := strconv.Atoi(to)
			return strconv.Itoa(least + random.IntN(greatest-least+1))
		}
		words := strings.Split(choice, "|")
		return words[random.IntN(len(words))]
	})
}

func TestRandomTimelinesKeepThePromises(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, seed int64) {
		text := randomScenario(seed)
		_, result := simulate(t, parse(t, text), ledger)
		if requirePromises(t, result); t.Failed() {
			t.Logf("the scenario:\n%s", text)
		}
	})
}
