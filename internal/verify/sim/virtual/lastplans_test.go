package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// requireNoMoreThanChance runs 1,000 homes on 50 transformers. With no event, two or three of those show added overload, and the
// feeder's peak is 2 to 3% above that of its twins' mean load, give or take 1.5.
func requireNoMoreThanChance(t *testing.T, text string) {
	t.Helper()
	_, result := simulate(t, parse(t, text), ledger)
	requirePromises(t, result)
	pct := 100 * highestQuarterHour(result.Charts.Load) / highestQuarterHour(result.Charts.Twin)
	t.Logf("the feeder reaches %.1f%%, with added overload on %d transformers", pct, result.AddedOverloadTransformers)
	if pct > 106 || result.AddedOverloadTransformers > 3 || slices.Contains(result.GuardsFailed, "over_limit") {
		t.Errorf("that is more than chance: %q\n%s", result.Findings, text)
	}
}

func highestQuarterHour(load []float64) (highest float64) {
	var sum float64
	for i, kw := range load {
		if sum += kw; i >= 15 {
			sum -= load[i-15]
		}
		highest = max(highest, sum/15)
	}
	return highest
}

// atRandomMoments gives each of a few seeds a share of some time, from a part of its own.
func atRandomMoments(t *testing.T, text func(seed int64, share float64) string) {
	count := int64(max(*seeds, 3))
	for i := range count {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoMoreThanChance(t, text(seed, (float64(i)+rand.New(rand.NewPCG(uint64(seed), 0)).Float64())/float64(count)))
		})
	}
}

func onDayOne(seconds float64) string {
	s := int(seconds)
	return fmt.Sprintf("d1 %02d:%02d:%02d", s/3600, s/60%60, s%60)
}

// Moments run from before preheating until half an hour into the cut.
func TestACancelAtAnyMomentLeavesNoNewPeak(t *testing.T) {
	t.Parallel()
	atRandomMoments(t, func(seed int64, share float64) string {
		return fmt.Sprintf(`
seed: %d
run: {start: d1 11:30, end: d1 23:30}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 12:00, do: call_event, event: E1, start: d1 16:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: %s, do: cancel_event, event: E1}
`, seed, onDayOne(12*3600+30+4.5*3600*share))
	})
}

const heatPumpStreets = `
grid:
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.095, sigma: 0.2}
  base_load_kw: {lognormal_median: 0.55, sigma: 0.4}
`

func TestLinksThatAreLostBetweenWavesLeaveNoPeakOnAverage(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]string{
		"as the cut ends": "- {at: d1 19:50, do: cut_links, scope: all, pct_of_devices: 100, for_min: 1300}\nrun: {end: d2 13:00}",
		"just after a cancel": `- {at: d1 18:30, do: cancel_event, event: E1}
- {at: 'd1 18:30:15', do: cut_links, scope: all, pct_of_devices: 100, for_min: 900}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireMeansAsRecorded(t, firstSeeds(parse(t, heatPumpStreets+eveningCall+loss), 3), peakPct)
		})
	}
}
