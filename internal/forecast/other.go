package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/protocol"
)

const (
	// With nothing to go on, a home is taken to draw what a large one does on a winter evening.
	unknownHomeWatts = 1500
	// An unenrolled home may have electric heat, and so counts as this many enrolled ones.
	unenrolledSize = 3
	// Of a home's own load: how far its level differs from its neighbours', and how much it swings in a quarter hour.
	levelSpread = 0.6
	swingSpread = 0.4
	// commonError is the share by which a whole neighbourhood's day may differ from the usual.
	commonError = 0.03

	// The meter's departure from the usual is followed over two spans of minutes. The
	// quick one catches a car that starts to charge, and is expected to pass in a few hours.
	quickMinutes, quickLasts = 8, 180
	slowMinutes, slowLasts   = 120, 720
)

// transformer learns the load that its meter shows and no enrolled device explains.
type transformer struct {
	id                string
	limit             protocol.Watts
	homes, otherHomes int32
	section           *section
	zone              *zone
	slots             []grid.Slot
	meter             meter

	// What has been learned.
	other         profile
	importedUntil protocol.Minute // the end of the history that it holds
	hour          struct {
		start         protocol.Minute
		minutes, load float32
	} // the hour that is being read
	quick, slow float32 // watts above the usual
	swing       mean    // of the square of quick
	unenrolled  float32 // heaters that have left and that the meter has yet to show

	// What has been fitted to it.
	usual    curve // at 0 °C
	slope    float32
	variance [hoursPerDay]float32
}

func (t *transformer) leaveSection() {
	if s := t.section; s != nil {
		s.transformers = slices.DeleteFunc(s.transformers, func(other *transformer) bool { return other == t })
		s.prepared = false
	}
}

// size is the number of enrolled homes that would have as much other load.
func (t *transformer) size() float32 { return float32(t.homes + unenrolledSize*t.otherHomes) }

func (t *transformer) usualLoad(m protocol.Minute, outdoor float32) float32 {
	return t.usual.at(m) + t.slope*outdoor
}

// readMeter learns from the newest reading, if it is believable.
func (t *transformer) readMeter(now protocol.Instant) {
	m := &t.meter
	least, most, known := m.drawDuring()
	if !m.unread || !known {
		return
	}
	load := float32(m.load)
	m.unread, m.dark = false, m.load == 0 && least < most
	// Homes mapped to the wrong transformer explain a small shortfall. A large one is the meter's fault.
	if m.repeats > 0 || m.load == 0 || load < least/2-0.2*float32(t.limit) {
		return
	}
	minutes := float32(min(m.end.Sub(m.trustedAt), max(m.interval, protocol.OneMinute))) / float32(protocol.OneMinute)
	middle := m.end.Add(-m.interval / 2).Minute()
	usual := t.usualLoad(middle, t.zone.outdoorNow)
	// Silent devices leave a range of answers; take the one nearest to what was expected.
	other := min(max(usual+t.quick+t.unenrolled, load-most), load-least)
	m.trustedAt, m.trusted = min(m.end, now), m.load

	quickShare := minutes / (minutes + quickMinutes)
	t.quick += (other - usual - t.quick) * quickShare
	t.slow += (other - usual - t.slow) * minutes / (minutes + slowMinutes)
	t.unenrolled *= 1 - quickShare
	surprise := t.quick - t.slow
	t.swing.add(surprise*surprise, 3*hoursPerDay*60/max(minutes, 1))
	if most-least < 0.25*float32(t.limit) {
		t.addToHour(middle, other, minutes)
	}
}

// addToHour averages readings into hours, and hands each finished hour to the profile.
func (t *transformer) addToHour(m protocol.Minute, other, minutes float32) {
	h := &t.hour
	if start := m - m%60; start != h.start {
		if h.minutes >= 30 {
			t.other.add(hourOf(h.start), t.zone.outdoor(h.start+30), h.load/h.minutes, 1, profileDays)
		}
		h.start, h.minutes, h.load = start, 0, 0
	}
	h.minutes, h.load = h.minutes+minutes, h.load+other*minutes
}

// departures returns the quick and slow parts of the load above the usual.
// Without a live meter, only what adds load is kept.
func (t *transformer) departures(now protocol.Instant) (quick, slow float32) {
	quick, slow = t.quick-t.slow, t.slow
	if t.meter.state(now) != MeterLive {
		slow = max(slow, 0)
		quick = max(t.quick-slow, 0)
	}
	return quick, slow
}

func (t *transformer) otherNow(now protocol.Instant) float32 {
	quick, slow := t.departures(now)
	return t.usualLoad(now.Minute()-1, t.zone.outdoorNow) + quick + slow + t.unenrolled
}

// forecast fills in all of a transformer's outlook but its devices.
func (t *transformer) forecast(view *Transformer, now protocol.Instant, c *climate) {
	view.ID, view.Limit, view.Meter = t.id, t.limit, t.meter.state(now)
	view.Metered, view.MeteredAt = t.meter.trusted, t.meter.trustedAt
	quick, slow := t.departures(now)
	// A surge that has begun may or may not end as expected.
	surge := max(quick+slow, 0)
	for block := range view.Other {
		middle := middleOf(c.start, block)
		usual := t.usualLoad(middle, c.outdoor[block])
		view.Other[block] = protocol.Watts(usual + quick + slow + t.unenrolled)
		lapsed := max(surge-quick-slow, 0) / 2
		variance := t.variance[hourOf(middle)] + t.swing.value + commonError*commonError*usual*usual + lapsed*lapsed
		view.Error[block] = protocol.Watts(math.Sqrt(float64(variance)))
		quick *= 1 - float32(BlockMinutes)/quickLasts
		slow *= 1 - float32(BlockMinutes)/slowLasts
	}
}

// neighbourhood is a section's other load for each unit of size, which stands in where a transformer's own is unknown.
type neighbourhood struct {
	load, size [hoursPerDay]float32 // sums, at 0 °C, over the transformers that have seen each hour
	slope      float32
}

// fitOtherLoad fits each transformer's usual load and its variance.
func (s *section) fitOtherLoad() {
	var n neighbourhood
	var outdoorValue, outdoorOutdoor float32
	for _, t := range s.transformers {
		outdoorValue += t.other.outdoorValue
		outdoorOutdoor += t.other.outdoorOutdoor * t.size()
	}
	// Squared degrees that outweigh a prior slope: a day or two of changing weather.
	const slopeStrength = 100
	n.slope = outdoorValue / (outdoorOutdoor + slopeStrength*max(s.size(), 1)/10)
	for _, t := range s.transformers {
		t.slope = t.other.slope(n.slope*t.size(), slopeStrength)
		for hour := range hoursPerDay {
			if load, seen := t.other.atFreezing(hour, t.slope); seen {
				n.load[hour], n.size[hour] = n.load[hour]+load, n.size[hour]+t.size()
			}
		}
	}
	for _, t := range s.transformers {
		t.fit(&n)
	}
}

func (t *transformer) fit(n *neighbourhood) {
	var means [hoursPerDay]float32
	size, learned := max(t.size(), 1), t.other.variance(t.slope)
	for hour := range means {
		load, seen := t.other.atFreezing(hour, t.slope)
		days := t.other.hours[hour].weight
		// Homes differ independently, so one home's spread grows with the root of their number.
		perHome := max(t.other.hours[hour].value, 0) / size
		switch {
		case seen:
			// Until the meter has shown its swings within the hour, suppose the usual ones.
			unseen := swingSpread * swingSpread * perHome * perHome * size / (1 + t.swing.count/120)
			t.variance[hour] = learned*(1+1/days) + unseen
		case n.size[hour] > 0:
			perHome = n.load[hour] / n.size[hour]
			load = perHome * size
			t.variance[hour] = t.guessVariance(perHome - 10*n.slope)
		default:
			load = unknownHomeWatts * size
			t.variance[hour] = t.guessVariance(unknownHomeWatts)
		}
		means[hour] = load
	}
	// The departures are from the old curve. Keep the present forecast as it is.
	now := t.section.sweptAt.Minute()
	before := t.usual.at(now)
	t.usual = curveThrough(&means)
	if t.meter.trustedAt != 0 && before != 0 {
		shift := t.usual.at(now) - before
		t.quick, t.slow = t.quick-shift, t.slow-shift
	}
}

// guessVariance is the variance of a load that is guessed from the number of homes.
func (t *transformer) guessVariance(perHome float32) float32 {
	squares := float32(t.homes + unenrolledSize*unenrolledSize*t.otherHomes)
	return (levelSpread*levelSpread + swingSpread*swingSpread) * perHome * perHome * max(squares, 1)
}
