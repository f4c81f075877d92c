package intake

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A meter system that has no reading writes something all the same: a zero, a code, its last reading, or the same total again.
// A mean or a sum hides that, and nearly always reads low. So each meter's own readings are screened first, in the same way
// whichever file or feed they came from. A stretch is set aside when the rest of the meter's readings show that no load made it.
// journal/one-screen-for-every-meter.md has the rates on sound and spoilt series.

// Interval is a mean load over some minutes.
type Interval struct {
	From, Until protocol.Minute
	Load        protocol.Watts
}

// Stretch is a run of readings that are set aside, by their places.
type Stretch struct {
	From, Until int
	Finding
}

// Screen is what one meter's readings have been like. It lets a batch of one hour be judged as a file of a week is. The zero value has seen none.
type Screen struct {
	// loads are its positive readings, and edges those of them that a zero followed.
	// One that follows a zero is in neither, since it may hold what was missed.
	loads moments `wire:"1"`
	edges moments `wire:"2"`
	// repeats is the share of its loads that began a run of equal ones.
	repeats float32 `wire:"3"`
	// zeroRun is how many zeros have followed an edge, on average.
	zeroRun float32 `wire:"11"`
	// step divides all its readings.
	step protocol.Watts `wire:"4"`
	// negatives are the first that differ. A meter that exports soon has more than these can hold.
	negatives      []protocol.Watts `wire:"5"`
	negativeRecurs bool             `wire:"12"`
	// lowest has its lowest positive readings, in order.
	lowest []protocol.Watts `wire:"10"`
	// The rest say how the newest readings ended: with a run of so many equal ones, and with no positive one for so long.
	until    protocol.Minute `wire:"6"`
	last     protocol.Watts  `wire:"7"`
	run      int32           `wire:"8"`
	backward protocol.Minute `wire:"9"`
}

// moments sum up the latest of some watts.
type moments struct {
	count    float32 `wire:"1"`
	mean     float32 `wire:"2"`
	variance float32 `wire:"3"`
	most     float32 `wire:"4"`
}

func (m *moments) add(watts float32) {
	const remembered = HouseHours * Quarters
	m.count = min(m.count+1, remembered)
	off, share := watts-m.mean, 1/m.count
	m.mean, m.variance = m.mean+share*off, (1-share)*(m.variance+share*off*off)
	m.most = max(m.most, watts)
}

const (
	// fewestLoads show what is ordinary for a meter.
	fewestLoads = 24
	// standbyWatts is less than a home with anyone in it draws.
	standbyWatts = 60
	// longestSun is the hours of a day in which panels can export.
	longestSun = 16
	// mostCodes is how many negative numbers a system may have for "no reading".
	mostCodes = 2
	// mostExported is the watts that one home can give. Below it, a lone negative reading may well be an export.
	mostExported = 20_000
	keptLowest   = 16
)

// Check returns the stretches of a meter's readings that no load can have made. The readings are in order, and none is Missing.
// borneOut reports whether something else explains a load of zero or less, as an outage, a battery or an export does.
func (s *Screen) Check(readings []Interval, borneOut func(Interval) bool) (aside []Stretch) {
	if len(readings) == 0 {
		return nil
	}
	before := *s
	if readings[0].From != s.until {
		before.run, before.backward = 0, 0
	}
	s.learn(readings)
	lowest := codeBeyondExports(readings)
	reversed := before.reversals(readings)
	for from, until := 0, 0; from < len(readings); from = until {
		load := readings[from].Load
		for until < len(readings) && readings[until].Load == load {
			until++
		}
		r := run{Stretch: Stretch{From: from, Until: until}, all: readings, count: until - from, before: grid.Missing}
		switch {
		case from > 0:
			r.before = readings[from-1].Load
		case before.run > 0 && before.last == load:
			r.count += int(before.run)
		case before.run > 0:
			r.before = before.last
		}
		switch {
		case len(reversed) > 0 && reversed[0].From == from:
			r.Stretch, reversed = reversed[0], reversed[1:]
		case load == 0 && s.catchesUp(readings[until:], r.count, s.fades() || borneOut(r.whole())):
			r.Until, r.Finding = until+1, Finding{Reason: MeterStalled, Seen: kW(float32(readings[until].Load))}
		case from == 0 && before.last == 0 && before.run > 0 && s.catchesUp(readings, int(before.run), true):
			r.Until, r.Finding = 1, Finding{Reason: MeterStalled, Seen: kW(float32(load))}
		case load == 0 && s.cannotReachZero(&r) && !borneOut(r.whole()), load < 0 && (load == lowest || s.isCode(load) && !borneOut(r.whole())):
			r.Finding = Finding{MeterPlaceholder, kW(float32(load)), kW(s.loads.mean)}
		case load > 0 && s.frozen(&r):
			r.Finding = Finding{Reason: MeterFrozen, Seen: kW(float32(load))}
		default:
			continue
		}
		aside, until = append(aside, r.Stretch), r.Until
		for len(reversed) > 0 && reversed[0].From < until {
			reversed = reversed[1:]
		}
	}
	return aside
}

// run is some equal readings in a row.
type run struct {
	Stretch
	all []Interval
	// count includes those of earlier batches, and before is the reading that came before them, or Missing.
	count  int
	before protocol.Watts
}

func (r *run) whole() Interval {
	return Interval{r.all[r.From].From, r.all[r.Until-1].Until, r.all[r.From].Load}
}

// learn adds the readings that are newer than any it has seen. A batch that goes over old ground and is as large as its memory replaces that, as a corrected file should.
func (s *Screen) learn(readings []Interval) {
	if readings[0].From < s.until && len(readings) >= int(s.loads.count) {
		*s = Screen{}
	}
	s.lowest = slices.Clone(s.lowest) // a copy of the Screen may share it
	for _, r := range readings {
		if r.From < s.until {
			continue
		}
		if r.Load > 0 && (len(s.lowest) < keptLowest || r.Load < s.lowest[keptLowest-1]) {
			at, _ := slices.BinarySearch(s.lowest, r.Load)
			s.lowest = slices.Insert(s.lowest[:min(len(s.lowest), keptLowest-1)], at, r.Load)
		}
		switch {
		case r.Load > 0 && (s.last != 0 || s.run == 0):
			s.loads.add(float32(r.Load))
			var begins float32
			if r.Load == s.last && s.run == 1 {
				begins = 1
			}
			s.repeats += (begins - s.repeats) / s.loads.count
		case r.Load == 0 && s.last > 0:
			s.edges.add(float32(s.last))
			s.zeroRun += (1 - s.zeroRun) / s.edges.count
		case r.Load == 0 && s.edges.count > 0 && protocol.Minute(s.run)*(r.Until-r.From) < longestSun*60:
			s.zeroRun += 1 / s.edges.count
		case r.Load < 0 && slices.Contains(s.negatives, r.Load):
			s.negativeRecurs = true
		case r.Load < 0 && len(s.negatives) <= mostCodes:
			s.negatives = append(slices.Clip(s.negatives), r.Load)
		}
		if s.run++; r.Load != s.last {
			s.run = 1
		}
		if s.backward += r.Until - r.From; r.Load >= 0 {
			s.backward = 0
		}
		s.until, s.last, s.step = r.Until, r.Load, commonStep(s.step, max(r.Load, -r.Load))
	}
}

func commonStep(a, b protocol.Watts) protocol.Watts {
	for a != 0 && a != 1 {
		a, b = b%a, a
	}
	if a == 1 {
		return 1
	}
	return b
}

// faint is the most that a reading can be while the next may well be zero: standby, or two steps of a coarse meter.
func (s *Screen) faint() float32 { return max(standbyWatts, 2*float32(s.step)) }

// fades reports whether the load dies away before its zeros, as it does in an empty home or under panels.
// Placeholders come at any load, and a home that is lived in has a floor on which its lowest readings crowd.
func (s *Screen) fades() bool {
	e, l := &s.edges, &s.loads
	if e.count == 0 || len(s.lowest) < keptLowest {
		return false
	}
	low := float32(s.lowest[2]) // the two lowest may be the ends of an outage
	floorless := low <= float32(s.step) || low < 0.6*float32(s.lowest[keptLowest-1]) && low < max(2*standbyWatts, l.mean/12)
	// The sun takes a load from its morning's height to nothing within an hour, but then keeps it there.
	return e.mean < s.faint() || floorless && (e.mean < 0.9*l.mean || s.zeroRun > 2)
}

// cannotReachZero reports whether some zeros come amid loads that never go near there.
func (s *Screen) cannotReachZero(r *run) bool {
	edge := max(r.before, -r.before)
	if r.before == grid.Missing {
		edge = protocol.Watts(s.loads.mean)
	}
	return s.loads.count >= fewestLoads && float32(edge) > s.faint() && !s.fades()
}

// catchesUp reports whether the first of some readings holds what so many zeros before it missed, as when a register has stood still.
// Where zeros are ordinary, only a reading that is far from ordinary counts.
func (s *Screen) catchesUp(after []Interval, zeros int, zerosAreOrdinary bool) bool {
	if len(after) == 0 || s.loads.count < fewestLoads {
		return false
	}
	leap, least := float32(after[0].Load), max(s.loads.mean*float32(zeros+1)/3, s.loads.mean+3*sqrt(s.loads.variance), s.faint())
	if zerosAreOrdinary {
		least = max(least, 1.5*s.loads.most)
	}
	return leap > least && (len(after) == 1 || leap > 1.5*float32(after[1].Load))
}

// isCode reports whether a negative reading is one of too few to be exports, which pass through many values.
func (s *Screen) isCode(load protocol.Watts) bool {
	return s.loads.count >= fewestLoads && len(s.negatives) <= mostCodes && (s.negativeRecurs || load < -mostExported) && float32(-load) > 2*float32(s.step)
}

// codeBeyondExports returns the lowest reading if it is over twice as far below zero as any other, or else zero.
func codeBeyondExports(readings []Interval) protocol.Watts {
	var lowest, next protocol.Watts
	for _, r := range readings {
		if r.Load < lowest {
			lowest, next = r.Load, lowest
		} else if r.Load != lowest {
			next = min(next, r.Load)
		}
	}
	if next == 0 || lowest/2 >= next || lowest > -mostExported {
		return 0
	}
	return lowest
}

// frozen reports whether a run is longer than chance allows. Standby is level, and so is a heater that runs flat out.
func (s *Screen) frozen(r *run) bool {
	const shortest, chance = 3 * 60, 1e-4
	first := r.all[r.From]
	load := float32(first.Load)
	if protocol.Minute(r.count)*(first.Until-first.From) < shortest || s.loads.count < fewestLoads || load <= 2*s.faint() || load > 0.98*s.loads.most {
		return false
	}
	// A load that repeats at all does so most at its quietest, so repeats are taken to be likelier than they are on the whole.
	return math.Pow(min(2*float64(s.repeats)+0.01, 1), float64(r.count-1)) < chance
}

// reversals returns the stretches that stay negative for longer than the sun shines. A few zeros do not end one.
func (s *Screen) reversals(readings []Interval) (found []Stretch) {
	for from := 0; from < len(readings); from++ {
		if readings[from].Load >= 0 {
			continue
		}
		var negative, zero protocol.Minute
		if from == 0 {
			negative = s.backward
		}
		var size moments
		until := from
		for ; until < len(readings) && readings[until].Load <= 0; until++ {
			if r := readings[until]; r.Load == 0 {
				zero += r.Until - r.From
			} else {
				negative += r.Until - r.From
				size.add(float32(r.Load))
			}
		}
		if negative > longestSun*60 && negative > 2*zero {
			found = append(found, Stretch{from, until, Finding{MeterReversed, kW(size.mean), kW(-size.mean)}})
		}
		from = until
	}
	return found
}

// darkForAnHour reports whether there is no load for a whole hour of the clock. So long with no load on a whole street is an outage,
// which is kept so that the hours beside it are not learned from either. A shorter one is no loss.
func darkForAnHour(r Interval) bool { return r.Load == 0 && r.Until/60*60-r.From >= 60 }

// ScreenTransformer screens a batch of a transformer's own readings by itself. A meter that is reversed throughout is left
// to the checks that set a whole source aside, since those raise an alarm.
func ScreenTransformer(readings []Interval) []Stretch {
	aside := new(Screen).Check(readings, darkForAnHour)
	if len(aside) == 1 && aside[0].Reason == MeterReversed && aside[0].Until-aside[0].From == len(readings) {
		return nil
	}
	return aside
}
