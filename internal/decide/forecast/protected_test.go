package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestProtectionsShareIsWhatItsLimitTakesIfItKeepsThat(t *testing.T) {
	for before, want := range map[int]float64{0: 0.25, 60: 0} {
		s := newStreet(300)
		s.learn(s.history())
		s.run(60)
		var heating float64
		for i := range s.homes {
			heating += s.normal(&s.homes[i])
		}
		s.Protect("F", protocol.Watts(s.other+0.75*heating), nil)
		s.run(before) // with no turns, as if comfort allowed none
		s.cuts = []Span{{Feeder: "F", From: s.now.Minute(), Until: s.now.Minute() + 60}}
		s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
		s.run(30)
		s.Sample(0, func(sample *Sample) { near(t, "protection's share", float64(sample.ForFeeder), want, 0.06) })
	}
}
