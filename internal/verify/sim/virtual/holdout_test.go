package virtual

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// holdoutNight has just enough homes for a holdout where the ask leaves room.
const holdoutNight = `
run: {start: d1 16:20, end: d1 18:30, servers: 3}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -10}]}}
home_mixes_pct: {street: {heat_pump: 100}}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: oak, home_mix: street, transformers: [{count: 75, kva: 37, homes_each: 8}]}
  - {name: elm, home_mix: street, transformers: [{count: 75, kva: 37, homes_each: 8}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.5}
%s`

// drawOf returns the homes that an event leaves out, the transformers that it leaves out whole, and those homes that it has booked all the same.
func drawOf(b *backend.Backend, id protocol.EventID) (homes, transformers, booked []string) {
	var shards []grid.Shard
	b.Host.PeekControl(func(s *control.State) { shards = s.Directory.Shards() })
	for _, in := range shards {
		b.Host.PeekShard(in, func(s *shard.State) {
			e := s.Event(id)
			for i := 0; e != nil && i < len(e.Draws); i++ {
				homes, transformers = append(homes, e.Draws[i].Homes...), append(transformers, e.Draws[i].Transformers...)
			}
			for i := 0; e != nil && i < len(s.Homes); i++ {
				if e.LeavesOut(s.Homes[i].ID) && slices.ContainsFunc(s.Homes[i].Devices, e.Planned.Has) {
					booked = append(booked, s.Homes[i].ID)
				}
			}
		})
	}
	slices.Sort(homes)
	return homes, transformers, booked
}

func TestAReportGoesByTheHoldoutBesideOtherOrders(t *testing.T) {
	short.Skip(t)
	for name, c := range map[string]struct {
		steps   string
		streets int
	}{
		"a failover and a moving target": {steps: `
- {at: d1 17:15, do: kill_servers, which: {count: 1, pick: busiest, scope: elm}, restart_after_s: 60}
- {at: d1 17:30, do: retarget_event, event: E1, ask_kw_per_home: 0.7}`},
		"an overlapping event": {steps: "- {at: d1 17:10, do: call_event, event: E2, start: d1 17:20, duration_min: 60, ask_kw_per_home: 0.2}"},
		"protection":           {steps: "- {at: d1 16:30, do: protect, scope: all}", streets: 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var drawn []string
			var final schema.Reduction
			result := watch(t, fmt.Sprintf(holdoutNight, c.steps), func(minutes protocol.Minute, b *backend.Backend) {
				if minutes < 45 {
					return
				}
				homes, transformers, booked := drawOf(b, 1)
				if drawn == nil {
					drawn = homes
				}
				if later, _, _ := drawOf(b, 2); !slices.Equal(homes, drawn) || len(homes) < 110 || len(transformers) < c.streets || booked != nil || later != nil && !slices.Equal(later, homes) {
					t.Errorf("after %d minutes %d homes and %d transformers are left out, and %d of the next event; %v are booked", minutes, len(homes), len(transformers), len(later), booked)
				}
				if report, err := b.Reduction(t.Context(), 1, schema.ReductionQuery{}); err == nil {
					final = report
					checkFeedersAddUp(t, b, report)
				}
			})
			requirePromises(t, result)
			e := result.Events[0]
			if final.Holdout == nil || final.Holdout.Homes != len(drawn) || e.Admitted < 0.499 || *e.ReportError > 0.15 {
				t.Errorf("the holdout is %+v, %.3f kW a home are admitted, and the report is up to %.3f out", final.Holdout, e.Admitted, *e.ReportError)
			}
		})
	}
}

// A dozen of these transformers would be over 2% of the homes.
func TestAProtectedCutAtFullDepthHasAHoldoutOfSingleHomes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var report schema.Reduction
	options := ledger
	options.Reported = func(r schema.Reduction) { report = r }
	simulate(t, parse(t, `
run: {start: d1 16:35, end: d1 17:05}
home_mixes_pct: {street: {heat_pump: 100}}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: street, split_into_feeders: 4, transformers: [{count: 264, kva: 100, homes_each: 20}]}]}
timeline:
- {at: d1 16:45, do: protect, scope: all}
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 30, ask_kw_per_home: 2.5}
`), options)
	if h := report.Holdout; h == nil || h.Homes > 110 || h.SpeaksFor < 5000 {
		t.Errorf("the holdout is %+v", h)
	}
}

func TestATargetAtFullDepthGetsTheRoomOfAWideHoldoutBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	night, sizes := fmt.Sprintf(holdoutNight, "- {at: d1 17:15, do: retarget_event, event: E1, ask_kw_per_home: 2.5}"), map[protocol.Minute]int{}
	with := watch(t, night, func(minutes protocol.Minute, b *backend.Backend) {
		homes, _, _ := drawOf(b, 1)
		sizes[minutes] = len(homes)
	})
	without := watch(t, strings.Replace(night, "run: {", "run: {no_holdout: true, ", 1), func(protocol.Minute, *backend.Backend) {})
	requirePromises(t, with)
	got, most := with.Events[0].Steps[1], without.Events[0].Steps[1]
	if sizes[50] != 120 || sizes[60] != 0 || got.Admitted < 0.98*most.Admitted || *got.Firm < 0.95*got.Admitted {
		t.Errorf("%d homes are left out, and then %d; %.3f kW a home are admitted and %.3f given, against %.3f with no holdout", sizes[50], sizes[60], got.Admitted, *got.Firm, most.Admitted)
	}
}

func TestAFeederThatLosesItsHomesGetsTheRoomOfAWideHoldoutBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	sizes := map[protocol.Minute]int{}
	requirePromises(t, watch(t, fmt.Sprintf(holdoutNight, "- {at: d1 17:10, do: override_wave, scope: elm, pct_of_homes: 70, within_min: 5}"), func(minutes protocol.Minute, b *backend.Backend) {
		homes, _, _ := drawOf(b, 1)
		sizes[minutes] = len(homes)
	}))
	if sizes[45] != 120 || sizes[80] > 60 {
		t.Errorf("the holdout has these homes, by the minute: %v", sizes)
	}
}

func checkFeedersAddUp(t *testing.T, b *backend.Backend, whole schema.Reduction) {
	var parts, points float64
	for _, part := range whole.Parts {
		parts += part.MeanKW
		own, err := b.Reduction(t.Context(), whole.Event, schema.ReductionQuery{Feeder: part.Name})
		if err == nil && whole.AsOf.After(whole.End) && (own.Method != whole.Method || math.Abs(own.MeanKW-part.MeanKW) > 1) {
			t.Errorf("%s has %.1f kW in its own %s report, and %.1f kW in the event's %s one", part.Name, own.MeanKW, own.Method, part.MeanKW, whole.Method)
		}
	}
	for _, p := range whole.Points {
		if p.At.Before(whole.End) {
			points += p.ReductionKW / 60
		}
	}
	if whole.Method == schema.Modelled || math.Abs(parts-whole.MeanKW) > 0.01 || whole.AsOf.After(whole.End) && math.Abs(points-whole.CutKWh) > 0.01 {
		t.Errorf("at %v the %s report has %.2f kW and %.2f kWh, its feeders %.2f kW, and its points %.2f kWh", whole.AsOf, whole.Method, whole.MeanKW, whole.CutKWh, parts, points)
	}
}

func TestTheNetEnergyOfASmallEventHasItsPreheatingAndItsRebound(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var report schema.Reduction
	options := ledger
	options.Reported = func(r schema.Reduction) { report = r }
	_, result := simulate(t, parse(t, `
run: {start: d1 14:00, end: d1 20:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -10}]}}
home_mixes_pct: {street: {heat_pump: 100}}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: street, transformers: [{count: 20, kva: 75, homes_each: 20}]}]}
timeline:
- {at: d1 14:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 2.5}
`), options)
	var preheat, net float64
	for i, load := range result.Charts.Load {
		saved := (result.Charts.Twin[i] - load) / 60
		if net += saved; i < 180 {
			preheat -= saved
		}
	}
	if report.Method != schema.Modelled || preheat < 0.2 || math.Abs(report.PreheatKWh/400-preheat) > 0.12 || math.Abs(report.NetKWh/400-net) > 0.2 {
		t.Errorf("the %s report has %.2f kWh a home of preheating and saves %.2f, for a true %.2f and %.2f", report.Method, report.PreheatKWh/400, report.NetKWh/400, preheat, net)
	}
}

func TestAHoldoutThatIsTooSmallToMeasureByIsGivenBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	night := strings.Replace(fmt.Sprintf(holdoutNight, ""), "timeline:\n", "timeline:\n- {at: d1 16:30, do: opt_out_homes, scope: elm, homes: 450, for_min: 600}\n", 1)
	watch(t, strings.Replace(night, "end: d1 18:30", "end: d1 17:10", 1), func(minutes protocol.Minute, b *backend.Backend) {
		if minutes != 35 {
			return
		}
		before, _, _ := drawOf(b, 1)
		must[int](t)(0, b.GiveBackHoldouts(t.Context()))
		if after, _, _ := drawOf(b, 1); len(before) == 0 || len(before) >= schema.FewestLeftOut || len(after) > 0 {
			t.Errorf("%d homes were drawn, and %d stay left out", len(before), len(after))
		}
	})
}

func TestAHoldoutDoesNotSpeakForHomesThatNeverHeardOfAnAmendment(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	night := strings.NewReplacer("16:50", "16:52", "ask_kw_per_home: 0.5", "ask_kw_per_home: 3").Replace(holdoutNight)
	watch(t, fmt.Sprintf(night, `- {at: d1 16:54, do: cut_links, scope: all, pct_of_devices: 10, for_min: 75}
- {at: d1 16:55, do: call_event, event: E2, replaces: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.3}
`), func(minutes protocol.Minute, b *backend.Backend) {
		if minutes != 120 {
			return
		}
		var standing, cut int
		for _, home := range collect(t, func(yield func(schema.Evidence) error) error { return b.Evidence(t.Context(), 2, yield) }) {
			if home.Draw != nil && home.Draw.Weight > 0 {
				if standing++; home.Group != schema.GroupHoldout {
					cut++
				}
			}
		}
		if standing == 0 || cut > 0 {
			t.Errorf("%d of the %d homes that stand for others were cut", cut, standing)
		}
	})
}
