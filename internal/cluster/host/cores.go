package host

import (
	"math"
	"net"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
)

// sideBySide shares half of the cores among all of a server's takeovers. With a goroutine for every section,
// heartbeats wait behind a hundred of them, and each election that follows begins more takeovers.
func sideBySide(cores int) owner.Each {
	places := make(chan struct{}, max(cores/2, 1))
	return func(pieces int, work func(int)) {
		sched.Each(sched.Machine{}, pieces, func(i int) {
			places <- struct{}{}
			defer func() { <-places }()
			work(i)
		})
	}
}

func (s *Server) countPlanners() int { return planners(sched.Cores, s.Node.Status()) }

// planners returns how many sections a server plans at once. A heartbeat, a commit or an exclusion takes a dozen
// wakings, and each would wait out a time slice if planners had every core, or several if they had it many times over.
func planners(cores int, status replica.Status) int {
	hostOf := func(id replica.ServerID) (host string) {
		if i := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == id }); i >= 0 {
			host, _, _ = net.SplitHostPort(status.Members[i].Address)
		}
		return host
	}
	own, all, here := 0, 0, hostOf(status.Self)
	for _, g := range status.Groups {
		if g.Leader == status.Self {
			own++
		}
		if hostOf(g.Leader) == here {
			all++
		}
	}
	// Servers on one host share it by the groups that they lead. Their work is never even, so each may take half as much again.
	share := int(math.Ceil(1.5 * float64(cores*own) / float64(max(all, 1))))
	return min(max(share, 2), cores-cores/8)
}
