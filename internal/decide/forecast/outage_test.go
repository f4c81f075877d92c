package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestARestartIsSeenInAReportMadeAsTheDeviceStarts(t *testing.T) {
	for _, clockless := range []bool{true, false} { // one that has its clock has only left its uptime out
		s := newStreet(1)
		s.Observe(0, s.now, &protocol.Report{Sequence: 9, At: s.now, Uptime: protocol.Hour})
		later := s.now.Add(2 * protocol.OneMinute)
		r := protocol.Report{Sequence: 10}
		if !clockless {
			r.At = later
		}
		if s.Observe(0, later, &r); (s.Latest(0).PowerBackAt == dawn+2) != clockless {
			t.Errorf("after %+v, its reading is %+v", r, s.Latest(0).Reading)
		}
	}
}

func TestTheBaselineFollowsHowThermostatsComeBackFromAFlicker(t *testing.T) {
	for _, keepingPct := range []int{0, 50, 100} {
		s := newStreet(1000)
		s.learn(s.history())
		s.run(120)
		s.silent = true // reports may be minutes apart
		s.run(2)
		s.silent = false
		before := slices.Clone(s.homes)
		s.powerCut(1)
		for i := range s.homes {
			s.homes[i].on = before[i].on && s.random.IntN(100) < keepingPct
		}
		s.run(15)
		s.handOver(t)
		near(t, fmt.Sprintf("with %d%% keeping their call, the error in the baseline", keepingPct), s.baselineError(4), 0, 190) // three times the luck of 1,000 phases
	}
}
