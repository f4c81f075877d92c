package coordinator

import (
	"cmp"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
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
	// reply is nil until the shard has answered, and has no offer if it refused.
	reply *owner.Reply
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
		case b.reply != nil:
			answered++
		case !hopeless && k.state.CaughtUp(to, a.version):
			k.ask(&b.question, to, owner.Request{Reserve: &e.Order}, func(reply *owner.Reply) { b.reply = cmp.Or(b.reply, reply) })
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
	replies := make([]*owner.Reply, len(a.bids))
	for i := range a.bids {
		replies[i] = a.bids[i].reply
	}
	offers := Sum(replies...)
	if next, ok := offers.Next(round); ok {
		return &control.Raise{Event: a.event, Round: a.raises, AskPerHome: next.AskPerHome}
	}
	return &control.Decide{Event: a.event, Round: a.raises, Offer: offers.Offer, Missing: offers.Missing, Limits: offers.Short(round)}
}

// Offers sums the shards' replies to one order.
type Offers struct {
	commitment.Offer
	Load []schema.LoadPoint
	// Missing counts the shards that made no offer.
	Missing int
	limits  control.Limits
}

// Sum adds up replies, any of which may be nil.
func Sum(replies ...*owner.Reply) (sum Offers) {
	for _, r := range replies {
		if r == nil || r.Offer == nil {
			sum.Missing++
			continue
		}
		sum.Add(*r.Offer)
		sum.limits = append(sum.limits, r.Limits...)
		for i, point := range r.Load {
			if i == len(sum.Load) {
				sum.Load = append(sum.Load, schema.LoadPoint{At: point.At})
			}
			sum.Load[i].BaselineKW += point.BaselineKW
			sum.Load[i].PredictedKW += point.PredictedKW
		}
	}
	return sum
}

// Short lists the transformers that give less than the operator asked, which is not what a raised round asks.
func (o *Offers) Short(round control.Round) (short control.Limits) {
	if round.Raises == 0 {
		return o.limits
	}
	for _, l := range o.limits {
		if l.AskedKW *= min(1, round.Asked().KW()/float64(round.Homes)/round.AskPerHome.KW()); l.OfferedKW < l.AskedKW {
			short = append(short, l)
		}
	}
	return short
}
