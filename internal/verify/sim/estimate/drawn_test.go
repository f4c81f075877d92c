package estimate

import (
	"flag"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/sim/nights"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
)

var drawnFleets = flag.String("fleets", "", "seeds of drawn nights, with commas between, whose fleets are estimated from their files and then played")

// drawnFleet gives a drawn night's homes, grid and weather the cut that an estimate plays, and a true forecast.
func drawnFleet(seed int64) *world.World {
	night := nights.Recipe{Homes: nights.UsualHomes, Mood: nights.Calm, Without: []string{"warm_forecast", "wind"}}.Draw(seed)
	text, _, _ := strings.Cut(night.Scenario, "timeline:")
	text = regexp.MustCompile(`(?m)^run: .*`).ReplaceAllString(text, "run: {start: d1 16:00, end: d1 20:01}")
	text += "timeline: [{at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 20}]\n"
	s := must(scenario.Parse([]byte(text), "", scenario.Options{}))
	if solar, drawn := s.HomeTypes["solar"]; drawn { // its charge was drawn for another hour
		solar.BatteryStartPct = scenario.Constant(50)
		if slices.Contains(night.Features, "sun") {
			solar.BatteryStartPct = scenario.Constant(100)
		}
		s.HomeTypes["solar"] = solar
	}
	return world.New(s)
}

// termsOf adds what a utility knows, and no file says: how it reaches its devices, and where its installers set lockouts.
func termsOf(w *world.World) Terms {
	terms := usualTerms()
	terms.Dates = []time.Time{w.Run.Date.Time}
	terms.HubPct, terms.CloudPct = w.Devices.HubPct, w.Devices.TimedPct*(100-w.Devices.HubPct)/100
	if lockout := w.HomeTypes["relay"].LockoutBelowC; lockout.Given() {
		terms.LockoutC = new(lockout.Mean())
	}
	return terms
}

// givenOf is Make's worst quarter hour in kW a home, without the runs that do not bear on it.
func givenOf(t *testing.T, files *Files, terms Terms) (kw float64) {
	f := must(newFleet(files, &terms))
	groups := f.sample()
	if err := f.fit(t.Context(), files, playedIn(groups), quiet); err != nil {
		t.Fatal(err)
	}
	trials := slices.DeleteFunc(f.trials(must(f.chooseDays())), func(t *trial) bool { return t.unknown != nil })
	trials[0].whole = false
	if err := f.play(t.Context(), batchesOf(groups), trials, nil, quiet); err != nil {
		t.Fatal(err)
	}
	for _, trial := range trials {
		sum := wholeOf(groups).totalOf(trial.ours)
		kw += f.figuresOf(&sum).Given / float64(len(trials)*f.enrolled)
	}
	return kw
}

// Each fleet takes about five minutes of a core.
func TestDrawnFleetsGiveWithinFifteenPercentOfTheirEstimates(t *testing.T) {
	if *drawnFleets == "" {
		t.Skip("give -fleets")
	}
	for seed := range strings.SplitSeq(*drawnFleets, ",") {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			w := drawnFleet(must(strconv.ParseInt(seed, 10, 64)))
			_, result, err := virtual.Run(t.Context(), w, product)
			if err != nil {
				t.Fatal(err)
			}
			gave, estimate := max(*result.Events[0].Firm, 0), givenOf(t, filesOf(w), termsOf(w))
			t.Logf("%s gave %.3f kW a home, and its estimate is %.3f: %+.0f%%", seed, gave, estimate, 100*(estimate/gave-1))
			if math.Abs(estimate-gave) > 0.15*gave {
				t.Fail()
			}
		})
	}
}
