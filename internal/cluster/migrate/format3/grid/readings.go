package grid

import (
	"slices"
	"sort"

	"northmere.example/rebound/protocol"
)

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
