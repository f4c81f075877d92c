package virtual

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
)

// guardLuck is the standard deviation, over the deals of one seed, of the share of its allowance that each guard uses.
// journal/judging-by-rates.md has the measurements.
var guardLuck = map[string]float64{
	"added_overload": 0.5, "over_limit": 0.1, "feeder_rebound": 0.2, "booked_peak": 0.4, "scope_limit": 0.15, "delivered": 0.1, "overshoot": 0.05, "reported": 0.07,
	"armed_by_start": 0.05, "recovery": 0.04, "protected_comfort": 0.05, "debt": 0.04, "hot_water": 0.04, "compressor_starts": 0.01,
}

func guard(name string) figure {
	return figure{name: name, limit: 1, luck: guardLuck[name], of: func(r *judge.Result) float64 { return r.AllowanceUsed[name] }}
}

// guardsBut returns the figures of all the guards but some.
func guardsBut(except ...string) (figures []figure) {
	for _, name := range slices.Sorted(maps.Keys(guardLuck)) {
		if !slices.Contains(except, name) {
			figures = append(figures, guard(name))
		}
	}
	return figures
}

// bookedPeakStill is for a run that is expected to trip the check after bookings.
// A deal that does not trip it counts as zero, so the bug is mended once none does.
var bookedPeakStill = guard("booked_peak").stillOver("waves_book_a_peak", 0)

// These figures are measured on fleets of any size.
var (
	everyGuard = guardsBut()

	peakPct = figure{name: "peak_pct", limit: 103, luck: 0.5, of: func(r *judge.Result) float64 { return *r.WorstFeederReboundPct }}

	overLimitPct = figure{name: "over_limit_pct", limit: 100, luck: 1.7, of: func(r *judge.Result) float64 { return *r.OverLimitPct }}

	overloaded = figure{name: "overloaded", limit: 1, luck: 0.8, of: func(r *judge.Result) float64 { return float64(r.AddedOverloadTransformers) }}

	reportErrorKW = figure{name: "report_error_kw", limit: 0.07, luck: 0.006, of: worstEvent(func(e judge.EventResult) *float64 { return e.ReportError })}

	// shortPct is how far the worst quarter hour falls short of its promise.
	shortPct = figure{name: "short_pct", limit: 10, luck: 0.8, of: worstEvent(func(e judge.EventResult) *float64 {
		if e.DeliveredPct == nil {
			return nil
		}
		return new(100 - *e.DeliveredPct)
	})}
)

// worstEvent returns the most that a figure is in any event that has it, or zero.
func worstEvent(of func(judge.EventResult) *float64) func(*judge.Result) float64 {
	return func(r *judge.Result) (worst float64) {
		for _, e := range r.Events {
			if value := of(e); value != nil {
				worst = max(worst, *value)
			}
		}
		return worst
	}
}
