package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// An event is checked against billing meters with a baseline that takes nothing from the devices or their models: the same
// hours of other days, corrected for the temperature, and for how the hours before the event differed from theirs.

const (
	// checksKept is how many events' checks a section keeps: more than a winter's.
	checksKept = 120
	// checkedFor is how long after its start an event's check is made again as readings come. Later, too few of the days before it are kept.
	checkedFor = 7 * protocol.Horizon
	// fewestOtherDays must have been read in each hour of the cut, for the baseline and its error.
	fewestOtherDays = 4
	// referenceHours before an event show how its day differs from the others.
	referenceHours = 6
)

// Cut is an event, as the billing meters are asked about it.
type Cut struct {
	Event protocol.EventID
	// Generation tells it from one that had its id before a restore.
	Generation uint32
	grid.Span
	// Only lists the transformers in its scope, or is nil for all.
	Only []string
}

// Hours returns the whole hours that are compared. A report begins with its cut, so a part of an hour at the start is left out if another follows.
func (c Cut) Hours() grid.Span {
	hours := grid.Span{From: (c.From + 59) / 60 * 60, Until: (c.Until + 59) / 60 * 60}
	hours.From = min(hours.From, hours.Until-60)
	return hours
}

// HouseCheck is what one section's billing meters show of a cut.
type HouseCheck struct {
	Event      protocol.EventID `wire:"1"`
	Generation uint32           `wire:"2"`
	// Read counts the enrolled homes behind the transformers that have been read in all its hours, and Homes all those in scope.
	Homes int32 `wire:"3"`
	Read  int32 `wire:"4"`
	// These have the watts of those transformers in each of its hours. They are empty if too few other days are known.
	Baseline []float32 `wire:"5"`
	Metered  []float32 `wire:"6"`
	// Misses has what the same method finds on each of the days around it, when there was nothing to find. They are scaled so that their
	// squares add up to the variance of the mean reduction. Sections' misses add up day by day, which keeps the errors that they share.
	Misses []float32 `wire:"7"`
	// Transformers has those in scope, in order. The section keeps them as its roster of this number, from one.
	Transformers []string `wire:"-" json:",omitempty"`
	roster       int32    `wire:"1360,since6"`
}

// HouseCheck returns what a feeder's billing meters have shown of an event, or false if they have not been read for it.
func (m *Models) HouseCheck(feeder string, event protocol.EventID, generation uint32) (HouseCheck, bool) {
	if s := m.section(feeder); s != nil {
		if i := slices.IndexFunc(s.checks, func(c HouseCheck) bool { return c.Event == event && c.Generation == generation }); i >= 0 {
			check := s.checks[i]
			check.Transformers = s.streetsOf(&check)
			return check, true
		}
	}
	return HouseCheck{}, false
}

// CheckCuts works out what a feeder's billing meters now show of its recent cuts. No day is compared with in the hours of the events given.
func (m *Models) CheckCuts(now protocol.Minute, feeder string, cuts []Cut, events []Span) {
	s := m.section(feeder)
	cuts = slices.DeleteFunc(slices.Clone(cuts), func(c Cut) bool { return now < c.Hours().Until || now-c.From > grid.HouseDays*protocol.Horizon })
	if s == nil || len(cuts) == 0 {
		return
	}
	events = slices.DeleteFunc(slices.Clone(events), func(e Span) bool { return e.Feeder != feeder })
	billed := map[string]billedStreet{}
	for _, cut := range cuts {
		if old, made := m.HouseCheck(feeder, cut.Event, cut.Generation); made && len(old.Baseline) > 0 && now-cut.From > checkedFor {
			continue
		}
		var streets []billedStreet
		ids := s.toCheck(cut)
		for _, id := range ids {
			if t := m.transformers[id]; t != nil {
				if billed[id].transformer == nil {
					billed[id] = t.billed()
				}
				streets = append(streets, billed[id])
			}
		}
		if check := checkCut(cut, streets, now-now%60+60-intake.HouseHours*60, events); check.Read > 0 {
			check.Transformers = ids
			s.keepCheck(check)
		}
	}
}

func (t *transformer) billed() billedStreet {
	street := billedStreet{transformer: t}
	if t.billing != nil {
		sum := t.billing.sums.Sum(t.homes + t.otherHomes)
		street.from, street.load = t.billing.sums.Start(), series{sum.Value, sum.Known}
		street.load.dropPowerCuts()
	}
	return street
}

// billedStreet is a transformer's load by its billing meters, in the hours from a minute on.
type billedStreet struct {
	*transformer
	from protocol.Minute
	load series
}

func (b billedStreet) at(start protocol.Minute) (float32, bool) {
	return b.load.at(int(start-b.from) / 60)
}

// billedDays is the sum of some streets, and their mean temperature, in the hours that no event disturbed.
type billedDays struct {
	load    series
	outdoor []float32
}

func checkCut(cut Cut, streets []billedStreet, from protocol.Minute, events []Span) HouseCheck {
	check, hours := HouseCheck{Event: cut.Event, Generation: cut.Generation}, cut.Hours()
	var during []int
	for start := hours.From; start < hours.Until && hours.From >= from; start += 60 {
		during = append(during, int(start-from)/60)
	}
	quiet := make([]bool, intake.HouseHours)
	for i := range quiet {
		start := from + protocol.Minute(60*i)
		quiet[i] = !slices.Contains(during, i) && !slices.ContainsFunc(events, func(e Span) bool { return e.From < start+60 && start < e.Until })
	}
	days, metered := billedDays{newSeries(len(quiet)), make([]float32, len(quiet))}, make([]float32, len(during))
	present, arrived := make([]int32, len(quiet)), int32(0)
	var zones []*zone
	outdoors := map[*zone]int32{}
	for _, street := range streets {
		check.Homes += street.homes
		if during == nil || slices.ContainsFunc(during, func(i int) bool { _, known := street.at(from + protocol.Minute(60*i)); return !known }) {
			continue
		}
		// An hour that a street lacks is filled in with its mean at that time of day, so that each has the same streets.
		var usual [hoursPerDay]mean
		for i := range quiet {
			if load, known := street.at(from + protocol.Minute(60*i)); known && quiet[i] {
				usual[i%hoursPerDay].add(load, unlimited)
			}
		}
		if arrived += street.homes; slices.ContainsFunc(during, func(i int) bool { return usual[i%hoursPerDay].count < fewestOtherDays }) {
			continue
		}
		if !slices.Contains(zones, street.zone) {
			zones = append(zones, street.zone)
		}
		check.Read, outdoors[street.zone] = check.Read+street.homes, outdoors[street.zone]+street.homes
		for i := range quiet {
			load, known := street.at(from + protocol.Minute(60*i))
			if known {
				present[i] += street.homes
			} else {
				load = usual[i%hoursPerDay].value
			}
			days.load.value[i] += load
		}
	}
	if check.Read == 0 {
		check.Read = arrived
		return check
	}
	for i := range quiet {
		days.load.known[i] = quiet[i] && 10*present[i] >= 9*check.Read
		for _, z := range zones {
			days.outdoor[i] += z.forecastAt(from+protocol.Minute(60*i+30)) * float32(outdoors[z]) / float32(check.Read)
		}
	}
	for n, i := range during {
		metered[n] = days.load.value[i]
	}
	if check.Baseline, check.Misses = days.baseline(during); check.Baseline != nil {
		check.Metered = metered
	}
	return check
}

// baseline returns the load that some hours would have had with no event, and its misses, or nothing if too few days are known.
func (d billedDays) baseline(during []int) (baseline, misses []float32) {
	var before []int
	for i := during[0] - 1; i >= max(during[0]-hoursPerDay, 0) && len(before) < referenceHours; i-- {
		if d.load.known[i] {
			before = append(before, i)
		}
	}
	misses = make([]float32, 2*grid.HouseDays+1)
	var tried float32
	for day := -grid.HouseDays; day <= grid.HouseDays; day++ {
		if slices.ContainsFunc(during, func(i int) bool { _, known := d.load.at(i + day*hoursPerDay); return !known }) {
			continue
		}
		foreseen, _ := d.foresee(during, before, day*hoursPerDay)
		for n, i := range during {
			misses[day+grid.HouseDays] += (foreseen[n] - d.load.value[i+day*hoursPerDay]) / float32(len(during))
		}
		tried++
	}
	if tried < fewestOtherDays {
		return nil, nil
	}
	for day := range misses {
		misses[day] /= sqrt(tried - 2) // as Student's t is wider than the normal
	}
	// No other day can show what goes wrong in weather that only the event had.
	baseline, misses[grid.HouseDays] = d.foresee(during, before, 0)
	return baseline, misses
}

// foresee returns the loads of some hours, moved by shift, from all the others. doubt is the error of carrying the fit to their temperature.
func (d billedDays) foresee(during, before []int, shift int) (loads []float32, doubt float32) {
	// Heat pumps lose efficiency in the cold, so a straight line is out by about this share of the way that it is carried. A temperature is out by the other.
	const bend, degrees = 0.15, 0.5
	var p profile
	for i := range d.load.hours {
		if !slices.Contains(during, i-shift) && !slices.Contains(before, i-shift) {
			p.add(i%hoursPerDay, d.outdoor[i], d.load.value[i], 1, unlimited)
		}
	}
	slope := p.pooled().slope(0, 1)
	colder := func(i int) float32 { return slope * (d.outdoor[i] - p[i%hoursPerDay].outdoor) }
	var departure, carriedBefore, carried mean
	for _, i := range before {
		if load, known := d.load.at(i + shift); known && p[i%hoursPerDay].weight > 0 {
			departure.add(load-p[i%hoursPerDay].value-colder(i+shift), unlimited)
			carriedBefore.add(colder(i+shift), unlimited)
		}
	}
	for _, i := range during {
		loads = append(loads, p[i%hoursPerDay].value+colder(i+shift)+departure.value)
		carried.add(colder(i+shift), unlimited)
	}
	far := bend * (carried.value - carriedBefore.value)
	return loads, sqrt(far*far + degrees*degrees*slope*slope)
}
