package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// Twins is how many copies of each house run with no plans. The first starts as the house does, and the rest elsewhere in their cycles.
const Twins = 5

const (
	quarter = 15 * time.Minute
	// recovery is how long homes may stay cold after a cut, and coldShare how many may be cold at any other time.
	recovery  = 6 * time.Hour
	coldShare = 0.05
)

// Minute is the truth about some homes, as means over a minute or longer.
type Minute struct {
	KW     float64 // their whole load
	TwinKW [Twins]float64
	Cold   float64 // how many were over a degree colder than their first twins
}

// Hour is the truth about one home in an hour.
type Hour struct {
	DevicesKWh, OtherKWh float64
	TankFull             bool // at some time, to within its thermostat's swing
}

func (m *Minute) add(other Minute, weight float64) {
	m.KW += weight * other.KW
	m.Cold += weight * other.Cold
	for i, kw := range other.TwinKW {
		m.TwinKW[i] += weight * kw
	}
}

// reduction is against the mean of the twins.
func (m Minute) reduction() float64 {
	kw := -m.KW
	for _, twin := range m.TwinKW {
		kw += twin / Twins
	}
	return kw
}

// load is the truth about some transformers together.
type load struct {
	start   time.Time
	minutes []Minute
	homes   float64
}

// In returns the transformers of a region.
func (h *History) In(region string) []*Transformer {
	return slices.DeleteFunc(slices.Clone(h.Transformers), func(t *Transformer) bool { return t.Region != region })
}

func (h *History) under(event schema.Event) []*Transformer {
	return slices.DeleteFunc(slices.Clone(h.Transformers), func(t *Transformer) bool { return !t.inScope(event) })
}

func (h *History) loadOf(transformers ...*Transformer) load {
	l := load{start: h.Winter.Start, minutes: make([]Minute, h.Ended.Sub(h.Winter.Start)/time.Minute)}
	for _, t := range transformers {
		l.homes += float64(len(t.Homes))
		for i := range min(len(l.minutes), len(t.Minutes)) {
			l.minutes[i].add(t.Minutes[i], 1)
		}
	}
	return l
}

func (l load) index(t time.Time) int {
	return min(max(0, int(t.Sub(l.start)/time.Minute)), len(l.minutes))
}

func (l load) mean(s Span) (mean Minute) {
	minutes := l.minutes[l.index(s.From):l.index(s.Until)]
	for _, m := range minutes {
		mean.add(m, 1/float64(len(minutes)))
	}
	return mean
}

// window is a mean from some time on.
type window struct {
	from time.Time
	Minute
}

// windows returns the means of some length that lie within a span and the run, one for each stride.
func (l load) windows(s Span, length, stride time.Duration) (windows []window) {
	for i := l.index(s.From); i+int(length/time.Minute) <= l.index(s.Until); i += int(stride / time.Minute) {
		from := l.start.Add(time.Duration(i) * time.Minute)
		windows = append(windows, window{from, l.mean(Span{from, from.Add(length)})})
	}
	return windows
}

// peaks returns the highest 15-minute mean, and the highest of any twin.
func (l load) peaks(s Span) (kw, twinKW float64) {
	for _, w := range l.windows(s, quarter, time.Minute) {
		kw, twinKW = max(kw, w.KW), max(twinKW, slices.Max(w.TwinKW[:]))
	}
	return kw, twinKW
}

// coldest returns the minute in which most homes were cold.
func (l load) coldest(s Span) (worst window) {
	for _, w := range l.windows(s, time.Minute, time.Minute) {
		if w.Cold >= worst.Cold {
			worst = w
		}
	}
	return worst
}

// minutesOver sums the time for which transformers' 15-minute means passed their limits, and gives the mean of the same for the twins.
func (h *History) minutesOver(transformers []*Transformer, s Span) (over, twinOver float64) {
	for _, t := range transformers {
		for _, w := range h.loadOf(t).windows(s, quarter, time.Minute) {
			if w.KW > t.Limit.KW() {
				over++
			}
			for _, kw := range w.TwinKW {
				if kw > t.Limit.KW() {
					twinOver += 1.0 / Twins
				}
			}
		}
	}
	return over, twinOver
}

func dayAndTime(t time.Time) string { return t.UTC().Format("Mon 15:04") }
