package estimate

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/verify/sim/world"
)

const (
	weekHours = len(world.Week{}.Load)
	// A series is fitted if it has so many hours of the week.
	leastHours = 48
	// Each pass lives the week and corrects the houses by how far that was out.
	fitPasses = 3
)

// fitting corrects the houses until a week that they live in the simulator is like one that was read.
type fitting struct {
	*fleet
	played    []*transformer
	readings  []*readings // by transformer
	start     hour        // of the week
	hourOfDay [weekHours]int
	gauge     *gauge
}

// fit also decides which transformers have a meter.
func (f *fleet) fit(ctx context.Context, files *Files, played []*transformer, progress Progress) error {
	x := &fitting{fleet: f, played: played, readings: make([]*readings, len(played))}
	x.gauge = &gauge{doing: "Fitting the homes to their history", progress: progress, total: float64(len(played) * (buildPasses + 2*fitPasses))}
	inParallel(len(played), func(i int) { x.readings[i] = readingsOf(played[i], files) })
	x.placeMeters()
	if len(files.History.Transformers)+len(files.Houses) == 0 {
		f.assumeHouses()
		f.assume(Homes, "Other load is about 0.9 kW a home, and highest at 18:30. Meter history would replace this guess, and that of the heat loss.")
		return nil
	}
	if err := x.chooseWeek(); err != nil {
		return err
	}
	for i := range x.hourOfDay {
		x.hourOfDay[i] = x.timeOf(x.start + hour(i)).Hour()
	}
	x.fitSensors()
	x.fitBatteries()
	x.fitCars()
	if x.fitHeaters(ctx); f.measured < enoughMeasured {
		f.assumeHouses()
	}
	x.fitMeters(ctx)
	return ctx.Err()
}

// hasHouseMeters takes a utility that gave no readings at all to have billing meters. Otherwise it has what it gave.
func (f *fleet) hasHouseMeters() bool {
	return len(f.files.Houses) > 0 || len(f.files.History.Transformers) == 0
}

func (x *fitting) placeMeters() {
	metered := 0
	for _, t := range x.played {
		t.metered = t.metered || x.AllMetered
		if t.metered {
			metered++
		}
	}
	houseMeters := "The dispatcher gets no billing meters (--house-meters)"
	if x.hasHouseMeters() {
		houseMeters = "The dispatcher gets every home's billing meter by the hour, a day late"
	}
	switch metered {
	case len(x.played):
		x.assume(Grid, "Every transformer has a meter that is read each minute.")
	case 0:
		x.assume(Grid, "No transformer has a meter (--all-metered). %s.", houseMeters)
	default:
		x.assume(Grid, "The %d played transformers that have a meter history are read each minute (--all-metered). %s.", metered, houseMeters)
	}
}

// chooseWeek takes the coldest of the weeks that have nearly as many readings as any, since the days to be played are cold.
func (x *fitting) chooseWeek() error {
	read := map[hour]int{}
	for _, r := range x.readings {
		for _, s := range append(slices.Collect(maps.Values(r.devices)), r.meter) {
			for i, watts := range s.watts {
				if !math.IsNaN(float64(watts)) {
					read[s.start+hour(i)]++
				}
			}
		}
	}
	if len(read) == 0 {
		return faultf("the history has no readings of these transformers or their homes; check its ids against the fleet's")
	}
	type week struct {
		start    hour
		readings int
		outdoorC float64
	}
	var weeks []week
	hours, zones, most := slices.Sorted(maps.Keys(read)), x.homesByWeather(), 0
	for _, start := range hours {
		w := week{start: start}
		for h := start; h < start+hour(weekHours); h++ {
			if read[h] > 0 && allCover(zones, x.timeOf(h), x.timeOf(h+1), longestGap) {
				w.readings += read[h]
			}
		}
		w.outdoorC = meanC(zones[0].Weather, start.minute(), (start + hour(weekHours)).minute())
		weeks, most = append(weeks, w), max(most, w.readings)
	}
	if most == 0 {
		return faultf("the history runs from %s to %s, and the weather has none of those days; give the weather of both the history and the winter",
			x.dateOf(hours[0]), x.dateOf(hours[len(hours)-1]))
	}
	weeks = slices.DeleteFunc(weeks, func(w week) bool { return 10*w.readings < 9*most })
	chosen := slices.MinFunc(weeks, func(a, b week) int { return cmp.Compare(a.outdoorC, b.outdoorC) })
	if chosen.outdoorC > mildC {
		return faultf("the coldest week of the history is at %.0f °C, which shows nothing of heating; give a winter's, or none", chosen.outdoorC)
	}
	x.start = chosen.start
	x.forgetHoursWithoutWeather(zones)
	x.assume(Homes, "Homes are fitted to the week from %s, which averaged %.0f °C.", x.dateOf(x.start), chosen.outdoorC)
	return nil
}

func (x *fitting) forgetHoursWithoutWeather(zones []zoneHomes) {
	for h := x.start; h < x.start+hour(weekHours); h++ {
		if allCover(zones, x.timeOf(h), x.timeOf(h+1), longestGap) {
			continue
		}
		for _, r := range x.readings {
			for _, s := range append(slices.Collect(maps.Values(r.devices)), r.meter) {
				if h >= s.start && h < s.end() {
					s.watts[h-s.start] = float32(missing)
				}
			}
		}
	}
}

func (x *fitting) timeOf(h hour) time.Time { return h.minute().Start().Time().In(x.Zone) }

// dark reports whether an hour of the week is one in which no sun has warmed a house for some time.
func (x *fitting) dark(i int) bool { return x.hourOfDay[i] >= 19 || x.hourOfDay[i] < 8 }

// The simulator's past days have this share of a clear day's sun, on average.
const pastSunX = 0.75

// sunIn returns the mean kW on a square metre in an hour of a past day.
func (x *fitting) sunIn(hourOfDay int) float64 {
	return pastSunX * x.model.Weather.SunByHour.At(float64(hourOfDay)+0.5)
}

func (x *fitting) dateOf(h hour) string { return x.timeOf(h).Format("2 January 2006") }

// live has the homes that only picks live the week. It gives each transformer's to visit, from several goroutines.
func (x *fitting) live(ctx context.Context, only func(*home) bool, visit func(t int, homes []*home, weeks []world.Week)) {
	var parts []part
	for _, t := range x.played {
		if n := len(parts); n == 0 || parts[n-1].transformers[0].feeder.weather != t.feeder.weather {
			parts = append(parts, part{})
		}
		parts[len(parts)-1].transformers = append(parts[len(parts)-1].transformers, t)
	}
	end := x.timeOf(x.start + hour(weekHours))
	w := (&builder{model: x.scenario(end, end.Add(time.Minute)), only: only}).lay(x.fleet, parts)
	inParallel(len(x.played), func(t int) {
		if ctx.Err() == nil {
			visit(t, slices.DeleteFunc(slices.Clone(x.played[t].homes), func(h *home) bool { return !only(h) }), w.Weeks(t))
			x.gauge.add(1)
		}
	})
}
