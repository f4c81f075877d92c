package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// offerDeadline is how long shards have to make their offers. It outlasts several elections.
	offerDeadline = 20 * protocol.Second
	// shortDeadline applies once the start is near, so that one shard cannot make the rest late.
	shortDeadline = 5 * protocol.Second
	startIsNear   = 4 * protocol.OneMinute
)

// admission is one round of gathering offers for the pending event.
type admission struct {
	event  protocol.EventID
	raises int
	// version is the control state's when the round began, so no earlier than the call's. A shard
	// reserves only once it has every restriction and verdict up to it. models/admission.pml shows why.
	version shard.Version
	// began is a timer reading, and decideAt the one from which a decision may be proposed again.
	began, decideAt protocol.Millis
	bids            []bid // in the order of the event's shards
}

// bid is one shard's part in a round.
type bid struct {
	question
	answered bool
	// offer is nil if the shard refused.
	offer *owner.Offer
}

// admit gathers offers, and proposes a decision once all are in or time is up.
func (k *Coordinator) admit() {
	e := k.state.Pending()
	if e == nil {
		return
	}
	a := k.admission
	if a == nil || a.event != e.Order.Event || a.raises != e.Round.Raises {
		a = &admission{event: e.Order.Event, raises: e.Round.Raises, version: k.state.Version(), began: k.timer, bids: make([]bid, len(e.Shards))}
		k.admission = a
	}
	hopeless := k.state.Freeze().Frozen || k.now.Minute() >= e.Order.End
	answered := 0
	for i, to := range e.Shards {
		switch b := &a.bids[i]; {
		case b.answered:
			answered++
		case !hopeless && k.state.CaughtUp(to, a.version):
			k.ask(&b.question, to, owner.Request{Reserve: &e.Order}, func(reply *owner.Reply) {
				if !b.answered {
					b.answered, b.offer = true, reply.Offer
				}
			})
		}
	}
	deadline := offerDeadline
	if answered > 0 && e.Order.Start.Start().Sub(k.now) < startIsNear {
		deadline = shortDeadline
	}
	if k.timer < a.decideAt || !hopeless && answered < len(e.Shards) && k.timer-a.began < deadline {
		return
	}
	a.decideAt = k.timer + lostAfter
	k.propose(a.conclude(e.Round))
}

// conclude sums the offers into a decision, or into a raise if that could do better.
func (a *admission) conclude(round control.Round) control.Change {
	decide := &control.Decide{Event: a.event, Round: a.raises}
	var offers []*owner.Offer
	for _, b := range a.bids {
		if b.offer == nil {
			decide.Missing++
			continue
		}
		offers, decide.Limits = append(offers, b.offer), append(decide.Limits, round.Restate(b.offer.Limits)...)
	}
	decide.Yield = YieldOf(offers...)
	// Another round would wait for a missing shard all over again.
	if next, ok := round.Next(decide.Yield); ok && decide.Missing == 0 {
		return &control.Raise{Event: a.event, Round: a.raises, AskPerHome: next.AskPerHome}
	}
	return decide
}

// YieldOf sums offers, any of which may be nil.
func YieldOf(offers ...*owner.Offer) control.Yield {
	var sum control.Yield
	for _, o := range offers {
		if o != nil {
			sum.Add(control.Yield{FirmWatts: int64(o.Firm), MovingWatts: int64(o.Moving), PlannedHomes: o.PlannedHomes, RoomyHomes: o.RoomyHomes, RecoveredBy: o.RecoveredBy})
		}
	}
	return sum
}
