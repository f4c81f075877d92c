package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// minutesOver counts the clock's quarter hours of a run's first so many minutes in which a load passed a transformer's limit.
func minutesOver(truth *judge.Truth, load []protocol.Watts, minutes int) (over int) {
	for start := 0; start+15 <= minutes; start += 15 {
		var sum protocol.Watts
		for _, watts := range load[start : start+15] {
			sum += watts
		}
		if sum > 15*truth.Limit[0].Watts {
			over += 15
		}
	}
	return over
}

func TestAnOrderThatTakesAnothersPlaceLeavesItsResultAlone(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const changed, ended = 4*60 + 7, 7 * 60
	var first, second []schema.ProtectionResult
	truths := watchTruly(t, fmt.Sprintf(`
run: {start: d1 14:00, end: d2 10:05}
grid:
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 2, kva: 18, homes_each: 10}, {count: 2, kva: 32, homes_each: 10}]}]
timeline:
- {at: d1 14:00, do: protect, for_min: %d}
- {at: d1 18:07, do: protect, for_min: %d}
`, changed, ended-changed), func(minutes protocol.Minute, b *backend.Backend) {
		// By the last look, all of it has been filed in the record.
		if minutes == changed+3 || minutes == changed+18 || minutes == ended+5 || minutes == 20*60 {
			first = append(first, must[schema.ProtectionResult](t)(b.ProtectionResult(t.Context(), 1, schema.ProtectionResultQuery{})))
			second = append(second, must[schema.ProtectionResult](t)(b.ProtectionResult(t.Context(), 2, schema.ProtectionResultQuery{})))
		}
	})
	if young := second[0]; young.OverMin+young.FreeOverMin+young.Saved != 0 || young.From.Before(young.Order.Start) {
		t.Errorf("an order that is three minutes old has %+v", young)
	}
	for _, later := range first[2:] {
		if was := first[1]; later.OverMin != was.OverMin || later.TooSmall != 2 || later.Saved != was.Saved || !later.Until.Equal(later.Order.End) {
			t.Errorf("the ended order had %+v\nand then %+v", was, later)
		}
	}
	over := 0
	for _, truth := range truths {
		over += minutesOver(truth, truth.Load, ended)
	}
	if sum := first[3].OverMin + second[3].OverMin; second[3].OverMin != second[2].OverMin || second[3].OverMin == 0 || max(sum-over, over-sum) > 45 {
		t.Errorf("the orders have %d and %d minutes over, of truly %d; the second had %d", first[3].OverMin, second[3].OverMin, over, second[2].OverMin)
	}
}

func TestTheMorningAfterProtectionShowsWhatWasSavedAndWhatIsTooSmall(t *testing.T) {
	short.Skip(t)
	const ordered = 9 * 60
	for name, homeModel := range map[string]string{
		"slow cycles":  "",
		"quick cycles": "heat_capacity_kwh_per_c: {uniform: [0.9, 2]}, mass: {kwh_per_c: 6, coupling_kw_per_c: 2.5}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var results []schema.ProtectionResult
			truths := watchTruly(t, fmt.Sprintf(`
run: {start: d1 14:00, end: d2 08:05}
grid:
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 2, kva: 18, homes_each: 10}, {count: 20, kva: 32, homes_each: 10}, {count: 2, kva: 75, homes_each: 10}]}]
home_model: {%s}
timeline:
- {at: d1 14:00, do: protect, for_min: %d}
- {at: d1 21:05, do: kill_servers, which: all, restart_after_s: 120}
`, homeModel, ordered), func(minutes protocol.Minute, b *backend.Backend) {
				// By the second look, all of it has been filed in the record.
				if minutes == ordered+5 || minutes == 18*60 {
					results = append(results, must[schema.ProtectionResult](t)(b.ProtectionResult(t.Context(), 1, schema.ProtectionResultQuery{})))
				}
			})
			var over, free int
			for _, truth := range truths {
				over += minutesOver(truth, truth.Load, ordered)
				for _, twin := range truth.Twins {
					free += minutesOver(truth, twin, ordered)
				}
			}
			free /= len(truths[0].Twins)
			r := results[1]
			t.Logf("over for %d minutes, truly %d; %d if free, and the twins %d; saved %d, too small %d", r.OverMin, over, r.FreeOverMin, free, r.Saved, r.TooSmall)
			if saved, truly := r.FreeOverMin-r.OverMin, free-over; max(r.OverMin-over, over-r.OverMin) > 60+over/20 || 2*saved < truly || 2*saved > 3*truly {
				t.Errorf("it saved %d minutes, and says %d", truly, saved)
			}
			for _, row := range r.List {
				if tiny := row.NameplateKW < 25; tiny != (row.Outcome == schema.OutcomeTooSmall) || row.NameplateKW > 70 || row.ProtectedHours > ordered/60 {
					t.Errorf("it lists %+v", row)
				}
			}
			if r.TooSmall != 2 || r.Saved == 0 || r.Unread != 0 || r.Until.Sub(r.From).Minutes() != ordered || r.OverMin != results[0].OverMin || r.FreeOverMin != results[0].FreeOverMin {
				t.Errorf("at once it gave %+v\nand in the morning %+v", results[0], r)
			}
		})
	}
}
