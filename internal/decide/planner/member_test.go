package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/protocol"
)

func TestAHomeThatIsAboutToBeFreedIsExpectedToRun(t *testing.T) {
	s := newStreet(t, 1, roomy, 0)
	s.call(s.order(10, 180, 3000))
	s.runUntil(s.orders[0].Start + 10)
	var running float32
	for _, home := range s.transformers[0].homes {
		if plan := s.transformers[0].ledger.Accounts[home.heater.account].Newest(); plan != nil && plan.Caps.At(s.now) == 0 {
			plan.Caps, running = protocol.Schedule{}.Then(s.now-10, 0).Then(s.now+1, protocol.Free), running+float32(home.heater.nameplate.Rated.KW())
		}
	}
	r := newRound(Problem{Now: s.now.Start(), Section: s, Asks: s.orders}, s.Outlook())
	defer r.close()
	r.addAll()
	r.simulate(allocate.AsPlanned)
	if drawn := r.Sites[0].Load(1) - r.Sites[0].Other[1]; running == 0 || drawn < 0.8*running {
		t.Errorf("heaters of %.0f kW are freed, and %.0f kW are expected", running, drawn)
	}
}
