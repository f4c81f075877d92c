package cluster

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/core"
)

func TestAServerThatIsOnlyBehindHandsItsGroupsOnOneAtATime(t *testing.T) {
	tellOfGroups(t, 1, t.Output(), 3, 4, func(s story) {
		leader := s.leader()
		laggard := s.others(leader)[0]
		led := func() (n int) {
			for _, w := range laggard.process.watched {
				if w.leading {
					n++
				}
			}
			return n
		}
		all := len(laggard.process.watched) - 1
		for _, p := range s.processes() {
			for _, w := range p.watched[1:] {
				if w.leading && p != laggard.process {
					p.input(func() { must(p.core.Transfer(w.group, laggard.process.id)) })
				}
			}
		}
		s.demand("the transfers", func() bool { return led() == all })
		s.network.divert = func(_, to *machine, e *core.Envelope, _ func()) bool {
			return to == laggard && slices.ContainsFunc(e.Messages, func(m core.Message) bool { return m.Raft.GetType() == pb.MsgApp && m.Group == 0 })
		}
		s.commit(leader)
		s.demand("the first hand-over", func() bool { return led() < all })
		if s.wait(2 * second); all < 2 || led() != all-1 {
			t.Errorf("of %d groups it still leads %d", all, led())
		}
		s.demand("the last hand-over", func() bool { return led() == 0 })
		s.network.divert = nil
	})
}
