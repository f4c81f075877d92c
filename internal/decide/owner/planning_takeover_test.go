package owner_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// takeOverPeaks returns how far each of some streets passes its limit as plans take over from a pickup, which some homes miss, and for how many minutes on average.
// No turns can warm these homes in time, so they get the margin under the limit too. Freed together they would draw 76 kW.
func takeOverPeaks(t *testing.T, streets uint64, missing int) (overs []protocol.Watts, minutes float64) {
	for seed := range streets {
		r := newStandingStreet(t)
		r.random = rand.New(rand.NewPCG(seed, 3))
		r.each(func(h *home) { h.indoor += 0.2*r.random.Float64() - 0.1 })
		r.cutPower(120, r.homes...)
		r.metered(45, streetOther)
		for _, h := range r.homes[len(r.homes)-missing:] {
			h.deaf = true
		}
		night := r.metered(315, streetOther)
		overs = append(overs, night.peak-streetLimit)
		for _, load := range night.means {
			if load > streetLimit {
				minutes += 1 / float64(streets)
			}
		}
		if len(r.refused) > 0 {
			t.Errorf("with %d homes missing, the ledger refused %v", missing, r.refused)
		}
	}
	return overs, minutes
}

func TestPlansThatTakeOverKeepTheLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	// Ten that take no new plan leave their schedules for turns that were planned before the outage.
	for missing, allowed := range map[int]protocol.Watts{4: 0, 10: pump} {
		if overs, _ := takeOverPeaks(t, 3, missing); slices.Max(overs) > allowed {
			t.Errorf("with %d homes missing, the streets passed their limits by %v W", missing, overs)
		}
	}
}

func TestPlansThatTakeOverInEveryHomeStillPassTheLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const streets, knownMean, knownMost = 10, 2800, 2*pump + 500
	overs, minutes := takeOverPeaks(t, streets, 0)
	var mean protocol.Watts
	for _, over := range overs {
		mean += over / streets
	}
	t.Logf("the streets passed their limits by %v W, for %.0f minutes on average", overs, minutes)
	// The part that is mended gave much the same peaks, but kept them up for hours.
	if minutes > 45 {
		t.Error("that is for too long")
	}
	most := slices.Max(overs)
	knownbug.Expect(t, "take_over_passes_limit", most > 0, "the most is %d W", most)
	if most > knownMost || mean > knownMean+pump { // a heat pump is three standard errors
		t.Errorf("that is worse than the %d W on average, and %d at most, that are known", knownMean, knownMost)
	}
}
