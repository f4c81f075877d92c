package estimate

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// A run begins this long before its call, and ends this long after its cut, when homes should have caught up.
	runsBefore = 50 * time.Minute
	runsAfter  = 10 * time.Hour
	// longestGap is the most that two temperatures may be apart, for the hours between to be played.
	longestGap protocol.Minute = 6 * 60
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
	if len(f.Dates) == 0 {
		points := f.feeders[0].weather.Points
		first, last := points[0].At.Start().Time().In(f.Zone), points[len(points)-1].At.Start().Time()
		for date := first; date.Before(last); date = date.AddDate(0, 0, 1) {
			if d, covered := f.dayOn(date, weathers); covered {
				days = append(days, d)
			}
		}
	}
	slices.SortStableFunc(days, func(a, b day) int { return cmp.Compare(a.outdoorC, b.outdoorC) })
	switch {
	case len(days) == 0:
		return nil, faultf("the weather covers no day from the call until %g hours after the cut; give a temperature at least every %d hours", runsAfter.Hours(), longestGap/60)
	case len(f.Dates) > 0:
		return days, nil
	case days[0].outdoorC > mildC:
		return nil, faultf("the coldest cut in the weather is at %.0f °C, and only heating is cut; give a winter, or --unit weather.temp_c=F if the file is in °F", days[0].outdoorC)
	}
	f.assume(Events, "The days are the coldest in the hours of the cut, of %d in the weather (--days, --date).", len(days))
	return days[:min(len(days), f.Days)], nil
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
		if !covers(zone.Weather, minuteOf(d.start.Add(-f.Notice)), minuteOf(d.start.Add(f.Length+runsAfter))) {
			return d, false
		}
		d.outdoorC += meanC(zone.Weather, minuteOf(d.start), minuteOf(d.start.Add(f.Length))) * float64(zone.homes) / float64(len(f.homes))
	}
	return d, true
}

// pointsAround returns a zone's points from the last one at or before from, to the first at or after until.
func pointsAround(w *grid.Weather, from, until protocol.Minute) []grid.Temperature {
	first := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At > from })
	last := sort.Search(len(w.Points), func(i int) bool { return w.Points[i].At >= until })
	return w.Points[max(first-1, 0):min(last+1, len(w.Points))]
}

// covers allows an hour at each end, since an hourly file may name each hour by its start or its end.
func covers(w *grid.Weather, from, until protocol.Minute) bool {
	points := pointsAround(w, from, until)
	for i := 1; i < len(points); i++ {
		if points[i].At-points[i-1].At > longestGap {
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
