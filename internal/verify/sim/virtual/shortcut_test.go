package virtual

import (
	"regexp"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAnHourOnAColdMorningIsNotRefusedForItsPreheating(t *testing.T) {
	t.Parallel()
	result := requireAsRecorded(t, parse(t, `
seed: 7702
run: {start: d1 18:00, end: d2 19:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -16}, {at: d3 06:30, c: -16}]}}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: new_build, transformers: [{count: 12, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 20:00, do: call_event, event: E1, operator: ana, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 2.0}
`), everyGuard...)
	if e := result.Events[0]; e.Admitted < 0.5 || *e.Firm < e.Admitted {
		t.Errorf("%.2f kW a home were admitted: %+v", e.Admitted, e)
	}
}

// shallowStep returns the kW a home in the first hour of a shape that asks 0.7 kW a home and then 1.5.
func shallowStep(t *testing.T) (kW float64) {
	text := `
seed: 1
run: {start: d1 12:00, end: d1 18:20}
grid:
  feeders: [{name: oak, home_mix: new_build, transformers: [{count: 20, kva: 50, homes_each: 15}]}]
` + regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	start := world.New(parse(t, text)).Start.Time().Add(5 * time.Hour)
	watch(t, text, func(minutes protocol.Minute, b *backend.Backend) {
		switch minutes {
		case 60:
			shape := []schema.AskStep{{ForMin: 60, AskKWPerHome: 0.7}, {ForMin: 60, AskKWPerHome: 1.5}}
			must[schema.Event](t)(b.Call(t.Context(), "ana", schema.Call{RequestID: "1", Start: start, Shape: shape}))
		case 370:
			for _, point := range must[schema.Reduction](t)(b.Reduction(t.Context(), 1, schema.ReductionQuery{})).Points[:60] {
				kW += point.ReductionKW / 60 / 300
			}
		}
	})
	return kW
}

// So few homes are steered to 0.85 kW for 0.7, for the chance in their report. Unsteered, they give 1.35.
func TestAShapesShallowFirstStepIsNotOvershot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	kW := shallowStep(t)
	if t.Log(kW); kW < 0.7 || kW > 1.15*0.7+0.07 {
		t.Errorf("it gave %.2f kW a home", kW)
	}
}
