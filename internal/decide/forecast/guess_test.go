package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

// Its first minutes of running are too few to learn its draw from, but a plan that is made in them must not have the guess.
func TestAGuessIsDroppedAsSoonAsAHeaterThatWasLongOffRunsFreely(t *testing.T) {
	s := newStreet(1)
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn, r.Indoor = 0, 0, 1850-protocol.CentiC(r.Sequence)
	}
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), heaterWatts*3/2)}
	s.run(10)
	s.plan = nil
	s.run(int(settleTime/protocol.OneMinute) + 10)
	turn := func() protocol.Watts { return s.view().Heaters[0].Cap(s.now.Minute()) }
	if turn() <= heaterWatts*3/2 {
		t.Fatalf("its next turn is of %d W", turn())
	}
	s.flaw = func(_ int, r *protocol.Report) { r.Power = heaterWatts }
	s.run(2)
	near(t, "its turn", float64(turn()), heaterWatts, 0)
}
