package account

import (
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// Reply is what came of a request.
type Reply struct {
	// Fault is why it failed, or zero. Unsent says that the cloud has surely not acted on it, and Wait how long the cloud asks to be left alone.
	Fault  protocol.Fault
	Unsent bool
	Wait   protocol.Millis
	// Shown has one entry for each thermostat that was looked at, or for each member after a survey.
	Shown []Shown
}

// Shown is what a cloud says of one thermostat.
type Shown struct {
	// Fault is why it says nothing, or zero. Cause has the details, for the log.
	Fault protocol.Fault
	Cause error
	// Online says that its holds can be seen and changed.
	Online bool
	// Unfit comes from a look, and is why it should not be promised all the same, or zero. Taking a hold away needs no reading.
	Unfit protocol.Fault
	// Rejected comes from a look too, and says that the cloud has refused a change since the last.
	Rejected bool
	// Revision comes from a survey. It changes whenever a look would show anything new.
	Revision string
	// Doubted comes from a survey too, and asks for the dispatcher's word on what has been acknowledged.
	Doubted bool
	// View comes from a look. Its Asked is not used.
	View *device.View
	// Readings are in order, and may repeat earlier ones.
	Readings []device.Reading
	// History is all that comes from a request for that.
	History []device.Moment
}

const (
	// After failuresToProbe in a row, the cloud as a whole is taken to fail. Its thermostats say so once that has lasted for patience.
	failuresToProbe = 3
	patience        = protocol.OneMinute
	longestPause    = 30 * protocol.Second
	// The cloud is left alone for as long as it asks, up to longestWait. While a room may be held that is heldWait, since its hold may have to go.
	longestWait, heldWait = protocol.Hour, 5 * protocol.OneMinute
	// A thermostat whose last reading is older than staleAfter is not promised.
	staleAfter = 45 * protocol.OneMinute
	// A thermostat that fails by itself rests for shortestRest, and twice as long for each further strike, up to mostStrikes.
	shortestRest = 2 * protocol.Second
	mostStrikes  = 7
	// rejectedFor is how long one is left out after its cloud has rejected a hold. Only another write could show that it is mended.
	rejectedFor = 30 * protocol.OneMinute
	// Each refusal as too many lengthens the gap between requests by slowing, up to slowest times. Each success takes back a little.
	slowing, slowest       = 1.5, 32
	recovery, slowRecovery = 0.995, 0.9995
)

// health is that of the cloud as a whole.
type health struct {
	// streak is of all requests, and changeStreak of writes and removals that were refused for no fault of their thermostats.
	streak
	changeStreak streak
	// barredUntil is when the last wait ends that the cloud has asked for, and barred says that this is longer than patience.
	barredUntil protocol.Millis
	barred      bool
	// surveysFail says that the last failure was a survey's, and unsaved that the stores have failed.
	surveysFail, unsaved bool
}

// streak counts the requests that have failed in a row, from since until last. Fault is why the last did.
type streak struct {
	failures    int
	since, last protocol.Millis
	fault       protocol.Fault
}

func (s *streak) add(timer protocol.Millis, fault protocol.Fault) {
	if s.failures == 0 {
		s.since = timer
	}
	s.failures, s.last, s.fault = s.failures+1, timer, fault
}

func (s *streak) lasts(timer protocol.Millis) bool {
	return s.failures >= failuresToProbe && timer-s.since >= patience
}

// trouble is one thermostat's.
type trouble struct {
	// strikes counts the requests for it that have failed in a row, and fault is why, once that is known to be its own doing.
	strikes                   uint
	fault, unfit              protocol.Fault
	restsUntil, rejectedUntil protocol.Millis
	// refusals counts the writes and removals that have failed in a row, the last at refusedAt. A look that succeeds says nothing of those.
	refusals  int
	refusedAt protocol.Millis
	// unseen counts the writes that have been accepted since one was last seen to land. The last was of version wrote, at wroteAt.
	unseen  int
	wrote   protocol.Version
	wroteAt protocol.Millis
}

// faultOf returns what a thermostat should report of its route.
func (a *Account) faultOf(timer protocol.Millis, t *thermostat) protocol.Fault {
	switch {
	case a.lasts(timer), a.barred && timer < a.barredUntil+patience && a.failures > 0:
		return a.fault
	case a.barred && timer < a.barredUntil:
		return protocol.FaultCloudThrottles
	case a.changeStreak.lasts(a.changeStreak.last) && timer < a.changeStreak.last+rejectedFor:
		return a.changeStreak.fault
	case t.fault != 0:
		return t.fault
	case timer < t.rejectedUntil || t.refusals >= failuresToProbe && timer < t.refusedAt+rejectedFor:
		return protocol.FaultCloudRejects
	case !t.online:
		return 0
	case a.unsaved:
		return protocol.FaultBridgeStore
	case t.unfit == 0 && t.ReadAt() != 0 && t.Now(timer).Sub(t.ReadAt()) > staleAfter:
		return protocol.FaultCloudGarbled
	}
	return t.unfit
}

// Finish takes the reply to a request.
func (a *Account) Finish(timer protocol.Millis, r *Request, reply Reply) {
	if a.open, a.surveying = a.open-1, false; r.Recalls() {
		a.takeHistories(timer, r, reply)
		return
	}
	// These say nothing about the thermostats.
	general := r.Surveys() || r.probes || reply.Fault == protocol.FaultCloudLogin || reply.Fault == protocol.FaultCloudThrottles
	if a.keepPace(timer, r, reply, general); r.Surveys() && reply.Fault == 0 {
		a.takeSurvey(timer, reply.Shown)
	}
	for i, member := range r.Members {
		t := &a.thermostats[member]
		if t.busy = false; reply.Unsent && r.Errand.Kind != device.Look && reply.Fault != protocol.FaultCloudRejects {
			t.Unsent(timer, r.Errand)
		}
		if changes := r.Errand.Kind != device.Look; changes && reply.Fault == 0 {
			t.refusals, a.changeStreak = 0, streak{}
			if t.Accepted(timer, r.Errand); r.Errand.Kind == device.Write {
				t.unseen, t.wrote, t.wroteAt = t.unseen+1, r.Errand.Entry.Version, timer
			}
		} else if changes && !general {
			t.refusals, t.refusedAt = t.refusals+1, timer
		} else if changes {
			if timer >= a.changeStreak.last+rejectedFor {
				a.changeStreak = streak{}
			}
			a.changeStreak.add(timer, reply.Fault)
		}
		switch {
		case reply.Fault != 0 && general:
		case reply.Fault != 0:
			t.strike(timer, reply.Fault, len(r.Members) == 1)
		case r.Errand.Kind == device.Look:
			a.takeLook(timer, r, i, &reply.Shown[i])
		}
		a.review(timer, t)
	}
}

func (a *Account) keepPace(timer protocol.Millis, r *Request, reply Reply, general bool) {
	const memory = 20 // requests
	if reply.Fault == 0 {
		if !r.Surveys() {
			a.latency += (float64(timer-r.sent) - a.latency) / memory
		}
		if !r.Surveys() || a.surveysFail || a.failures < failuresToProbe || a.soundest() == nil { // a survey does not show that looks work
			a.failures = 0
		}
		if a.changes.Len() > 0 { // a success at leisure shows nothing of the limit
			a.gap = max(a.gap*recovery, a.leastGap())
			a.sureGap = max(a.sureGap*slowRecovery, a.gap)
		}
		return
	}
	if !general && reply.Fault != protocol.FaultCloudDown {
		return
	}
	a.surveysFail = r.Surveys()
	if a.add(timer, reply.Fault); reply.Fault == protocol.FaultCloudThrottles && a.failures == 1 {
		a.gap = min(a.gap*slowing, slowest*a.leastGap())
		a.sureGap = a.gap
	}
	pause := min(protocol.Second/4<<min(a.failures, 10), longestPause)
	wait := min(reply.Wait, longestWait)
	if wait > heldWait && a.anyHeld(timer, wait) {
		wait = heldWait
	}
	if timer+wait >= a.barredUntil {
		a.barredUntil, a.barred = timer+wait, wait >= patience
	}
	a.nextAt = max(a.nextAt, float64(timer+max(pause, wait)))
}

// anyHeld reports whether some room may be held within a time from now.
func (a *Account) anyHeld(timer, within protocol.Millis) bool {
	for i := range a.thermostats {
		t := &a.thermostats[i]
		if now := t.Now(timer); t.Writing() != nil || t.Plan() != nil && (now == 0 || t.Hold().From <= now.Add(within).Minute()) {
			return true
		}
	}
	return false
}

// strike takes the failure of a request for a thermostat. Alone says that it concerned no other.
func (t *thermostat) strike(timer protocol.Millis, fault protocol.Fault, alone bool) {
	if t.strikes = min(t.strikes+1, mostStrikes); !alone {
		return
	}
	t.restsUntil = timer + shortestRest<<t.strikes
	if fault == protocol.FaultCloudRejects {
		t.rejectedUntil = timer + rejectedFor
	} else if fault != protocol.FaultCloudDown || t.strikes >= failuresToProbe {
		t.fault, t.read = fault, "" // a look that succeeds ends it
	}
}

// countLosses takes a cloud that keeps accepting writes which never land to reject them.
func (t *thermostat) countLosses(timer protocol.Millis, v *device.View) {
	if !v.Unsure && slices.ContainsFunc(v.Entries, func(e device.Entry) bool { return e.Version >= t.wrote }) {
		t.unseen = 0
	} else if t.unseen >= failuresToProbe && v.Asked >= t.wroteAt+protocol.Millis(protocol.WriteTime)*protocol.OneMinute {
		t.unseen, t.rejectedUntil = 0, timer+rejectedFor
	}
}

func (a *Account) takeSurvey(timer protocol.Millis, shown []Shown) {
	a.surveyAt, a.wanting = timer+a.config.SurveyEvery, nil
	for i := range a.thermostats {
		t, s := &a.thermostats[i], &shown[i]
		if s.Fault != 0 || !s.Online {
			t.fault, t.read = s.Fault, ""
		}
		t.online, t.surveyed, t.doubted = s.Online && s.Fault == 0, "surveyed "+s.Revision, s.Doubted
		if t.online && t.surveyed == t.read {
			t.Unchanged(timer)
		}
		if _, _, wanted := t.WantsHistory(); wanted && timer >= t.historyAt {
			a.wanting = append(a.wanting, i)
		}
		a.review(timer, t)
	}
}

func (a *Account) takeLook(timer protocol.Millis, r *Request, i int, s *Shown) {
	t := &a.thermostats[r.Members[i]]
	if s.Fault != 0 {
		t.strike(timer, s.Fault, true)
		return
	}
	if t.strikes, t.fault, t.online = 0, 0, s.Online; !s.Online {
		return
	}
	view, plan := *s.View, t.Writing()
	view.Asked, t.read, t.unfit = r.sent, r.revisions[i], s.Unfit
	if s.Rejected || plan != nil && !view.Unsure && slices.ContainsFunc(view.Entries, func(e device.Entry) bool {
		return e.Version == plan.Version && !e.Keeps(plan.Hold, t.Now(timer).Minute())
	}) {
		t.rejectedUntil = timer + rejectedFor
	}
	t.countLosses(timer, &view)
	if t.See(timer, view) {
		t.Step(timer)
		a.send(timer, t, true)
	}
	if view.Unsure && t.Next(timer).Kind == device.Look { // another look at once would show no more
		t.restsUntil = timer + ReportEvery
	}
	for _, reading := range s.Readings {
		if t.Read(reading) {
			a.send(timer, t, false)
		}
	}
}
