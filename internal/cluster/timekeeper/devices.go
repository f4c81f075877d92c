package timekeeper

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

const (
	// seats is how many devices, and how many meters, stand for all: those heard last. Each has one, however often it speaks.
	seats = 32
	// fewestDevices can veto a time or bear it out, in a fleet that has so many.
	fewestDevices = 3
	// hearing is how long devices get to speak, unless enoughDevices do sooner.
	hearing       = 30 * protocol.Second
	enoughDevices = 8

	// A device or a meter agrees with a time that is from earlyBy before its own, to the usual delay after.
	earlyBy     = protocol.OneMinute
	deviceDelay = 3 * protocol.OneMinute
	meterDelay  = 20 * protocol.OneMinute

	// A device confirms a time only if its report is this close to it. On a sped-up clock that is at least promptOnMachines.
	prompt           = 5 * protocol.Second
	promptOnMachines = 250 * time.Millisecond
	// repeatedAfter is how long those heard must repeat a time, to stand for a fleet that is too large to be heard whole.
	repeatedAfter = 5 * protocol.OneMinute

	// farFuture keeps garbage from overflowing a duration. It is in the year 2191.
	farFuture protocol.Instant = 7e12
)

// stage is how far a time has got with the devices. They are heard before any is told it, since afterwards they only repeat it.
type stage uint8

const (
	guessed stage = iota
	// unheard is a time from the clocks. At most, devices that already have it are told it.
	unheard
	// unopposed means that the devices had their chance. Those that return later may still veto it.
	unopposed
	// firm means that most devices had the same time of their own, or that there was none before it.
	firm
	// given is an administrator's word, until the clocks agree with it. Nothing else moves it.
	given
)

// Statement is what a device or a meter last said.
type Statement struct {
	Who uint32 `wire:"1"`
	// At is its time, carried forward, or zero if it has no clock. Age is how long ago it spoke.
	At  int64 `wire:"2"`
	Age int64 `wire:"3"`
}

// sample has what a few devices, or meters, last said the time was.
type sample struct {
	mu    sync.Mutex
	seats [seats]seat
}

type seat struct {
	taken bool
	who   uint32
	at    protocol.Instant
	// It took the seat when the timer read since, and last spoke when it read heard.
	since, heard time.Duration
}

func (s *sample) hear(who uint32, at protocol.Instant, machine Machine) {
	timer := machine.Timer()
	if at < 0 || at > farFuture {
		at = 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	its := &s.seats[who%seats]
	if !its.taken || its.who != who || timer-its.heard > 3*hearingOn(machine.Calendar()) {
		*its = seat{taken: true, who: who, since: timer}
	}
	its.at, its.heard = at, timer
}

// seated returns for how long one has been heard, with no long break.
func (s *sample) seated(who uint32) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if its := s.seats[who%seats]; its.who == who {
		return its.heard - its.since
	}
	return 0
}

func (s *sample) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.seats[:])
}

// HearDevice takes the time in a report, which is zero if the device has no clock. who is a number that is the device's alone, on every server.
func (k *Keeper) HearDevice(who uint32, at protocol.Instant) {
	k.devices.hear(who, at, k.machine)
}

// HearMeter takes the time at which a meter's reading ended.
func (k *Keeper) HearMeter(who uint32, at protocol.Instant) {
	k.meters.hear(who, at, k.machine)
}

// Hearing reports whether devices are waiting for the next Check.
func (k *Keeper) Hearing() bool { return k.found.Load().stage < unopposed }

// Withholds reports whether a device that asks for the time, and reports its own, must wait until others have been heard.
// While a veto is possible, the first to disagree may be the first of many, and would lose their say by being told.
func (k *Keeper) Withholds(at protocol.Instant) bool {
	f := k.found.Load()
	if f.stage >= firm || !f.wary && agrees(k.Now().Sub(at)) { // a report that was held up agrees with a slow clock
		return false
	}
	return at != 0 && k.dissent.lasted(k.machine) < hearingOn(k.machine.Calendar()) || f.stage <= unheard || f.opposed
}

// Makeshift returns a time for a device that needs an answer more than a right one, once it is plain that no better is about to come.
// That is the device's own if it has one, and otherwise one that makes no plan seem to be over.
func (k *Keeper) Makeshift(who uint32, at protocol.Instant) (_ protocol.Instant, due bool) {
	f, patience := k.found.Load(), 2*hearingOn(k.machine.Calendar())
	if f.doubt == NoDoubt {
		return cmp.Or(at, k.Now()), k.Trusted() && k.devices.seated(who) >= patience
	}
	return cmp.Or(at, k.Passed()), f.doubt != Unchecked && k.machine.Timer()-f.doubtedAt >= patience
}

// agrees reports whether a device has the time by which its report is so old.
func agrees(age protocol.Millis) bool { return -earlyBy <= age && age <= deviceDelay }

// hearingOn is the hearing on the machines' time, which on a sped-up clock must still outlast a reconnection.
func hearingOn(calendar clock.Clock) time.Duration { return max(calendar.Real(hearing), quarantine) }

// spell is a run of occasions with no long break.
type spell struct {
	mu          sync.Mutex
	first, last time.Duration
}

// lasted adds the present, and returns how long ago the run began.
func (s *spell) lasted(machine Machine) time.Duration {
	const longBreak = 10 // hearings, which is longer than any device waits between reports
	s.mu.Lock()
	defer s.mu.Unlock()
	now := machine.Timer()
	if s.last == 0 || now-s.last > longBreak*hearingOn(machine.Calendar()) {
		s.first = now
	}
	s.last = now
	return now - s.first
}

// statements returns what has been heard. A device's last word stands while it is silent.
func (k *Keeper) statements(timer time.Duration) (devices, meters []Statement) {
	calendar := k.machine.Calendar()
	of := func(s *sample) (statements []Statement) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, said := range s.seats {
			if !said.taken {
				continue
			}
			statement := Statement{Who: said.who, Age: int64(timer - said.heard)}
			if when, dated := calendar.When(said.at); dated {
				statement.At = when.UnixNano() + statement.Age
			}
			statements = append(statements, statement)
		}
		return statements
	}
	return of(&k.devices), slices.DeleteFunc(of(&k.meters), func(s Statement) bool { return time.Duration(s.Age) > calendar.Real(meterDelay) })
}

// rebased appends statements that were carried forward to a reading of the timer, with their times as epochs.
func rebased(to, statements []Statement, read time.Duration) []Statement {
	for _, said := range statements {
		if said.At != 0 {
			said.At -= int64(read)
		}
		to = append(to, said)
	}
	return to
}

// latest returns the last word of those heard last. Two servers remember one when its shard has moved.
func latest(statements []Statement) (last []Statement) {
	slices.SortStableFunc(statements, func(x, y Statement) int { return cmp.Compare(x.Age, y.Age) })
	for _, said := range statements {
		if len(last) < seats && !slices.ContainsFunc(last, func(s Statement) bool { return s.Who == said.Who }) {
			last = append(last, said)
		}
	}
	return last
}

// poll is what devices make of a time. Those with no clock are heard, and neither agree nor disagree.
type poll struct {
	heard, agree, disagree, fewest int
	// stale counts those whose time has surely passed. Their clocks have been reset, or their next reports will be newer.
	stale int
}

func (c *check) poll(e epoch) poll {
	p := poll{heard: len(c.heard), fewest: min(fewestDevices, c.log.Devices)}
	for _, said := range c.heard {
		switch {
		case said.At == 0:
		case agrees(c.calendar.Scaled(e - epoch(said.At))):
			p.agree++
		case c.beforeLog(epoch(said.At)):
			p.stale++
		default:
			p.disagree++
		}
	}
	return p
}

func (p poll) favours() bool { return 2*p.agree > p.heard }
func (p poll) against() bool { return 2*p.disagree > p.heard }
func (p poll) vetoes() bool  { return p.against() && p.disagree >= p.fewest }

// vetoed reports whether devices deny a time that none has borne out.
func (c *check) vetoed(t timeline) bool {
	p := c.poll(t.epoch)
	if t.repeated {
		p.disagree = count(c.heard, func(said Statement) bool { return said.At != 0 && epoch(said.At) > t.epoch+c.real(earlyBy) })
	}
	return p.vetoes() || c.unbacked(t) && c.mostForAnother(t.epoch) > 1+p.agree
}

// noteRepeated marks a time that most devices have taken. Those that returned with clocks of their own have had their say by then.
func (c *check) noteRepeated(t timeline) timeline {
	p := c.poll(t.epoch)
	if t.stage != unopposed || !p.favours() {
		c.repeatedSince = 0
		return t
	}
	c.repeatedSince = cmp.Or(c.repeatedSince, c.timer)
	t.repeated = t.repeated || 2*p.agree > c.log.Devices || p.agree >= enoughDevices && c.timer-c.repeatedSince >= c.real(repeatedAfter)
	return t
}

// unconfirmed reports whether a time that would move plans has nothing for it but clocks that nobody vouches for.
// A late report agrees with a fast clock, so only prompt ones confirm it. They must be a quarter of those with a time,
// which one wrong device cannot make up, and outnumber those that are ahead, which no delay explains.
func (c *check) unconfirmed(t timeline) bool {
	if c.log.HostsTrusted || !c.unbacked(t) {
		return false
	}
	var dated, confirming, ahead int
	within := max(c.real(prompt), promptOnMachines)
	for _, said := range c.heard {
		if said.At == 0 || c.beforeLog(epoch(said.At)) {
			continue
		}
		dated++
		if age := t.epoch - epoch(said.At); age < -within {
			ahead++
		} else if age <= within {
			confirming++
		}
	}
	return confirming <= ahead || 4*confirming < dated
}

// unbacked reports whether a time that would move plans rests on unsynchronised clocks alone.
// Hosts often share the source of those, so together they are one witness.
func (c *check) unbacked(t timeline) bool {
	return c.wary(t) && c.shownBy(c.synchronised(), t.estimate) == 0
}

// mostForAnother returns how many of the witnesses that deny a time agree with each other, as wrong clocks seldom do.
// The meters together are one, and only beside a device.
func (c *check) mostForAnother(e epoch) (most int) {
	shows := func(e epoch) func(Statement) bool {
		return func(said Statement) bool { return agrees(c.calendar.Scaled(e - epoch(said.At))) }
	}
	deniers := slices.DeleteFunc(slices.Clone(c.heard), func(said Statement) bool {
		return said.At == 0 || shows(e)(said) || c.beforeLog(epoch(said.At))
	})
	for _, said := range deniers {
		witnesses := count(deniers, shows(epoch(said.At)))
		if c.metersAhead(e) != 0 && c.metersAhead(epoch(said.At)) == 0 {
			witnesses++
		}
		most = max(most, witnesses)
	}
	return most
}

// heardOut reports whether the devices have had their chance to speak.
func (c *check) heardOut(p poll, waited time.Duration) bool {
	return p.heard-p.stale >= min(enoughDevices, c.log.Devices) || waited >= hearingOn(c.calendar)
}

// hear moves a time on to the stage that the devices allow.
func (c *check) hear(t timeline) timeline {
	p := c.poll(t.epoch)
	if t.stage < unopposed && p.heard > 0 && c.unconfirmed(t) {
		c.firstSpoke = cmp.Or(c.firstSpoke, c.timer)
		return t
	}
	// One or two devices with no clock cannot speak for the plans of the rest.
	if tooFew := p.agree == 0 && p.heard < p.fewest && c.wary(t); t.stage >= unopposed || p.heard == 0 || p.against() || tooFew || c.forsaken(t) {
		c.firstSpoke = 0
		return t
	}
	c.firstSpoke = cmp.Or(c.firstSpoke, c.timer)
	// Where two clocks can veto, no number of devices without one cuts the hearing short.
	if waited := c.timer - c.firstSpoke; !c.heardOut(p, waited) || p.agree == 0 && c.unbacked(t) && p.heard < c.log.Devices && waited < hearingOn(c.calendar) {
		return t
	}
	if t.stage = unopposed; p.favours() && p.agree >= p.fewest {
		t.stage, t.unproven = firm, t.unproven-t.gap
	}
	t.gap = 0
	return t
}

// wary reports whether plans may be in force, and devices have not had their chance to veto a time.
func (c *check) wary(t timeline) bool {
	return t.stage < unopposed && t.unproven > 0 && c.read(t.epoch-t.unproven) < c.log.BusyUntil
}

// metersAhead returns how far the middle one of the meters is ahead of a time, or zero if that is no more than usual.
func (c *check) metersAhead(e epoch) time.Duration {
	var ahead []time.Duration
	for _, said := range c.metered {
		if said.At != 0 {
			ahead = append(ahead, epoch(said.At)-e)
		}
	}
	if slices.Sort(ahead); len(ahead) > 0 {
		if middle := ahead[(len(ahead)-1)/2]; middle > c.real(earlyBy) || middle < -c.real(meterDelay) {
			return middle
		}
	}
	return 0
}
