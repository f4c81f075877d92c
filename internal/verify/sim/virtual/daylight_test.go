package virtual

import (
	"fmt"
	"testing"
)

// Batteries begin to cover their homes at a set hour. What they supply anyway must not be promised on the day that the clocks go forward either.
func TestHabitsAreForeseenOnTheDayThatTheClocksChange(t *testing.T) {
	t.Parallel()
	admitted := func(date string) float64 {
		_, result := simulate(t, parse(t, fmt.Sprintf(`
run: {date: %s, time_zone: America/New_York, start: d1 15:00, end: d1 15:40}
grid: {limit_x_nameplate: 2, feeders: [{name: oak, home_mix: own, transformers: [{count: 5, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {own: {heat_pump_battery: 100}}
home_types: {heat_pump_battery: {battery_habit: evening}}
timeline:
- {at: d1 15:30, do: call_event, event: E1, scope: all, start: d1 16:10, duration_min: 40, ask_kw_per_home: 3}
`, date)), ledger)
		return result.Events[0].Admitted
	}
	before, after := admitted("2027-03-07"), admitted("2027-03-14")
	if t.Logf("%.2f kW a home were admitted a week before, and %.2f that day", before, after); after > before+0.3 {
		t.Error("they should be alike")
	}
}
