// Package chart draws line charts in pages that need no script.
package chart

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
)

// The plotting area, in the units of the SVG's view box.
const (
	plotWidth  = 880
	plotHeight = 220
)

// Template defines the template "chart", which draws a Chart. The page gives each line's class a colour.
const Template = `{{define "chart"}}
<div>{{range .Traces}}<span class="key {{.Class}}">━ {{.Name}}</span>{{end}}</div>
<svg viewBox="-50 -10 960 255" role="img" aria-label="{{.Title}}">
  {{with .Shade}}<rect class="shade" x="{{.From}}" width="{{.Length}}" height="220"/>{{end}}
  {{range .Y}}<line x2="880" y1="{{.At}}" y2="{{.At}}"/><text x="-8" y="{{.At}}" dy="4" text-anchor="end">{{.Label}}</text>{{end}}
  {{range .X}}<text x="{{.At}}" y="238" text-anchor="middle">{{.Label}}</text>{{end}}
  {{range .Traces}}<polyline class="{{.Class}}" points="{{.Points}}"/>{{end}}
</svg>
{{end}}`

// Line is one series of a chart.
type Line struct {
	Name, Class string
	Values      []float64
}

// LineOf returns a line with a name in the key, and a class for its colour.
func LineOf(name, class string, values []float64) Line { return Line{name, class, values} }

// Mark is a label on an axis.
type Mark struct {
	At    float64
	Label string
}

// Span is a stretch of an axis.
type Span struct{ From, Length float64 }

// Axis has evenly spaced points. Its marks, and any shaded span, are placed by point number.
type Axis struct {
	Points int
	Marks  []Mark
	Shade  *Span
}

// Hours returns an axis with a point for each minute of a run.
func Hours(start, end protocol.Minute, zone *time.Location) Axis {
	minutes := end - start
	every := protocol.Minute(5)
	if minutes > 60 {
		every = 60 * (1 + minutes/900)
	}
	a := Axis{Points: int(minutes)}
	for m := (start + every - 1) / every * every; m < end; m += every {
		a.Marks = append(a.Marks, Mark{float64(m - start), m.Start().Time().In(zone).Format("15:04")})
	}
	return a
}

// Ranks returns an axis for so many sorted values, marked by quarters.
func Ranks(count int) Axis {
	a := Axis{Points: count}
	for pct := 0; pct <= 100; pct += 25 {
		a.Marks = append(a.Marks, Mark{float64(pct*max(count-1, 1)) / 100, fmt.Sprintf("%d%%", pct)})
	}
	return a
}

// Chart is ready to draw: its marks and traces are in view-box units.
type Chart struct {
	Title  string
	X, Y   []Mark
	Shade  *Span
	Traces []Trace
}

// Trace is a line as it is drawn.
type Trace struct {
	Line
	Points string
}

// Plot lays out some lines, on a scale that includes zero.
func Plot(title string, x Axis, lines ...Line) Chart {
	low, high := 0.0, 0.01
	for _, l := range lines {
		for _, v := range l.Values {
			low, high = min(low, v), max(high, v)
		}
	}
	step := roundStep((high - low) / 5)
	low, high = math.Floor(low/step)*step, math.Ceil(high/step)*step
	across := func(point float64) float64 { return point * plotWidth / float64(max(x.Points-1, 1)) }
	down := func(v float64) float64 { return (high - v) * plotHeight / (high - low) }

	c := Chart{Title: title}
	if x.Shade != nil {
		c.Shade = &Span{across(x.Shade.From), across(x.Shade.Length)}
	}
	for _, m := range x.Marks {
		c.X = append(c.X, Mark{across(m.At), m.Label})
	}
	for n := math.Round(low / step); n <= math.Round(high/step); n++ {
		c.Y = append(c.Y, Mark{down(n * step), strconv.FormatFloat(n*step+0, 'g', 6, 64)})
	}
	for _, l := range lines {
		var points strings.Builder
		// Count down, so that thinning a long series keeps its last point, which in a ranking is the worst.
		for i := len(l.Values) - 1; i >= 0; i -= 1 + len(l.Values)/(2*plotWidth) {
			fmt.Fprintf(&points, "%.1f,%.1f ", across(float64(i)), down(l.Values[i]))
		}
		c.Traces = append(c.Traces, Trace{l, points.String()})
	}
	return c
}

// roundStep returns the first of 1, 2, 5, 10, 20 and so on that is at least step.
func roundStep(step float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}
