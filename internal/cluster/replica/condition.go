package replica

import (
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// hindrance says why a voter should not lead, or is empty.
func hindrance(m core.MemberStatus) string {
	switch {
	case m.Fit:
		return ""
	case !m.Heard:
		return "it is silent"
	case !m.Reachable:
		return "it does not hear this server"
	case m.Hung || m.SlowDisk:
		return "its disk is slow"
	case !m.Ready || m.Behind:
		return "it is behind"
	case m.Stalling:
		return "it keeps standing still"
	case m.Congested:
		return "its links are congested, or lose packets"
	case m.Draining:
		return "it is drained"
	}
	return "it is stopping, or doubts its clock"
}

// logHindrances gives the reason that a server is about to lose its groups.
func (n *Node) logHindrances(old, next *core.Status) {
	for _, m := range next.Members {
		wasFit := slices.ContainsFunc(old.Members, func(was core.MemberStatus) bool { return was.ID == m.ID && was.Fit })
		led := func(g GroupStatus) bool { return g.Leader == m.ID }
		if wasFit && !m.Fit && slices.ContainsFunc(old.Groups, led) {
			n.config.Log.Info("a server that leads is unfit to", "server", m.Name, "why", hindrance(m))
		}
	}
}
