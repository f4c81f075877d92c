package judge

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// window is the length in minutes of every rolling mean.
const window = 15

// series has a value for each minute of a run.
type series []float64

func kilowatts(watts []protocol.Watts) series {
	s := make(series, len(watts))
	for i, w := range watts {
		s[i] = w.KW()
	}
	return s
}

func (s series) add(t series, factor float64) {
	for i := range min(len(s), len(t)) {
		s[i] += t[i] * factor
	}
}

func (s series) fill(v float64) {
	for i := range s {
		s[i] = v
	}
}

func (s series) scaled(factor float64) series {
	t := make(series, len(s))
	t.add(s, factor)
	return t
}

// between returns the part from one minute until another, as far as the run has it.
func (s series) between(from, until int) series {
	until = max(min(until, len(s)), 0)
	return s[min(max(from, 0), until):until]
}

// rolling returns the mean of each window, by its first minute. A series shorter than a window has one mean.
func (s series) rolling() series {
	n := min(window, len(s))
	means := make(series, 0, len(s))
	sum := 0.0
	for i, v := range s {
		sum += v
		if i >= n {
			sum -= s[i-n]
		}
		if i >= n-1 {
			means = append(means, sum/float64(n))
		}
	}
	return means
}

func (s series) mean() float64 {
	sum := 0.0
	for _, v := range s {
		sum += v
	}
	return sum / float64(len(s))
}

func (s series) highest() float64 {
	if len(s) == 0 {
		return math.Inf(-1)
	}
	return slices.Max(s)
}

// area sums the truth over some transformers, in kW.
type area struct {
	homes                      int
	load, twin, twinMean, cold series
}

func newArea(minutes int) *area {
	return &area{load: make(series, minutes), twin: make(series, minutes), twinMean: make(series, minutes), cold: make(series, minutes)}
}

func (a *area) addTruth(t *Truth) {
	a.homes += t.Homes
	a.load.add(kilowatts(t.Load), 1)
	for i, twin := range t.Twins {
		kw := kilowatts(twin)
		a.twinMean.add(kw, 1/float64(len(t.Twins)))
		if i == 0 {
			a.twin.add(kw, 1)
		}
	}
	for i := range min(len(a.cold), len(t.Cold)) {
		a.cold[i] += float64(t.Cold[i])
	}
}

func (a *area) addArea(b *area) {
	a.homes += b.homes
	a.load.add(b.load, 1)
	a.twin.add(b.twin, 1)
	a.twinMean.add(b.twinMean, 1)
	a.cold.add(b.cold, 1)
}

func (a *area) perHome() float64 { return 1 / float64(max(a.homes, 1)) }

// cut returns the twin's load less the true load, for each home.
func (a *area) cut() series {
	cut := a.twin.scaled(a.perHome())
	cut.add(a.load, -a.perHome())
	return cut
}
