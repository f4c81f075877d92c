package cluster

import "testing"

func (s story) astray(m *machine) bool { return m.process.core.Status().Astray }

func TestALeaderThatDiffersLeadsAndAnswersNothingUntilItHasReloaded(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		p, state := leader.process, leader.process.watched[0]
		s.commit(leader)
		state.spoil()
		s.runUntil(func() bool { return s.astray(leader) })
		p.writesWaitUntil = s.now + 2*second // so that the reload takes a while
		answered := false
		p.input(func() {
			p.barrier(0, func() {
				if answered = true; state.spoiled() {
					fail("a read saw the wrong state")
				}
			})
		})
		if s.wait(20); state.leading {
			fail("it still leads")
		}
		s.commit(s.leader())
		s.demand("the answer", func() bool { return answered })
		if status := p.core.Status(); !status.Ready || len(status.Strayed) != 1 {
			fail("after the reload, its status is %+v", status)
		}
	})
}

func TestReplicasThatDifferWithNoMajorityOnlySaySo(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		wrong, absent := s.others(leader)[0], s.others(leader)[1]
		absent.halt(false)
		wrong.process.watched[0].spoil()
		for _, m := range []*machine{leader, wrong} {
			s.demand("word of the dispute", func() bool { return len(m.process.core.Status().Disputed) == 1 })
		}
		if s.commit(leader); s.astray(leader) || s.astray(wrong) {
			fail("one of two was taken to be right")
		}
		absent.boot()
		s.demand("the end of the dispute", func() bool {
			return !wrong.process.watched[0].spoiled() && len(leader.process.core.Status().Disputed) == 0
		})
	})
}

func TestARestartEndsDamageThatNoMajorityCouldJudge(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		wrong, absent := s.others(leader)[0], s.others(leader)[1]
		absent.halt(false)
		wrong.process.watched[0].spoil()
		for range 4 * s.checkpointBytes / 256 { // enough for several checkpoints
			s.commit(leader)
		}
		wrong.halt(false)
		wrong.boot()
		if s.wait(second); wrong.process.watched[0].spoiled() {
			fail("it restarted with the damage")
		}
		absent.boot()
	})
}
