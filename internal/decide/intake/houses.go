package intake

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// HouseHours is how many hours of billing meters' sums are kept.
const HouseHours = grid.HouseDays * hoursPerDay

// Quarters is the number of parts in which an hour's sum is kept.
const Quarters, quarterMinutes = 4, 15

// Billing adds up the billing meters behind one transformer, by the hour. Of most readings it keeps only which minutes of each meter
// it has counted. So readings may come in any order and any batches, and more than once. The zero value has none.
type Billing struct {
	// hours ends at until. It is empty or has HouseHours.
	until  protocol.Minute `wire:"1"`
	hours  []houseHour     `wire:"2,columns,delta"`
	meters []houseMeter    `wire:"3"`
}

type houseHour struct {
	wattMinutes int64 `wire:"1"`
	minutes     int32 `wire:"2"` // of all meters
	// These are the parts of wattMinutes in each quarter.
	first  int32 `wire:"3"`
	second int32 `wire:"4"`
	third  int32 `wire:"5"`
	fourth int32 `wire:"6"`
}

func (h *houseHour) quarters() [Quarters]*int32 {
	return [...]*int32{&h.first, &h.second, &h.third, &h.fourth}
}

type houseMeter struct {
	// These are hashes of its id and its home's. They are equal if it has only one of those.
	id       uint32 `wire:"1"`
	home     uint32 `wire:"2"`
	exported bool   `wire:"3"`
	// size is the mean of the watts that pass it either way, over about so many minutes.
	size    float32 `wire:"4"`
	minutes int32   `wire:"5"`
	// counted is in order, with a gap between any two.
	counted []grid.Span `wire:"6"`
	// left says that it has turned out to be behind another transformer.
	left bool `wire:"1360,since6"`
	// net has those of counted whose readings had exports taken off.
	net []grid.Span `wire:"1361,since6"`
	// exports has, in order, the readings of a meter of exports, whether or not they are in the sums.
	exports []houseReading `wire:"1362,columns,delta,since6"`
	screen  Screen         `wire:"7,since7"`
}

func (m houseMeter) empty() bool { return len(m.counted) == 0 && len(m.exports) == 0 }

// Start returns when the first of the hours begins.
func (h *Billing) Start() protocol.Minute { return h.until - HouseHours*60 }

// MetersOf returns the most meters of what a home draws that have been in use side by side since a minute. Each is in use from its first reading
// to its last, whatever is missing between them. So one that was replaced does not count beside its successor. A nil Billing has none.
func (h *Billing) MetersOf(home string, since protocol.Minute) (most int) {
	if h == nil {
		return 0
	}
	mark := Mark(home)
	var used []grid.Span
	for i := range h.meters {
		if m := &h.meters[i]; m.home == mark && !m.exported && !m.left && len(m.counted) > 0 {
			used = append(used, grid.Span{From: m.counted[0].From, Until: m.counted[len(m.counted)-1].Until})
		}
	}
	for _, own := range used {
		last, beside := own.Until-1, 0
		for _, other := range used {
			if last >= since && other.From <= last && last < other.Until {
				beside++
			}
		}
		most = max(most, beside)
	}
	return most
}

// Clone returns a copy that shares nothing that Add changes.
func (h *Billing) Clone() *Billing {
	return &Billing{h.until, slices.Clone(h.hours), slices.Clone(h.meters)}
}

// reach makes the hours end with the one that holds now, and forgets the meters that have nothing in them.
func (h *Billing) reach(now protocol.Minute) {
	until := now - now%60 + 60
	if until == h.until && len(h.hours) == HouseHours {
		return
	}
	hours, shift := make([]houseHour, HouseHours), int(until-h.until)/60
	for i := max(-shift, 0); i < min(HouseHours, len(h.hours)-shift); i++ {
		hours[i] = h.hours[i+shift]
	}
	h.hours, h.until = hours, until
	var counted minuteSet
	for i := range h.meters {
		counted.fill(h.meters[i].counted, h.Start())
		h.meters[i].counted = counted.spans(h.Start())
		h.meters[i].exports = slices.DeleteFunc(slices.Clone(h.meters[i].exports), func(r houseReading) bool { return r.until <= h.Start() || r.from >= until })
	}
	h.meters = slices.DeleteFunc(h.meters, houseMeter.empty)
}

// meterOf returns the place of some readings' meter. One file may name it and the next only its home.
func (h *Billing) meterOf(r *grid.HouseReadings) int {
	given := houseMeter{id: Mark(r.Meter), home: Mark(cmp.Or(r.Home, r.Meter)), exported: r.Exported}
	for i := range h.meters {
		if m := &h.meters[i]; m.home == given.home && m.id != m.home && given.id != given.home {
			m.id = Respelt(m.id, r.Meter)
		}
	}
	i := slices.IndexFunc(h.meters, func(m houseMeter) bool { return m.id == given.id && m.exported == given.exported })
	if i < 0 {
		i = slices.IndexFunc(h.meters, func(m houseMeter) bool {
			return m.home == given.home && m.exported == given.exported && MayBeOne(m.id, given.id, m.home)
		})
	}
	if i < 0 {
		h.meters = append(h.meters, given)
		return len(h.meters) - 1
	}
	if h.meters[i].left = false; given.id != given.home {
		h.meters[i].id, h.meters[i].home = given.id, given.home
	}
	return i
}

// offered is what one request has of an hour: in all, and of minutes that were not counted before.
type offered struct {
	all, fresh houseHour
	// repeats counts the readings that brought nothing new.
	repeats int
}

// Add takes a request's readings, and reports whether any hour has changed. An hour is corrected if the request has all that belongs in it.
func (h *Billing) Add(now protocol.Minute, street *grid.Street, site Site, unused *Refusals) (changed bool) {
	return h.AddAndShare(now, street, site, unused, func(*grid.HouseReadings, iter.Seq[Interval]) {})
}

// AddAndShare is Add, and also passes on the readings of each run that pass the screen. Exports are negative.
func (h *Billing) AddAndShare(now protocol.Minute, street *grid.Street, site Site, unused *Refusals, share func(*grid.HouseReadings, iter.Seq[Interval])) (changed bool) {
	h.reach(now)
	for i, m := range h.meters {
		if !m.left && (slices.Contains(street.Left, m.id) || slices.Contains(street.Left, m.home)) {
			h.meters[i].left, changed = true, true
		}
	}
	runs := map[int][]*grid.HouseReadings{}
	for i := range street.Meters {
		at := h.meterOf(&street.Meters[i])
		runs[at] = append(runs[at], &street.Meters[i])
	}
	h.screen(runs, street.Transformer, grid.Span{From: h.Start(), Until: now}, site, unused)
	for i := range h.meters {
		for _, run := range runs[i] {
			share(run, func(yield func(Interval) bool) {
				for r := range usable(run, grid.Span{From: h.Start(), Until: now}, site, func(Finding) {}) {
					if !yield(Interval{r.from, r.until, r.load}) {
						return
					}
				}
			})
		}
	}
	before := slices.Clone(h.meters)
	// Whether a minute is net is said by the reading that is in its sum. That is a repeated one only where its hour is corrected.
	replaced := &Billing{until: h.until, meters: slices.Clone(h.meters)}
	offers, recast := h.count(runs, now, site, false, func(f Finding) { unused.Add(street.Transformer, f, 1) })
	wholes := offers
	if recast {
		wholes, _ = replaced.count(runs, now, site, true, func(Finding) {})
	} else {
		replaced = h
	}
	var corrected [HouseHours]bool
	surplus := replaced.surplus()
	repeated := HousesRepeated
	if street.Overtaken {
		repeated = HousesOvertaken
	}
	for i, offer := range offers {
		hour := h.hours[i].plus(offer.fresh)
		if whole := wholes[i]; h.hours[i].minutes+whole.fresh.minutes-surplus[i] == whole.all.minutes && !street.Overtaken {
			hour, corrected[i] = whole.all, true
		} else if offer.repeats > 0 {
			unused.Add(street.Transformer, Finding{Reason: repeated}, offer.repeats)
		}
		changed, h.hours[i] = changed || hour != h.hours[i], hour
	}
	for i := 0; recast && i < len(h.meters); i++ {
		m, from := &h.meters[i], &replaced.meters[i]
		m.counted, m.net = h.splice(m.counted, from.counted, &corrected), h.splice(m.net, from.net, &corrected)
	}
	h.dropSurplus(&corrected)
	for i := range h.meters {
		if m := &h.meters[i]; m.left {
			m.exports = nil
		} else if m.exported && (runs[i] != nil || len(m.exports) > 0) {
			var readings []houseReading
			for _, run := range slices.Backward(runs[i]) {
				readings = slices.AppendSeq(readings, usable(run, grid.Span{From: h.Start(), Until: now}, site, func(Finding) {}))
			}
			stand := before[i].standing(h.Start(), &corrected, street.Overtaken)
			h.placeExports(m, readings, &stand)
			changed = changed || !slices.Equal(m.exports, before[i].exports)
		}
	}
	h.meters = slices.DeleteFunc(h.meters, houseMeter.empty)
	return changed
}

// splice returns some spans, with others in their place in the given hours.
func (h *Billing) splice(spans, others []grid.Span, hours *[HouseHours]bool) []grid.Span {
	var set, other minuteSet
	set.fill(spans, h.Start())
	other.fill(others, h.Start())
	for hour, taken := range hours {
		if taken {
			set[hour] = other[hour]
		}
	}
	return set.spans(h.Start())
}

// count offers every meter's readings. It reports whether a minute came again, as net where it was not or the other way round.
func (h *Billing) count(runs map[int][]*grid.HouseReadings, now protocol.Minute, site Site, replace bool, refuse func(Finding)) (offers *[HouseHours]offered, recast bool) {
	offers = new([HouseHours]offered)
	for _, exported := range []bool{false, true} { // a net reading overrules an export
		for i := range h.meters {
			if m := &h.meters[i]; runs[i] != nil && m.exported == exported {
				before := *m
				m.count(runs[i], grid.Span{From: h.Start(), Until: now}, h.misplaced(m), site, offers, refuse)
				recast = !replace && m.keepNet(&before, h.Start()) || recast
			}
		}
	}
	return offers, recast
}

// keepNet takes back what repeated readings have said of being net, and reports whether that was anything new.
func (m *houseMeter) keepNet(before *houseMeter, start protocol.Minute) bool {
	if slices.Equal(m.net, before.net) {
		return false
	}
	var net, kept, counted minuteSet
	net.fill(m.net, start)
	kept.fill(before.net, start)
	counted.fill(before.counted, start)
	for hour := range kept {
		kept[hour] |= net[hour] &^ counted[hour]
	}
	m.net = kept.spans(start)
	return kept != net
}

// count offers the readings that lie within some minutes to their hours, and notes them as counted. It passes over the minutes that are given already.
func (m *houseMeter) count(runs []*grid.HouseReadings, within grid.Span, given minuteSet, site Site, offers *[HouseHours]offered, refuse func(Finding)) {
	var counted, net minuteSet
	net.fill(m.net, within.From)
	counted.fill(m.counted, within.From)
	misplaced := given
	for _, run := range slices.Backward(runs) { // of two in one request, the later stands
		before := given
		for r := range usable(run, within, site, refuse) {
			// An export beside a net reading is no repeat: placeExports keeps it.
			if from, until := r.from-within.From, r.until-within.From; !misplaced.covers(from, until) {
				m.offer(from, until, r.load, &counted, &given, offers)
			}
		}
		for hour := range net {
			if minutes := given[hour] &^ before[hour]; run.Net {
				net[hour] |= minutes
			} else {
				net[hour] &^= minutes
			}
		}
	}
	m.counted, m.net = counted.spans(within.From), net.spans(within.From)
}

// usable yields the possible readings of a run that lie within some minutes. Exports are negative.
func usable(run *grid.HouseReadings, within grid.Span, site Site, refuse func(Finding)) iter.Seq[houseReading] {
	ceiling := site.Ceiling()
	return func(yield func(houseReading) bool) {
		for i, load := range run.Load {
			from := run.Start + run.Interval*protocol.Minute(i)
			switch until := from + run.Interval; {
			case load == grid.Missing:
			case until > within.Until:
				refuse(Finding{Reason: MeterAhead, Seen: float32(until - within.Until)})
			case from < within.From:
				refuse(Finding{Reason: MeterTooLate})
			case abs(float32(load)) > ceiling:
				refuse(Finding{MeterImpossible, kW(float32(load)), kW(ceiling)})
			default:
				if run.Exported {
					load = -max(load, -load)
				}
				if !yield(houseReading{from, until, load}) {
					return
				}
			}
		}
	}
}

func (m *houseMeter) offer(from, until protocol.Minute, load protocol.Watts, counted, given *minuteSet, offers *[HouseHours]offered) {
	var news int32
	for hour := from / 60; hour*60 < until; hour++ {
		minutes := minutesOf(from, until, hour) &^ given[hour]
		offers[hour].all.add(load, minutes)
		news += offers[hour].fresh.add(load, minutes&^counted[hour])
		given[hour], counted[hour] = given[hour]|minutes, counted[hour]|minutes
	}
	if news == 0 {
		offers[from/60].repeats++
		return
	}
	m.minutes = min(m.minutes+news, HouseHours*60)
	m.size += (abs(float32(load)) - m.size) * float32(news) / float32(m.minutes)
}

func (h *houseHour) add(load protocol.Watts, minutes uint64) int32 {
	n := int32(bits.OnesCount64(minutes))
	h.wattMinutes, h.minutes = h.wattMinutes+int64(load)*int64(n), h.minutes+n
	for q, sum := range h.quarters() {
		*sum += int32(load) * inQuarter(minutes, q)
	}
	return n
}

func (h *houseHour) remove(load protocol.Watts, minutes uint64) {
	added := h.add(-load, minutes)
	h.minutes -= 2 * added
}

func inQuarter(minutes uint64, q int) int32 {
	return int32(bits.OnesCount64(minutes >> (quarterMinutes * q) & (1<<quarterMinutes - 1)))
}

func (h *houseHour) plus(other houseHour) houseHour {
	other.wattMinutes, other.minutes = h.wattMinutes+other.wattMinutes, h.minutes+other.minutes
	for q, sum := range other.quarters() {
		*sum += *h.quarters()[q]
	}
	return other
}

// HouseSum is a transformer's load by its billing meters, from Billing.Start.
type HouseSum struct {
	Hours
	// Homes is how many it serves, and Read the most of them that any hour has.
	Homes, Read float32
	// Above is the watts by which each quarter stood above its hour. It is zero where a meter has only part of the hour.
	Above [HouseHours][Quarters]float32
}

// Sum returns the load in each hour that has at least half of the homes, and half of their size. The rest are taken to have drawn as those did, for their own size.
// The fleet counts so many homes, but there are at least as many as were ever read at once. A meter that was exchanged is thus not missed.
func (h *Billing) Sum(homes int32) HouseSum {
	sum := HouseSum{Hours: Hours{Value: make([]float32, len(h.hours)), Known: make([]bool, len(h.hours))}}
	drawing := slices.DeleteFunc(slices.Clone(h.meters), func(m houseMeter) bool { return m.exported || m.left })
	slices.SortStableFunc(drawing, func(a, b houseMeter) int { return cmp.Compare(a.home, b.home) })
	var read, size [HouseHours]float32
	var ragged [HouseHours]bool
	var known, knownSize float32
	var counted, ofHome minuteSet
	for i, m := range drawing {
		if i == 0 || m.home != drawing[i-1].home {
			known, ofHome = known+1, minuteSet{}
		}
		knownSize += m.size
		counted.fill(m.counted, h.Start())
		for hour, minutes := range counted {
			read[hour] += float32(bits.OnesCount64(minutes&^ofHome[hour])) / 60
			size[hour] += m.size * float32(bits.OnesCount64(minutes)) / 60
			ofHome[hour] |= minutes
			ragged[hour] = ragged[hour] || bits.OnesCount64(minutes)%60 != 0
		}
	}
	strays, twice := h.straySizes()
	seconds := h.unreadSeconds(drawing)
	unseen := h.unseenSizes(drawing, &size)
	sum.Read = slices.Max(read[:])
	sum.Homes = max(float32(homes), float32(math.Round(float64(sum.Read))))
	for i, hour := range h.hours {
		if hour.minutes == 0 || 2*read[i] < sum.Homes || known == 0 {
			continue
		}
		lacking := max(sum.Homes-known, 0)*knownSize/known + seconds[i]
		if absent := min(sum.Homes, known) - read[i]; absent > 0.01 {
			lacking += absent * max(knownSize-size[i]-seconds[i], 0) / (known - read[i])
		}
		// An export is not scaled up, since the others may have no panels.
		own := 1 - strays[i]/max(strays[i]+size[i], 1)
		load := own*float32(hour.wattMinutes)/60 + twice[i]
		sum.Known[i] = lacking <= 1.001*size[i]
		lacking += unseen[i]
		sum.Value[i] = load + max(load, 0)*lacking/max(size[i], 1)
		for q := 0; q < Quarters && !ragged[i]; q++ {
			sum.Above[i][q] = (own*float32(*hour.quarters()[q])/quarterMinutes + twice[i] - load) * (1 + lacking/max(size[i], 1))
		}
	}
	return sum
}

// unseenSizes returns, for each hour, the watts by which its unread meters are larger than their sizes say.
// One that is never read in the evening has the size of its quiet hours, where its neighbours have that of the whole day.
func (h *Billing) unseenSizes(meters []houseMeter, read *[HouseHours]float32) (watts [HouseHours]float32) {
	var busy [HouseHours]float32 // each hour's load, for the size of those who were read
	var all, hours float32
	for i, hour := range h.hours {
		if read[i] > 0 {
			busy[i] = max(float32(hour.wattMinutes), 0) / 60 / read[i]
			all, hours = all+busy[i], hours+1
		}
	}
	var counted minuteSet
	for _, m := range meters {
		counted.fill(m.counted, h.Start())
		var own, minutes float32
		for i, set := range counted {
			n := float32(bits.OnesCount64(set))
			own, minutes = own+n*busy[i], minutes+n
		}
		// A meter that has come or gone may have been exchanged, so only the gaps among its readings count, and the day after them.
		if len(m.counted) < 2 || own <= 0 || all*minutes <= own*hours {
			continue
		}
		more := m.size * min(all*minutes/(own*hours)-1, 1)
		for i := max(m.counted[0].From-h.Start(), 0) / 60; i < HouseHours && h.Start()+60*i < m.counted[len(m.counted)-1].Until+protocol.Horizon; i++ {
			watts[i] += more * float32(60-bits.OnesCount64(counted[i])) / 60
		}
	}
	return watts
}

// unreadSeconds returns the usual watts, in each hour, of the meters that are unread while another of their home's is read.
// Two that were read together for over a day are both in use: one has not replaced the other. The meters are in order of home.
func (h *Billing) unreadSeconds(meters []houseMeter) (sizes [HouseHours]float32) {
	var own, other minuteSet
	first := 0
	for i, m := range meters {
		if m.home != meters[first].home {
			first = i
		}
		var beside minuteSet
		for j := first; j < len(meters) && j < first+mostMetersOfHome && meters[j].home == m.home; j++ {
			if j == i {
				continue
			}
			own.fill(m.counted, h.Start())
			other.fill(meters[j].counted, h.Start())
			together := 0
			for hour := range own {
				together += bits.OnesCount64(own[hour] & other[hour])
			}
			for hour := 0; hour < len(own) && together > hoursPerDay*60; hour++ {
				beside[hour] |= other[hour] &^ own[hour]
			}
		}
		for hour, minutes := range beside {
			sizes[hour] += m.size * float32(bits.OnesCount64(minutes)) / 60
		}
	}
	return sizes
}

// mostMetersOfHome bounds the work that a file can make by giving every meter the same home.
const mostMetersOfHome = 8

// minuteSet has a word for each of the hours, and in that a bit for each minute.
type minuteSet [HouseHours]uint64

// minutesOf returns the bits of one hour that lie from one minute until another.
func minutesOf(from, until, hour protocol.Minute) uint64 {
	return 1<<min(until-60*hour, 60) - 1<<max(from-60*hour, 0)
}

func (s *minuteSet) fill(spans []grid.Span, start protocol.Minute) {
	*s = minuteSet{}
	for _, span := range spans {
		from, until := max(span.From-start, 0), min(span.Until-start, HouseHours*60)
		for hour := from / 60; hour*60 < until && from < until; hour++ {
			s[hour] |= minutesOf(from, until, hour)
		}
	}
}

func (s *minuteSet) covers(from, until protocol.Minute) bool {
	for hour := from / 60; hour*60 < until; hour++ {
		if minutesOf(from, until, hour)&^s[hour] != 0 {
			return false
		}
	}
	return true
}

func (s *minuteSet) spans(start protocol.Minute) (spans []grid.Span) {
	for hour, minutes := range s {
		for span := range spansOf(minutes, start+protocol.Minute(60*hour)) {
			if len(spans) == 0 || spans[len(spans)-1].Until != span.From {
				spans = append(spans, span)
			}
			spans[len(spans)-1].Until = span.Until
		}
	}
	return spans
}

// spansOf yields the runs among the minutes of an hour.
func spansOf(minutes uint64, hour protocol.Minute) iter.Seq[grid.Span] {
	return func(yield func(grid.Span) bool) {
		for rest := minutes; rest != 0; {
			first := bits.TrailingZeros64(rest)
			end := first + bits.TrailingZeros64(^(rest >> first))
			if !yield(grid.Span{From: hour + protocol.Minute(first), Until: hour + protocol.Minute(end)}) {
				return
			}
			rest &^= 1<<end - 1
		}
	}
}
