package cluster

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

func TestAnIdleServerWithAHungDiskIsNotCountedOn(t *testing.T) {
	tell(t, 3, func(s story) {
		s.wait(10 * second)
		watcher := s.leader()
		hung := s.others(watcher)[0]
		seen := func() core.MemberStatus {
			members := watcher.process.core.Status().Members
			return members[slices.IndexFunc(members, func(m core.MemberStatus) bool { return m.Name == hung.name })]
		}
		hung.syncTime = 1 << 40
		hung.process.input(hung.process.core.ProbeDisk)
		s.demand("word of the disk", func() bool { return seen().Hung })
		if m := seen(); m.Ready || !m.Reachable {
			t.Errorf("it is shown as %+v", m)
		}
		hung.halt(true)
		hung.runAtFullSpeed()
		hung.boot()
		s.demand("its return", func() bool { return seen().Ready })
	})
}

// A group can elect and commit before the roster has. A wiped founder must then be told that it is too late to found.
func TestAnElectionInAnyGroupEstablishesACluster(t *testing.T) {
	for _, elected := range []bool{false, true} {
		changes, data := core.Found([]core.Member{{Name: "a"}, {Name: "b"}}, []*store.Checkpoint{{}}), store.New(new(disk))
		identity := store.Identity{Cluster: 1, Server: 1, Groups: 1, FoundingTerms: core.FoundingTerms(changes)}
		if elected {
			changes[0].Hard.Term++
		}
		must(data.Create(identity, changes))
		c, _, err := core.Start(core.Config{Identity: identity}, data, []core.StateMachine{nil})
		if must(err); c.Status().Established != elected {
			t.Errorf("with an election: %t, established: %t", elected, !elected)
		}
	}
}
