package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/verify/short"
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
	ceiling, p := r.Recovery[1], Planner{leisure: r.Verdict.Leisure()}
	if p.keepInHand(r); r.Recovery[1] > 0.995*ceiling || r.Recovery[1] < 0.97*ceiling {
		t.Errorf("a ceiling of %.0f kW becomes %.0f", ceiling, r.Recovery[1])
	}
	if r.Verdict.Debt = 0.2; r.Verdict.Leisure() != 0 {
		t.Error("a recovery that needs all of its room gives some up")
	}
}
