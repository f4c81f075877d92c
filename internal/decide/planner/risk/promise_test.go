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
