package virtual

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestReportsOfStreetsThatOnceMisledThem(t *testing.T) {
	for _, name := range []string{"end-of-a-snap", "thaw", "noisy-relays", "first-evening"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/reports/"+name+".yaml", scenario.Options{})), ledger)
			if e := result.Events[0]; math.Abs(*e.Reported-*e.Mean) > 0.1**e.Mean || *e.ReportError > 0.2 {
				t.Errorf("%.2f kW a home was reported for %.2f, and a quarter hour is %.2f out", *e.Reported, *e.Mean, *e.ReportError)
			}
		})
	}
}

func TestPromisesOfStreetsThatOnceMisledThem(t *testing.T) {
	for _, name := range []string{"first-evening", "turned-up"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/reports/"+name+".yaml", scenario.Options{})), ledger)
			if got := *result.Events[0].DeliveredPct; got < 90 {
				t.Errorf("%.0f%% of the promise was delivered", got)
			}
		})
	}
}
