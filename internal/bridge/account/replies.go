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
	Fault  protocol.Fault
	Cause  error
	Online bool
	// Revision comes from a survey. It changes whenever a look would show anything new.
	Revision string
	// Doubted comes from a survey too, and asks for the dispatcher's word on what has been acknowledged.
	Doubted bool
	// View comes from a look, unless the cloud cannot yet tell which holds the thermostat has. Its Asked is not used.
	View *device.View
	// Readings are in order, and may repeat earlier ones.
	Readings []device.Reading
}

const (
	// After failuresToProbe in a row, the cloud as a whole is taken to fail. Its thermostats say so once that has lasted for patience.
	failuresToProbe = 3
	patience        = protocol.OneMinute
	longestPause    = 30 * protocol.Second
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
	// failures counts the requests that have failed in a row, since failingSince. Fault is why the last did.
	failures     int
	failingSince protocol.Millis
	fault        protocol.Fault
}

// trouble is one thermostat's.
type trouble struct {
	// strikes counts the requests for it that have failed in a row, and fault is why, once that is known to be its own doing.
	strikes                   uint
	fault                     protocol.Fault
	restsUntil, rejectedUntil protocol.Millis
	// refusals counts the writes and removals that have failed in a row, the last at refusedAt. A look that succeeds says nothing of those.
	refusals  int
	refusedAt protocol.Millis
}

// faultOf returns what a thermostat should report of its route.
func (a *Account) faultOf(timer protocol.Millis, t *thermostat) protocol.Fault {
	switch {
	case a.failures >= failuresToProbe && timer-a.failingSince >= patience:
		return a.fault
	case t.fault == 0 && (timer < t.rejectedUntil || t.refusals >= failuresToProbe && timer < t.refusedAt+rejectedFor):
		return protocol.FaultCloudRejects
	}
	return t.fault
}

// Finish takes the reply to a request.
func (a *Account) Finish(timer protocol.Millis, r *Request, reply Reply) {
	a.open, a.surveying = a.open-1, false
	// These say nothing about the thermostats.
	general := r.Surveys() || reply.Fault == protocol.FaultCloudLogin || reply.Fault == protocol.FaultCloudThrottles
	if a.keepPace(timer, r, reply, general); r.Surveys() && reply.Fault == 0 {
		a.takeSurvey(timer, reply.Shown)
	}
	for i, member := range r.Members {
		t := &a.thermostats[member]
		if t.busy = false; reply.Unsent && r.Errand.Kind != device.Look && reply.Fault != protocol.FaultCloudRejects {
			t.Unsent(timer, r.Errand)
		}
		if changes := r.Errand.Kind != device.Look; changes && reply.Fault == 0 {
			t.refusals = 0
		} else if changes && !general {
			t.refusals, t.refusedAt = t.refusals+1, timer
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
		if a.failures = 0; !r.Surveys() {
			a.latency += (float64(timer-r.sent) - a.latency) / memory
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
	if a.failures == 0 {
		a.failingSince = timer
	}
	if a.failures, a.fault = a.failures+1, reply.Fault; reply.Fault == protocol.FaultCloudThrottles && a.failures == 1 {
		a.gap = min(a.gap*slowing, slowest*a.leastGap())
		a.sureGap = a.gap
	}
	pause := min(protocol.Second/4<<min(a.failures, 10), longestPause)
	a.nextAt = max(a.nextAt, float64(timer+max(pause, min(reply.Wait, protocol.Hour))))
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

func (a *Account) takeSurvey(timer protocol.Millis, shown []Shown) {
	a.surveyAt = timer + a.config.SurveyEvery
	for i := range a.thermostats {
		t, s := &a.thermostats[i], &shown[i]
		if s.Fault != 0 || !s.Online {
			t.fault, t.read = s.Fault, ""
		}
		t.online, t.surveyed, t.doubted = s.Online && s.Fault == 0, "surveyed "+s.Revision, s.Doubted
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
	if t.read = r.revisions[i]; s.View == nil {
		t.restsUntil = timer + ReportEvery
	} else {
		view, plan := *s.View, t.Writing()
		if view.Asked = r.sent; plan != nil && slices.ContainsFunc(view.Entries, func(e device.Entry) bool {
			return e.Version == plan.Version && !e.Keeps(plan.Hold, t.Now(timer).Minute())
		}) {
			t.rejectedUntil = timer + rejectedFor
		}
		if t.See(timer, view) {
			t.Step(timer)
			a.send(timer, t, true)
		}
	}
	for _, reading := range s.Readings {
		if t.Read(reading) {
			a.send(timer, t, false)
		}
	}
}
