package cluster

import (
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
)

func TestAnIdleClusterSendsOnlyBeaconsAndKeepsItsLeader(t *testing.T) {
	tell(t, 5, func(s story) {
		s.wait(30 * second) // for leaders to even out
		leader, beacons, others := s.leader(), 0, 0
		s.network.divert = func(_, _ *machine, e *core.Envelope, _ func()) bool {
			if e.Beacon != nil {
				beacons++
			} else {
				others++
			}
			return false
		}
		s.wait(20 * second)
		if beacons == 0 || others > 0 || s.leader() != leader {
			t.Errorf("%d envelopes had a beacon and %d had none; the leader stayed: %v", beacons, others, s.leader() == leader)
		}
	})
}

func TestNoTickWaitsOnceALeaderIsOverdue(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		follower := s.others(leader)[0].process.core
		s.demand("a tick that can wait", follower.TickCanWait)
		was := follower.Status().Groups[0].Leader
		s.connectOnly(s.others(leader))
		s.wait(second / 4)
		s.demand("another leader", func() bool {
			now := follower.Status().Groups[0].Leader
			replaced := now != was && now != 0
			if !replaced && follower.TickCanWait() {
				t.Fatal("a tick could wait while the leader was silent")
			}
			return replaced
		})
	})
}
