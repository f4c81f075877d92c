package coordinator

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// An owner makes up for tight transformers and lost homes only within their section. When whole feeders fall
// short, the others must give more. There is one answer to that, a control.Raise, which spreads the
// shortfall over the homes of the sections that have room. Before the decision the shortfall is
// that of the offers, against the ask. During the cut it is that of the measured reduction, against the promise.

const (
	maxRounds = 3

	// takingEffect is how long new plans take to reach devices and show in the balance.
	takingEffect = (owner.BalanceMinutes + 3) * protocol.OneMinute
	// In a cut, a shortfall is made up makeUpGain times over, since the homes that caused it are among those asked.
	makeUpGain = 2.5
	// Beyond ampleShare of the promise, half of the excess is given back.
	ampleShare = 1.25
	// triedLean is a lean that shows steering alone to have too little room.
	triedLean = 0.05
	// chanceWatts times the root of the number of homes is a shortfall that their thermostats make by chance.
	chanceWatts = 500
)

// spread returns an ask of each home, changed so that the homes with room give a shortfall between them.
func spread(ask protocol.Watts, shortfall float64, roomyHomes int) protocol.Watts {
	return protocol.Watts(min(max(0, float64(ask)+math.Ceil(shortfall/float64(roomyHomes))), float64(control.MostAsked)))
}

// Sounds reports whether a round may be followed by a raise, and so begins by asking the shards only what they would offer.
func Sounds(round control.Round) bool {
	return round.Raises == 0 && !round.Call.AllAvailable
}

// Next returns the round that would make up for these offers. It reports false if theirs should be the last.
func (o *Offers) Next(round control.Round) (control.Round, bool) {
	flat, mean := round.Flattened(o.Offer)
	shortfall := max(round.Asked()-o.Firm, flat.Asked()-mean.Firm) + o.uncovered
	tolerable := round.Call.AllAvailable || 1000*mean.Firm >= flat.Asked()*control.WholeAskPerMille && mean.Firm >= flat.Minimum()
	// Another round would wait for a missing shard all over again.
	if tolerable || o.Missing+o.partial > 0 || round.Raises+1 == maxRounds {
		return round, false
	}
	if keeps := o.keeps(round, flat.Minimum()-mean.Firm); keeps > round.KeepsPct {
		round.Raises, round.AskPerHome, round.KeepsPct = round.Raises+1, round.AskPerHome+1, keeps // only a higher ask is reserved afresh
		return round, true
	}
	if o.RoomyHomes == 0 {
		return round, false
	}
	round.Raises, round.AskPerHome = round.Raises+1, o.fill(round.AskPerHome, float64(shortfall))
	return round, true
}

// keeps returns the percentage that a peak should keep of what it would give up for its peers, given what it lacks of its minimum.
// It gives up nothing that would have it refused, nor anything for peers that will be.
func (o *Offers) keeps(round control.Round, lacking commitment.Watts) int32 {
	inVain := len(round.PeerMinimums) == len(o.peersGet)
	for i := 0; inVain && i < len(o.peersGet); i++ {
		inVain = o.peersGet[i] < round.PeerMinimums[i]
	}
	const sparePct = 10 // plans give a little more or less than they aim at
	switch {
	case o.shared == 0 || !inVain && lacking <= 0:
		return 0
	case inVain || round.Raises+2 == maxRounds:
		return 100
	}
	return int32(min(100, 100*lacking/o.shared+sparePct))
}

// fill returns the ask at which the roomy sections give a shortfall between them, where each gives no more than it has to spare.
func (o *Offers) fill(ask protocol.Watts, shortfall float64) protocol.Watts {
	each := func(r owner.Room) float64 { return float64(r.Spare) / float64(max(r.Homes, 1)) }
	homes := o.RoomyHomes
	for _, room := range slices.SortedStableFunc(slices.Values(o.rooms), func(a, b owner.Room) int { return cmp.Compare(each(a), each(b)) }) {
		if room.Homes >= homes || each(room)*float64(homes) >= shortfall {
			break
		}
		homes, shortfall = homes-room.Homes, shortfall-float64(room.Spare)
	}
	return spread(ask, shortfall, homes)
}

// makeUpChange is when a make-up was last changed, and what it was before.
type makeUpChange struct {
	at     protocol.Instant
	before protocol.Watts
}

// makeUp proposes the raise that a cut's balance calls for, if any.
func (k *Coordinator) makeUp(e *control.Task, balance *owner.Balance, leaning *leaning) {
	if !adjustable(e, k.now) || leaning.trimmable(balance) {
		return
	}
	id, present := e.Order.Event, e.Order.MakeUp
	makeUp := wanted(e, balance, present)
	if last := k.watch.changes[id]; k.now.Sub(last.at) < takingEffect {
		// The balance does not show the last change yet, so only a shortfall that has grown by a quarter is news.
		if makeUp = wanted(e, balance, last.before); makeUp < present+present/4 || last.before > present {
			return
		}
	} else if makeUp != present {
		k.watch.changes[id] = makeUpChange{k.now, present}
	}
	if makeUp != present {
		k.propose(&control.Raise{Event: id, Round: e.Round.Raises, AskPerHome: e.Order.AskPerHome + makeUp, Admitted: true})
	}
}

// trimmable reports whether a shortfall is left to steering. It is until leaning has been tried, unless it is urgent.
func (l *leaning) trimmable(b *owner.Balance) bool {
	gap, urgent := l.gap()
	return b.Steered && b.Measured < b.Promised && !urgent && (gap <= 0 || l.lean() < triedLean)
}

// adjustable reports whether the event's cut has had time to show in the balance, and has time left to be changed.
func adjustable(e *control.Task, now protocol.Instant) bool {
	shown := max(e.Order.Start.Start().Add(owner.BalanceMinutes*protocol.OneMinute), e.CalledAt.Add(takingEffect))
	if target := e.Order.Target; target != nil {
		shown = max(shown, target.From.Start().Add(takingEffect))
	}
	return e.Order.Shed == "" && shown < now && now.Add(takingEffect) < e.Order.End.Start()
}

// wanted returns the make-up that would restore the promise, given the one that the balance shows. It at most doubles the ask, besides what was eased.
func wanted(e *control.Task, b *owner.Balance, shown protocol.Watts) protocol.Watts {
	switch shortfall := float64(b.Promised - b.Measured); {
	case b.RoomyHomes == 0:
	case shortfall > chanceWatts*math.Sqrt(float64(e.Round.Homes)):
		most := e.Order.Asked()
		if len(e.Order.Eased) > 0 { // homes that never heard of a cancel recover all the same
			most = e.Order.AskPerHome
		}
		return min(spread(shown, makeUpGain*shortfall, b.RoomyHomes), most)
	case float64(b.Measured) > ampleShare*float64(b.Promised):
		return spread(shown, shortfall/2, b.RoomyHomes)
	}
	return shown
}
