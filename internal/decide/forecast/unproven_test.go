package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestAFlickerOfHeldThermostatsRaisesNoPeak(t *testing.T) {
	short.Skip(t)
	for _, outage := range []int{1, 120} { // after the longer, both kinds surge
		s := newStreet(1000)
		s.learn(s.history())
		s.run(120)
		from := s.now.Minute()
		peak := func() float64 { return float64(s.Outlook("F", s.now).Peak(from, from+8*60)) }
		usual := peak()
		s.plan = &protocol.Plan{Caps: protocol.Schedule{{From: from}, {From: from + 8*60, Watts: protocol.Free}}}
		s.run(20)
		s.powerCut(outage)
		for i := range 4 {
			s.run(35)
			s.handOver(t)
			if share := peak() / usual; (share > 1.12) != (outage > 1) {
				t.Errorf("%d minutes after an outage of %d, the peak is %.2f times the usual", 35*(i+1), outage, share)
			}
		}
	}
}
