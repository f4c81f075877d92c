package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// slowHost takes the snapshots of some errands at once, and works on them only when told to.
type slowHost struct {
	r     *rig
	ranks []owner.Rank
	held  []*owner.Errand
}

func (r *rig) holdErrands(ranks ...owner.Rank) *slowHost {
	h := &slowHost{r: r, ranks: ranks}
	r.owner.SetAside(func(e *owner.Errand) {
		if e.Begin(r.now); slices.Contains(h.ranks, e.Rank()) {
			h.held = append(h.held, e)
		} else {
			h.work(e)
		}
	})
	return h
}

func (h *slowHost) work(e *owner.Errand) (simulations int) {
	e.Work(func(int) bool {
		simulations++
		return true
	})
	e.End(h.r.now)
	return simulations
}

// finish does the oldest n errands, and counts their simulations.
func (h *slowHost) finish(n int) (simulations int) {
	for range n {
		e := h.held[0]
		h.held = h.held[1:]
		simulations += h.work(e)
		h.r.settle()
	}
	return simulations
}

// finishAll also does those that are made meanwhile.
func (h *slowHost) finishAll() {
	for len(h.held) > 0 {
		h.finish(1)
	}
}

// plannedBeside has a cut under way, and a call for later whose planning has begun and does not end.
func plannedBeside(t *testing.T) (r *rig, slow *slowHost, tonight, morning shard.Order, request uint64) {
	r = newRig(t, 2, 20)
	r.run(60)
	tonight = r.call(1)
	r.run(15)
	slow, morning = r.holdErrands(owner.Call, owner.Routine, owner.Preview), r.order(2)
	morning.Start, morning.End = r.minute(12*60), r.minute(13*60)
	if request = r.send(owner.Request{Reserve: &morning}); len(slow.held) != 2 {
		t.Fatalf("%d sections are being planned, want both at once", len(slow.held))
	}
	return r, slow, tonight, morning, request
}

func TestACancelDoesNotWaitForACallThatIsBeingPlanned(t *testing.T) {
	t.Parallel()
	r, slow, tonight, _, request := plannedBeside(t)
	stale := slices.Clone(slow.held)
	r.endCut(tonight)
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.CutEnd >= tonight.End {
			t.Fatalf("%s still has the cancelled cut", h.id)
		}
	})
	if !stale[0].Stopped() || slow.finish(2) > 0 {
		t.Error("offers on top of the cancelled event were worked out")
	}
	if slow.finishAll(); r.replies[request].Offer == nil || r.replies[request].Offer.Firm == 0 {
		t.Errorf("the call then got %+v", r.replies[request])
	}
}

func TestAHomeExcludedWhileACallIsPlannedIsFreedAndCostsOnlyItsOwnPart(t *testing.T) {
	t.Parallel()
	whole, unhurried, _, _, request := plannedBeside(t)
	unhurried.finishAll()
	r, slow, _, _, _ := plannedBeside(t)
	h := r.held()
	row := r.state.FindHome(h.id).Home
	row.Medical = true
	r.change(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{row}}})
	if plan := h.heater.Plan(); plan != nil && plan.Caps.At(r.minute(shard.Notice+1)) == 0 {
		t.Error("the excluded home is still held")
	}
	slow.finishAll()
	got, want := r.replies[request].Offer.Firm, whole.replies[request].Offer.Firm
	if got < want*8/10 || len(r.refused) > 0 || r.state.Account(r.slot(h)).Reserved {
		t.Errorf("the call got %d W of %d, with refusals %v", got, want, r.refused)
	}
}

func TestPlanningStopsOnceItsCallIsRefused(t *testing.T) {
	t.Parallel()
	r, slow, _, morning, _ := plannedBeside(t)
	r.change(&shard.Verdict{Stage: shard.Refused, Order: morning})
	if simulations := slow.finish(2); simulations > 0 || len(r.state.Event(morning.Event).Commitments) > 0 {
		t.Errorf("%d simulations were run for it afterwards", simulations)
	}
}

func TestPlansMadeForOrdersThatHaveChangedAreNotBooked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	slow := r.holdErrands(owner.Routine)
	order := r.call(1)
	r.run(12)
	r.endCut(order)
	slow.ranks = nil
	slow.finishAll()
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.CutEnd >= order.End {
			t.Fatalf("%s still has the cancelled cut", h.id)
		}
	})
}

func TestTheQuestionBeforeACancelDoesNotWaitForACallEither(t *testing.T) {
	t.Parallel()
	r, _, tonight, _, _ := plannedBeside(t)
	tonight.Revision, tonight.End = tonight.Revision+1, r.minute(1)
	if offer := r.ask(owner.Request{Preview: &tonight}).Offer; offer.PlannedHomes == 0 {
		t.Errorf("its consequences are %+v", offer)
	}
}
