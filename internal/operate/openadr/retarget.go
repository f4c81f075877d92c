package openadr

import (
	"strings"
	"time"

	"northmere.example/rebound/schema"
)

const (
	// changePrefix begins the request id of each change that an update makes to a cut.
	changePrefix = "openadr-"
	// targetLeeway is how much later than plans can reach it a new value may begin. So it can be sent for the next five-minute interval.
	targetLeeway = 2 * time.Minute
)

// runs reports whether the event's cut is too near to be amended, and an update that asks for a signal keeps its start.
func (l linked) runs(asked signal, now time.Time) bool {
	start := l.live().Call.Start
	return !start.After(soonestFrom(now)) && schema.NextMinute(asked.start).Equal(start)
}

// changeWhileRunning returns the change that gives the rest of a running cut a signal's values. Those of minutes that have passed do not count.
func (l linked) changeWhileRunning(asked signal, now time.Time) (none schema.ChangeRequest, _ error) {
	live, from := signalFrom(l.live().Event, asked.payload), soonestFrom(now)
	byMin := int(asked.end.Sub(live.end).Minutes())
	rest := asked.within(from.Add(targetLeeway), asked.end)
	switch {
	case live.sameLevels(asked.within(from, asked.end)), byMin != 0 && len(l.live().Targets()) > 0 && live.sameLevels(rest): // a target may have begun before its value
		return schema.ChangeRequest{ByMin: byMin}, nil
	case byMin != 0:
		return none, schema.Errorf(schema.Conflict, "the cut has begun, so its end and its value change one at a time; send two updates")
	case len(rest.levels) > 0:
		return none, schema.Errorf(schema.Conflict, "the cut has begun, so it takes one value for the rest of it; send each value within five minutes of its start")
	}
	var call schema.Call
	rest.start = rest.end.Add(-time.Minute)
	err := rest.fill(&call, l.live().Homes)
	return schema.ChangeRequest{Retarget: &schema.Retarget{AskKW: call.AskKW, AskKWPerHome: call.AskKWPerHome, MinKW: call.MinKW}}, err
}

// retargetedElsewhere reports whether the event's present target is the control room's.
func (l linked) retargetedElsewhere() (elsewhere bool) {
	for _, change := range l.live().Changes {
		if change.Target != nil && change.Target.Decision != schema.Refused {
			elsewhere = !strings.HasPrefix(change.RequestID, changePrefix)
		}
	}
	return elsewhere
}
