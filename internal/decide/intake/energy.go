package intake

import "northmere.example/rebound/protocol"

const (
	// Over a longer time between reports, the watts at each end say little of the energy.
	longestStep = 150 * protocol.Second
	// Up to this, they are still a better guide than nothing for a device that always reports so seldom.
	longestPace = 20 * protocol.OneMinute
	// fineStep is the watt-hours that a counter may lag its watts without being coarse: about 20 seconds of heat.
	fineStep = 20
	// A figure is wild once wildShare of its last few reports were wrong, and until soundShare were.
	wildShare, soundShare, wildMemory = 0.5, 0.1, 12
)

// PossibleEnergy reports whether a lifetime total can have risen by this much
// in the time given. It cannot if the device was reset or its report is damaged.
func PossibleEnergy(rise protocol.WattHours, most protocol.Watts, during protocol.Millis) bool {
	// Generous, as nameplates are approximate and so are the times of reports.
	return rise >= 0 && float32(rise) <= 2*float32(most)*hours(during+longestStep)
}

func hours(d protocol.Millis) float32 { return float32(d) * (1 / float32(protocol.Hour)) }

// Energy checks a device's watts and its lifetime totals against each other, and mends each from the other.
type Energy struct {
	// Drawn and Supplied are the totals to go by, and Power the watts.
	Drawn    Counter        `wire:"1"`
	Supplied Counter        `wire:"2"`
	Power    protocol.Watts `wire:"-"`

	watts    streak         `wire:"120"`
	totals   streak         `wire:"121"`
	lag      lag            `wire:"770,since5"`
	reported protocol.Watts `wire:"-"`
	pace     pace           `wire:"-"`
	// steady is for how long its watts and its total have both stood still.
	steady protocol.Millis `wire:"-"`
	// Its total alone has stood still for this long, while its watts claimed so much. belied counts how often running it then showed otherwise.
	still    protocol.Millis `wire:"-"`
	claimed  float32         `wire:"-"`
	idled    float32         `wire:"-"` // the part of that in which it was not running
	belied   uint8           `wire:"-"`
	averaged bool            `wire:"-"`
}

// pace tells a silence from the usual gap of a device that reports seldom.
type pace struct {
	// gap is the last that was longer than longestStep, and since is for how long reports have then come sooner.
	gap, since protocol.Millis
}

// broken takes the time between two reports, and reports whether that was a silence.
func (p *pace) broken(during protocol.Millis) bool {
	const mostLost = 3 // reports running
	if during <= longestStep {
		p.since += during
		return false
	}
	usual := during <= (mostLost+1)*p.gap && (p.since == 0 || p.since <= 2*longestStep && during <= longestPace)
	*p = pace{gap: during}
	return !usual
}

// streak is how often a figure has lately been wrong.
type streak struct {
	share float32 `wire:"1"`
	wild  bool    `wire:"2"`
}

func (s *streak) add(wrong bool) {
	if s.share -= s.share / wildMemory; wrong {
		s.share += 1.0 / wildMemory
	} else if s.share < soundShare/10 {
		s.share = 0
	}
	s.wild = s.share > wildShare || s.wild && s.share > soundShare
}

// Counter follows one lifetime total. Many move in steps of up to a kilowatt-hour, or only once an hour.
type Counter struct {
	Total protocol.WattHours `wire:"-"`
	// Step is the watt-hours by which it moves, or zero if that is too little to matter.
	Step float32 `wire:"1"`
	// shown is what the device last said, and ahead what it has used since that moved.
	shown protocol.WattHours `wire:"-"`
	ahead float32            `wire:"-"`
	// adrift is how much longer it may take to move, and so to show what was used in a silence.
	adrift protocol.Millis `wire:"-"`
}

// Rating is what a device can draw, and whether it may supply as much.
type Rating struct {
	Most     float32
	Supplies bool
}

// Start takes the first report since the totals were last known.
func (e *Energy) Start(r *protocol.Report, rating Rating) {
	e.Drawn.restart(r.Drawn)
	e.Supplied.restart(r.Supplied)
	e.Drawn.loseTrack(rating.Most)
	e.Supplied.loseTrack(rating.Most)
	if e.reported, e.Power = r.Power, 0; rating.allows(r.Power) {
		e.Power = r.Power
	}
}

// Acquit drops the doubts that came of judging it by too low a rating. It reports whether there were any.
func (e *Energy) Acquit(rating Rating) bool {
	if e.watts == (streak{}) && e.totals == (streak{}) {
		return false
	}
	r := protocol.Report{Drawn: e.Drawn.shown, Supplied: e.Supplied.shown, Power: e.reported}
	*e = Energy{}
	e.Start(&r, rating)
	return true
}

// wrongestNameplate is how many times its nameplate a device can be believed to draw.
const wrongestNameplate = 4

func (r Rating) allows(power protocol.Watts) bool {
	watts := float32(power)
	return watts <= wrongestNameplate*r.Most && (watts >= -r.Most/10 || r.Supplies && watts >= -wrongestNameplate*r.Most)
}

// Read takes a report that was made some time after the last.
func (e *Energy) Read(r *protocol.Report, during protocol.Millis, rating Rating) {
	possible, was := rating.allows(r.Power), e.reported
	power := e.Power
	if e.reported = r.Power; possible && !e.byTotalAlone() {
		power = r.Power
	}
	var used float32
	silence := e.pace.broken(during)
	if !silence && during <= longestPace && !e.byTotalAlone() {
		used = float32(e.Power+power) / 2 * hours(during)
		if e.Drawn.Step == 0 && e.Supplied.Step == 0 && !e.totals.wild && abs(float32(power-e.Power)) > abs(float32(power+e.Power))/2 {
			used = 0 // it may have switched at either end, so a counter that stands still proves nothing
		}
	}
	before := e.Drawn.shown - e.Supplied.shown
	counts := e.Drawn.read(r.Drawn, max(used, 0), during, silence, rating.Most, e.totals.wild)
	if rating.Supplies {
		counts = e.Supplied.read(r.Supplied, max(-used, 0), during, silence, rating.Most, e.totals.wild) && counts
	}
	e.totals.add(!counts)

	counted := float32(e.Drawn.shown - e.Supplied.shown - before)
	e.watchAveraging(float32(r.Power), float32(was), counted, during)
	if mean := float32(r.Power+was) / 2; !rating.Supplies {
		e.watchLag(mean, counted, during, rating)
		e.watchPauses(mean, rating.idle(), counted, during, counted >= 0 && counted <= LargestStep(rating.Most) && possible)
	}
	fine := counts && !e.totals.wild && e.Drawn.Step == 0 && e.Supplied.Step == 0 && during > 0 && !silence
	// A battery follows its home's load, which does leap about. So does any heater whose reports are always minutes apart.
	brief := during <= longestStep
	leaps := (brief || silence) && !rating.Supplies && abs(float32(r.Power)-float32(was)) > rating.Most/4
	const slack, rounding = 0.5, 2 // of the energy; watt-hours
	claimed := (float32(r.Power) + float32(was)) / 2 * hours(during)
	disagrees := brief && fine && counted != 0 && abs(counted-claimed) > slack*abs(counted)+rounding
	if !possible || r.Power != 0 || was != 0 || counted != 0 {
		e.watts.add(!possible || leaps || disagrees)
	}
	if e.Power = power; e.byTotalAlone() && fine {
		const smoothing = 30 * protocol.Second // each watt-hour in ten seconds is 360 W
		e.Power += protocol.Watts((counted/hours(during) - float32(power)) * min(float32(during)/float32(smoothing), 1))
	}
}

// watchAveraging looks for watts that change only as an hourly total does, and are then that hour's mean.
func (e *Energy) watchAveraging(power, was, rise float32, during protocol.Millis) {
	const leastStill, within = 20 * protocol.OneMinute, 0.02
	if e.steady += during; power == was && rise == 0 {
		return
	}
	if power != was {
		e.averaged = e.steady >= leastStill && during <= longestStep && abs(power-was) > 2*within*rise && abs(power-rise) < within*rise && (was > 0 || e.averaged)
	}
	e.steady = 0
}

// timesBelied is how many pauses running it takes to disbelieve a device's watts.
const timesBelied = 2

// watchPauses compares a total that moves after a pause with what the watts have claimed meanwhile.
func (e *Energy) watchPauses(power, idle, rise float32, during protocol.Millis, sound bool) {
	const shortest, least, apart = 4 * protocol.OneMinute, 100, 3 // watt-hours; times
	if e.still, e.claimed = e.still+during, e.claimed+power*hours(during); power <= idle {
		e.idled += power * hours(during)
	}
	switch more := max(rise, e.claimed); {
	case !sound || during > longestStep || e.Drawn.adrift > 0:
	case rise == 0:
		return
	case e.still < shortest || more < least:
	case rise > apart*e.claimed, e.claimed-e.idled > max(apart*rise, least):
		e.belied = min(e.belied+1, timesBelied)
	default:
		e.belied = 0
	}
	e.still, e.claimed, e.idled = 0, 0, 0
}

// Averaged reports whether its total shows that its watts are not its present draw.
func (e *Energy) Averaged() bool { return (e.averaged || e.belied == timesBelied) && !e.Estimated() }

// Counted reports whether its total is moving, finely enough to bear out its watts.
func (e *Energy) Counted() bool {
	const coarsest = 200 // watt-hours
	return !e.totals.wild && e.Drawn.Step < coarsest && e.steady < 2*longestStep
}

// Shown returns the total that the device last gave.
func (c *Counter) Shown() protocol.WattHours { return c.shown }

func (c *Counter) restart(shown protocol.WattHours) { c.Total, c.shown, c.ahead = shown, shown, 0 }

const slowestMove = 65 * protocol.OneMinute

// LargestStep returns the most watt-hours by which the total of a device that draws so much may move at once.
func LargestStep(most float32) float32 { return max(most*hours(slowestMove), 1100) }

// loseTrack follows a silence, in which a coarse counter may have left up to a step uncounted. One that never moves is not waited for.
func (c *Counter) loseTrack(most float32) {
	if c.adrift = 0; c.Step > 0 && c.Step <= LargestStep(most) {
		c.adrift = slowestMove
	}
}

// Adrift reports whether a total has yet to show what was used in the last silence.
func (e *Energy) Adrift() bool {
	return !e.totals.wild && (e.Drawn.adrift > 0 || e.Supplied.adrift > 0)
}

// read takes what the counter shows, and the energy that the watts have claimed since the last time. It reports whether the rise was possible.
func (c *Counter) read(shown protocol.WattHours, used float32, during protocol.Millis, silence bool, most float32, wild bool) bool {
	rise := shown - c.shown
	possible := rise >= 0 && PossibleEnergy(max(rise-protocol.WattHours(2*max(c.Step, c.ahead)), 0), protocol.Watts(most), during)
	adrift := c.adrift > 0
	if c.adrift = max(c.adrift-during, 0); silence {
		c.loseTrack(most)
	} else if rise != 0 {
		c.adrift = 0
	}
	switch c.shown = shown; {
	case wild:
		whole := protocol.WattHours(c.ahead + used)
		c.Total, c.ahead = c.Total+whole, c.ahead+used-float32(whole)
		return possible
	case !possible || c.Total-shown > protocol.WattHours(2*max(c.Step, c.ahead, fineStep)) && c.Step == 0:
		c.restart(shown) // whoever books energy leaves the leap out
		return possible
	case rise == 0:
		if c.ahead += used; c.ahead > fineStep+used {
			c.Step = max(c.Step, c.ahead)
		}
	case silence || during > longestPace:
		c.ahead = 0
	case adrift:
		c.ahead = 0 // this rise says nothing of its step
	case c.ahead == 0 && (c.Step == 0 || float32(rise) <= 2*used+1):
		c.Step, c.ahead = 0, 0 // it keeps up with its watts
	default:
		if c.ahead = 0; c.Step > 0 {
			c.Step = float32(rise)
		}
	}
	if c.Total = max(c.Total, shown); c.Step > 0 {
		c.Total = max(c.Total, shown+protocol.WattHours(c.ahead))
	}
	return true
}

// Unmeasured reports whether nothing is known of the device's draw.
func (e *Energy) Unmeasured() bool { return e.watts.wild && e.totals.wild }

// Estimated reports whether only one of the watts and the totals is believed.
func (e *Energy) Estimated() bool { return e.byTotalAlone() || e.totals.wild }

// Finding returns the worst that is wrong.
func (e *Energy) Finding() Finding {
	switch step := max(e.Drawn.Step, e.Supplied.Step); {
	case e.Unmeasured():
		return Finding{Reason: DeviceUnmeasured}
	case e.totals.wild:
		return Finding{Reason: DeviceWildCounter}
	case e.Late():
		return Finding{Reason: DeviceAveragedPower}
	case e.watts.wild:
		return Finding{Reason: DeviceWildPower}
	case step > 0:
		return Finding{Reason: DeviceCoarseCounter, Seen: step}
	}
	return Finding{}
}
