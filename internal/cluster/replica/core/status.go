package core

import "slices"

// Status is a picture of the cluster from one server. It shares nothing that the Core will change.
type Status struct {
	Self ServerID
	// Ready means that the start-up gate is open in every group.
	Ready bool
	// Waiting names the servers whose word would open the gate if there were no leader. If it is open, they are those that other servers wait for.
	Waiting []string
	// Astray means that some replica here differs from a majority, and has yet to be reloaded. The server is not Ready then.
	Astray bool
	// Strayed are the groups in which that has been so within an hour. In Disputed, replicas differ and no majority agrees.
	Strayed, Disputed []GroupID
	// Established means that the cluster has held an election, so it is too late to found it.
	Established bool
	// Overloaded means that most servers are slow, or lately were.
	Overloaded bool
	Members    []MemberStatus
	// Groups are the host's. RosterLeader leads the one more that holds Members.
	Groups       []GroupStatus
	RosterLeader ServerID
	// Hearing is whom each member that this server hears has heard lately, by its own account,
	// over their own link. Detours is whom it has heard only through a third server.
	Hearing, Detours Hearing
}

// Hearing lists, by server, the servers that it hears.
type Hearing map[ServerID][]ServerID

// Mutual reports whether two servers hear each other. A running server hears itself.
func (h Hearing) Mutual(a, b ServerID) bool {
	return slices.Contains(h[a], b) && slices.Contains(h[b], a)
}

// MemberStatus is a member as one server sees it.
type MemberStatus struct {
	Member
	// Heard means that it is running, and Reachable that it also hears this server.
	Heard, Reachable bool
	// Connected means that its connection has not broken, as a killed server's does. It may still be silent.
	Connected bool
	// Ready means reachable, through its gate, and not Hung, which is a disk that has stopped answering.
	Ready, Hung bool
	// Stalling means that it keeps standing still, and Behind that it lacks entries which were committed seconds ago.
	Stalling, Behind bool
	// SlowDisk means that its writes take seconds.
	SlowDisk bool
	// Congested is described on Core.SetCongested.
	Congested bool
	// Fit means sound, and able and willing to lead.
	Fit bool
	// Via, if the link to it is down, is a server with links to both. It is zero if there is none.
	Via ServerID
}

// Sound reports whether the member can be relied on for a majority.
func (m MemberStatus) Sound() bool { return m.Ready && !m.Stalling && !m.Behind && !m.SlowDisk }

// GroupStatus is one server's replica of a group.
type GroupStatus struct {
	// Leader is zero when none is known.
	Leader                ServerID
	Term, Commit, Applied uint64
	Voters                []ServerID
	// HandedBy is the leader that handed the group to this server for this term, or zero.
	HandedBy ServerID
	// Informed means that this server leads, has committed in this term, and has applied every Pressing entry of earlier ones.
	// It may have many others left to apply before its state machine is told to lead.
	Informed bool
}

func (s *Status) noteHearing(id ServerID, all, indirect []ServerID) {
	if s.Hearing[id] = all; len(indirect) > 0 {
		s.Hearing[id] = slices.DeleteFunc(slices.Clone(all), func(other ServerID) bool { return slices.Contains(indirect, other) })
		s.Detours[id] = indirect
	}
}

// Status returns the present picture.
func (c *Core) Status() Status {
	roster := c.rosterGroup()
	status := Status{Self: c.self.ID, Ready: c.open(), RosterLeader: roster.leader, Hearing: Hearing{}, Detours: Hearing{}}
	status.Overloaded = c.now < c.overloadedUntil
	awaited := c.awaited()
	for _, p := range c.peers {
		if status.Ready && c.hears(p.id) {
			awaited = append(awaited, p.beacon.Awaited...)
		}
	}
	status.Strayed, status.Disputed = c.differences()
	var terms uint64
	for _, g := range c.groups {
		status.Astray = status.Astray || g.audit.astray
		terms += g.term
		if g != roster {
			status.Groups = append(status.Groups, GroupStatus{
				Leader: g.leader, Term: g.term, Commit: g.commit, Applied: g.applied, Voters: g.configuration.Voters, HandedBy: g.handedBy(),
				Informed: g.informed(),
			})
		}
	}
	// Any one group may have elected, and committed, before the others.
	status.Established = terms != c.foundingTerms || c.foundingTerms == 0
	for _, m := range c.roster.Members {
		if m.ID == c.self.ID {
			m.Address = c.address
			status.noteHearing(m.ID, c.heardLately(), c.heardIndirectly())
		} else if m.Address = c.peer(m.ID).address; c.hears(m.ID) {
			status.noteHearing(m.ID, c.peer(m.ID).beacon.Hears, c.peer(m.ID).beacon.Indirect)
		}
		status.Members = append(status.Members, MemberStatus{
			Member: m, Heard: c.hears(m.ID), Reachable: c.reachable(m.ID), Ready: c.ready(m.ID), Fit: c.fit(m.ID), Via: c.via(m.ID), Hung: c.hung(m.ID),
			Stalling: c.stalling(m.ID), Behind: c.behind(m.ID), SlowDisk: c.slowDisk(m.ID), Congested: c.congested(m.ID),
			Connected: m.ID == c.self.ID || c.peer(m.ID).connected,
		})
		if slices.Contains(awaited, m.ID) {
			status.Waiting = append(status.Waiting, m.Name)
		}
	}
	return status
}
