package intake

import (
	"slices"
	"sort"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// What can be wrong with a zone's weather. Their figures are in °C, unless the sentence says otherwise.
const (
	WeatherMissing Reason = iota + 40
	WeatherStale
	WeatherFahrenheit
	WeatherRevised
	WeatherUnlikeHouses
	WeatherUnknownZone
	WeatherImpossible
)

var weatherReasons = map[Reason]wording{
	WeatherMissing:      {"missing", "No weather has been sent for this zone, so only its houses show how cold it is. Check the zone's spelling in the feed."},
	WeatherStale:        {"stale", "Its forecast reaches only %.0[1]f hours ahead, and its last temperature stands in for the rest."},
	WeatherFahrenheit:   {"fahrenheit", "It gives %.0[1]f where about %.0[2]f °C is expected, which is the same in Fahrenheit. Send Celsius."},
	WeatherRevised:      {"sudden_change", "Its forecast has changed to %.0[1]f °C from %.0[2]f °C, and the houses have yet to bear that out."},
	WeatherUnlikeHouses: {"unlike_houses", "It gives %.0[1]f °C, and the houses heat as at %.0[2]f °C. It may be another zone's."},
	WeatherUnknownZone:  {"unknown_zone", "No transformer is in this zone. Its weather is kept while there is room, in case one is enrolled there. Check the spelling, and the capitals."},
	WeatherImpossible:   {"impossible", "It gives %.0[1]f °C, which no weather does, so none of the zone's points is used. If that is Fahrenheit, send Celsius."},
}

const (
	// heldHours is how much of the last forecast that was believed is kept, and watchedHours how much of a new one is compared with it.
	heldHours, watchedHours = 38, 12
	// heldBack is how much of that is past. Lessons and hourly means look back.
	heldBack protocol.Minute = 2 * 60
	// Forecasts are seldom revised by this many degrees, and houses seldom feel this many from a sound one.
	suddenDegrees, unlikeDegrees = 3, 9
	// shortestReach is the least that a forecast must cover: a cut, and the start of its recovery.
	shortestReach protocol.Minute = 3 * 60
	// A point that is longestGap after the last is a mistyped date, and forecasts nothing.
	longestGap protocol.Minute = 14 * 24 * 60
)

var weatherPatience = Patience{SetAsideAfter: 30, Probation: 30}

// Coldest and Hottest bound the weather, in °C.
const Coldest, Hottest = -70, 60

func degrees(c protocol.CentiC) float32 { return min(max(float32(c)/100, Coldest), Hottest) }

func inFahrenheit(given, celsius float32) bool {
	const apart, within = 12, 5 // near -40 the two scales agree
	return abs(given-celsius) > apart && abs(given-(1.8*celsius+32)) < within
}

// CheckForecast compares points that a feed sends with those that they would replace. With a finding, they must not be used.
func CheckForecast(known grid.Weather, points []grid.Temperature) (f Finding) {
	var compared, alike int
	for _, p := range points {
		if n := len(known.Points); n > 0 && p.At >= known.Points[0].At && p.At <= known.Points[n-1].At {
			before, _ := known.At(p.At)
			if compared++; inFahrenheit(degrees(p.Outdoor), degrees(before)) {
				alike, f = alike+1, Finding{WeatherFahrenheit, degrees(p.Outdoor), degrees(before)}
			}
		}
	}
	if 4*alike <= 3*compared {
		return Finding{}
	}
	return f
}

// Houses is what a zone's houses show of the weather.
type Houses struct {
	// Heard says that enough of them have been surveyed to be a witness.
	Heard bool
	// Colder is how many degrees colder than Weather.At they find it.
	Colder float32
}

// Weather checks one zone's forecast against the one before it, and against the houses.
// When the two forecasts differ by much, it holds to the earlier until the houses decide between them.
type Weather struct {
	Source `wire:"1"`
	// held is the last forecast that was believed, for each hour from start. It is empty before the first.
	start protocol.Minute   `wire:"2"`
	held  []protocol.CentiC `wire:"3,delta"`
	// disputed says that the feed now differs from held, and refuted that the houses are against it.
	disputed bool `wire:"4"`
	refuted  bool `wire:"5"`
	// untested says that the two differ only in hours to come, so that the houses cannot have decided.
	untested bool `wire:"-"`
}

// At returns the temperature to use for minute m, or false if there is none.
func (w *Weather) At(feed *grid.Weather, m protocol.Minute) (float32, bool) {
	if w.disputed && m >= w.start {
		return w.heldAt(m), true
	}
	given, known := feed.At(m)
	return degrees(given), known
}

// Doubt returns how many degrees colder than At it may be in minute m, beyond a sound forecast's error.
func (w *Weather) Doubt(feed *grid.Weather, m protocol.Minute) float32 {
	const unsure = 2
	switch {
	case w.Trust == Trusted || w.Finding.Reason == WeatherMissing: // the houses stand in for it
		return 0
	case w.disputed && !w.refuted:
		given, _ := feed.At(m)
		return max(w.heldAt(m)-degrees(given), unsure)
	case w.Finding.Reason == WeatherStale:
		// Its last temperature stands in for all later ones, but the night may be as cold as the last.
		last := feed.Points[len(feed.Points)-1]
		if m <= last.At {
			return 0
		}
		dayBefore, _ := feed.At(last.At - protocol.Horizon + (m-last.At)%protocol.Horizon)
		return max(degrees(last.Outdoor)-degrees(dayBefore), 0)
	}
	return unsure
}

// Colder returns the part of Doubt that a revision gives, which the houses have yet to bear out.
func (w *Weather) Colder(feed *grid.Weather, m protocol.Minute) float32 {
	if w.Trust == Trusted || w.Finding.Reason == WeatherMissing || !w.disputed || w.refuted {
		return 0
	}
	given, _ := feed.At(m)
	return max(w.heldAt(m)-degrees(given), 0)
}

// Warmer returns how many degrees warmer than At it will be in minute m, if a revision that nothing speaks against is right.
func (w *Weather) Warmer(feed *grid.Weather, m protocol.Minute) float32 {
	if !w.disputed || !w.untested {
		return 0
	}
	given, _ := feed.At(m)
	return max(degrees(given)-w.heldAt(m), 0)
}

// heldAt repeats the last day beyond its end.
func (w *Weather) heldAt(m protocol.Minute) float32 {
	at := func(hour int) float32 {
		for hour >= len(w.held) {
			hour -= hoursPerDay
		}
		return degrees(w.held[hour])
	}
	m = max(m-w.start, 0)
	hour := int(m / 60)
	return at(hour) + (at(hour+1)-at(hour))*float32(m%60)/60
}

// Check judges the feed as it stands. It returns by how many degrees At has risen for the present, where the houses already knew better.
func (w *Weather) Check(now protocol.Minute, feed *grid.Weather, houses Houses) (rise float32) {
	if len(feed.Points) == 0 {
		w.Suspect(now, Finding{Reason: WeatherMissing})
		return 0
	}
	present, _ := feed.At(now)
	given := degrees(present)
	var f Finding
	if len(w.held) == heldHours && houses.Heard && now-w.start < watchedHours*60 {
		const rounding = 1 // held has only whole hours
		if f = w.dispute(now, feed, houses); !w.disputed && abs(given-w.heldAt(now)) > rounding && now-w.start < heldBack+2*60 {
			rise = given - w.heldAt(now)
		}
	} else if w.disputed = false; w.Finding.Reason == WeatherMissing {
		w.Source = Source{}
	}
	w.hold(now, feed)

	felt, reach := given-houses.Colder-rise, reachOf(feed, now)
	switch {
	case w.disputed && w.refuted:
		w.Judge(now, f, weatherPatience)
	case w.disputed:
		w.Suspect(now, f)
	case houses.Heard && abs(given-felt) > unlikeDegrees:
		w.Judge(now, unlike(given, felt), weatherPatience)
	case reach < shortestReach:
		w.Suspect(now, Finding{Reason: WeatherStale, Seen: float32(max(reach, 0)) / 60})
	case w.Finding.Reason == WeatherStale:
		w.Source = Source{}
	default:
		w.Judge(now, Finding{}, weatherPatience)
	}
	return rise
}

func unlike(given, felt float32) Finding {
	if inFahrenheit(given, felt) {
		return Finding{WeatherFahrenheit, given, felt}
	}
	return Finding{WeatherUnlikeHouses, given, felt}
}

// reachOf returns how far ahead a feed forecasts.
func reachOf(feed *grid.Weather, now protocol.Minute) protocol.Minute {
	last := now
	for _, p := range feed.Points[sort.Search(len(feed.Points), func(i int) bool { return feed.Points[i].At > now }):] {
		if p.At-last > longestGap || last-now >= shortestReach {
			break
		}
		last = p.At
	}
	return last - now
}

// dispute compares the feed with the forecast that is held.
func (w *Weather) dispute(now protocol.Minute, feed *grid.Weather, houses Houses) (f Finding) {
	at := func(m protocol.Minute) (given, held float32) {
		c, _ := feed.At(m)
		return degrees(c), w.heldAt(m)
	}
	// A forecast that had run out has nothing to say of the hours ahead.
	for hour := range protocol.Minute(watchedHours) {
		if given, held := at(now + 60*hour); abs(given-held) > max(abs(f.Seen-f.Expected), suddenDegrees) && (hour == 0 || w.Finding.Reason != WeatherStale) {
			f = Finding{WeatherRevised, given, held}
		}
	}
	given, held := at(now)
	felt, decides := held-houses.Colder, abs(given-held) > suddenDegrees/2.0
	w.disputed = f.Reason != Sound && (!decides || abs(felt-given) > abs(felt-held))
	if w.untested = !decides; w.disputed && w.Trust == Trusted {
		w.refuted = false
	} else if w.refuted = w.disputed && decides && now-w.Since >= weatherPatience.SetAsideAfter; w.refuted {
		f = unlike(given, felt)
	}
	return f
}

// hold moves the held forecast on to the present hour.
func (w *Weather) hold(now protocol.Minute, feed *grid.Weather) {
	var held [heldHours]protocol.CentiC
	start := now - now%60 - heldBack
	for hour := range held {
		m := start + protocol.Minute(60*hour)
		if held[hour], _ = feed.At(m); w.disputed {
			held[hour] = protocol.CentiC(100 * w.heldAt(m))
		}
	}
	w.start, w.held = start, append(slices.Grow(w.held[:0], heldHours), held[:]...)
}
