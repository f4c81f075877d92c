package virtual

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// optedOutAfter runs a cut that ends at 20:00, or with morning at 09:00. Every nth home is opted out from some minutes after that.
// It also returns how many of those homes had a plan for the cut, and how many plans reached into an opt-out.
func optedOutAfter(t *testing.T, seed int, morning bool, nth int, gap protocol.Minute) (result *judge.Result, served, intruding int) {
	start, call, cut, end := "d1 16:00", "d1 16:45", "d1 17:00", "d2 08:00"
	if morning {
		start, call, cut, end = "d1 05:00", "d1 05:45", "d1 06:00", "d1 21:00"
	}
	var from protocol.Minute
	var homes []string
	result = watch(t, fmt.Sprintf(`
seed: %d
run: {start: %s, end: %s}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}]
timeline:
- {at: %s, do: call_event, event: E1, start: %s, duration_min: 180, ask_kw_per_home: 1.5}
`, seed, start, end, call, cut), func(minutes protocol.Minute, b *backend.Backend) {
		for i := 0; minutes == 5 && i < 240; i += nth {
			from, homes = cmp.Or(from, protocol.InstantOf(b.Now().Truncate(time.Hour)).Minute()+240+gap), append(homes, fmt.Sprint("h", i))
			if err := b.OptOut(t.Context(), "ana", homes[len(homes)-1], schema.OptOut{From: from.Start().Time(), Until: (from + protocol.Horizon).Start().Time()}); err != nil {
				t.Error(err)
			}
		}
		for i := 0; minutes%60 == 10 && i < len(homes); i++ {
			home, err := b.Home(t.Context(), homes[i])
			if err != nil {
				t.Error(err)
			}
			if minutes == 70 && slices.ContainsFunc(home.Devices, func(d schema.DeviceState) bool { return d.Course != schema.Course{} }) {
				served++
			}
			if slices.ContainsFunc(home.Devices, func(d schema.DeviceState) bool { return d.Course.FreeFrom.After(from.Start().Time()) }) {
				intruding++
			}
		}
	})
	return result, served, intruding
}

func TestAHomeServesTheCutBeforeItsOptOut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	// Of a whole street only a third can, or their catching up would overload it.
	for nth, c := range map[int]struct {
		gap  protocol.Minute
		most int // some have nothing to cut
	}{10: {120, 24}, 1: {240, 80}} {
		result, served, intruding := optedOutAfter(t, 1, false, nth, c.gap)
		if requirePromises(t, result); 3*served < 2*c.most || served > c.most || intruding > 0 || len(result.GuardsFailed) > 0 {
			t.Errorf("with one home in %d opted out, %d served and %d were held too long: %q", nth, served, intruding, result.Findings)
		}
	}
}

func TestAHomeServesTheCutAfterItsOptOut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	served := 0
	watch(t, `
run: {start: d1 14:00, end: d1 17:30}
grid:
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}]
timeline:
- {at: d1 14:30, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1.5}
`, func(minutes protocol.Minute, b *backend.Backend) {
		for i := 0; i < 45; i += 5 {
			var home schema.Home
			var err error
			switch id := fmt.Sprint("h", i); minutes {
			case 5:
				err = b.OptOut(t.Context(), "ana", id, schema.OptOut{Until: b.Now().Add(145 * time.Minute)})
			case 190:
				home, err = b.Home(t.Context(), id)
			}
			if err != nil {
				t.Error(err)
			}
			if slices.ContainsFunc(home.Devices, func(d schema.DeviceState) bool { return d.Course != schema.Course{} }) {
				served++
			}
		}
	})
	if served < 6 {
		t.Errorf("of 9 homes whose opt-outs ended half an hour before the cut, %d have a plan", served)
	}
}
