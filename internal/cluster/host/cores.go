package host

import (
	"net"
	"runtime"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
)

func sideBySide(pieces int, work func(int)) { sched.Each(sched.Machine{}, pieces, work) }

func (s *Server) countPlanners() int {
	return planners(runtime.GOMAXPROCS(0), sharingHost(s.Node.Status()))
}

// planners returns how many sections a server plans at once, on cores that so many servers share. A heartbeat, a commit or
// an exclusion takes a dozen wakings, and each would wait out a time slice if planners had every core.
func planners(cores, servers int) int {
	// A server may have more than its share of the work, so it may take a quarter more than its share of the cores.
	share := (5*cores + 4*servers - 1) / (4 * servers)
	return min(share, cores-cores/8)
}

// sharingHost counts the running servers whose address names this one's host, itself included.
func sharingHost(status replica.Status) int {
	hostOf := func(m replica.MemberStatus) string {
		host, _, _ := net.SplitHostPort(m.Address)
		return host
	}
	servers := 1
	self := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == status.Self })
	for _, m := range status.Members {
		if self >= 0 && m.ID != status.Self && m.Heard && hostOf(m) == hostOf(status.Members[self]) {
			servers++
		}
	}
	return servers
}
