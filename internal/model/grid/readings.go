package grid

import (
	"slices"
	"sort"

	"northmere.example/rebound/protocol"
)

// MeterReading is a transformer's mean load over the interval that ended at End.
type MeterReading struct {
	Transformer string           `wire:"1"`
	End         protocol.Instant `wire:"2"`
	Interval    protocol.Millis  `wire:"3"`
	Load        protocol.Watts   `wire:"4"`
}

// Temperature is the outdoor temperature at one moment.
type Temperature struct {
	At      protocol.Minute `wire:"1"`
	Outdoor protocol.CentiC `wire:"2"`
}

// Weather is one zone's outdoor temperature, in time order: observed for the past, forecast for the future.
type Weather struct {
	Zone   string        `wire:"1"`
	Points []Temperature `wire:"2,columns,delta"`
}

// WeatherKept is how much past weather stays, for learning from history.
const WeatherKept = 31 * protocol.Horizon

// With returns the weather with its points replaced from the first given to the last, and without earlier ones that are too old to keep.
// Those are old both by now and by the points given, so a clock that is ahead erases nothing.
func (w Weather) With(points []Temperature, now protocol.Minute) Weather {
	if len(points) == 0 {
		return w
	}
	search := func(m protocol.Minute) int {
		return sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At >= m })
	}
	from, until := search(points[0].At), search(points[len(points)-1].At+1)
	oldest := min(now, points[len(points)-1].At) - WeatherKept
	w.Points = slices.Concat(w.Points[min(search(oldest), from):from], points, w.Points[max(from, until):])
	return w
}

// At returns the temperature in minute m, interpolated, and held level beyond
// the first and last points. It reports false if there are no points.
func (w Weather) At(m protocol.Minute) (protocol.CentiC, bool) {
	if len(w.Points) == 0 {
		return 0, false
	}
	i := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At > m })
	if i == 0 || i == len(w.Points) {
		return w.Points[max(i-1, 0)].Outdoor, true
	}
	a, b := w.Points[i-1], w.Points[i]
	return a.Outdoor + protocol.CentiC(int64(b.Outdoor-a.Outdoor)*int64(m-a.At)/int64(b.At-a.At)), true
}

// Covers reports whether the points reach from one minute to another, but for the step of a coarse forecast at either end.
func (w Weather) Covers(from, until protocol.Minute) bool {
	const step = 3 * 60
	return len(w.Points) > 0 && w.Points[0].At <= from+step && w.Points[len(w.Points)-1].At >= until-step
}

// Missing marks an interval of a history that has no reading.
const Missing = -1 << 31

// Histories makes transformers' histories as they are needed, since all at once might not fit in memory.
type Histories struct {
	Transformers []string
	// Of may be called from several goroutines.
	Of func(transformer string) History
	// Cost returns how many values Of has to make.
	Cost func(transformer string) int
}

// HistoriesOf wraps histories that are made already.
func HistoriesOf(made []History) Histories {
	var all Histories
	byID := make(map[string]History, len(made))
	for _, h := range made {
		all.Transformers, byID[h.Transformer] = append(all.Transformers, h.Transformer), h
	}
	all.Of = func(transformer string) History { return byID[transformer] }
	all.Cost = func(string) int { return 0 }
	return all
}

// Make returns the histories of some transformers.
func (h Histories) Make(transformers []string) (made []History) {
	for _, id := range transformers {
		made = append(made, h.Of(id))
	}
	return made
}

// History is the past of one transformer and its devices, in equal intervals
// from Start. Any series may be empty, and any value Missing.
type History struct {
	Transformer string           `wire:"1"`
	Start       protocol.Minute  `wire:"2"`
	Interval    protocol.Minute  `wire:"3"`
	Load        []protocol.Watts `wire:"4"` // the meter's mean
	Devices     []DeviceHistory  `wire:"5"`
	// Readings counts the meter's readings that end in each interval. It is empty if each load is one.
	Readings []int32 `wire:"230"`
	// Overtaken says that a request which was sent later has already given some of this meter's history.
	Overtaken bool `wire:"400"`
}

// ReadingsIn counts the meter's readings that one of the loads stands for.
func (h *History) ReadingsIn(i int) int {
	switch {
	case h.Load[i] == Missing:
		return 0
	case i < len(h.Readings):
		return int(h.Readings[i])
	}
	return 1
}

// DeviceHistory is one device's means over the intervals of a History.
type DeviceHistory struct {
	Device string            `wire:"1"`
	Power  []protocol.Watts  `wire:"2"`
	Indoor []protocol.CentiC `wire:"3"`
}
