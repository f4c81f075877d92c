package timekeeper

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

const (
	// quarantine is how long a jump must stand before anything is made of it, on the machines' time.
	quarantine = 5 * time.Second
	// hearing is how long devices get to speak, if enough do not speak sooner.
	hearing       = 30 * protocol.Second
	enoughDevices = 8
	// promptWithin is how near the truth the promptest reports are.
	promptWithin = 10 * protocol.Second
	// probation is how long all the wall clocks must stand against devices or the log, before they win. They must
	// be able to: both only repeat what the cluster once believed, and it may have been founded on a wrong clock.
	probation = 15 * protocol.OneMinute
	// longProbation is for going back past what the log says has surely come. What is then recorded would look old.
	longProbation = 24 * protocol.Hour
	// driftsOneIn bounds a timer's drift, at 500 parts in a million.
	driftsOneIn = 2000
	// slack covers the delays in what devices and the log say.
	slack = 5 * protocol.OneMinute
	// RoutineGap is the most that an ordinary restart leaves unproven, since the log records the time hourly.
	RoutineGap = 2 * protocol.Hour
	// provenAfter is how long a gap that no witness speaks for must stand, with no restart of all servers.
	provenAfter = 7 * 24 * protocol.Hour
)

// ballot is the evidence for one vote. Every server counts much the same one, so they need no leader.
type ballot struct {
	*Keeper
	last     *verdict
	log      Log
	calendar clock.Clock
	timer    time.Duration

	// walls has this server's first. kept has those of the servers that are not guessing, and theirs their walls.
	walls  []estimate
	kept   []timeline
	theirs []estimate
	// quorum means that most servers have answered.
	quorum          bool
	devices, meters testimony
	clockless       int
}

func (k *Keeper) newBallot(last *verdict, peers []Peer, servers int, log Log) *ballot {
	b := &ballot{Keeper: k, last: last, log: log, calendar: k.machine.Calendar(), timer: k.machine.Timer(), quorum: 2*(len(peers)+1) > servers}
	b.devices = testimony{early: b.real(earlyBy), late: b.real(deviceDelay), fewest: max(1, min(fewestWitnesses, log.Devices))}
	b.meters = testimony{early: b.real(earlyBy), late: b.real(meterDelay), fewest: 1}
	own := new(Reading)
	k.witnesses.testify(own, b.timer, b.calendar)
	devices, meters := hearings{}, hearings{}
	devices.add(own.Devices, b.timer)
	meters.add(own.Meters, b.timer)
	b.walls = []estimate{{epoch: k.wall()}}
	if last.set {
		b.kept, b.theirs = []timeline{last.timeline}, []estimate{b.walls[0]}
	}
	for _, p := range peers {
		margin := (p.Answered - p.Asked) / 2
		read := p.Asked + margin
		wall := estimate{epoch(p.Wall) - read, margin}
		if b.walls = append(b.walls, wall); p.Kept != 0 {
			b.kept = append(b.kept, timeline{estimate{epoch(p.Kept) - read, margin + time.Duration(p.Margin)}, time.Duration(p.Unproven), p.Echoed})
			b.theirs = append(b.theirs, wall)
		}
		devices.add(p.Devices, read)
		meters.add(p.Meters, read)
	}
	b.devices.times, b.clockless = devices.times()
	b.meters.times, _ = meters.times()
	return b
}

func (b *ballot) real(d protocol.Millis) time.Duration { return b.calendar.Real(d) }

func (b *ballot) agree(x, y estimate) bool {
	return (x.epoch - y.epoch).Abs() <= b.real(protocol.ClockTolerance)+x.margin+y.margin
}

// wallsFor counts the wall clocks that agree with a time, and keptBy the servers that keep it.
func (b *ballot) wallsFor(e estimate) (n int) {
	for _, wall := range b.walls {
		if b.agree(wall, e) {
			n++
		}
	}
	return n
}

func (b *ballot) keptBy(e estimate) (n int) {
	for _, t := range b.kept {
		if b.agree(t.estimate, e) {
			n++
		}
	}
	return n
}

// bestWall returns the wall time that most servers have, of those that pass a test.
func (b *ballot) bestWall(passes func(estimate) bool) (best estimate, found bool) {
	for _, wall := range b.walls {
		if passes(wall) && (!found || b.wallsFor(wall) > b.wallsFor(best)) {
			best, found = wall, true
		}
	}
	return best, found
}

func (b *ballot) majorityHas(wall estimate) bool {
	return b.quorum && 2*b.wallsFor(wall) > len(b.walls)
}

// count decides.
func (b *ballot) count() verdict {
	v := verdict{wall: b.walls[0].epoch}
	if running, found := b.running(); found {
		v.timeline, v.set = b.challenge(running), true
	} else {
		v.timeline, v.set = b.start()
	}
	if !v.set {
		return v
	}
	v.estimate = b.trim(v.estimate)
	// Timers alone are not enough, since all may have stood still.
	witnessed := b.devices.bearsOut(v.epoch) || b.meters.bearsOut(v.epoch) || b.wallsFor(estimate{v.epoch, b.real(slack)}) > 0
	switch {
	case b.provenByStanding(v.timeline), b.meters.bearsOut(v.epoch) && b.devices.bearsOut(v.epoch):
		v.unproven = 0
	case b.meters.bearsOut(v.epoch):
		v.unproven = min(v.unproven, b.real(meterDelay))
	}
	v.echoed = v.echoed && (v.unproven > 0 || !b.devices.bearsOut(v.epoch))
	dissent := len(b.kept) - b.keptBy(v.estimate)
	if b.last.set && !b.agree(b.last.estimate, v.estimate) {
		dissent-- // its own former time
	}
	spoken := b.hearOut(&v)
	v.trusted = (!v.wary || !spoken || v.allowed) && dissent <= b.keptBy(v.estimate) && witnessed && v.margin <= b.real(protocol.ClockTolerance)
	return v
}

// hearOut notes what devices have made of an unproven time, and reports whether any has lately spoken.
// The first to return after a start on wall clocks alone are too few to deny it, and must not be misled meanwhile.
// So they wait for the others, and then the few that there are decide. Their last word stands while all are silent.
func (b *ballot) hearOut(v *verdict) (spoken bool) {
	spoken, borneOut := len(b.devices.times)+b.clockless > 0, b.devices.bearsOut(v.epoch)
	v.wary = v.unproven > 0 && !v.echoed && !borneOut && b.read(v.epoch-v.unproven) < b.log.BusyUntil
	same := b.last.set && b.agree(b.last.estimate, v.estimate)
	if v.denied = b.last.denied; spoken {
		v.denied = !b.devices.allows(v.epoch)
	}
	switch {
	case !spoken && (v.denied || !same):
		b.firstSpoke = 0 // those that return get a hearing of their own
		return false
	case !v.wary:
		b.firstSpoke = 0
	case spoken:
		b.firstSpoke = cmp.Or(b.firstSpoke, b.timer)
	}
	v.waited = borneOut || same && b.last.waited || b.firstSpoke != 0 && b.devicesHeard(b.timer-b.firstSpoke)
	v.allowed = v.waited && !v.denied
	// One or two that have no clock may be told the time, but say nothing for the plans of all the others, nor by repeating it.
	v.vouched = v.allowed && (b.last.vouched || !b.last.allowed && len(b.devices.times) > 0 || len(b.devices.times)+b.clockless >= b.devices.fewest)
	return spoken
}

// running returns the time that most running servers keep, unless the devices deny it.
func (b *ballot) running() (timeline, bool) {
	standing := slices.DeleteFunc(slices.Clone(b.kept), b.denied)
	if len(standing) == 0 {
		return timeline{}, false
	}
	// Of equals, this server's own comes first.
	best := slices.MaxFunc(standing, func(x, y timeline) int {
		if b.agree(x.estimate, y.estimate) {
			return 0
		}
		return cmp.Or(b.keptBy(x.estimate)-b.keptBy(y.estimate), b.wallsFor(x.estimate)-b.wallsFor(y.estimate), cmp.Compare(y.epoch, x.epoch))
	})
	for _, t := range standing {
		if b.agree(t.estimate, best.estimate) {
			best.unproven = min(best.unproven, t.unproven)
		}
	}
	return best, true
}

// denied reports whether the devices agree on another time, which is no earlier than has surely passed.
// They cannot deny a proven time, so a fleet with bad clocks or long delays stops nothing.
func (b *ballot) denied(t timeline) bool {
	theirs, agreed := b.devices.consensus()
	return agreed && !t.echoed && t.unproven > 0 && !b.devices.bearsOut(t.epoch) && theirs > t.epoch-t.unproven-b.real(slack)
}

// stood returns for how long a wall time has been waiting to be believed.
func (b *ballot) stood(wall estimate) time.Duration {
	if !b.agree(wall, estimate{epoch: b.challenger}) {
		b.challenged, b.deniedUntil = b.timer, 0
	}
	b.challenger = wall.epoch
	return b.timer - b.challenged
}

// devicesHeard reports whether the devices have had their chance to speak.
func (b *ballot) devicesHeard(waited time.Duration) bool {
	return len(b.devices.times)+b.clockless >= min(enoughDevices, b.log.Devices) || waited >= max(b.real(hearing), quarantine)
}

func (b *ballot) busy(e epoch) bool { return b.log.Busy(b.read(e)) }

// challenge returns the running time, or a wall time that has earned its place.
func (b *ballot) challenge(running timeline) timeline {
	wall, found := b.bestWall(func(wall estimate) bool { return !b.agree(wall, running.estimate) && b.majorityHas(wall) })
	if !found {
		b.challenger = 0
		return running
	}
	waited, step := b.stood(wall), wall.epoch-running.epoch
	jumped := timeline{wall, max(0, running.unproven+step), running.echoed || b.devices.prefers(running.epoch, wall.epoch)}
	// A burst of late reports can favour a clock that is a little behind, but not for long.
	if waited == 0 || !b.prompt(wall) || b.prompt(running.estimate) {
		b.favoured = b.timer
	}
	devicesPrefer := b.devices.prefers(wall.epoch, running.epoch) || b.timer-b.favoured >= max(b.real(hearing), quarantine)
	switch {
	case waited < quarantine:
	case devicesPrefer && !running.echoed && !b.echoesLog():
		return timeline{estimate: wall} // the timers stood still, or the cluster started on a clock that was a little off
	case b.busy(running.epoch), b.meters.prefers(running.epoch, wall.epoch):
		// Plans in force were written in the running time, whether or not it is right.
	case step < 0 && running.unproven+step >= -b.real(protocol.ClockTolerance)-wall.margin:
		return jumped // the clocks take back a gap that rested on their word alone
	case b.wallsFor(wall) < len(b.walls) || !b.devicesHeard(waited):
	case b.meters.prefers(wall.epoch, running.epoch), devicesPrefer:
		return jumped
	case b.log.Events && running.unproven+step < -b.real(RoutineGap):
		if waited >= b.real(longProbation) {
			return jumped
		}
	case waited >= b.real(probation), !b.devices.bearsOut(running.epoch):
		return jumped
	}
	return running
}

// start finds the time when no server is keeping it. If it cannot yet, it returns the best guess.
func (b *ballot) start() (_ timeline, set bool) {
	floor, logged := b.logged(b.log.Passed)
	since := func(e estimate) timeline {
		if !logged {
			return timeline{estimate: e}
		}
		return timeline{estimate: e, unproven: max(b.real(protocol.ClockTolerance), e.epoch-floor)}
	}
	theirs, agreed := b.devices.consensus()
	echoed := b.echoesLog()
	nearest, borneOut := b.wallNearest()
	if borneOut && b.quorum && !echoed {
		return timeline{estimate: nearest}, true
	}

	wall, found := b.bestWall(func(wall estimate) bool { return b.quorum && b.meters.bearsOut(wall.epoch) })
	metered := found
	if !found {
		wall, found = b.bestWall(b.majorityHas)
	}
	if !found {
		wall = b.walls[0]
	}
	// Whatever devices were told was right or ahead, so even an echo denies a clock that is later still.
	credible := !echoed || wall.epoch > theirs
	if echoed && credible && borneOut && b.quorum {
		wall, found = nearest, true
	}
	proposed, waited := since(wall), b.stood(wall)
	proposed.echoed = echoed
	switch {
	case agreed && credible && !b.devices.bearsOut(wall.epoch) && (!logged || theirs > floor-b.real(slack)):
		proposed.echoed, b.deniedUntil = true, b.timer+b.real(probation)
		if !found || waited < b.real(probation) || b.busy(theirs) || b.meters.prefers(theirs, wall.epoch) {
			return b.guess(since(estimate{epoch: theirs})), false
		}
	case b.timer < b.deniedUntil && !agreed && !b.last.set:
		return b.last.timeline, false
	case logged && b.log.Events && !metered && wall.epoch < floor-b.real(slack):
		if !found || waited < b.real(longProbation) {
			return timeline{estimate: estimate{epoch: floor + waited}}, false
		}
	case !found, logged && (b.log.Busy(b.log.At) || b.log.Busy(b.log.Passed)) && !b.devicesHeard(waited):
		return proposed, false
	}
	return proposed, true
}

// echoesLog reports whether the log's last time was far from proven, and the devices are late enough to have had it from this cluster.
func (b *ballot) echoesLog() bool {
	recorded, logged := b.logged(b.log.At)
	theirs, agreed := b.devices.consensus()
	return logged && agreed && b.log.At.Sub(b.log.Passed) > RoutineGap && theirs > recorded-b.real(slack)
}

// prompt reports whether a clock is as near to the least delayed devices' as a right one would be.
func (b *ballot) prompt(e estimate) bool {
	return b.devices.bearsOut(e.epoch) && (e.epoch-b.devices.promptest()).Abs() <= b.real(promptWithin)+e.margin
}

// wallNearest returns the wall time that the devices bear out best. Where they cannot tell two apart, it is the one that more servers have.
func (b *ballot) wallNearest() (estimate, bool) {
	if wall, found := b.bestWall(b.prompt); found {
		return wall, true
	}
	return b.bestWall(func(wall estimate) bool { return b.devices.bearsOut(wall.epoch) })
}

// logged returns a clock that would read a time from the log now. A simulation's has none until it runs, and then its start is its origin.
func (b *ballot) logged(at protocol.Instant) (epoch, bool) {
	when, dated := b.calendar.When(at)
	started := b.calendar.Simulated() && at == b.calendar.Start && b.read(b.walls[0].epoch) > at
	return epoch(when.UnixNano()) - b.timer, dated || started
}

// guess keeps the last guess while a new one is near it, so that the time runs evenly.
func (b *ballot) guess(t timeline) timeline {
	if ahead := b.last.epoch - t.epoch; ahead > -b.real(earlyBy) && ahead < b.real(deviceDelay) {
		t.epoch, t.unproven = b.last.epoch, t.unproven+max(0, ahead)
	}
	return t
}

// trim corrects the timer's drift, by this server's wall clock or else by that of a server whose own is right.
func (b *ballot) trim(e estimate) estimate {
	if b.agree(b.walls[0], e) && b.mayTrim(e) {
		return b.walls[0]
	}
	for i, t := range b.kept {
		if drifted := b.agree(b.theirs[i], e) && (t.epoch-e.epoch).Abs() > t.margin+e.margin; b.agree(t.estimate, e) && (drifted || t.margin < e.margin) {
			e = t.estimate
		}
	}
	return e
}

// mayTrim reports whether the time may move to the wall clock's, and counts that if so. Small steps would otherwise add up to any error.
func (b *ballot) mayTrim(e estimate) bool {
	drift := (b.timer - b.trimmedAt) / driftsOneIn
	b.trimmed, b.trimmedAt = b.trimmed-min(max(b.trimmed, -drift), drift), b.timer
	if !b.last.set || !b.agree(b.last.estimate, e) {
		b.trimmed = 0
		return true
	}
	sum := b.trimmed + b.walls[0].epoch - e.epoch
	if sum.Abs() > b.real(protocol.ClockTolerance)+e.margin {
		return false
	}
	b.trimmed = sum
	return true
}

// provenByStanding reports whether a gap has gone unchallenged for provenAfter.
func (b *ballot) provenByStanding(t timeline) bool {
	if !b.last.set || !b.agree(b.last.estimate, t.estimate) {
		b.setAt = b.timer
	}
	return b.timer-b.setAt >= b.real(provenAfter)
}
