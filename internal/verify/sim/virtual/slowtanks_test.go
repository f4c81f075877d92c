package virtual

import (
	"regexp"
	"strings"
	"testing"
)

func TestTheReportIsTrueOfWaterHeatersThatSeldomReport(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, parse(t, `
run: {end: d1 18:15}
grid: {limit_x_nameplate: 1.6, feeders: [{name: oak, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]}
links: {report_interval_s: 225}
timeline:
- {at: d1 16:40, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1.5}
`+regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))), reportErrorKW)
}

func TestTheReportIsTrueOfWaterHeatersThatHaveJustConnected(t *testing.T) {
	t.Parallel()
	model := regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	requireAsRecorded(t, parse(t, `
run: {start: d1 16:35, end: d1 17:45}
grid: {limit_x_nameplate: 1.6, feeders: [{name: oak, home_mix: typical, transformers: [{count: 40, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 30, ask_kw_per_home: 1.5}
`+strings.NewReplacer("calls_at_kwh_down: 0.8", "calls_at_kwh_down: 1.3", "pct_of_homes: 50", "pct_of_homes: 100").Replace(model)), reportErrorKW)
}
