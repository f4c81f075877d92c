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
	// driftsOneIn bounds a timer's drift, at 500 parts in a million.
	driftsOneIn = 2000
	// finest is how closely servers can be relied on to compare clocks. Only a fast simulation's tolerance is less.
	finest = 10 * time.Millisecond
	// slack is how far ahead a time that devices bore out may have been, with some to spare.
	slack = 5 * protocol.OneMinute
	// RoutineGap is the most that an ordinary restart leaves unproven, since the log records the time hourly.
	RoutineGap = 2 * protocol.Hour
	// provenAfter is how long a gap that nothing speaks for must stand, with no restart of all servers.
	provenAfter = 7 * 24 * protocol.Hour
)

// wall is one server's wall clock. Its bound is zero unless it is synchronised.
type wall struct {
	estimate
	bound time.Duration
}

// check is the evidence for one finding. Every server has much the same, so they need no leader.
type check struct {
	*Keeper
	last     *finding
	log      Log
	calendar clock.Clock
	timer    time.Duration
	servers  int

	// walls has this server's first. kept has the times of the servers that are not guessing, and theirs their walls.
	walls  []wall
	kept   []timeline
	theirs []wall
	// anySure means that one of those knows its time to within the tolerance.
	anySure bool
	// word is the highest number of a word that any has dealt with.
	word           uint64
	heard, metered []Statement
	// floor has surely passed, by the log or by this server's timer. It is known only if logged.
	floor  epoch
	logged bool
}

func (k *Keeper) newCheck(last *finding, peers []Peer, servers int, log Log) *check {
	c := &check{Keeper: k, last: last, log: log, calendar: k.machine.Calendar(), timer: k.machine.Timer(), servers: servers, word: last.word}
	c.walls = []wall{{estimate{epoch: k.wall()}, k.bound()}}
	if last.stage != guessed {
		c.kept, c.theirs = []timeline{last.timeline}, []wall{c.walls[0]}
		c.anySure = last.margin <= c.real(protocol.ClockTolerance)
	}
	devices, meters := k.statements(c.timer)
	c.heard, c.metered = rebased(nil, devices, c.timer), rebased(nil, meters, c.timer)
	for _, p := range peers {
		margin := (p.Answered - p.Asked) / 2
		read := p.Asked + margin
		if c.heard, c.metered = rebased(c.heard, p.Devices, read), rebased(c.metered, p.Meters, read); p.Worker {
			continue
		}
		theirs := wall{estimate{epoch(p.Wall) - read, margin}, time.Duration(p.Bound)}
		if c.walls, c.word = append(c.walls, theirs), max(c.word, p.Word); p.Kept != 0 {
			kept := estimate{epoch(p.Kept) - read, margin + time.Duration(p.Margin)}
			c.kept = append(c.kept, timeline{kept, stage(p.Stage), time.Duration(p.Unproven), time.Duration(p.Gap), p.Word, p.Repeated})
			c.theirs = append(c.theirs, theirs)
			c.anySure = c.anySure || time.Duration(p.Margin) <= c.real(protocol.ClockTolerance)
		}
	}
	c.heard, c.metered = latest(c.heard), latest(c.metered)
	if c.floor, c.logged = c.showing(log.Passed); c.logged && last.doubt != Unchecked {
		c.floor = max(c.floor, last.epoch-last.unproven)
	}
	return c
}

// showing returns a clock that would read a time now. A simulation's has none until it runs, and then its start is its origin.
func (c *check) showing(at protocol.Instant) (epoch, bool) {
	when, dated := c.calendar.When(at)
	started := c.calendar.Simulated() && at == c.calendar.Start && c.read(c.walls[0].epoch) > at
	return epoch(when.UnixNano()) - c.timer, dated || started
}

func (c *check) real(d protocol.Millis) time.Duration { return c.calendar.Real(d) }

func (c *check) agree(x, y estimate) bool {
	return (x.epoch - y.epoch).Abs() <= c.real(protocol.ClockTolerance)+x.margin+y.margin
}

func count[T any](all []T, test func(T) bool) (n int) {
	for _, one := range all {
		if test(one) {
			n++
		}
	}
	return n
}

// shownBy counts the clocks that agree with a time, and keptBy the servers that keep it.
func (c *check) shownBy(walls []wall, e estimate) int {
	return count(walls, func(w wall) bool { return c.agree(w.estimate, e) })
}

func (c *check) keptBy(e estimate) int {
	return count(c.kept, func(t timeline) bool { return c.agree(t.estimate, e) })
}

func (c *check) most(servers int) bool { return 2*servers > c.servers }

func (c *check) synchronised() []wall {
	return slices.DeleteFunc(slices.Clone(c.walls), func(w wall) bool { return w.bound == 0 })
}

// counting returns the clocks that can give the time. Where hosts are trusted,
// an unsynchronised one does too, unless there are synchronised ones and none agrees with it.
func (c *check) counting() []wall {
	synchronised := c.synchronised()
	if c.log.SynchronisedOnly {
		return synchronised
	}
	return slices.DeleteFunc(slices.Clone(c.walls), func(w wall) bool { return len(synchronised) > 0 && c.shownBy(synchronised, w.estimate) == 0 })
}

// clocks returns the time on which a majority's error bounds overlap, as the best known of those clocks has it.
func (c *check) clocks() (estimate, Doubt) {
	counting := c.counting()
	if !c.most(len(counting)) {
		return estimate{}, Unsynchronised
	}
	// Some time services claim to be exact.
	width := func(w wall) time.Duration { return max(w.bound, c.real(protocol.ClockTolerance)/2) + w.margin }
	for _, w := range counting { // wherever intervals overlap, one of them begins
		point := w.epoch - width(w)
		overlap := slices.DeleteFunc(slices.Clone(counting), func(w wall) bool { return (w.epoch - point).Abs() > width(w) })
		if c.most(len(overlap)) {
			return slices.MinFunc(overlap, func(x, y wall) int { return cmp.Compare(width(x), width(y)) }).estimate, NoDoubt
		}
	}
	return estimate{}, Split
}

// borneOut returns the time of a synchronised minority, if those clocks agree, and most devices have it too.
// An unsynchronised one will not do: it may have stood still in an outage, as the devices' did.
func (c *check) borneOut() (_ estimate, found bool) {
	synchronised := c.synchronised()
	if len(synchronised) == 0 || !c.most(len(c.walls)) {
		return estimate{}, false
	}
	picked := slices.MinFunc(synchronised, func(x, y wall) int { return cmp.Compare(x.margin, y.margin) }).estimate
	devices := c.poll(picked.epoch)
	return picked, c.shownBy(synchronised, picked) == len(synchronised) && !c.beforeLog(picked.epoch) && devices.favours() && devices.agree >= enoughDevices
}

// find decides.
func (c *check) find() finding {
	clocks, doubt := c.clocks()
	switch {
	case doubt != NoDoubt:
	case c.beforeLog(clocks.epoch):
		doubt = BeforeLog
	case c.vetoed(c.afresh(clocks)):
		doubt = Vetoed
	}
	t, known := c.running()
	if !known && doubt == Unsynchronised {
		if picked, found := c.borneOut(); found {
			clocks, doubt = picked, NoDoubt
		}
	}
	if word, news := c.byWord(); news {
		t = word
	} else if !known && doubt != NoDoubt {
		return c.conclude(c.guess(), doubt)
	} else if !known {
		t = c.afresh(clocks)
	}
	switch {
	case doubt == Vetoed && c.outranks(clocks, t):
		if c.rivalStood(clocks) >= quarantine {
			t = t.moved(clocks)
			t.stage, t.gap = firm, 0 // or the devices would veto it with the time that they were told
		}
	case doubt != NoDoubt || c.agree(clocks, t.estimate):
		if c.rival = 0; doubt == NoDoubt {
			t.stage = min(t.stage, firm) // the word has done its work
		}
	case c.givesWay(t, clocks):
		t = t.moved(clocks)
	}

	if !c.continues(t.estimate) {
		c.setAt, c.trimmed, c.firstSpoke, c.repeatedSince = c.timer, 0, 0, 0
	}
	t.estimate = c.trim(t.estimate)
	if t = c.noteRepeated(c.hear(t)); c.timer-c.setAt >= c.real(provenAfter) {
		t.stage, t.unproven, t.gap = max(t.stage, firm), 0, 0
	}
	switch {
	case t.margin > c.real(protocol.ClockTolerance):
		return c.conclude(t, Unchecked)
	case c.stalled(t):
		return c.conclude(t, Stalled)
	case c.unconfirmed(t) && c.firstSpoke != 0 && c.timer-c.firstSpoke >= hearingOn(c.calendar):
		return c.conclude(t, Unconfirmed)
	}
	return c.conclude(t, NoDoubt)
}

func (c *check) conclude(t timeline, doubt Doubt) finding {
	f := finding{timeline: t, doubt: doubt, wall: c.walls[0].epoch, opposed: c.poll(t.epoch).against()}
	if f.wary, f.doubtedAt = c.wary(t), c.last.doubtedAt; c.last.doubt == NoDoubt {
		f.doubtedAt = c.timer
	}
	f.synchronised = doubt == NoDoubt && c.most(c.shownBy(c.synchronised(), t.estimate))
	if t.stage != firm {
		f.metersAhead = c.metersAhead(t.epoch)
	}
	return f
}

// continues reports whether this server already kept a time.
func (c *check) continues(e estimate) bool {
	return c.last.stage != guessed && c.agree(c.last.estimate, e)
}

// beforeLog reports whether a time has surely passed. A cluster with nothing in it may go back, since it may have been founded on a wrong clock.
func (c *check) beforeLog(e epoch) bool {
	return c.logged && (c.log.Events || c.log.Devices > 0) && e < c.floor-c.real(slack)
}

// running returns the best of the times that running servers keep, but for any that devices have vetoed.
func (c *check) running() (timeline, bool) {
	standing := slices.DeleteFunc(slices.Clone(c.kept), func(t timeline) bool { return t.stage < firm && c.vetoed(t) })
	if len(standing) == 0 {
		return timeline{}, false
	}
	// Of equals, this server's own comes first.
	best := slices.MaxFunc(standing, func(x, y timeline) int {
		if c.agree(x.estimate, y.estimate) {
			return 0
		}
		return cmp.Or(
			cmp.Compare(x.word, y.word), cmp.Compare(max(x.stage, unopposed), max(y.stage, unopposed)), c.keptBy(x.estimate)-c.keptBy(y.estimate),
			c.shownBy(c.walls, x.estimate)-c.shownBy(c.walls, y.estimate), cmp.Compare(y.epoch, x.epoch))
	})
	for _, t := range standing {
		if c.agree(t.estimate, best.estimate) {
			best.stage, best.unproven, best.word = max(best.stage, t.stage), min(best.unproven, t.unproven), max(best.word, t.word)
			best.repeated = best.repeated || t.repeated
		}
	}
	best.gap = min(best.gap, best.unproven)
	return best, true
}

// byWord returns the time by an administrator's word that no server has taken yet.
// It proves the gap only if most clocks show that time too, since a year is easily mistyped.
func (c *check) byWord() (_ timeline, news bool) {
	e, dated := c.showing(c.log.ByWord)
	if !dated || c.log.Word <= c.word {
		return timeline{}, false
	}
	t := c.afresh(estimate{e, c.log.WordMargin})
	if t.stage, t.gap = given, 0; c.most(c.shownBy(c.walls, t.estimate)) {
		t.unproven = 0
	}
	return t, true
}

// afresh returns a time that follows on from the log alone.
func (c *check) afresh(e estimate) timeline {
	if !c.logged {
		return timeline{estimate: e, stage: firm, word: c.log.Word}
	}
	// Clocks that stopped in an outage show no gap, so there is always some.
	unproven := max(c.real(protocol.ClockTolerance), e.epoch-c.floor)
	gap := unproven
	// Devices may be repeating what the log left unproven, unless they have an earlier time.
	if recorded, _ := c.showing(c.log.At); e.epoch > recorded-c.real(slack) {
		gap = max(0, gap-c.real(c.log.At.Sub(c.log.Passed)))
	}
	return timeline{e, unheard, unproven, gap, c.log.Word, false}
}

// guess is what a server goes on measuring by: the commonest clock, unless that has surely passed.
func (c *check) guess() timeline {
	e := slices.MaxFunc(c.walls, func(x, y wall) int { return c.shownBy(c.walls, x.estimate) - c.shownBy(c.walls, y.estimate) }).estimate
	if c.beforeLog(e.epoch) {
		e = estimate{epoch: c.floor + c.real(protocol.ClockTolerance)}
	}
	t := c.afresh(e)
	if t.stage, t.word = guessed, c.word; !c.logged {
		t.unproven = e.epoch
	}
	return t
}

// rivalStood returns for how long most clocks have shown a time other than the kept one.
func (c *check) rivalStood(clocks estimate) time.Duration {
	if !c.agree(clocks, estimate{epoch: c.rival}) {
		c.rivalSince = c.timer
	}
	c.rival = clocks.epoch
	return c.timer - c.rivalSince
}

// outranks reports whether a synchronised majority may replace a time that trusted hosts gave, and that devices only repeat.
func (c *check) outranks(clocks estimate, t timeline) bool {
	return t.stage == unopposed && !c.log.SynchronisedOnly && c.most(c.shownBy(c.synchronised(), clocks)) &&
		!c.log.Busy(c.read(t.epoch)) && !c.log.Busy(c.read(clocks.epoch))
}

// givesWay reports whether a running time yields to a majority of clocks that show another.
func (c *check) givesWay(t timeline, clocks estimate) bool {
	stood, devices := c.rivalStood(clocks), c.poll(clocks.epoch)
	switch {
	case t.stage == given, stood < quarantine, devices.against():
		return false
	case c.poll(t.epoch).vetoes(): // the timers stood still
		return true
	case c.forsaken(t):
		return c.heardOut(devices, stood)
	}
	// Plans in force were written in the running time, whether or not it is right.
	return !c.log.Busy(c.read(t.epoch)) && c.shownBy(c.counting(), t.estimate) == 0 && c.heardOut(devices, stood)
}

// forsaken reports whether a time on which nothing has been done has lost the clocks that gave it, and more speaks for them.
func (c *check) forsaken(t timeline) bool {
	return c.rival != 0 && c.wary(t) &&
		(c.poll(t.epoch).agree < c.poll(c.rival).agree || c.unconfirmed(t) && !c.unconfirmed(t.moved(estimate{epoch: c.rival})))
}

// moved returns the time after a leap to another.
func (t timeline) moved(to estimate) timeline {
	step := to.epoch - t.epoch
	return timeline{to, unheard, max(0, t.unproven+step), max(0, t.gap+step), t.word, false}
}

// stalled reports whether the timers may all have stood still.
func (c *check) stalled(t timeline) bool {
	near := func(w wall) bool { return w.epoch-w.margin <= t.epoch+c.real(earlyBy) }
	return t.stage != given && !slices.ContainsFunc(c.walls, near) && !c.poll(t.epoch).favours()
}

// trim corrects the timer's drift, by this server's wall clock or else by that of a server whose own is right.
func (c *check) trim(e estimate) estimate {
	if c.right(c.walls[0], e) && c.mayTrim(e, c.walls[0].epoch) {
		return c.walls[0].estimate
	}
	for i, t := range c.kept {
		drifted := c.right(c.theirs[i], e) && (t.epoch-e.epoch).Abs() > t.margin+e.margin
		if c.agree(t.estimate, e) && (drifted && c.mayTrim(e, t.epoch) || t.margin < e.margin) {
			e = t.estimate
		}
		// A peer that is sure has the cluster's time, however it came by it. Margins would otherwise add up until nobody was.
		if delay := c.theirs[i].margin; c.theirs[i] != c.walls[0] && t.margin-delay <= c.real(protocol.ClockTolerance) {
			e.margin = min(e.margin, (t.epoch-e.epoch).Abs()+delay)
		}
	}
	return e
}

// right reports whether a wall clock may stand for a time. It must be within the tolerance however the margins fall,
// unless no server is sure of that time, and so none can give it more exactly.
func (c *check) right(w wall, e estimate) bool {
	if w.bound == 0 && c.log.SynchronisedOnly || !c.agree(w.estimate, e) {
		return false
	}
	tolerance := c.real(protocol.ClockTolerance)
	return (w.epoch-e.epoch).Abs()+w.margin+e.margin <= max(tolerance, finest) || c.most(len(c.walls)) && !c.anySure
}

// mayTrim reports whether the time may move to a wall clock's, this server's or by way of another, and counts that if so. Small steps would otherwise add up to any error.
func (c *check) mayTrim(e estimate, to epoch) bool {
	drift := (c.timer - c.trimmedAt) / driftsOneIn
	c.trimmed, c.trimmedAt = c.trimmed-min(max(c.trimmed, -drift), drift), c.timer
	if !c.continues(e) {
		return true
	}
	sum := c.trimmed + to - e.epoch
	if sum.Abs() > c.real(protocol.ClockTolerance)+e.margin {
		return false
	}
	c.trimmed = sum
	return true
}
