package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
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
	short.Skip(t)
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

func TestANewOwnerLearnsHowThermostatsComeBackFromAFlicker(t *testing.T) {
	short.Skip(t)
	for _, keeps := range []bool{true, false} {
		for _, after := range []int{0, 1, 3} { // minutes of the compressors' rest that the old owner saw
			s := newStreet(200)
			s.learn(s.history())
			s.run(120)
			s.flicker(keeps, func(minute int) {
				if minute == after || minute == 4 {
					s.handOver(t)
				}
			})
			s.run(10)
			var shown, keeping int
			for i := range s.homes {
				if call := s.devices[i].call; call.shown {
					if shown++; call.keeps {
						keeping++
					}
				}
			}
			if shown < 20 || keeps && keeping < shown*9/10 || !keeps && keeping > shown/10 {
				t.Errorf("keeps %v, new owner after %d minutes: %d of %d are seen to keep their call", keeps, after, keeping, shown)
			}
		}
	}
}

// flicker takes the power for a minute, after which heaters rest for five. It calls resting before each of those.
func (s *street) flicker(keepCalls bool, resting func(minute int)) {
	before := slices.Clone(s.homes)
	s.powerCut(1)
	s.resting = true
	for minute := range 5 {
		resting(minute)
		s.run(1)
	}
	s.resting = false
	for i := range s.homes {
		s.homes[i].on = keepCalls && before[i].on
	}
}
