package nights

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/schema"
)

// Outcome is how one night went.
type Outcome struct {
	Seed int64 `json:"seed"`
	// Digest is of the scenario. It tells whether the drawer has since changed this night.
	Digest   uint32   `json:"digest"`
	Mood     Mood     `json:"mood"`
	Features []string `json:"-"`
	// Unfinished says why the run gave no result, if it gave none.
	Unfinished string `json:"unfinished,omitempty"`
	// Broken lists the promises that were broken, and Failed the guards that were failed.
	Broken []string `json:"broken,omitempty"`
	Failed []string `json:"failed,omitempty"`
	// Used has the share of each guard's allowance that it used.
	Used map[string]float64 `json:"used,omitempty"`
	// Findings are the judge's, and Skipped lists the steps that could not be performed.
	Findings, Skipped []string `json:"-"`

	// Cuts counts the events that ran or were refused, apart from emergency cuts. The kW a home are means over those.
	// What is kept is the lesser of admitted and firm, so promising less does not raise it, and a refusal keeps nothing.
	Cuts       int     `json:"cuts"`
	AskedKW    float64 `json:"asked_kw"`
	AdmittedKW float64 `json:"admitted_kw"`
	KeptKW     float64 `json:"kept_kw"`
	PlanHours  float64 `json:"plan_hours"`
	// DeliveredPct is the least share of a promise that any 15 minutes gave, and ReboundPct the feeder's peak against its twin's.
	DeliveredPct *float64 `json:"delivered_pct,omitempty"`
	ReboundPct   *float64 `json:"rebound_pct,omitempty"`

	CPU time.Duration `json:"-"`
}

// Clean reports whether the night broke no promise and failed no guard.
func (o *Outcome) Clean() bool { return o.Unfinished == "" && len(o.Broken)+len(o.Failed) == 0 }

func (o *Outcome) take(result *judge.Result) {
	counts := result.Violations.ByName()
	o.Broken = slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(name string) bool { return counts[name] == 0 })
	o.Failed, o.Findings = slices.Sorted(slices.Values(result.GuardsFailed)), result.Findings
	o.Skipped = slices.DeleteFunc(slices.Clone(result.NotRun), func(what string) bool { return strings.HasPrefix(what, "guard ") })
	o.Used, o.PlanHours, o.ReboundPct = result.AllowanceUsed, result.PlanHours, result.WorstFeederReboundPct
	for _, e := range result.Events {
		if e.Emergency || e.Firm == nil && e.Status != string(schema.Refused) {
			continue
		}
		o.Cuts, o.AskedKW, o.AdmittedKW = o.Cuts+1, o.AskedKW+e.Asked, o.AdmittedKW+e.Admitted
		if e.Firm != nil {
			o.KeptKW += min(e.Admitted, *e.Firm)
		}
		if e.DeliveredPct != nil && (o.DeliveredPct == nil || *e.DeliveredPct < *o.DeliveredPct) {
			o.DeliveredPct = e.DeliveredPct
		}
	}
	o.AskedKW, o.AdmittedKW, o.KeptKW = mean(o.AskedKW, o.Cuts), mean(o.AdmittedKW, o.Cuts), mean(o.KeptKW, o.Cuts)
}

// mean divides to three decimals. The mean of nothing is zero.
func mean(sum float64, count int) float64 { return math.Round(1000*sum/float64(max(count, 1))) / 1000 }

// String gives the night in one line.
func (o Outcome) String() string {
	line := fmt.Sprintf("%d %-5s", o.Seed, o.Mood)
	if o.Unfinished != "" {
		return line + " UNFINISHED " + o.Unfinished
	}
	pct := func(figure *float64) string {
		if figure == nil {
			return "   -"
		}
		return fmt.Sprintf("%3.0f%%", *figure)
	}
	line += fmt.Sprintf("  asked %.2f  admitted %.2f  kept %.2f  delivered %s  peak %s ", o.AskedKW, o.AdmittedKW, o.KeptKW, pct(o.DeliveredPct), pct(o.ReboundPct))
	if o.Clean() {
		line += " clean"
	}
	for _, promise := range o.Broken {
		line += " BROKEN:" + promise
	}
	for _, guard := range o.Failed {
		line += " " + guard
	}
	return line
}

// Summary sums up some nights. Its kW a home are means over those that had a cut.
type Summary struct {
	Nights     int     `json:"nights"`
	Unfinished int     `json:"unfinished"`
	Broken     int     `json:"broken"`
	Clean      int     `json:"clean"`
	AdmittedKW float64 `json:"admitted_kw"`
	KeptKW     float64 `json:"kept_kw"`
	PlanHours  float64 `json:"plan_hours"`
	// Failed counts the nights that broke each promise, or failed each guard.
	Failed map[string]int `json:"failed"`
}

// Summarise sums up some nights.
func Summarise(nights []Outcome) Summary {
	s, cutting := Summary{Nights: len(nights), Failed: map[string]int{}}, 0
	for _, o := range nights {
		switch {
		case o.Unfinished != "":
			s.Unfinished++
		case len(o.Broken) > 0:
			s.Broken++
		case o.Clean():
			s.Clean++
		}
		for _, name := range slices.Concat(o.Broken, o.Failed) {
			s.Failed[name]++
		}
		cutting += min(o.Cuts, 1)
		s.AdmittedKW, s.KeptKW, s.PlanHours = s.AdmittedKW+o.AdmittedKW, s.KeptKW+o.KeptKW, s.PlanHours+o.PlanHours
	}
	s.AdmittedKW, s.KeptKW, s.PlanHours = mean(s.AdmittedKW, cutting), mean(s.KeptKW, cutting), mean(s.PlanHours, s.Nights-s.Unfinished)
	return s
}
