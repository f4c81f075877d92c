package estimate

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/verify/sim/chart"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("estimate").Funcs(template.FuncMap{
	"power": Power, "rounded": Rounded, "words": inWords,
	"whole":  Whole,
	"tenths": Tenths,
	"each":   func(kw float64, homes int) string { return english.Sprintf("%.2f", kw/float64(max(homes, 1))) },
}).Parse(chart.Template + pageSource))

// Whole writes an int, or a float64 to the nearest one.
func Whole(v any) string {
	if n, isInt := v.(int); isInt {
		v = float64(n)
	}
	return english.Sprintf("%.0f", math.Round(v.(float64))+0)
}

// Tenths writes a figure with one decimal.
func Tenths(v float64) string { return english.Sprintf("%.1f", math.Round(10*v)/10+0) }

// Rounded writes a figure to three digits, which is already more than an estimate knows.
func Rounded(v float64) string {
	unit := math.Pow(10, max(math.Floor(math.Log10(math.Abs(v)))-2, 0))
	return english.Sprintf("%.0f", math.Round(v/unit)*unit+0)
}

// Power writes kW, or MW from 10,000 kW up.
func Power(kw float64) string {
	switch {
	case math.Abs(kw) >= 100_000:
		return Rounded(kw/1000) + " MW"
	case math.Abs(kw) >= 10_000:
		return english.Sprintf("%.1f MW", kw/1000)
	}
	return Rounded(kw) + " kW"
}

// PeakDoes says what rebound does to the peak, if that is less than its firm cut suggests.
func (e *Estimate) PeakDoes() string {
	fall := e.Fleet.peakFall(e.Fleet.Ours)
	if math.Round(fall) >= math.Round(e.Fleet.Ours.Firm) {
		return ""
	}
	does := "leaves the peak as it is"
	if math.Round(fall) > 0 {
		does = "lowers the peak by only " + Power(fall)
	} else if math.Round(fall) < 0 {
		does = "raises the peak by " + Power(-fall)
	}
	return english.Sprintf("rebound %s, and firm kW earn the capacity price only as far as the peak falls. Recovery may take each feeder to %g%% of its peak with no event. "+
		"For a lower peak, try a lower --rebound-ceiling-pct, or a cut that covers more of the peak.", does, cmp.Or(e.CeilingPct, 100))
}

// transformersShown is the length of the page's list. The CSV has the rest.
const transformersShown = 20

// WritePage writes the estimate as one HTML file, which needs no other and no network.
func (e *Estimate) WritePage(w io.Writer) error {
	strained := slices.DeleteFunc(slices.Clone(e.Transformers), func(t Transformer) bool {
		return max(t.Plain.MinutesOver, t.Ours.MinutesOver, t.NoEvent.MinutesOver) == 0
	})
	feeders := slices.SortedStableFunc(slices.Values(e.Feeders), func(a, b Area) int { return cmp.Compare(b.Ours.Firm, a.Ours.Firm) })
	var highest float64
	for _, f := range feeders {
		highest = max(highest, f.High)
	}
	assumed := map[Topic][]string{}
	for _, a := range e.Assumptions {
		assumed[a.Topic] = append(assumed[a.Topic], a.Text)
	}
	load, cut := e.dayCharts()
	return page.Execute(w, map[string]any{
		"E": e, "Feeders": feeders, "Load": load, "Cut": cut, "Peaks": e.peakChart(), "Topics": topics, "Assumed": assumed,
		"Strained": strained[:min(len(strained), transformersShown)], "StrainedInAll": len(strained),
		"Start": clock(e.Start), "Days": e.daysInWords(),
		"Bar": func(kw float64) float64 { return math.Round(1000*kw/max(highest, 1)) / 10 },
	})
}

func (e *Estimate) daysInWords() string {
	days := slices.CompactFunc(slices.Clone(e.Days), func(a, b Case) bool { return a.Start.Equal(b.Start) })
	coldest, mildest := math.Round(days[0].OutdoorC)+0, math.Round(days[len(days)-1].OutdoorC)+0
	words := english.Sprintf("%d days at %.0f to %.0f °C", len(days), coldest, mildest)
	switch {
	case len(days) == 1:
		words = english.Sprintf("one day at %.0f °C", coldest)
	case coldest == mildest:
		words = english.Sprintf("%d days at %.0f °C", len(days), coldest)
	}
	return strings.ReplaceAll(words, "-", "−")
}

// dayCharts draws the coldest day.
func (e *Estimate) dayCharts() (load, cut chart.Chart) {
	d := &e.Days[0]
	// A quarter hour's mean is drawn at its middle.
	const skipped = quarterHour / 2
	first := minuteOf(d.Start.Add(-e.Notice-runsBefore)) + skipped
	axis := chart.Hours(first, minuteOf(d.Start.Add(e.Length+runsAfter))-skipped, e.Zone)
	axis.Shade = &chart.Span{From: float64(minuteOf(d.Start) - first), Length: e.Length.Minutes()}
	unit, perKW := "kW", 1.0
	if d.NoEvent.Peak >= 10_000 {
		unit, perKW = "MW", 0.001
	}
	drawn := func(s series) []float64 { return series(nil).plus(s.rolling(), perKW) }
	change := func(s series) []float64 { return drawn(slices.Clone(s).plus(d.noEvent, -1)) }
	load = chart.Plot("Load of all homes, in "+unit, axis,
		chart.LineOf("No event", "none", drawn(d.noEvent)), chart.LineOf("Plain programme", "plain", drawn(d.plain)), chart.LineOf("rebound", "ours", drawn(d.ours)))
	cut = chart.Plot("Change in load against no event, in "+unit, axis, chart.LineOf("Plain programme", "plain", change(d.plain)), chart.LineOf("rebound", "ours", change(d.ours)))
	return load, cut
}

// peakChart stops at twice the limit, so that one wild transformer does not flatten the rest.
func (e *Estimate) peakChart() chart.Chart {
	const mostPct = 200
	sorted := func(pct func(*Transformer) float64) (pcts []float64) {
		for i := range e.Transformers {
			pcts = append(pcts, min(pct(&e.Transformers[i]), mostPct))
		}
		slices.Sort(pcts)
		return pcts
	}
	return chart.Plot("Each transformer's worst quarter hour, as a percentage of its limit", chart.Ranks(len(e.Transformers)),
		chart.LineOf("Limit", "limit", sorted(func(*Transformer) float64 { return 100 })),
		chart.LineOf("No event", "none", sorted(func(t *Transformer) float64 { return t.NoEvent.PeakPct })),
		chart.LineOf("Plain programme", "plain", sorted(func(t *Transformer) float64 { return t.Plain.PeakPct })),
		chart.LineOf("rebound", "ours", sorted(func(t *Transformer) float64 { return t.Ours.PeakPct })))
}
