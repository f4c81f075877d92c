package virtual

import (
	"flag"
	"fmt"
	"math"
	"os"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var outlookOf = flag.String("outlook", "", "compare the week ahead with previews on the scenario in this `file`, with the usual sample")

func TestTheWeekAheadAgreesWithPreviews(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	text, sample, compared := `
run: {start: d1 12:00, end: d1 13:10}
grid:
  limit_x_nameplate: 1.6
  feeders:
  - {name: a, region: west, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
  - {name: b, region: west, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
  - {name: c, region: east, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
  - {name: d, region: east, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
timeline:
- {at: d1 12:02, do: call_event, event: E1, start: d3 16:30, duration_min: 120, ask_kw_per_home: 0.5}
`, 60, 0
	if *outlookOf != "" {
		text, sample = string(must[[]byte](t)(os.ReadFile(*outlookOf))), 0
	}
	watch(t, text, func(minutes protocol.Minute, b *backend.Backend) {
		ctx := t.Context()
		b.SampledHomes = sample
		week := must[schema.Week](t)(b.Week(ctx, schema.WeekQuery{DurationMin: 120}))
		capacity := must[schema.Capacity](t)(b.Capacity(ctx, schema.CapacityQuery{OutdoorC: []float64{2, -12}, Hours: []int{16}, DurationsMin: []int{120}}))
		if minutes == 5 && (week.Pending != len(week.Hours) || len(week.Hours) < 167) {
			t.Errorf("at first %d of %d hours are pending", week.Pending, len(week.Hours))
		}
		if week.Pending+capacity.Pending > 0 || compared > 0 {
			return
		}
		var promised, miss float64
		for i, hour := range week.Hours {
			if promised += hour.PromisedKW; i%13 == 0 {
				offer := must[schema.Preview](t)(b.Preview(ctx, schema.PreviewRequest{Start: hour.Start, DurationsMin: []int{120}})).Offers[0]
				t.Logf("%v: %.0f kW of %.0f by %d homes; a preview has %.0f of %.0f", hour.Start, *hour.FirmKW, *hour.LoadKW, week.SampledHomes, offer.FirmKW, offer.Load[2].BaselineKW)
				if compared, miss = compared+1, miss+math.Abs(*hour.FirmKW-offer.FirmKW)/float64(week.Homes); math.Abs(*hour.LoadKW/offer.Load[2].BaselineKW-1) > 0.1 {
					t.Error("that load is over a tenth out")
				}
			}
		}
		if miss /= float64(compared); miss > 0.1 || week.SampledHomes >= week.Homes {
			t.Errorf("from %d of %d homes, the firm figures are out by %.2f kW a home", week.SampledHomes, week.Homes, miss)
		}
		if len(week.Events) != 1 || math.Abs(promised-2*week.Events[0].AdmittedKW) > 0.01 {
			t.Errorf("%.1f kWh are promised, by %+v", promised, week.Events)
		}
		if mild, cold := *capacity.Cells[0].FirmKW, *capacity.Cells[1].FirmKW; mild <= 0 || cold < 1.3*mild {
			t.Errorf("a mild day gives %.0f kW, and a cold one %.0f", mild, cold)
		}
	})
	if compared == 0 {
		t.Error("the outlook was never complete")
	}
}

func TestInDeepColdAShortCutGetsNoLessThanALongOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var capacity schema.Capacity
	watch(t, `
seed: 7
run: {start: d1 12:00, end: d1 12:30}
grid:
  limit_x_nameplate: 1.2
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 16, kva: 50, homes_each: 20}]}]
`, func(_ protocol.Minute, b *backend.Backend) {
		capacity = must[schema.Capacity](t)(b.Capacity(t.Context(), schema.CapacityQuery{OutdoorC: []float64{-25}, Hours: []int{16}, DurationsMin: []int{60, 240}}))
	})
	if capacity.Pending > 0 {
		t.Fatal("the outlook was never complete")
	}
	short, long := *capacity.Cells[0].FirmKW, *capacity.Cells[1].FirmKW
	if t.Logf("one hour gets %.0f kW, and four get %.0f", short, long); short < long {
		t.Error("the shorter cut gets less")
	}
}

// coldMorning returns the firm kW that streets of new homes are offered from 06:00, for one hour and for two.
func coldMorning(t *testing.T, seed, streets string, outdoorC float64) (short, long float64) {
	var capacity schema.Capacity
	watch(t, `
seed: `+seed+`
run: {start: d1 12:00, end: d1 12:30}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: new_build, transformers: [{count: `+streets+`, kva: 50, homes_each: 20}]}]
`, func(_ protocol.Minute, b *backend.Backend) {
		capacity = must[schema.Capacity](t)(b.Capacity(t.Context(), schema.CapacityQuery{OutdoorC: []float64{outdoorC}, Hours: []int{6}, DurationsMin: []int{60, 120}}))
	})
	if capacity.Pending > 0 {
		t.Fatal("the outlook was never complete")
	}
	return *capacity.Cells[0].FirmKW, *capacity.Cells[1].FirmKW
}

// In all, hours must get about as much as two hours do.
func TestOnAColdMorningOneHourStillGetsLessThanTwo(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const seeds = 16
	muchLess := 0
	for streets, outdoorC := range map[string]float64{"3": -18, "12": -16} {
		var hours, twoHours float64
		for seed := range seeds {
			short, long := coldMorning(t, fmt.Sprint(seed+1), streets, outdoorC)
			if long == 0 || short == 0 {
				t.Errorf("%s streets, seed %d: one hour gets %.0f kW, and two get %.0f", streets, seed+1, short, long)
			} else if short < 0.8*long {
				muchLess++
			}
			hours, twoHours = hours+short, twoHours+long
		}
		// The ratio is known to be about 1, with a standard error of 0.1.
		if t.Logf("%s streets get %.0f kW for an hour, and %.0f for two", streets, hours/seeds, twoHours/seeds); hours < 0.7*twoHours {
			t.Error("that is worse than is known")
		}
	}
	knownbug.Expect(t, "cold_morning_hour_gets_less", muchLess != 0, "%d offers of %d get a fifth less", muchLess, 2*seeds)
}
