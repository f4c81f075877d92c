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

const (
	// An event goes on saying what it said while the change is under newsPct of its promise.
	newsPct = 5
	// In its last nearEnd minutes the simulation has too few steps to trust, so only a loss of gravePct more is news.
	nearEnd, gravePct = 15, 25
	// A cut that is measured gravePct short for staysShort falls short, whatever the shards expect of the rest.
	staysShort = 10 * protocol.OneMinute
	// So does one whose report, from firstJudged minutes on, lacks over reportedPct of its promise so far, and over one standard deviation.
	firstJudged protocol.Minute  = 10
	reportedPct commitment.Watts = 10
)

// measuredShort returns by how much a cut is measured under its promise, if it has stayed far under for some time.
func (k *Coordinator) measuredShort(e *control.Task, b *owner.Balance) commitment.Watts {
	id, short := e.Order.Event, min(b.Promised-b.Measured, b.Promised)
	if 100*short <= gravePct*b.Promised || float64(short) <= 2*chanceWatts*math.Sqrt(float64(e.Round.Homes)) {
		delete(k.watch.shortSince, id)
		return 0
	}
	if k.watch.shortSince[id] = cmp.Or(k.watch.shortSince[id], k.now); k.now.Sub(k.watch.shortSince[id]) < staysShort {
		return 0
	}
	return short
}

// reassess has an event say what it is now expected to give, if that is news.
func (k *Coordinator) reassess(e *control.Task, balance *owner.Balance) {
	if change := Assess(k.now.Minute(), e, balance, k.measuredShort(e, balance)); change != nil {
		k.propose(change)
	}
}

// reportedShort returns what a cut's report lacks of its promise so far, as that share of the promise in each minute.
// It is empty while chance could explain that. A shortfall that has been shown stays until half as much is missing.
func reportedShort(now protocol.Minute, e *control.Task, b *owner.Balance) commitment.Profile {
	sofar := commitment.Span{From: e.Order.Start, Until: now}
	if b.Unmeasured || sofar.Until-sofar.From < firstJudged {
		return nil
	}
	owed := e.Promised.Mean(sofar)
	tolerated := max(owed*reportedPct/100, commitment.Watts(math.Sqrt(b.OwnVariance+b.CommonError*b.CommonError)))
	tolerated = min(tolerated, owed/2) // chance or not, so much is news
	if e.Shortfall != nil {
		tolerated /= 2
	}
	if owed <= 0 || owed-b.Reported <= tolerated {
		return nil
	}
	return e.Promised.Share(min(owed-b.Reported, owed), owed)
}

// Assess returns what is news in an event's balance, or nil. It takes what the latest minutes have lastingly been measured to lack.
func Assess(now protocol.Minute, e *control.Task, balance *owner.Balance, lately commitment.Watts) *control.Reassess {
	rest := commitment.Span{From: now + soonest, Until: e.Order.End}
	if balance.Unsure || rest.Empty() {
		return nil
	}
	reported := reportedShort(now, e, balance)
	measured := reported.Plus(e.Promised.Share(lately, max(balance.Promised, 1)).Over(reported))
	lacks := measured.Plus(e.Promised.Over(balance.Expected.Over(balance.ExpectedDrag)).Over(measured)).Within(rest)
	missing, at := lacks.Peak()
	promised, said := e.Promised.At(at), e.Shortfall
	var told commitment.Watts
	if said != nil {
		told = e.Promised.At(said.At) - said.Expected
	}
	change := &control.Reassess{Event: e.Order.Event, Revision: e.Order.Revision}
	switch {
	case rest.Until-rest.From < nearEnd && 100*(missing-told) <= gravePct*promised && (said != nil || len(reported) == 0):
		return nil
	case said == nil && 100*missing <= control.ShortPct*promised:
		return nil
	case 100*missing <= control.WholePct*promised:
	default:
		change.Shortfall = &control.Shortfall{At: at, Expected: promised - missing, Causes: balance.Causes, Missing: lacks}
		if len(balance.Causes) == 0 {
			change.Shortfall.Causes = owner.Blame(balance.Changes)
		}
		// That nothing is left, or that something is again, is news however small the step.
		if said != nil && (said.Expected == 0) == (missing == promised) &&
			slices.Equal(said.Causes, change.Shortfall.Causes) && 100*max(told-missing, missing-told) < newsPct*promised {
			return nil
		}
	}
	return change
}
