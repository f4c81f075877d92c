package intake

import "northmere.example/rebound/protocol"

const (
	// A reading is odd once the last minutes' mean is oddSpreads from the usual, until it is back within settledSpreads.
	// A single one is if it is suddenSpreads away, and suddenShare of the transformer's rating.
	oddSpreads, settledSpreads, suddenSpreads, suddenShare = 3.5, 2, 3.5, 0.2
	levelMinutes                                           = 8
	// A smaller fall counts, since that may hide load.
	suddenFallShare = 0.15
	// spikeMinutes is how long a leap is kept out of what is learned, in case it comes straight back.
	spikeMinutes = 10
	// A level unusualSpreads from the usual has unusualMinutes to be borne out before it is named.
	unusualSpreads, unusualMinutes = 6, 40
	// A reading that comes too late to be checked may be lateSpreads below the usual.
	lateSpreads = 5
	// mostOfOneHome is the watts that one home can switch on and off, which is no spike.
	mostOfOneHome = 25_000
	risesOfATotal = 10
	// A level is restless once its unrest passes this.
	leastUnrest = 4
	// leastWrongScale is the smallest error that a gain is believed about. Heaters that switch in step after a power cut bend it more.
	leastWrongScale, leastWrongInPickup = 0.25, 0.35
	// pickupMinutes is how long after a power cut any load may be high.
	pickupMinutes = 4 * 60
	// It takes these log odds from the gain to blame a meter for an odd level, or to clear it.
	blameOdds, clearOdds = 6, 5
)

var meterPatience = Patience{SetAsideAfter: 20, Probation: 30}

// Use is what may be done with a reading.
type Use uint8

// The uses of a reading.
const (
	Ignore Use = iota
	Heed       // allow for it while it lasts if it adds load, but learn nothing
	Learn
)

// Meter checks one transformer's meter against its rating, its devices and its own past.
//
// A level that is odd is not yet wrong: the sun, an overload and a power cut all give one. It is heeded
// if it adds load and ignored if not, until the meter's gain either bears it out or explains it.
type Meter struct {
	Source `wire:"1"`

	// excess is the mean watts above what was expected in the last minutes, and load the mean reading.
	excess float32 `wire:"2"`
	load   float32 `wire:"3"`
	// oddSince is when the level became odd, or zero. sudden says that it leapt there.
	oddSince protocol.Minute `wire:"4"`
	sudden   bool            `wire:"5"`
	// scale is the reading that it leapt to, over what was expected.
	scale       float32     `wire:"15"`
	cleared     bool        `wire:"6"` // the gain has borne the odd level out
	recent      gain        `wire:"7"`
	whileOdd    gain        `wire:"8"`
	fingerprint fingerprint `wire:"340"`
	fall        fall        `wire:"341"`
	multiplier  multiplier  `wire:"530"`
	// proven is what excess was when the meter last showed its heaters' switching.
	proven float32 `wire:"342"`

	// unrest is the mean of the square of excess, in spreads, over the last half hour.
	unrest float32 `wire:"13"`

	darkAt protocol.Minute `wire:"9"`
	// last is the reading before, and rises how many in a row were above theirs.
	last  float32 `wire:"10"`
	rises int32   `wire:"11"`
	// repeat follows a run of equal readings.
	repeat repeat `wire:"12"`

	// stepper makes the gains' spans, and minutely the fingerprint's.
	stepper, minutely stepper `wire:"-"`
}

type repeat struct {
	readings int32   `wire:"1"`
	minutes  float32 `wire:"2"`
	// least and most are the heaters' draw meanwhile.
	least float32 `wire:"3"`
	most  float32 `wire:"4"`
}

// Admit checks a reading by itself, as it arrives. One with a finding must not be used.
func (m *Meter) Admit(now, end protocol.Instant, load float32, site Site) Finding {
	const skew = 150 * protocol.Second
	var f Finding
	switch {
	case end > now.Add(skew):
		f = Finding{Reason: MeterAhead, Seen: float32(end.Sub(now) / protocol.OneMinute)}
	case abs(load) > site.Ceiling():
		m.follow(load)
		f = site.beyond(load, m.counts(load))
	default:
		return f
	}
	m.Judge(now.Minute(), f, meterPatience)
	return f
}

// beyond names a reading above the ceiling.
func (s Site) beyond(load float32, counts bool) Finding {
	switch {
	case counts:
		return Finding{Reason: MeterRunningTotal, Seen: kW(load)}
	case load > 50*s.Rating && load < 1000*s.Ceiling():
		return Finding{MeterWrongUnit, kW(load), kW(load) / 1000}
	}
	return Finding{MeterImpossible, kW(load), kW(s.Ceiling())}
}

func (m *Meter) follow(load float32) {
	if load != m.last {
		if m.rises++; load < m.last {
			m.rises = 0
		}
	}
	m.last = load
}

// counts reports whether the readings look like a register of energy.
func (m *Meter) counts(load float32) bool { return m.rises >= risesOfATotal && load > 0 }

// Miss notes that the newest reading is overdue, and ended so many minutes ago. It leaves any other finding to speak.
func (m *Meter) Miss(now, age protocol.Minute) {
	const stillSpeaks = 15
	if m.Trust == Trusted || m.Finding.Reason == MeterSilent || now-m.foundAt > stillSpeaks {
		m.Suspect(now, Finding{Reason: MeterSilent, Seen: float32(age)})
	}
}

// Odd reports whether the level is odd, whatever the cause.
func (m *Meter) Odd() bool { return m.oddSince != 0 }

// Blind reports whether the meter may be hiding load: it has leapt down, or is doubted for anything but being high.
func (m *Meter) Blind() bool {
	low := m.Odd() && m.sudden && !m.cleared && m.excess < 0
	return low || m.Trust != Trusted && m.Finding.Reason != MeterUnusual
}

// Faulty reports whether the meter is doubted for what it reads, and not only for being late or odd.
func (m *Meter) Faulty() bool {
	return m.Trust != Trusted && m.Finding.Reason != MeterSilent && m.Finding.Reason != MeterUnusual
}

// Check compares a reading that was admitted with the devices and the past.
func (m *Meter) Check(now protocol.Minute, r *Reading) Use {
	m.followRepeats(r)
	m.follow(r.Load)
	if r.Load == 0 && r.Devices.Heard < 0.5 {
		m.lose()
		m.darkAt, m.repeat, m.fall, m.oddSince, m.excess = now, repeat{}, fall{}, 0, 0
		return Ignore // a power cut
	}
	if m.frozen(r) {
		m.Condemn(now, Finding{Reason: MeterFrozen, Seen: kW(r.Load)})
	}
	if m.repeat.readings > 0 || r.Load == 0 && !r.Covered() {
		return Ignore
	}
	spike := m.followLevel(now, r)
	// Where homes take turns the load stays level, and each report that is late makes a step that no sound meter shows.
	if r.Devices.Heard < 0.5 && r.Devices.Most > 0 || r.Devices.Swapped > r.Rating/largestStep {
		m.lose()
	} else {
		m.followGain(r)
		m.followFingerprint(r)
	}
	m.judge(now, r, spike)

	switch doubtful := m.Odd() && !m.cleared; {
	case m.Trust == SetAside || doubtful && m.excess < 0:
		return Ignore
	case m.Faulty() || m.Odd() && m.sudden && m.excess > 0 && r.Until-m.oddSince < spikeMinutes:
		return Heed
	}
	return Learn
}

func (m *Meter) followRepeats(r *Reading) {
	if p, heaters := &m.repeat, r.Devices.Heaters; r.Load != m.last || r.Covered() {
		*p = repeat{least: heaters, most: heaters}
	} else {
		*p = repeat{p.readings + 1, p.minutes + r.Minutes, min(p.least, heaters), max(p.most, heaters)}
	}
}

// frozen allows for a meter that reads in whole kW, on a street that is steady.
func (m *Meter) frozen(r *Reading) bool {
	p := &m.repeat
	return p.readings >= 2 && p.minutes >= 10 && p.most-p.least > max(r.Rating/25, 2000) || p.readings >= 5 && p.minutes >= 50
}

// followLevel notes when the level becomes odd and ordinary again. It returns a finding if a leap has come straight back.
func (m *Meter) followLevel(now protocol.Minute, r *Reading) (spike Finding) {
	surprise, spread := r.surprise()
	far := max(suddenSpreads*spread, suddenShare*r.Rating)
	if surprise < 0 {
		far = max(suddenSpreads*spread, suddenFallShare*r.Rating)
	}
	// The meter itself must have moved: reports that lag behind a cut leave a gap too.
	leapt := abs(surprise-m.excess) > max(far, 0.7*abs(m.excess)) && abs(r.Load-m.load) > far
	if m.Odd() && m.sudden && surprise*m.excess > 0 && abs(surprise) > far/2 {
		leapt = false // a wrong scale makes every large switch look like a leap
	}
	if leapt && m.Odd() && m.sudden && r.Until-m.oddSince <= spikeMinutes && abs(surprise) < far && m.excess > max(r.Rating, mostOfOneHome) && !m.pickingUp(now) {
		spike = Finding{MeterSpike, kW(m.load), kW(r.Load)}
	}
	steady := m.unrest < leastUnrest // under passing clouds, a leap down is no news
	share := r.Minutes / (r.Minutes + levelMinutes)
	if leapt || m.load == 0 {
		// What the gain showed before the leap, or across it, says nothing of the meter now.
		share, m.stepper, m.oddSince = 1, stepper{}, 0
	}
	m.excess += share * (surprise - m.excess)
	m.load += share * (r.Load - m.load)
	size := abs(m.excess) / spread
	m.unrest += (min(size*size, 100) - m.unrest) * r.Minutes / (r.Minutes + 30)
	switch {
	case size > oddSpreads && !m.Odd():
		m.oddSince, m.sudden, m.cleared, m.whileOdd = r.Until, leapt && (m.excess > 0 || steady), false, gain{}
		m.scale = r.Load / max(r.Load-surprise, 1)
	case size < settledSpreads:
		m.oddSince = 0
	case m.excess < 0 && float32(m.rises)*r.Minutes < float32(r.Until-m.oddSince) && abs(m.load/max(m.load-m.excess, 1)-m.scale) > 0.25:
		m.sudden = false // a wrong scale stays as it is, and a total only rises; sunshine does neither
	}
	return spike
}

func (m *Meter) pickingUp(now protocol.Minute) bool {
	return m.darkAt != 0 && now-m.darkAt < pickupMinutes
}

// CheckLate checks readings that fill a gap or correct the past. No gain can bear them out, so they must not lower the load by much.
func (m *Meter) CheckLate(r *Reading) Finding {
	if surprise, spread := r.surprise(); surprise < -lateSpreads*spread {
		return Finding{MeterBelowUsual, kW(r.Load), kW(r.Load - surprise)}
	} else if m.Faulty() && (surprise > oddSpreads*spread || surprise < -settledSpreads*spread) {
		return m.Finding // many feeds send each reading again, as wrong as before
	}
	return Finding{}
}
