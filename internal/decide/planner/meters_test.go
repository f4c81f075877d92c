package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestARecoveryWithTimeToSpareStaysFurtherUnderThePeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 40, roomy, 5)
	order := s.order(10, 180, 1000)
	s.call(order)
	s.runUntil(order.End + 120)
	r := newRound(Problem{Now: s.now.Start(), Section: s, Asks: s.orders}, s.Outlook())
	defer r.close()
	r.addAll()
	r.simulate(allocate.Afresh)
	var p Planner
	for range 5 {
		p.leisure.Follow(r.Verdict)
	}
	p.keepInHand(r)
	r.simulate(allocate.Afresh)
	if load := r.Load()[1]; load > 0.97*r.Recovery[1] || load < 0.9*r.Recovery[1] {
		t.Errorf("it would draw %.0f kW under a ceiling of %.0f", load, r.Recovery[1])
	}
	var hurried, late, owing allocate.Leisure
	r.Verdict.Hurried = 0.1
	if hurried.Follow(r.Verdict); hurried != (allocate.Leisure{}) {
		t.Errorf("a recovery that will run out of time gives up room: %+v", hurried)
	}
	r.Verdict.Hurried = 0
	r.Verdict.Late = 0.05
	if late.Follow(r.Verdict); late.Cold != 0 || late.Debts == 0 {
		t.Errorf("late homes should have all the room, and only they: %+v", late)
	}
	r.Verdict.Debt = 0.24
	if owing.Follow(r.Verdict); owing != (allocate.Leisure{}) {
		t.Error("a recovery that needs all of its room gives some up")
	}
	for late := range protocol.Minute(15) {
		due := (s.now + late).Start()
		next := r.onTheQuarter(due)
		if first := constraint.NewTimeline(next.Minute(), constraint.PlanLength, []constraint.Ask{{Span: order.cut()}}).Steps[1]; first.Until-first.From > 15 || next < due {
			t.Errorf("a round that is due in minute %d comes in %d, with a first step of %d minutes", due.Minute(), next.Minute(), first.Until-first.From)
		}
	}
}
