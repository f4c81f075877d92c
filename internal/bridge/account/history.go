package account

import (
	"cmp"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// Histories are asked for one request at a time, and only when there is nothing else to ask.

// historyEvery is how often one thermostat's history may be asked for.
const historyEvery = 15 * protocol.OneMinute

type histories struct {
	// wanting has the members that wanted theirs at the last survey, and recalling says that a request is open.
	wanting   []int
	recalling bool
}

// askHistories returns a request for some, or nil.
func (a *Account) askHistories(timer protocol.Millis) *Request {
	if a.recalling || len(a.wanting) == 0 {
		return nil
	}
	r := &Request{Errand: device.Errand{Kind: device.Look}}
	for ; len(a.wanting) > 0 && len(r.Members) < a.config.Batch; a.wanting = a.wanting[1:] {
		t := &a.thermostats[a.wanting[0]]
		if from, until, wanted := t.WantsHistory(); wanted && !t.busy {
			r.Members, r.From, r.Until = append(r.Members, t.member), min(cmp.Or(r.From, from), from), max(r.Until, until)
			t.historyAt = timer + historyEvery
		}
	}
	if a.recalling = len(r.Members) > 0; !a.recalling {
		return nil
	}
	return r
}

// takeHistories takes the reply. An account may not be allowed any, so a failure counts against nothing but the pace.
func (a *Account) takeHistories(timer protocol.Millis, r *Request, reply Reply) {
	if a.recalling = false; reply.Fault == protocol.FaultCloudThrottles {
		a.keepPace(timer, r, reply, true)
	}
	for i, member := range r.Members {
		t := &a.thermostats[member]
		if t.busy = false; reply.Fault == 0 && t.Recall(timer, reply.Shown[i].History) {
			a.send(timer, t, true)
		}
		a.review(timer, t)
	}
}
