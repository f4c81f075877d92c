package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The plotting area, in the units of the page's SVG view box.
const (
	plotWidth  = 880
	plotHeight = 220
)

type line struct {
	Name, Class string
	values      []float64
}

type mark struct {
	At    float64
	Label string
}

// axis has evenly spaced points. Its marks are placed by point number.
type axis struct {
	points int
	marks  []mark
}

// chart is ready to draw: its marks and traces are in view-box units.
type chart struct {
	Title  string
	X, Y   []mark
	Traces []trace
}

type trace struct {
	line
	Points string
}

func plot(title string, x axis, lines ...line) chart {
	low, high := 0.0, 0.01
	for _, l := range lines {
		for _, v := range l.values {
			low, high = min(low, v), max(high, v)
		}
	}
	step := roundStep((high - low) / 5)
	low, high = math.Floor(low/step)*step, math.Ceil(high/step)*step
	across := func(point float64) float64 { return point * plotWidth / float64(max(x.points-1, 1)) }
	down := func(v float64) float64 { return (high - v) * plotHeight / (high - low) }

	c := chart{Title: title}
	for _, m := range x.marks {
		c.X = append(c.X, mark{across(m.At), m.Label})
	}
	for n := math.Round(low / step); n <= math.Round(high/step); n++ {
		c.Y = append(c.Y, mark{down(n * step), strconv.FormatFloat(n*step+0, 'g', 4, 64)})
	}
	for _, l := range lines {
		var points strings.Builder
		// Count down, so that thinning a long series keeps its last point, which in a ranking is the worst.
		for i := len(l.values) - 1; i >= 0; i -= 1 + len(l.values)/(2*plotWidth) {
			fmt.Fprintf(&points, "%.1f,%.1f ", across(float64(i)), down(l.values[i]))
		}
		c.Traces = append(c.Traces, trace{l, points.String()})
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
