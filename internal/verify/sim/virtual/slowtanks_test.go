package virtual

import (
	"regexp"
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
