package account

import (
	"container/heap"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// Request is one request to the cloud.
type Request struct {
	// Members are those that it concerns. With none it is a survey, which asks which of them are in touch and have changed.
	Members []int
	// Errand is a look at them all, or a write or a removal for the only one.
	Errand device.Errand
	// From and Until, unless they are zero, make the look one at the members' histories between them.
	From, Until protocol.Minute

	sent protocol.Millis
	// probes says that it is a look which only tries whether the cloud works.
	probes bool
	// revisions are the members' as they had been surveyed then.
	revisions []string
}

// Surveys reports whether it is a survey.
func (r *Request) Surveys() bool { return len(r.Members) == 0 }

// Recalls reports whether it asks for histories.
func (r *Request) Recalls() bool { return r.Until != 0 }

const (
	// used is the part of the allowance that is spent evenly. The rest covers catching up by mostBehind.
	used       = 0.95
	mostBehind = 2 * protocol.Second
	// lookWait is how long a look waits for others to share its request, while there are writes to make.
	lookWait = 20 * protocol.Second
	// readingsEvery is how often a thermostat is expected to have new readings.
	readingsEvery = 15 * protocol.OneMinute
)

// pace is how fast requests go.
type pace struct {
	// gap is the milliseconds between two, which grows while the cloud throttles. SureGap shrinks again more slowly, and is the one to promise by.
	gap, sureGap float64
	// latency is how long one has lately taken.
	latency float64
	// nextAt is the timer at which the next may go.
	nextAt float64
	open   int
	// surveyAt is when the next survey is due. A survey goes alone.
	surveyAt  protocol.Millis
	surveying bool
	// probed is the member that was last looked at to try the cloud.
	probed int
	// lookedLast says that the last request was a look which no write waited for.
	lookedLast bool
}

// Pace is what has been learned of a cloud's speed under an allowance, in milliseconds. A bridge that forgot it would give too short a notice.
type Pace struct {
	PerMinute float64 `json:"per_minute"`
	Gap       float64 `json:"gap"`
	SureGap   float64 `json:"sure_gap"`
	Latency   float64 `json:"latency"`
}

// Pace returns it.
func (a *Account) Pace() Pace { return Pace{a.config.PerMinute, a.gap, a.sureGap, a.latency} }

func (a *Account) leastGap() float64 {
	return float64(protocol.OneMinute) / (used * a.config.PerMinute)
}

// cost returns the milliseconds that each request takes of the account's time.
func (a *Account) cost() float64 { return max(a.gap, a.sureGap, a.latency/float64(a.config.AtOnce)) }

// lookAhead returns how many thermostats can be written while one look at them all is fresh.
func (a *Account) lookAhead() int {
	return min(max(int(float64(device.Fresh)/a.cost()/2), 1), a.config.Batch)
}

// notice returns the time in which every thermostat up to a place can be written. Writes go in the order of their deadlines,
// so any set of plans that each give their own thermostat's notice can all be written in time, whichever shards made them.
func (a *Account) notice(timer protocol.Millis, place int) protocol.Minute {
	const looksBack = 3
	batch, cost := float64(a.config.Batch), a.cost()
	routine := float64(len(a.thermostats))/batch/float64(readingsEvery) + 1/float64(a.config.SurveyEvery) + 1/float64(lookWait)
	requests := 1 + 1/float64(a.lookAhead()) + looksBack/batch
	wait := float64(place)*requests*cost/max(1-routine*cost, 0.5) + float64(max(a.barredUntil-timer, 0))
	// The first half minute is within what every plan allows for its delivery.
	return protocol.Minute(min(wait/float64(protocol.OneMinute)+0.5, float64(protocol.Horizon)))
}

const notQueued = -1

// waiting is a thermostat's part in the queues.
type waiting struct {
	// errand is as it was last reviewed, and position its own among the changes.
	errand   device.Errand
	position int
	// wantsLook says that it should be looked at, and listed which lists of looks it is in.
	wantsLook bool
	listed    [2]bool
}

type queues struct {
	changes changes
	// looks has first the thermostats that have or await a hold, and then the rest.
	looks [2][]look
}

type look struct {
	member int
	since  protocol.Millis
}

// changes is a heap of the members that need a write or a removal, with the earliest deadline on top.
type changes struct {
	of      []thermostat
	members []int
}

func (c *changes) Len() int { return len(c.members) }

func (c *changes) Less(i, j int) bool {
	a, b := &c.of[c.members[i]], &c.of[c.members[j]]
	switch {
	case a.errand.By != b.errand.By:
		return a.errand.By < b.errand.By
	case a.errand.Kind != b.errand.Kind: // a view is used while it is fresh
		return a.errand.Kind > b.errand.Kind
	}
	return a.place < b.place
}

func (c *changes) Swap(i, j int) {
	c.members[i], c.members[j] = c.members[j], c.members[i]
	c.of[c.members[i]].position, c.of[c.members[j]].position = i, j
}

func (c *changes) Push(member any) {
	c.of[member.(int)].position, c.members = len(c.members), append(c.members, member.(int))
}

func (c *changes) Pop() any {
	last := c.members[len(c.members)-1]
	c.members, c.of[last].position = c.members[:len(c.members)-1], notQueued
	return last
}

// review puts a thermostat in the queues that it now belongs in.
func (a *Account) review(timer protocol.Millis, t *thermostat) {
	was := t.errand
	if t.errand, t.wantsLook = (device.Errand{}), false; t.online && !t.busy && timer >= t.restsUntil {
		t.errand = t.Next(timer)
		t.wantsLook = t.errand.Kind == device.Look || t.read != t.surveyed
	}
	switch changes := t.errand.Kind > device.Look; {
	case changes && t.position == notQueued:
		heap.Push(&a.changes, t.member)
	case changes && t.errand != was:
		heap.Fix(&a.changes, t.position)
	case !changes && t.position != notQueued:
		heap.Remove(&a.changes, t.position)
	}
	list := 1
	if t.Writing() != nil || t.Plan() != nil {
		list = 0
	}
	if t.wantsLook && !t.listed[list] {
		t.listed[list], a.looks[list] = true, append(a.looks[list], look{t.member, timer})
	}
}

// Next returns a request to send now, or nil.
func (a *Account) Next(timer protocol.Millis) *Request {
	if float64(timer) < a.nextAt || a.open >= a.config.AtOnce || a.surveying {
		return nil
	}
	r := a.choose(timer)
	if r == nil {
		return nil
	}
	r.sent, a.open, a.nextAt = timer, a.open+1, max(a.nextAt, float64(timer-mostBehind))+a.gap
	for _, member := range r.Members {
		t := &a.thermostats[member]
		t.busy, r.revisions = true, append(r.revisions, t.surveyed)
		a.review(timer, t)
	}
	return r
}

func (a *Account) choose(timer protocol.Millis) *Request {
	// While everything fails, only surveys and single looks try the cloud. A write whose fate is unknown would stay open for minutes.
	if timer >= a.surveyAt || a.failures >= failuresToProbe {
		if t := a.soundest(); timer < a.surveyAt && t != nil {
			a.probed = t.member
			return &Request{Members: []int{t.member}, Errand: device.Errand{Kind: device.Look}, probes: true}
		}
		if a.surveying = a.open == 0; !a.surveying {
			return nil
		}
		return new(Request)
	}
	first := a.firstChange(timer)
	if a.lookedLast = first == nil || !a.lookedLast && a.looksAreDue(timer); a.lookedLast {
		if r := a.lookAt(nil); r != nil {
			return r
		} else if first == nil {
			return a.askHistories(timer)
		}
	}
	if first.errand.Kind != device.LookFirst {
		if !first.Begin(timer, first.errand) {
			return nil
		}
		return &Request{Members: []int{first.member}, Errand: first.errand}
	}
	var members []int
	for ; first != nil && first.errand.Kind == device.LookFirst && len(members) < a.lookAhead() && a.joins(members, first); first = a.firstChange(timer) {
		members, first.busy = append(members, first.member), true
		a.review(timer, first)
	}
	return a.lookAt(members)
}

// soundest returns the next in turn of the idle thermostats that have failed least, or nil. It looks no further than a batch of them.
func (a *Account) soundest() (best *thermostat) {
	for i, tried := 1, 0; i <= len(a.thermostats) && tried < a.config.Batch; i++ {
		if t := &a.thermostats[(a.probed+i)%len(a.thermostats)]; t.online && !t.busy {
			if tried++; best == nil || t.strikes < best.strikes {
				best = t
			}
		}
	}
	return best
}

// firstChange returns the thermostat whose change is due soonest, or nil.
func (a *Account) firstChange(timer protocol.Millis) *thermostat {
	for a.changes.Len() > 0 {
		t := &a.thermostats[a.changes.members[0]]
		if a.review(timer, t); t.position == 0 {
			return t
		}
	}
	return nil
}

func (a *Account) looksAreDue(timer protocol.Millis) bool {
	var count int
	for i, list := range a.looks {
		for len(list) > 0 && !a.thermostats[list[0].member].wantsLook {
			a.thermostats[list[0].member].listed[i], list = false, list[1:]
		}
		if a.looks[i], count = list, count+len(list); len(list) > 0 && timer-list[0].since >= lookWait {
			return true
		}
	}
	return count >= a.config.Batch
}

// lookAt returns a look at some members, and at as many of those that wait as there is room for. It returns nil if there are none.
func (a *Account) lookAt(members []int) *Request {
	for i := range a.looks {
		for list := &a.looks[i]; len(*list) > 0; *list = (*list)[1:] {
			t := &a.thermostats[(*list)[0].member]
			if t.wantsLook && !a.joins(members, t) {
				break
			}
			if t.listed[i] = false; t.wantsLook {
				members, t.wantsLook = append(members, t.member), false
			}
		}
	}
	if len(members) == 0 {
		return nil
	}
	return &Request{Members: members, Errand: device.Errand{Kind: device.Look}}
}

// joins reports whether a thermostat may be looked at together with some others. Each failure halves its company, which finds the one at fault.
func (a *Account) joins(members []int, t *thermostat) bool {
	strikes := t.strikes
	for _, member := range members {
		strikes = max(strikes, a.thermostats[member].strikes)
	}
	return len(members) < max(a.config.Batch>>strikes, 1)
}
