package forecast

import (
	"iter"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The sum of a transformer's billing meters stands in for its own meter's history, in the hours which that lacks.
// It comes too late to show what the street is doing now, so the forecast's error grows with its age.

const (
	// dailyDrift is the share by which a street's usual load may wander in a day. It adds up in squares.
	dailyDrift = 0.03
	// housesOverdue is the age at which the newest sum is named as stale. A daily file that is a day late is two days old.
	housesOverdue = 3 * protocol.Horizon
)

// billing is what a transformer keeps of its billing meters.
type billing struct {
	sums intake.Billing `wire:"1"`
	// taught has the loads that it last gave to the hours from taughtFrom, as they are kept. One that differs there is its own meter's.
	taught     []int16         `wire:"2,delta"`
	taughtFrom protocol.Minute `wire:"3"`
	// newest is the end of the last hour that had enough meters, or zero.
	newest protocol.Minute `wire:"4"`
	// read and homes are those of the last sum, which was made at summedAt.
	read     float32         `wire:"5"`
	homes    float32         `wire:"6"`
	summedAt protocol.Minute `wire:"7"`
	// timed is how far each quarter hour of the day usually stands above its hour, as loads are kept. It is empty if none does.
	timed []int16 `wire:"8"`
	// unmetered is the share by which they have lately stood above its own meter. It is negative if they stood below.
	unmetered float32 `wire:"9"`
	// unreadHours counts the hours of the day that no sum is known for, once the sums span some days.
	unreadHours int32 `wire:"10,since7"`
}

func (b *billing) taughtAt(start protocol.Minute) int16 {
	if i := int(start-b.taughtFrom) / 60; start >= b.taughtFrom && i < len(b.taught) {
		return b.taught[i]
	}
	return notKept
}

// LearnHouses takes billing meters' readings, and says which it will not use. The events are as for LearnHistory.
func (m *Models) LearnHouses(now protocol.Instant, streets []grid.Street, events []Span) intake.Refusals {
	return m.ShareHouses(now, streets, events, func(string, *grid.HouseReadings, iter.Seq[intake.Interval]) {})
}

// ShareHouses is LearnHouses, and also passes on each run's believed readings, with their feeder. The models keep only sums.
func (m *Models) ShareHouses(now protocol.Instant, streets []grid.Street, events []Span, share func(string, *grid.HouseReadings, iter.Seq[intake.Interval])) (unused intake.Refusals) {
	var histories []grid.History
	for i := range streets {
		if t := m.streetOf(&streets[i], &unused); t != nil {
			if t.billing == nil {
				t.billing = new(billing)
			}
			believed := func(run *grid.HouseReadings, readings iter.Seq[intake.Interval]) {
				share(t.section.feeder, run, readings)
			}
			if t.billing.sums.AddAndShare(now.Minute(), &streets[i], t.site, &unused, believed) || t.billing.homes != max(float32(t.homes+t.otherHomes), t.billing.read) {
				histories = append(histories, t.untaughtHours(now.Minute()))
			}
		}
	}
	histories = slices.DeleteFunc(histories, func(h grid.History) bool { return len(h.Load) == 0 })
	unused.AddHours(m.LearnHistory(now, histories, events), histories, streets)
	return unused
}

// HouseLoads returns the sums that stand in for the meters of some streets' transformers, in the hours of those streets' readings.
func (m *Models) HouseLoads(streets []grid.Street) (histories []grid.History) {
	for _, street := range streets {
		t := m.transformers[street.Transformer]
		if t == nil || t.billing == nil {
			continue
		}
		b := t.billing
		sum := intake.Hours{Value: make([]float32, len(b.taught)), Known: make([]bool, len(b.taught))}
		for _, r := range street.Meters {
			for i := max(r.Start-b.taughtFrom, 0) / 60; int(i) < len(b.taught) && b.taughtFrom+60*i < r.End(); i++ {
				sum.Value[i], sum.Known[i] = watts(b.taught[i]), b.taught[i] != notKept
			}
		}
		histories = append(histories, t.asHistory(b.taughtFrom, sum))
	}
	return histories
}

// CheckHouses says which readings LearnHouses would not use, and learns nothing.
func (m *Models) CheckHouses(now protocol.Instant, streets []grid.Street) (unused intake.Refusals) {
	var histories []grid.History
	for i := range streets {
		if t := m.streetOf(&streets[i], &unused); t != nil {
			sums := new(intake.Billing)
			if t.billing != nil {
				sums = t.billing.sums.Clone()
			}
			sums.Add(now.Minute(), &streets[i], t.site, &unused)
			histories = append(histories, t.asHistory(sums.Start(), sums.Sum(t.homes+t.otherHomes).Hours))
		}
	}
	unused.AddHours(m.CheckHistory(now, histories), histories, streets)
	return unused
}

// HouseMeters yields the marks of the billing meters that count on a transformer, and of their homes.
func (m *Models) HouseMeters(transformer string) iter.Seq2[uint32, uint32] {
	if t := m.transformers[transformer]; t != nil && t.billing != nil {
		return t.billing.sums.Meters
	}
	return new(intake.Billing).Meters
}

func (m *Models) streetOf(street *grid.Street, unused *intake.Refusals) *transformer {
	t := m.transformers[street.Transformer]
	if t != nil {
		t.section.prepareSites()
		return t
	}
	for i := range street.Meters {
		unused.Add(street.Transformer, intake.Finding{Reason: intake.MeterUnknown}, street.Meters[i].Count())
	}
	return nil
}

// untaughtHours returns the sums that are new, in the hours that the transformer's own meter has not read. It takes back those that are now too short of meters.
func (t *transformer) untaughtHours(now protocol.Minute) grid.History {
	b := t.billing
	sum, from := b.sums.Sum(t.homes+t.otherHomes), b.sums.Start()
	t.checkAgainstHouses(&sum, from)
	taught := slices.Repeat([]int16{notKept}, len(sum.Known))
	b.read, b.homes, b.summedAt, b.newest, b.unreadHours = sum.Read, sum.Homes, now, 0, unreadHours(sum.Known)
	for i := range taught {
		start := from + protocol.Minute(60*i)
		h, before := t.kept.find(start), b.taughtAt(start)
		if sum.Known[i] {
			b.newest = start + 60
		}
		switch beingRead := start >= t.hour.start && t.meter.teaches(now.Start()); {
		case beingRead || h != nil && h.load != notKept && h.load != before && !h.shelved:
			sum.Known[i] = false
		case sum.Known[i]:
			taught[i] = keep(sum.Value[i])
			sum.Known[i] = taught[i] != before
		}
		// If the new sum is refused, the old one must not pass for the meter's own.
		if h != nil && h.load == before && before != taught[i] && before != notKept {
			h.setLoad(notKept)
			t.relearn(t.hourOf(start))
		}
	}
	b.taught, b.taughtFrom = taught, from
	t.findTimedLoads(&sum, from)
	return t.asHistory(from, sum.Hours)
}

func unreadHours(known []bool) int32 {
	const fewestDays = 3
	var read [hoursPerDay]bool
	first, last, unread := slices.Index(known, true), 0, int32(hoursPerDay)
	for i := range known {
		if known[i] {
			if last = i; !read[i%hoursPerDay] {
				read[i%hoursPerDay], unread = true, unread-1
			}
		}
	}
	if last-first < fewestDays*hoursPerDay {
		return 0
	}
	return unread
}

func (t *transformer) asHistory(from protocol.Minute, sum intake.Hours) grid.History {
	first := max(slices.Index(sum.Known, true), 0)
	h := grid.History{Transformer: t.id, Start: from + protocol.Minute(60*first), Interval: 60}
	for i, known := range sum.Known {
		if known {
			h.Load = append(append(h.Load, slices.Repeat([]protocol.Watts{grid.Missing}, i-first-len(h.Load))...), protocol.Watts(sum.Value[i]))
		}
	}
	return h
}

// lag is what a forecast must allow for when it rests on billing meters.
type lag struct {
	// newest is when they were last read, or zero if the forecast does not rest on them.
	newest protocol.Minute
	// risen is the watts by which their last day stood above the usual, beyond chance. A fall is not counted on.
	risen float32
	// unread is the share of the homes that have no meter.
	unread float32
}

func (t *transformer) restsOnHouses() bool {
	return t.billing != nil && t.meter.trustedAt.Minute() <= t.billing.newest
}

func (t *transformer) lag() lag {
	if !t.restsOnHouses() {
		return lag{}
	}
	b := t.billing
	var days [profileDays]mean
	for i := range t.kept.hours {
		h, start := &t.kept.hours[i], t.kept.start(i)
		if other, _, known := t.otherIn(h, t.hourOf(start)); known && start < b.newest && b.newest-start <= profileDays*protocol.Horizon {
			days[(b.newest-start-1)/protocol.Horizon].add(other-t.usualLoad(start+30, float32(h.outdoor)/10), unlimited)
		}
	}
	var chance mean
	chance.add(t.dayToDay/max(days[0].count, 1), unlimited)
	for _, day := range days[1:] {
		if day.count >= hoursPerDay/2 {
			chance.add(day.value*day.value, unlimited)
		}
	}
	l := lag{newest: b.newest, unread: max(1-b.read/max(b.homes, 1), 0)}
	if last := days[0].value; last > 0 {
		l.risen = max(last-chance.value/last, 0)
	}
	return l
}

// variance returns what the lag adds to the error of a usual load in minute m. However old the readings, they are no worse than a guess.
func (l lag) variance(t *transformer, m protocol.Minute, usual float32) float32 {
	if l.newest == 0 {
		return 0
	}
	days, guess := float32(max(m-l.newest, 0))/float32(protocol.Horizon), t.guessVariance(usual/max(t.size(), 1))
	// What is filled in for an unread home is all of its load, heating too.
	whole := (usual + t.noEvent) / max(t.billing.homes, 1)
	// No live meter will show its swings within the hour. A quarter hour has four times the bursts' variance, of which some is allowed for already.
	bursts := max((4-quarterHourVariance)*t.section.roughness-swingSpread*swingSpread, 0) * usual * usual / max(t.size(), 1)
	return bursts + min(dailyDrift*dailyDrift*usual*usual*days, guess) + levelSpread*levelSpread*whole*whole*t.billing.homes*l.unread/max(1-l.unread, 0.5)
}

// fitRoughness finds how bursty the streets that rest on billing meters are. A burst raises one hour and not the next, so
// it makes successive changes cancel. A car or a cold day does not.
func (s *section) fitRoughness(n *neighbourhood) {
	var cancelled, squares float32
	day := n.day()
	for _, t := range s.transformers {
		var run int
		var last, change float32
		for i := 0; i < len(t.kept.hours) && t.restsOnHouses(); i++ {
			h := &t.kept.hours[i]
			other, known := h.other()
			if run++; !known || h.estimated() {
				run = 0
			}
			own := other - day[t.hourOf(t.kept.start(i))]*t.size()
			if run >= 3 {
				cancelled, squares = cancelled-change*(own-last), squares+other*other/max(t.size(), 1)
			}
			last, change = own, own-last
		}
	}
	s.roughness = max(cancelled, 0) / max(squares, 1)
}

// housesStanding says whether a transformer's billing meters are enough to go by.
func (t *transformer) housesStanding(now protocol.Minute) (s intake.Source) {
	switch b := t.billing; {
	case !t.restsOnHouses():
	case b.newest == 0:
		s.Condemn(b.summedAt, intake.Finding{Reason: intake.HousesFew, Seen: b.read, Expected: b.homes})
	case now-b.newest > housesOverdue:
		s.Suspect(b.newest+housesOverdue, intake.Finding{Reason: intake.HousesStale, Seen: float32(now-b.newest) / 60})
	case b.unreadHours > 0:
		s.Suspect(b.summedAt, intake.Finding{Reason: intake.HousesUnreadHours, Seen: float32(b.unreadHours)})
	}
	return s
}
