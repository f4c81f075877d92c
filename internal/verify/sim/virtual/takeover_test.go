package virtual

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var takeoverSeeds = flag.Int("takeovers", 0, "play this many seeds with a takeover after each step in turn, besides one with a takeover after all")

// takeoverNight is a night's steps. One that does nothing marks a moment, such as the start of the cut.
type takeoverNight struct {
	grid  string
	steps []takeoverStep
}

type takeoverStep struct{ at, does string }

// legacy is what a night leaves that no takeover should change.
type legacy struct {
	promisedKW, baselineKW, paidKWh float64
	holdout                         []string
	histories                       int
}

func (n takeoverNight) play(t *testing.T, seed int, movesAfter []takeoverStep) (l legacy) {
	text := fmt.Sprintf("seed: %d\nrun: {start: d1 16:20, end: d1 18:20, servers: 3}\n%s\ntimeline:\n", seed, n.grid)
	for _, step := range n.steps {
		if step.does != "" {
			text += fmt.Sprintf("- {at: d1 %s, do: %s}\n", step.at, step.does)
		}
		if slices.Contains(movesAfter, step) {
			text += fmt.Sprintf("- {at: d1 %s:20, do: move_shards, scope: all, every_s: 60, for_min: 1}\n", step.at)
		}
	}
	requirePromises(t, watch(t, text, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes != 115 {
			return
		}
		ctx := t.Context()
		l.promisedKW = must[[]schema.Event](t)(b.Events(ctx))[0].AdmittedKW
		l.baselineKW = must[schema.Reduction](t)(b.Reduction(ctx, 1, schema.ReductionQuery{})).BaselineKW
		l.paidKWh = must[schema.SettlementTotal](t)(b.SettlementTotal(ctx, 1)).SettledKWh
		l.holdout, _, _ = drawOf(b, 1)
		for _, kind := range must[schema.Quality](t)(b.Quality(ctx, schema.QualityQuery{})).Kinds {
			if kind.Kind == "history" {
				l.histories = kind.Trusted
			}
		}
	}))
	return l
}

func TestATakeoverChangesNoPayPromiseOrHoldout(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, night := range map[string]takeoverNight{
		"under protection": {
			"grid: {limit_x_nameplate: 1.1, feeders: [{name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]}",
			[]takeoverStep{
				{"16:22", "protect, scope: all"},
				{"16:40", "call_event, event: E1, start: d1 17:10, duration_min: 60, ask_kw_per_home: 0.5"},
				{"17:10", ""}, {"17:40", ""}, {"18:10", ""},
			},
		},
		"with a holdout": {
			"home_mixes_pct: {street: {heat_pump: 100}}\ngrid: {limit_x_nameplate: 1.5, feeders: [{name: elm, home_mix: street, transformers: [{count: 150, kva: 37, homes_each: 8}]}]}",
			[]takeoverStep{
				{"16:50", "call_event, event: E1, start: d1 17:00, duration_min: 50, ask_kw_per_home: 0.5"},
				{"17:00", ""},
				{"17:15", "retarget_event, event: E1, ask_kw_per_home: 0.55"},
				{"17:30", "extend_event, event: E1, by_min: 15"},
				{"18:05", ""},
			},
		},
	} {
		for seed := 1; seed <= max(1, *takeoverSeeds); seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				calm, trials := night.play(t, seed, nil), [][]takeoverStep{night.steps}
				if *takeoverSeeds > 0 {
					trials = slices.AppendSeq(trials, slices.Chunk(night.steps, 1))
				}
				for _, moves := range trials {
					// A new owner plans again, so homes take other turns and the figures differ by chance.
					moved, near := night.play(t, seed, moves), func(a, b, share float64) bool { return b > 0 && math.Abs(a-b) <= share*b }
					t.Logf("%d moves from %s: promised %.0f for %.0f kW; baseline %.0f for %.0f kW; paid %.0f for %.0f kWh; holdout %d for %d; histories %d for %d", len(moves), moves[0].at,
						moved.promisedKW, calm.promisedKW, moved.baselineKW, calm.baselineKW, moved.paidKWh, calm.paidKWh, len(moved.holdout), len(calm.holdout), moved.histories, calm.histories)
					if !near(moved.promisedKW, calm.promisedKW, 0.02) || !near(moved.baselineKW, calm.baselineKW, 0.04) || !near(moved.paidKWh, calm.paidKWh, 0.1) ||
						!slices.Equal(moved.holdout, calm.holdout) || moved.histories != calm.histories || calm.histories == 0 {
						t.Error("the takeovers changed that")
					}
				}
			})
		}
	}
}
