package risk

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Each trial draws one night's overrides, weather and model, and each section's own chance in each half hour.
func TestSectionsMarginsAddUpToOneQuantileOfTheEvent(t *testing.T) {
	const homes, given, draw, swing, hours, trials = 1000, 600, 1500, 45, 3, 4000
	for _, sections := range []int{1, 4, 50} {
		e := Errors{Draw: draw, Swing: swing, Homes: homes, Pool: sections * homes, Hours: hours, Exposed: hours, Rebound: hours, Overrides: Overrides{Error: 0.003}, Weather: 0.03}
		random, kept, off := rand.New(rand.NewPCG(1, uint64(sections))), 0, float64(given)/draw
		for range trials {
			night := given * (2*hours*0.003*random.NormFloat64() + off*0.03*random.NormFloat64() + modelError*random.NormFloat64())
			worst := math.Inf(1)
			for range int(hours / stirHours) {
				var chance float64
				for range sections {
					chance += swing * math.Sqrt(1-off) * random.NormFloat64()
				}
				worst = min(worst, night+chance/float64(sections))
			}
			if worst >= -float64(e.Margin(given)) {
				kept++
			}
		}
		if share := float64(kept) / trials; share < 0.94 || share > 0.97 {
			t.Errorf("%d sections kept their promise on %.3f of nights", sections, share)
		}
	}
}

func TestWhatIsNeededLeavesThePromise(t *testing.T) {
	e := Errors{Draw: 1500, Swing: 45, Homes: 1000, Hours: 3, Rebound: 3, Overrides: Overrides{0.04, 0.014}, Weather: 0.1}
	for _, promise := range []float32{1, 30, 500, 1400, 200_000} {
		if needed := e.Needed(promise); math.Abs(float64((needed-e.Margin(needed))/promise-1)) > 0.002 {
			t.Errorf("%g kW need %g, whose margin is %g", promise, needed, e.Margin(needed))
		}
	}
}

// Homes that can give only a twentieth of their load are out by more than that if the load is.
func TestAMissInTheLoadIsNotCappedByAShallowCut(t *testing.T) {
	const given = 150
	e := Errors{Draw: 3000, Heating: 3000, Homes: 1000, Hours: 1, Exposed: 0.5, Deepest: true, Tested: 1}
	if margin := e.Margin(given); margin > 0.05*given {
		t.Errorf("a fleet that fits its models keeps %.0f kW of %d", margin, given)
	}
	e.Misfit = 0.02
	if margin, want := e.Margin(given), 1.645*e.Misfit*e.Heating; margin < want || margin > 1.05*want {
		t.Errorf("the margin is %.0f kW, and the load may be out by %.0f", margin, want)
	}
	e.Misfit, e.Swing = 0, 60
	if margin := e.Margin(given); margin < 1.6*e.Swing {
		t.Errorf("the margin is %.0f kW, and the load swings by %.0f", margin, e.Swing)
	}
}

func TestTheMarginShrinksAsNewHousesPassTheirTests(t *testing.T) {
	e := Errors{Draw: 1500, Heating: 1500, Homes: 1000, Hours: 3, Unknown: 0.15}
	untested := e.Margin(600)
	e.Tested = 1
	if e.Margin(600) > 0.6*untested {
		t.Errorf("the margin is %.0f kW, and was %.0f before any test", e.Margin(600), untested)
	}
}
