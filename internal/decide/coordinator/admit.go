package coordinator

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// silenceDeadline is how long a shard may give no sign of working on its offer. It outlasts several elections.
	silenceDeadline = 20 * protocol.Second
	// shortDeadline takes its place once the start is near, so that a dead shard cannot make the rest late.
	shortDeadline = 5 * protocol.Second
	startIsNear   = 4 * protocol.OneMinute
	// workDeadline is how long one that is at work is waited for, once any plans are reserved. Those can be adopted for at least half a minute more.
	workDeadline = 90 * protocol.Second
	// soundingDeadline leaves the time to book before any other deadline. Sections that are not sounded by then may need a raise.
	soundingDeadline = silenceDeadline / 2
	// progressEvery is how often it is asked what it has so far.
	progressEvery = protocol.Second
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
	// emptyAt is the last one at which it had no reserved plans, which might lapse.
	emptyAt protocol.Millis
	// beganIn is the minute in which it began.
	beganIn protocol.Minute
	// sounding means that the shards are only being asked what they would offer, and sounded that they have been.
	sounding, sounded bool
	bids              []bid // in the order of the event's shards
}

// bid is one shard's part in a round.
type bid struct {
	question
	// reply is nil until the shard has answered, and has no offer if it refused.
	reply *owner.Reply
	// soFar is the latest answer to progress, and workingAt the timer's reading when one last showed the shard at work.
	progress  question
	soFar     *owner.Reply
	workingAt protocol.Millis
}

func (b bid) hasOffered() bool {
	reply := cmp.Or(b.reply, b.soFar)
	return reply != nil && reply.Offer != nil && reply.Offer.Firm > 0
}

func (a *admission) isFor(e *control.Task) bool {
	return a != nil && a.event == e.Order.Event && a.raises == e.Round.Raises
}

// begin starts a round. One that sheds have overtaken goes on, with the offers of the shards that they left alone.
func (k *Coordinator) begin(e *control.Task) {
	a := &admission{event: e.Order.Event, raises: e.Round.Raises, version: k.state.Version(), began: k.timer, emptyAt: k.timer, beganIn: k.now.Minute(), bids: make([]bid, len(e.Shards))}
	k.admission = a
	if e.Order.Shed != "" {
		k.shedIn = append(k.shedIn, e.Shards...)
		return
	}
	a.sounding = Sounds(e.Round)
	if old := k.calling; old.isFor(e) {
		a.began, a.emptyAt, a.beganIn, a.sounding, a.sounded = old.began, old.emptyAt, old.beganIn, old.sounding, old.sounded
		for i, to := range e.Shards {
			if a.bids[i].workingAt = k.timer; !slices.Contains(k.shedIn, to) {
				a.bids[i].reply, a.bids[i].soFar = old.bids[i].reply, old.bids[i].soFar
			}
		}
	}
	k.calling, k.shedIn = a, nil
}

// admit gathers offers, and proposes a decision once all are in or time is up.
func (k *Coordinator) admit() {
	e := k.state.Pending()
	if e == nil {
		k.calling, k.shedIn = nil, nil
		return
	}
	if !k.admission.isFor(e) {
		if k.awaitsShares(e) {
			return
		}
		k.begin(e)
	}
	a := k.admission
	hopeless := k.state.Freeze().Frozen || k.now.Minute() >= e.Order.End
	patience, took := silenceDeadline, k.timer-a.began
	if a.sounding || e.Order.Start.Start().Sub(k.now) < startIsNear && slices.ContainsFunc(a.bids, func(b bid) bool { return b.reply != nil }) {
		patience = shortDeadline
	}
	awaited := false
	for i, to := range e.Shards {
		if b := &a.bids[i]; b.reply == nil && !hopeless {
			if awaited = awaited || k.timer-max(a.began, b.workingAt) < patience; k.state.CaughtUp(to, a.version) {
				k.askOffer(b, to, a.request(e), took)
			}
		}
	}
	if a.sounding || !slices.ContainsFunc(a.bids, bid.hasOffered) {
		a.emptyAt = k.timer
	}
	// Once the cut should have begun, each minute of waiting is one that all the other shards lose.
	outOfTime := k.timer-a.emptyAt >= workDeadline || took >= silenceDeadline && k.now.Minute() > max(e.Order.Start, a.beganIn+shard.Notice)
	outOfTime = outOfTime || a.sounding && took >= soundingDeadline
	if k.timer < a.decideAt || awaited && !outOfTime {
		return
	}
	if change := k.conclude(a, e); change != nil {
		a.decideAt = k.timer + lostAfter
		k.propose(change)
		return
	}
	k.endSounding(a)
	k.admit()
}

// endSounding asks every shard afresh. Late replies to the sounding go to the old bids.
func (k *Coordinator) endSounding(a *admission) {
	bids := make([]bid, len(a.bids))
	for i, old := range a.bids {
		if bids[i].workingAt = old.workingAt; old.reply != nil {
			bids[i].workingAt = k.timer
		}
	}
	a.bids, a.sounding, a.sounded = bids, false, true
}

func (a *admission) request(e *control.Task) owner.Request {
	return owner.Request{Reserve: &e.Order, Sounding: a.sounding, Quoted: e.Round.Call.ShownKW != nil || e.Round.Raises > 0 || a.sounded}
}

// askOffer asks a shard for its offer, and if that takes long, for what it has so far.
func (k *Coordinator) askOffer(b *bid, to grid.Shard, request owner.Request, took protocol.Millis) {
	k.ask(&b.question, to, request, func(reply *owner.Reply) { b.reply = cmp.Or(b.reply, reply) })
	if request.SoFar = true; took < progressEvery {
		return
	}
	k.ask(&b.progress, to, request, func(reply *owner.Reply) {
		// A shard may be between one section and the next, with only a booking on its way.
		advanced := reply.Offer != nil && b.soFar != nil && reply.Offer.Firm > b.soFar.Offer.Firm
		if b.progress.dueAt = k.timer + progressEvery; reply.Working || advanced {
			b.workingAt = k.timer
		}
		if reply.Offer != nil {
			b.soFar = reply
		}
	})
}

// conclude sums the offers into a decision, or into a raise if that could do better. A sounding that needs no raise gives nil.
func (k *Coordinator) conclude(a *admission, e *control.Task) control.Change {
	replies := make([]*owner.Reply, len(a.bids))
	for i, b := range a.bids {
		replies[i] = cmp.Or(b.reply, b.soFar)
	}
	offers, now := Sum(replies...), k.now.Minute()
	// A round that might run out of time could end with less than this one has.
	if next, ok := offers.Next(e.Round); ok && k.timer-a.began < workDeadline/2 {
		return &control.Raise{Event: a.event, Round: a.raises, AskPerHome: next.AskPerHome, KeepsPct: next.KeepsPct}
	}
	if a.sounding {
		return nil
	}
	// No plan leaves before the decision. Those that have lapsed meanwhile take a minute more, to be made again.
	reach := now + shard.Notice
	if now >= a.beganIn+shard.Notice {
		reach++
	}
	if offers.From = max(offers.From, reach); reach >= e.Order.End {
		offers.Firm = 0
	}
	decide := &control.Decide{Event: a.event, Round: a.raises, Offer: offers.Offer, Missing: offers.Missing, Limits: offers.Short(e.Round)}
	if decide.Answer = k.state.Answer(e.Round, &e.Order, decide, now); e.Round.Call.AllAvailable && decide.Answer.Decision == schema.Admitted {
		decide.Limits = nil // each transformer was asked only for what it has
	}
	return decide
}

// Offers sums the shards' replies to one order.
type Offers struct {
	commitment.Offer
	Load []schema.LoadPoint
	// Missing counts the shards that made no offer.
	Missing int
	// partial counts those that offered only what they had so far.
	partial int
	rooms   []owner.Room
	limits  control.Limits
	// uncovered is the drag that the offers do not make up for. A raise must find that too, before it adds anything to Firm.
	uncovered commitment.Watts
	// These are as in a reply.
	Parts    []owner.SupposedPart
	Shown    []shard.Shown
	shared   commitment.Watts
	peersGet []commitment.Watts
}

// Sum adds up replies, any of which may be nil.
func Sum(replies ...*owner.Reply) (sum Offers) {
	all := owner.Reply{Offer: &sum.Offer}
	for _, r := range replies {
		if r == nil || r.Offer == nil {
			sum.Missing++
		} else if all.Add(r); r.Partial {
			sum.partial++
		}
	}
	sum.Load, sum.limits, sum.rooms = all.Load, all.Limits, all.Rooms
	drag, _ := all.Drag.Peak()
	sum.uncovered = max(0, drag-sum.Firm)
	sum.Firm, sum.Shaped = max(0, sum.Firm-drag), sum.Shaped.Over(all.Drag)
	sum.Parts, sum.Shown, sum.shared, sum.peersGet = all.Parts, all.Shown, all.Shared, all.PeersGet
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
