package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAnEarlierEventsEchoIsNoPartOfTheNextBaseline(t *testing.T) {
	s := settledStreet()
	hold := func(minutes int) {
		s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0).Then(s.now.Minute()+protocol.Minute(minutes), protocol.Free)}
		s.run(minutes)
	}
	hold(60)
	s.run(5 * 60)
	hold(5)
	s.Samples("F", func(sample *Sample) { near(t, "the luck in a baseline", float64(sample.Luck), 0, 20) })
}
