package virtual

import "testing"

func TestWeakHeatPumpsThatFrostAreReportedRightly(t *testing.T) {
	t.Parallel()
	closely := reportErrorKW
	closely.limit = 0.04
	requireMeansAsRecorded(t, firstSeeds(parse(t, `
run: {end: d1 20:15}
grid: {limit_x_nameplate: 1.3, feeders: [{name: yew, home_mix: weak, transformers: [{count: 60, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {weak: {frosting: 80, gas_thermostat: 20}}
home_types:
  frosting:
    heat_pump_kw: 3.0
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`), 3), closely)
}
