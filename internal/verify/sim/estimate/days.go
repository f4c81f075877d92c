package estimate

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// A run begins this long before its call, and ends this long after its cut, when homes should have caught up.
	runsBefore = 50 * time.Minute
	runsAfter  = 10 * time.Hour
	// longestGap is the most that two temperatures may be apart, for a cut between them to be played. The recovery depends less on each hour's.
	longestGap, longestGapAfter protocol.Minute = 6 * 60, 12 * 60
	// Above mildC there is little heating to cut, and the file is more likely a summer's, or in °F.
	mildC = 12
)

// day is one on which a cut is played.
type day struct {
	start    time.Time // of the cut
	outdoorC float64   // the mean over the cut and the homes
}

func minuteOf(t time.Time) protocol.Minute { return protocol.InstantOf(t).Minute() }

// chooseDays returns the days to play, coldest first.
func (f *fleet) chooseDays() (days []day, _ error) {
	weathers := f.homesByWeather()
	for _, date := range f.Dates {
		d, covered := f.dayOn(date, weathers)
		if !covered {
			return nil, faultf("--date: the weather does not cover %s from the call until %g hours after the cut", date.Format(time.DateOnly), runsAfter.Hours())
		}
		if !slices.Contains(days, d) {
			days = append(days, d)
		}
	}
	var uncovered []day
	if len(f.Dates) == 0 {
		points := f.feeders[0].weather.Points
		first, last := points[0].At.Start().Time().In(f.Zone), points[len(points)-1].At.Start().Time()
		for date := first; date.Before(last); date = date.AddDate(0, 0, 1) {
			if d, covered := f.dayOn(date, weathers); covered {
				days = append(days, d)
			} else if d.start.After(first) && d.start.Before(last) {
				uncovered = append(uncovered, d)
			}
		}
	}
	slices.SortStableFunc(days, colder)
	switch {
	case len(days) == 0:
		return nil, faultf("the weather covers no day from the call until %g hours after the cut; give a temperature at least every %d hours", runsAfter.Hours(), longestGap/60)
	case len(f.Dates) > 0:
		f.doubtGaps(days, nil, weathers)
		return days, nil
	case days[0].outdoorC > mildC:
		return nil, faultf("the coldest cut in the weather is at %.0f °C, and only heating is cut; give a winter, or --unit weather.temp_c=F if the file is in °F", days[0].outdoorC)
	}
	f.assume(Events, "The days are the coldest in the hours of the cut, of %d in the weather (--days, --date).", len(days))
	f.doubtDegrees(days)
	days = days[:min(len(days), f.Days)]
	f.doubtGaps(days, uncovered, weathers)
	return days, nil
}

func colder(a, b day) int { return cmp.Compare(a.outdoorC, b.outdoorC) }

// doubtDegrees tells of a winter that is too warm around its coldest day, as one in °F is under a header that says °C.
func (f *fleet) doubtDegrees(days []day) {
	const around, warmC = 15 * 24 * time.Hour, 15
	near := slices.DeleteFunc(slices.Clone(days), func(d day) bool { return d.start.Sub(days[0].start).Abs() > around })
	if middle := near[len(near)/2].outdoorC; middle > warmC {
		f.warn("Half of the days around the coldest are at %.0f °C or more. If the weather is in °F, give --unit weather.temp_c=F.", middle)
	}
}

// doubtGaps tells of the days that are played across a long gap, and of those left out that may have been colder.
func (f *fleet) doubtGaps(played, uncovered []day, zones []zoneHomes) {
	for _, d := range played {
		if !allCover(zones, d.start, d.start.Add(f.Length+runsAfter), longestGap) {
			f.warn("The weather has a gap of over %d hours after the cut of %s. The temperature is taken to change evenly across it.", longestGap/60, d.start.Format(time.DateOnly))
		}
	}
	uncovered = slices.DeleteFunc(uncovered, func(d day) bool {
		known := allCover(zones, d.start, d.start.Add(f.Length), longestGap)
		return known && len(played) == f.Days && colder(d, played[len(played)-1]) >= 0
	})
	if len(uncovered) > 0 {
		f.warn("Gaps in the weather, or its end, leave out %s that may be colder than those played, such as %s. A day needs temperatures from its call until %g hours after its cut.",
			schema.Count(len(uncovered), "day"), slices.MinFunc(uncovered, colder).start.Format(time.DateOnly), runsAfter.Hours())
	}
}

// zoneHomes counts the homes that have one zone's weather.
type zoneHomes struct {
	*grid.Weather
	homes int
}

func (f *fleet) homesByWeather() (zones []zoneHomes) {
	for _, feeder := range f.feeders {
		i := slices.IndexFunc(zones, func(z zoneHomes) bool { return z.Weather == feeder.weather })
		if i < 0 {
			i, zones = len(zones), append(zones, zoneHomes{Weather: feeder.weather})
		}
		for _, t := range feeder.transformers {
			zones[i].homes += len(t.homes)
		}
	}
	return zones
}

func (f *fleet) dayOn(date time.Time, zones []zoneHomes) (d day, covered bool) {
	d.start = time.Date(date.Year(), date.Month(), date.Day(), 0, int(f.Start.Minutes()), 0, 0, f.Zone)
	for _, zone := range zones {
		d.outdoorC += meanC(zone.Weather, minuteOf(d.start), minuteOf(d.start.Add(f.Length))) * float64(zone.homes) / float64(len(f.homes))
	}
	end := d.start.Add(f.Length)
	return d, allCover(zones, d.start.Add(-f.Notice), end, longestGap) && allCover(zones, end, end.Add(runsAfter), longestGapAfter)
}

func allCover(zones []zoneHomes, from, until time.Time, gap protocol.Minute) bool {
	return !slices.ContainsFunc(zones, func(z zoneHomes) bool { return !covers(z.Weather, minuteOf(from), minuteOf(until), gap) })
}

// pointsAround returns a zone's points from the last one at or before from, to the first at or after until.
func pointsAround(w *grid.Weather, from, until protocol.Minute) []grid.Temperature {
	first := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At > from })
	last := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At >= until })
	return w.Points[max(first-1, 0):min(last+1, len(w.Points))]
}

// covers allows an hour at each end, since an hourly file may name each hour by its start or its end.
func covers(w *grid.Weather, from, until, gap protocol.Minute) bool {
	points := pointsAround(w, from, until)
	for i := 1; i < len(points); i++ {
		if points[i].At-points[i-1].At > gap {
			return false
		}
	}
	return points[0].At <= from+60 && points[len(points)-1].At >= until-60
}

func meanC(w *grid.Weather, from, until protocol.Minute) float64 {
	var sum, count float64
	for m := from; m < until; m += 5 {
		c, _ := w.At(m)
		sum, count = sum+c.C(), count+1
	}
	return sum / count
}
