package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

const (
	keptHours = profileDays * hoursPerDay
	// keptWatts is the step in which loads are kept, and notKept stands for one that is unknown.
	keptWatts = 100
	notKept   = math.MinInt16
)

// kept is what a transformer's profile was learned from, hour by hour, so that it can be learned again when some of it is corrected.
type kept struct {
	// hours ends at until. It is empty or has keptHours.
	until protocol.Minute `wire:"1"`
	hours []keptHour      `wire:"2,columns,delta"`
}

type keptHour struct {
	load    int16 `wire:"1"` // the meter's
	draw    int16 `wire:"2"` // the devices'
	rated   int16 `wire:"3"` // of the devices that draw includes
	outdoor int16 `wire:"4"` // in tenths of a degree
	// imported says that draw was added up from histories, not measured live.
	imported bool `wire:"400"`
	// shelved says that load is at odds with the devices' histories, and teaches nothing.
	shelved bool `wire:"530"`
	// leavers is how many of the transformer's last leavers have been taken out of draw since it was worked out.
	leavers int16 `wire:"670"`
	// filed says that load is from a history.
	filed bool `wire:"660"`
	// refused is a later load, from a file that was at odds with the devices, or zero.
	refused int16 `wire:"661"`
	// lacking is the rating of the heaters that were enrolled when its history came, and had none for it.
	lacking int16 `wire:"760,since5"`
	// appliances is the same for tanks and chargers.
	appliances int16 `wire:"1350,since5"`
}

// estimated reports whether its other load rests on models of devices that it lacks.
func (h *keptHour) estimated() bool { return h.lacking > 0 || h.appliances > 0 }

var emptyHour = keptHour{load: notKept, draw: notKept}

func keep(watts float32) int16 {
	return int16(min(max(math.Round(float64(watts)/keptWatts), notKept+1), math.MaxInt16))
}

func watts(kept int16) float32 { return keptWatts * float32(kept) }

func (h *keptHour) other() (float32, bool) {
	return watts(h.load) - watts(h.draw), h.load != notKept && h.draw != notKept && !h.shelved
}

func (h *keptHour) setLoad(load int16) {
	h.load, h.shelved, h.filed, h.refused = load, false, false, 0
}

func (h *keptHour) file(load int16) {
	h.setLoad(load)
	h.filed = true
}

func (h *keptHour) setDevices(draw, rated, outdoor float32) {
	if h.draw != keep(draw) || h.rated != keep(rated) {
		h.leavers = 0
	}
	h.draw, h.rated, h.outdoor = keep(draw), keep(rated), keptDegrees(outdoor)
}

func keptDegrees(celsius float32) int16 { return int16(math.Round(float64(10 * celsius))) }

// start returns when the i'th hour begins.
func (k *kept) start(i int) protocol.Minute { return k.until - protocol.Minute(60*(len(k.hours)-i)) }

// find returns the hour that begins at start, or nil if it is not kept.
func (k *kept) find(start protocol.Minute) *keptHour {
	if i := len(k.hours) - int((k.until-start)/60); start < k.until && i >= 0 && i < len(k.hours) {
		return &k.hours[i]
	}
	return nil
}

// reach is find, but makes room for a later hour than any so far.
func (k *kept) reach(start protocol.Minute) *keptHour {
	if start >= k.until {
		stay := k.hours[min(int((start+60-k.until)/60), len(k.hours)):]
		if len(k.hours) != keptHours {
			k.hours, stay = make([]keptHour, keptHours), nil
		}
		for i := copy(k.hours, stay); i < keptHours; i++ {
			k.hours[i] = emptyHour
		}
		k.until = start + 60
	}
	return k.find(start)
}

// keepDraw keeps the devices' draw as each hour ends, whatever the meter did, so that its readings can follow later.
func (t *transformer) keepDraw(now protocol.Minute) {
	start := now - now%60 - 60
	if start < t.kept.until {
		return
	}
	t.forgetImported()
	t.forgetLeaversModels(now)
	if draw, known := t.meter.drawDuring(start, start+60); known && draw.Most-draw.Least <= float32(t.limit)/3 {
		t.kept.reach(start).setDevices(draw.Likely, t.rated, t.zone.outdoor(start+30))
	}
}

// keepOther keeps an hour that the live meter taught.
func (t *transformer) keepOther(start protocol.Minute, other, outdoor float32) {
	h := t.kept.reach(start)
	if h == nil {
		return
	}
	if h.draw == notKept { // another owner saw most of it
		load, _ := t.meter.during(start, start+60, nil)
		h.setDevices(max(load-other, 0), t.rated, outdoor)
	}
	h.setLoad(keep(other + watts(h.draw)))
	h.leavers, h.lacking, h.appliances = 0, 0, 0 // other was measured, and has not been raised
}

// relearn learns one hour of the day again, from what is kept.
func (t *transformer) relearn(hour int) {
	t.other[hour], t.section.prepared = profileHour{}, false
	days := make([]*keptHour, 0, profileDays+1)
	var whole mean
	for i := range t.kept.hours {
		h := &t.kept.hours[i]
		if other, known := h.other(); known && t.hourOf(t.kept.start(i)) == hour {
			if days = append(days, h); !h.estimated() {
				whole.add(other, unlimited)
			}
		}
	}
	var taken, waited, cycling mean
	var estimated float32
	for _, h := range days {
		other, modelled, _ := t.otherIn(h, hour)
		noise := t.cycling(h, modelled)
		if noise*whole.count > t.guessVariance(whole.value/max(t.size(), 1)) {
			continue // the days that are known in full say more without it
		}
		t.other.add(hour, float32(h.outdoor)/10, other, 1, profileDays)
		taken.add(modelled, unlimited)
		waited.add(watts(h.appliances)*t.waitingDay[hour], unlimited)
		if cycling.add(noise, unlimited); h.estimated() {
			estimated++
		}
	}
	t.unrecorded[hour] = unrecorded{taken.value, waited.value, cycling.value, estimated}
}

// surveyKept finds whether enough is kept to judge a meter by, and how much of it lacks devices that are enrolled now.
func (t *transformer) surveyKept() {
	var rated mean
	for i := range t.kept.hours {
		if _, known := t.kept.hours[i].other(); known {
			rated.add(watts(t.kept.hours[i].rated), unlimited)
		}
	}
	t.ownPast, t.enrolledSince = rated.count >= 2*hoursPerDay, max(t.rated-rated.value-keptWatts, 0)
}

// distrust takes back what a meter taught while it was going wrong, except where that adds to the usual load only for a while.
func (t *transformer) distrust(now protocol.Minute) {
	if !t.meter.checks.Odd() && t.meter.checks.Finding.Reason != intake.MeterUnrelated {
		return // the fault began with this reading
	}
	t.heeded = max(t.heeded+t.quick-t.sound.quick, 0)
	t.quick, t.slow, t.swing, t.hour = t.sound.quick, t.sound.slow, t.sound.swing, readHour{}
	for start := max(t.sound.minute, now-6*60) / 60 * 60; start < now; start += 60 {
		if h := t.kept.find(start); h != nil && h.load != notKept && start >= t.importedUntil {
			h.setLoad(notKept)
			t.relearn(t.hourOf(start))
		}
	}
}

// forgetMeter takes back all that a meter has taught, so that the load is guessed as if it had none. A history that it differs from stays.
func (t *transformer) forgetMeter() {
	for i := range t.kept.hours {
		if start := t.kept.start(i); start >= t.importedUntil || !t.meter.checks.Odd() {
			t.kept.hours[i].setLoad(notKept)
		}
	}
	for hour := range hoursPerDay {
		t.relearn(hour)
	}
	t.quick, t.slow, t.heeded, t.meter.trustedAt, t.meter.trusted = 0, 0, 0, 0, 0
	t.anchor, t.sound, t.hour = anchor{}, soundState{}, readHour{}
}

// during returns the meter's mean over some minutes, and how many of them are known. Corrected minutes come first.
func (m *meter) during(from, until protocol.Minute, corrected map[protocol.Minute]protocol.Watts) (load, minutes float32) {
	var sum mean
	for minute := from; minute < until; minute++ {
		if load, found := corrected[minute]; found {
			sum.add(float32(load), unlimited)
		} else if load, found := m.at(minute); found {
			sum.add(float32(load), unlimited)
		}
	}
	return sum.value, sum.count
}

// correct takes readings that come after later ones, in order: they fill a gap, or replace what was sent before.
func (t *transformer) correct(now protocol.Minute, readings []reading, unused *intake.Refusals) {
	readings = t.screened(readings, unused)
	// An hour at a time, since that is what the profile learns.
	hour := func(r reading) protocol.Minute { from, until := r.span(); return (from + until - 1) / 2 / 60 * 60 }
	for len(readings) > 0 {
		n := 1
		for n < len(readings) && hour(readings[n]) == hour(readings[0]) {
			n++
		}
		if f := t.correctHour(now, hour(readings[0]), readings[:n]); f.Reason != intake.Sound {
			unused.Add(t.id, f, n)
		}
		readings = readings[n:]
	}
}

// screened drops the readings that no load can have made. They come too late for the devices to show that.
func (t *transformer) screened(readings []reading, unused *intake.Refusals) []reading {
	intervals := make([]intake.Interval, len(readings))
	for i, r := range readings {
		from, until := r.span()
		intervals[i] = intake.Interval{From: from, Until: until, Load: r.load}
	}
	kept, next := readings[:0], 0
	for _, stretch := range intake.ScreenTransformer(intervals) {
		unused.Add(t.id, stretch.Finding, stretch.Until-stretch.From)
		kept, next = append(kept, readings[next:stretch.From]...), stretch.Until
	}
	return append(kept, readings[next:]...)
}

func (t *transformer) correctHour(now, start protocol.Minute, readings []reading) intake.Finding {
	m, corrected := &t.meter, map[protocol.Minute]protocol.Watts{}
	var given mean
	repeated := true
	for _, r := range readings {
		for minute, until := r.span(); minute < until; minute++ {
			if minute >= start && minute < start+60 {
				corrected[minute] = r.load
				given.add(float32(r.load), unlimited)
				shown := m.minutes[minute%drawMinutes]
				repeated = repeated && shown.minute == minute && shown.load == r.load
			}
		}
	}
	if repeated {
		return intake.Finding{}
	}
	first, _ := readings[0].span()
	_, last := readings[len(readings)-1].span()
	h, recent := t.kept.find(start), first > now-drawMinutes
	draw, known := m.drawDuring(max(first, start), min(last, start+60))
	if !known && h != nil && h.draw != notKept {
		draw, known = intake.Draw{Least: watts(h.draw), Likely: watts(h.draw), Most: watts(h.draw), Heard: 1}, true
	}
	if evidence := t.evidence(first, last, given.value, draw); known && given.value != 0 {
		if f := m.checks.CheckLate(&evidence); f.Reason != intake.Sound {
			return f
		}
	}
	load, minutes := m.during(start, start+60, corrected)
	if !recent && (given.count < fewestInBlock || minutes < 30 && start < now-protocol.Horizon || h == nil && start < now-protocol.Horizon) {
		return intake.Finding{Reason: intake.MeterTooLate}
	}
	for _, r := range readings {
		m.replace(r)
	}
	for minute := start; minute < start+60; minute++ {
		if load, found := corrected[minute]; found && minute > now-drawMinutes {
			t.correctMinute(minute, load)
		}
	}
	for block := start; block < start+60 && block > now-protocol.Horizon; block += BlockMinutes {
		if load, minutes := m.during(block, block+BlockMinutes, corrected); minutes > 0 {
			m.day.set(block, mean{load, minutes})
		}
	}
	if h != nil && minutes >= 30 && load != 0 && start != t.hour.start {
		h.setLoad(keep(load))
		t.relearn(t.hourOf(start))
	}
	return intake.Finding{}
}

// correctMinute replaces a recent minute. The averages that learned from it are linear, so its share in each is known.
func (t *transformer) correctMinute(minute protocol.Minute, load protocol.Watts) {
	shown := &t.meter.minutes[minute%drawMinutes]
	if shown.minute != minute || !shown.learned {
		*shown = shownLoad{minute: minute, load: load}
		return
	}
	change, age := float32(load-shown.load), float64(max(t.meter.trustedAt.Minute()-minute-1, 0))
	share := func(span float64) float32 { return float32(math.Pow(span/(span+1), age) / (span + 1)) }
	shown.load, t.quick, t.slow = load, t.quick+change*share(quickMinutes), t.slow+change*share(slowMinutes)
	if minute-minute%60 == t.hour.start {
		t.hour.load += change
	}
}
