package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"northmere.example/rebound/internal/verify/judge"
)

type promise struct {
	Text   string
	Broken int
}

func promises(r *judge.Result) []promise {
	v := r.Violations
	return []promise{
		{"No minute is booked past a transformer's headroom", v.OverbookedMinutes},
		{"Nothing acknowledged is lost", v.LostAcknowledged},
		{"No device acts on an older plan, or outside its plan", v.StalePlanActions},
		{"The reduction report is at most 5 minutes old", v.LateReports},
		{"The record is complete", v.RecordGaps},
		{"Comfort floors, battery reserves and overrides are honoured", v.ComfortBreaches},
	}
}

// Summary prints the main figures of a run.
func Summary(w io.Writer, r *judge.Result) {
	fmt.Fprintf(w, "%s, seed %d, %s, %s: %d homes, %d devices, %d transformers\n",
		r.Scenario, r.Seed, r.Mode, r.Strategy, r.Homes, r.Devices, r.Transformers)
	if r.Settings != "" {
		fmt.Fprintf(w, "Settings: %s\n", r.Settings)
	}
	for _, e := range r.Events {
		fmt.Fprintf(w, "%s %s. kW a home: asked %.2f, admitted %.3f, firm %s, mean %s, reported %s\n", e.Event, e.Status,
			e.Asked, e.Admitted, figure("%.3f", e.Firm), figure("%.3f", e.Mean), figure("%.3f", e.Reported))
		for i, step := range e.Steps {
			fmt.Fprintf(w, "  step %d, %d min: asked %.2f, admitted %.3f, firm %s\n", i+1, step.Minutes, step.Asked, step.Admitted, figure("%.3f", step.Firm))
		}
		if len(e.DrewMore) > 0 {
			fmt.Fprintf(w, "  feeders that drew more than with no event: %s\n", list(e.DrewMore))
		}
		fmt.Fprintf(w, "  answered in %.2f s, armed p99 %s, armed by the start %s, recovery %s, homes that overrode %s\n", e.Answer,
			figure("%.2f s", e.ArmedP99), figure("%.1f%%", e.ArmedByStartPct), figure("%.0f min", e.RecoveryMinutes), figure("%.1f%%", e.OverrodePct))
	}
	fmt.Fprintf(w, "Added overload on %d transformers, feeder rebound %s, debt at the end %s and %s of battery\n", r.AddedOverloadTransformers,
		figure("%.1f%%", r.WorstFeederReboundPct), figure("%.2f °C", r.EndDebtC), figure("%.1f%%", r.EndBatteryDebtPct))
	fmt.Fprintf(w, "Time over the limit %s of the twins'. A home had %.2f degree-hours of cold and %.1f hours under a plan; a device had %.1f plans\n",
		figure("%.1f%%", r.OverLimitPct), r.ChillDegreeHours, r.PlanHours, r.PlansPerDevice)
	if r.ScopePeakPct != nil {
		fmt.Fprintf(w, "A scope under a limit reached %.1f%% of it\n", *r.ScopePeakPct)
	}
	if r.ProtectedColdPct != nil {
		fmt.Fprintf(w, "At most %.1f%% of protected homes were cold\n", *r.ProtectedColdPct)
	}
	if r.ExcessPickupPct != nil {
		fmt.Fprintf(w, "Excess pickup %.1f%% of the twin's, recovery %s\n", *r.ExcessPickupPct, figure("%.0f min", r.PickupRecovery))
	}
	for _, p := range promises(r) {
		if p.Broken > 0 {
			fmt.Fprintf(w, "  BROKEN %s (%d times)\n", p.Text, p.Broken)
		} else {
			fmt.Fprintf(w, "  held   %s\n", p.Text)
		}
	}
	fmt.Fprintf(w, "Guards failed: %s\n", list(r.GuardsFailed))
	if len(r.TooSmall) > 0 {
		fmt.Fprintf(w, "Guards not judged where there are under 1,000 homes: %s\n", list(r.TooSmall))
	}
	if len(r.NotRun) > 0 {
		fmt.Fprintf(w, "Not run: %s\n", list(r.NotRun))
	}
	for _, finding := range r.Findings[:min(len(r.Findings), 10)] {
		fmt.Fprintf(w, "  %s\n", finding)
	}
}

func list(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}

// Compare prints the worst transformer load of each run, side by side.
func Compare(w io.Writer, runs ...Yardstick) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\tkW delivered\tworst transformer\tadded overload")
	for _, run := range runs {
		r, delivered := run.Result, 0.0
		for _, e := range r.Events {
			if e.Firm != nil {
				delivered = max(delivered, *e.Firm*float64(r.Homes))
			}
		}
		fmt.Fprintf(table, "%s\t%.0f\t%s of its limit\t%d of %d transformers\n",
			run.Name, delivered, figure("%.0f%%", r.WorstLoadPct), r.AddedOverloadTransformers, r.Transformers)
	}
	table.Flush()
}
