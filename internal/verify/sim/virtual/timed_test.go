package virtual

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	timedStreet = `
seed: 7701
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 10, kva: 50, homes_each: 20}]}]
residents: {override_pct_per_event_hour: 0}
`
	allTimed  = "devices: {pct_on_timed_holds: 100}\n"
	timedCall = "timeline:\n- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}\n"
)

func runTimed(t *testing.T, text string) *judge.Result {
	t.Helper()
	short.Skip(t)
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), "", scenario.Options{})), ledger)
	requirePromises(t, result)
	return result
}

// cutInFirst returns the true reduction, in kW a home, in the first minutes from 17:00.
func cutInFirst(result *judge.Result, minutes int) (kW float64) {
	from, until := 60, 60+minutes
	for m := from; m < until; m++ {
		kW += (result.Charts.Twin[m] - result.Charts.Load[m]) / float64(until-from)
	}
	return kW
}

func TestTimedHoldsFinishAnEventWithEveryLinkLost(t *testing.T) {
	result := runTimed(t, timedStreet+allTimed+timedCall+"- {at: d1 17:00, do: cut_links, scope: all, pct_of_devices: 100, for_min: 780}\n")
	if e := result.Events[0]; e.Admitted < 0.2 || *e.Mean < e.Admitted || result.AddedOverloadTransformers > 0 {
		t.Errorf("admitted %.2f and gave %.2f kW a home, with added overload on %d transformers", e.Admitted, *e.Mean, result.AddedOverloadTransformers)
	}
}

func TestACancelBeforeTheStartTakesTimedHoldsBack(t *testing.T) {
	call := strings.Replace(timedCall, "16:50", "16:20", 1)
	street := timedStreet + allTimed + "run: {end: d1 19:00}\n"
	result := runTimed(t, street+call+"- {at: d1 16:35, do: cancel_event, event: E1}\n")
	// By chance, these homes draw 0.05 kW less than their twins even with no call.
	_, uncalled := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(street), "", scenario.Options{})), ledger)
	if kW := cutInFirst(result, 120) - cutInFirst(uncalled, 120); kW > 0.01 {
		t.Errorf("homes still gave %.2f kW", kW)
	}
}

func TestACutThatIsMovedGetsNewTimedHolds(t *testing.T) {
	const call = "- {at: d1 %s, do: call_event, event: %s, start: d1 %s, duration_min: 120, ask_kw_per_home: 1.5%s}\n"
	for _, start := range []string{"17:00", "17:30", "19:00"} {
		t.Run(start, func(t *testing.T) {
			street := timedStreet + allTimed + "timeline:\n"
			moved := runTimed(t, street+fmt.Sprintf(call, "16:15", "E1", "18:00", "")+fmt.Sprintf(call, "16:25", "E2", start, ", replaces: E1"))
			_, fresh := simulate(t, parse(t, street+fmt.Sprintf(call, "16:25", "E2", start, "")), ledger)
			got, want := moved.Events[len(moved.Events)-1], fresh.Events[0]
			if got.Firm == nil {
				t.Fatal("the amendment was refused")
			}
			t.Logf("it is admitted %.2f kW a home and gives %.2f, where a fresh call has %.2f and gives %.2f", got.Admitted, *got.Firm, want.Admitted, *want.Firm)
			if got.Admitted < 0.9*want.Admitted || *got.Mean < got.Admitted || moved.AddedOverloadTransformers > fresh.AddedOverloadTransformers {
				t.Errorf("its mean is %.2f, with added overload on %d transformers", *got.Mean, moved.AddedOverloadTransformers)
			}
		})
	}
}

func TestACancelInTheCutEndsTimedHoldsSoonerAndInTurn(t *testing.T) {
	text := timedStreet + allTimed + timedCall
	cancelled := runTimed(t, text+"- {at: d1 17:30, do: cancel_event, event: E1}\n")
	_, whole := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), "", scenario.Options{})), ledger)
	if cancelled.PlanHours > 0.8*whole.PlanHours || cancelled.AddedOverloadTransformers > 0 {
		t.Errorf("homes were held for %.1f hours, against %.1f with no cancel, with added overload on %d transformers",
			cancelled.PlanHours, whole.PlanHours, cancelled.AddedOverloadTransformers)
	}
}

func TestATimedHoldKeepsTheLowestFloorWhenItsResidentTurnsFarDown(t *testing.T) {
	// Light houses, which a hold would take under 12 °C within the cut.
	runTimed(t, timedStreet+allTimed+"home_model: {setpoint_c: 18, heat_capacity_kwh_per_c: 2}\nrun: {start: d1 12:00, end: d1 21:00}\n"+
		strings.Replace(timedCall, "120", "180", 1)+"- {at: d1 17:20, do: change_setpoints, scope: all, pct_of_homes: 50, by_c: -5.5, for_min: 200}\n")
}

func TestOnlyHoldsThatCanBeWrittenInTimeArePromised(t *testing.T) {
	street := strings.Replace(timedStreet, "typical", "heat_pumps", 1) + "run: {end: d1 19:00}\n"
	result := runTimed(t, street+"devices: {pct_on_timed_holds: 100, write_wait_min: {uniform: [0, 120]}}\n"+strings.Replace(timedCall, "16:50", "16:20", 1))
	if e := result.Events[0]; e.Admitted < 0.15 || cutInFirst(result, 30) < 0.9*e.Admitted || *e.Mean < e.Admitted {
		t.Errorf("admitted %.2f, and gave %.2f kW a home in the first half hour and %.2f in all", e.Admitted, cutInFirst(result, 30), *e.Mean)
	}
}

func TestProtectionLeavesTimedThermostatsAlone(t *testing.T) {
	street := strings.NewReplacer("1.3", "0.9", "typical", "heat_pumps").Replace(timedStreet)
	result := runTimed(t, street+allTimed+"run: {end: d1 20:00}\ntimeline:\n- {at: d1 16:30, do: protect, scope: all, for_min: 170}\n"+
		"- {at: d1 17:30, do: shed_transformer, event: S, scope: t1, duration_min: 60}\n")
	if result.PlansPerDevice > 0 {
		t.Errorf("each was sent %.2f plans", result.PlansPerDevice)
	}
}

func TestRandomTimelinesKeepThePromisesWithTimedHolds(t *testing.T) {
	short.Skip(t)
	eachSeed(t, 3, func(t *testing.T, seed int64) {
		text := strings.Replace(randomScenario(7700+seed), "\ntimeline:", "\ndevices: {pct_on_timed_holds: 60}\ntimeline:", 1)
		_, result := simulate(t, parse(t, text), ledger)
		if requirePromises(t, result); t.Failed() {
			t.Logf("the scenario:\n%s", text)
		}
	})
}

func TestNoTimedHoldOutlastsATightenedFloorWhereThereIsNoRoom(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var tooDeep int
	watch(t, timedStreet+allTimed+"links: {unreachable_pct_at_any_time: 0}\nrun: {start: d1 16:00, end: d1 18:05}\n"+timedCall+
		"- {at: d1 17:20, do: derate_transformers, scope: all, limit_pct_of_before: 60}\n", func(minutes protocol.Minute, b *backend.Backend) {
		var rows grid.Rows
		for i := range 200 {
			rows.Homes = append(rows.Homes, grid.HomeRow{Home: grid.Home{ID: fmt.Sprint("h", i), FloorBelow: 100}, Blank: ^grid.FloorCell})
		}
		switch minutes {
		case 90:
			must[schema.ImportResult](t)(b.ImportFleet(t.Context(), "ana", rows, schema.ImportOptions{Confirm: true}))
		case 120: // each transformer frees one of its 20 homes a minute, and the answers take some more
			for _, row := range rows.Homes {
				for _, plan := range must[schema.Home](t)(b.Home(t.Context(), row.ID)).Devices[0].Plans {
					if plan.Hold.At(b.Host.Clock.Now().Minute()) > row.FloorBelow {
						tooDeep++
					}
				}
			}
		}
	})
	if tooDeep > 0 {
		t.Errorf("%d holds are deeper than their floors half an hour later", tooDeep)
	}
}

func TestOptOutsEndTimedHoldsWithNoAddedOverload(t *testing.T) {
	result := runTimed(t, timedStreet+allTimed+timedCall+"- {at: d1 17:30, do: opt_out_homes, scope: all, homes: 80, for_min: 900}\n")
	if result.AddedOverloadTransformers > 0 {
		t.Errorf("%d transformers got added overload", result.AddedOverloadTransformers)
	}
}

func TestTimedBaseboardsInLightHousesKeepAPromiseMadeBeforeTheyAreLearned(t *testing.T) {
	result := runTimed(t, allTimed+`
seed: 7701
run: {start: d1 15:00, end: d1 18:10}
grid: {limit_x_nameplate: 1.5, feeders: [{name: elm, home_mix: baseboards, transformers: [{count: 20, kva: 75, homes_each: 10}]}]}
home_mixes_pct: {baseboards: {baseboard: 100}}
home_types: {baseboard: {resistance_heat_kw: 6}}
home_model: {heat_capacity_kwh_per_c: {uniform: [0.9, 1.7]}, mass: {kwh_per_c: 5, coupling_kw_per_c: 1}}
timeline: [{at: d1 15:20, do: call_event, event: E1, start: d1 16:00, duration_min: 120, ask_kw_per_home: 20}]
`)
	if e := result.Events[0]; e.Admitted < 0.1 || *e.Firm < 0.9*e.Admitted {
		t.Errorf("admitted %.2f, and gave %.2f kW a home", e.Admitted, *e.Firm)
	}
}

func TestRealHomesOnTimedHoldsGiveNearlyHalfAKilowattInDeepColdToo(t *testing.T) {
	for _, name := range []string{"real-homes-timed", "real-homes-cold-timed"} {
		t.Run(name, func(t *testing.T) {
			short.Skip(t)
			t.Parallel()
			_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte("extends: "+name+".yaml\nrun: {end: d1 20:05}\n"), "", scenario.Options{Scale: 0.2})), ledger)
			e := result.Events[0]
			if e.Admitted < 0.4 || *e.Mean < 0.48 || *e.Firm < 0.9*e.Admitted {
				t.Errorf("admitted %.2f, and gave %.2f kW a home, or %.2f on average", e.Admitted, *e.Firm, *e.Mean)
			}
			if t.Log(e.Admitted, *e.Mean, *e.Reported); strings.Contains(name, "cold") {
				knownbug.Expect(t, "timed_inverters_in_deep_cold_reported_low", *e.Reported < *e.Mean, "%.2f kW a home are reported for a true %.2f", *e.Reported, *e.Mean)
			}
		})
	}
}

func TestNoTimedRestartIsAtRiskUntilItsTransformerIsDerated(t *testing.T) {
	short.Skip(t)
	eachSeed(t, 2, func(t *testing.T, seed int64) {
		var derated float64
		street := strings.Replace(timedStreet, "7701", fmt.Sprint(7700+seed), 1)
		watch(t, street+allTimed+"run: {start: d1 16:00, end: d1 21:20}\n"+timedCall+"- {at: d1 21:00, do: derate_transformers, scope: all, limit_pct_of_before: 60}\n",
			func(minutes protocol.Minute, b *backend.Backend) {
				for _, shown := range listed(t, b) {
					if minutes >= 300 {
						derated += shown.AtRiskKW
					} else if shown.AtRiskKW > 0 {
						t.Errorf("after %d minutes, %s has %.1f kW at risk", minutes, shown.ID, shown.AtRiskKW)
					}
				}
			})
		if derated == 0 {
			t.Error("nothing was at risk after the derating")
		}
	})
}

func TestTimedRestartsThatLoseTheirRoomArePutOff(t *testing.T) {
	result := runTimed(t, timedStreet+allTimed+"run: {start: d1 16:00, end: d2 04:00}\n"+timedCall+
		"- {at: d1 17:20, do: derate_transformers, scope: all, limit_pct_of_before: 85}\n")
	// Left where they are, they give 189%, and two. Some are too near to be moved.
	if t.Log(*result.OverLimitPct); *result.OverLimitPct > 140 || result.AddedOverloadTransformers > 0 {
		t.Errorf("transformers were over their limits for %.0f%% of their twins' time, and %d had added overload", *result.OverLimitPct, result.AddedOverloadTransformers)
	}
}

// Their ledgers alone have room for opt-outs that keep these transformers over their limits four times as long as their twins.
func TestOptOutsAfterACutWaitForRoomInTheSimulatedLoadOfRealHomes(t *testing.T) {
	result := runTimed(t, `
extends: real-homes-timed.yaml
seed: 2
run: {end: d2 01:00}
grid: {feeders: [{name: birch, home_mix: real, transformers: [{count: 16, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 20:10, do: opt_out_homes, scope: all, homes: 200, for_min: 900}
`)
	if t.Log(*result.OverLimitPct, result.PlanHours); *result.OverLimitPct > 250 || result.AddedOverloadTransformers > 1 || result.PlanHours > 3.5 {
		t.Errorf("transformers were over their limits for %.0f%% of their twins' time, %d had added overload, and homes were held for %.1f hours",
			*result.OverLimitPct, result.AddedOverloadTransformers, result.PlanHours)
	}
}

// Houses that are alike, and are freed together, go on to cycle together. Their ledgers alone have room for releases that overload half of these transformers.
func TestRoundsOfReleasesWaitForRoomInTheSimulatedLoad(t *testing.T) {
	text := allTimed + `
seed: 3
run: {start: d1 15:00, end: d1 20:30}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -8}]}}
grid: {feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 4, kva: 42, homes_each: 12}]}]}
home_model: {heat_loss_kw_per_c: 0.11, heat_capacity_kwh_per_c: 5, setpoint_c: 21, base_load_kw: 0.8,
  base_load_x_by_hour: {0: 1, 24: 1}, base_load_minute_noise_pct: 2, base_load_pct_that_heats_home: 0}
links: {unreachable_pct_at_any_time: 0}
residents: {override_pct_per_event_hour: 0}
timeline:
- {at: d1 16:45, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 3, rebound_ceiling_pct: 300}
`
	for m := 20; m <= 120; m += 10 {
		text += fmt.Sprintf("- {at: d1 %d:%02d, do: release_homes, homes: 48}\n", 17+m/60, m%60)
	}
	if result := runTimed(t, text); *result.WorstLoadPct > 100 || result.PlanHours > 1.5 {
		t.Errorf("a transformer reached %.0f%% of its limit, and homes were held for %.1f hours", *result.WorstLoadPct, result.PlanHours)
	}
}
