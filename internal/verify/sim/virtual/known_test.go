package virtual

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
)

// knownFailures lists the guards that a scenario is known to fail, each with the worst that it may do, as badness measures that.
// docs/performance.md gives the reasons.
var knownFailures = map[string]map[string]float64{
	"derated":        {"over_limit": 135},
	"half-delivered": {"armed_by_start": 55, "delivered": 45, "reported": 0.33},

	"weak-heat-pumps": {"reported": 0.09}, // journal/bugs/frosting_heat_pumps_misreported.md
}

// pastTheirBounds lists the known failures that an open bug has made worse than they may be, each with the worst that it does.
var pastTheirBounds = map[string]map[string]float64{
	"half-delivered": {"delivered": 55}, // journal/bugs/half_delivered_gives_less.md
}

// overshooting lists the scenarios that fail `overshoot`, or nearly: see journal/bugs/cuts_overshoot_their_asks.md.
var overshooting = strings.Fields("cold-spell cold-week falling-headroom lost-site morning rough-night two-events two-peaks two-peaks-one-feeder")

// comfort stands among the guards for the promise that is broken where a room is too warm or too cold.
const comfort = "comfort_breaches"

// neverWarm stands for the minutes of a recovery that outlasts the run. The percentage of homes that are then cold is added to it.
const neverWarm = 10_000

// badness returns the figure behind a failed guard, such that more is worse.
func badness(guard string, r *judge.Result) (worst float64) {
	worstEvent := func(figure func(judge.EventResult) *float64, from, sign float64) float64 {
		for _, e := range r.Events {
			if value := figure(e); value != nil {
				worst = max(worst, from+sign**value)
			}
		}
		return worst
	}
	switch guard {
	case comfort:
		return float64(r.Violations.ComfortBreaches)
	case "added_overload":
		return float64(r.AddedOverloadTransformers)
	case "over_limit":
		return *r.OverLimitPct
	case "feeder_rebound":
		return *r.WorstFeederReboundPct
	case "debt":
		return *r.EndDebtC
	case "compressor_starts":
		return *r.CompressorStarts
	case "recovery":
		if cold := r.Charts.ColdPct; r.Events[len(r.Events)-1].RecoveryMinutes == nil {
			return neverWarm + cold[len(cold)-1]
		}
		return worstEvent(func(e judge.EventResult) *float64 { return e.RecoveryMinutes }, 0, 1)
	case "reported":
		return worstEvent(func(e judge.EventResult) *float64 { return e.ReportError }, 0, 1)
	case "delivered":
		return worstEvent(func(e judge.EventResult) *float64 { return e.DeliveredPct }, 100, -1)
	case "armed_by_start":
		return worstEvent(func(e judge.EventResult) *float64 { return e.ArmedByStartPct }, 100, -1)
	}
	return 1
}

// expectKnownFailures requires a run to fail what it is known to fail, no worse than is known, and nothing else.
func expectKnownFailures(t *testing.T, name string, result *judge.Result) {
	t.Helper()
	failed, others := slices.Clone(result.GuardsFailed), *result
	if others.Violations.ComfortBreaches = 0; result.Violations.ComfortBreaches > 0 {
		failed = append(failed, comfort)
	}
	if slices.Contains(overshooting, name) {
		failed = slices.DeleteFunc(failed, func(guard string) bool { return guard == "overshoot" })
	}
	requirePromises(t, &others)
	for _, guard := range failed {
		bound, known := knownFailures[name][guard]
		if worse, open := pastTheirBounds[name][guard]; open {
			if badness(guard, result) <= bound {
				t.Errorf("%s is within its bound for %s again: take it out of pastTheirBounds and the README", name, guard)
			}
			bound = worse
		}
		if got := badness(guard, result); !known || got > bound {
			t.Errorf("%s fails %s at %g, and is known to fail %v:\n%s", name, guard, got, knownFailures[name], strings.Join(result.Findings, "\n"))
		} else {
			t.Logf("%s fails %s at %g, as is known", name, guard, got)
		}
	}
	for guard := range knownFailures[name] {
		if !slices.Contains(failed, guard) {
			t.Errorf("%s now passes %s: take it out of knownFailures and docs/performance.md", name, guard)
		}
	}
}

func TestKnownFailuresAreTheDocumentedOnes(t *testing.T) {
	doc, err := os.ReadFile(scenarioFolder + "../docs/performance.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(doc), "| Known failure | Guards | Why |\n|---|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	documented := map[string][]string{}
	for row := range strings.Lines(strings.NewReplacer("`", "", ",", "").Replace(table)) {
		cells := strings.Split(row, "|")
		documented[strings.TrimSpace(cells[1])] = slices.Sorted(strings.FieldsSeq(cells[2]))
	}
	same := func(guards []string, bounds map[string]float64) bool {
		return slices.Equal(guards, slices.Sorted(maps.Keys(bounds)))
	}
	if !maps.EqualFunc(documented, knownFailures, same) {
		t.Errorf("docs/performance.md lists %v, and the test allows %v", documented, knownFailures)
	}
}
