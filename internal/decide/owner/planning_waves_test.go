package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// cancelledWithSlowLinks cancels a cut on a tight transformer, whose homes then leave in waves, and answer each slowly.
func cancelledWithSlowLinks(t *testing.T, held ...owner.Rank) (*rig, *slowHost, shard.Order) {
	r := newSilentRig(t, 1, 40, func(f *grid.Fleet) { f.Transformers[0].Limit = 40 * 3000 })
	r.run(60)
	order := r.order(1)
	order.End, order.AskPerHome = r.minute(190), 500
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(70)
	for i, h := range r.homes {
		h.lag = tick * protocol.Millis(1+i%6)
	}
	slow := r.holdErrands(held...)
	r.endCut(order)
	return r, slow, order
}

func TestRepeatsOfAQuestionAboutACancelShareOneRehearsal(t *testing.T) {
	t.Parallel()
	r, slow, order := cancelledWithSlowLinks(t, owner.Trial, owner.Wave)
	question := owner.Request{Revised: &owner.Revised{Event: order.Event, Revision: order.Revision + 1}}
	first, before := r.send(question), len(slow.held)
	if _, answered := r.replies[first]; answered {
		t.Fatal("the answer took no rehearsal")
	}
	repeat := r.send(question)
	if len(slow.held) != before || slices.ContainsFunc(slow.held, func(e *owner.Errand) bool { return e.Rank() <= owner.Call }) {
		t.Errorf("the repeat made %d errands into %d, or one would hold up a call", before, len(slow.held))
	}
	slow.finishAll()
	if a, b := r.replies[first].Offer, r.replies[repeat].Offer; a == nil || b == nil || a.RecoveredBy == 0 || a.RecoveredBy != b.RecoveredBy {
		t.Errorf("the question got %+v, and its repeat %+v", a, b)
	}
}

func TestACancelsLaterWavesGiveWayToACall(t *testing.T) {
	t.Parallel()
	turns := func(called bool) (ranks []owner.Rank) {
		r, _, _ := cancelledWithSlowLinks(t)
		r.owner.SetAside(func(e *owner.Errand) {
			if purpose, _ := e.Purpose(); purpose != "offer" { // which gets no processor
				ranks = append(ranks, e.Rank())
				e.Begin(r.now)
				(&slowHost{r: r}).work(e)
			}
		})
		if morning := r.order(2); called {
			morning.Start, morning.End = r.minute(12*60), r.minute(13*60)
			r.send(owner.Request{Reserve: &morning})
		}
		r.run(1)
		return ranks
	}
	if alone := turns(false); !slices.Contains(alone, owner.Wave) || slices.Min(alone) <= owner.Call {
		t.Errorf("the waves' turns had the ranks %v", alone)
	}
	if beside := turns(true); len(beside) > 0 {
		t.Errorf("turns of the ranks %v began under an offer", beside)
	}
}
