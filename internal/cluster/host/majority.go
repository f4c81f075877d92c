package host

import (
	"slices"

	"northmere.example/rebound/internal/cluster/replica"
)

// HasMajority reports whether this server is in touch with enough ready voters to make a majority.
func (h *Host) HasMajority() bool {
	voters, ready := CountVoters(h.Node.Status(), "")
	return ready >= replica.Majority(voters)
}

// Hung reports whether this server's disk has stopped answering.
func (h *Host) Hung() bool {
	status := h.Node.Status()
	return slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == status.Self && m.Hung })
}

// CountVoters returns how many members vote, and how many of those are ready
// and in touch with one that could lead them, leaving out one by name.
func CountVoters(status replica.Status, without string) (voters, ready int) {
	return countVoters(status, func(m replica.MemberStatus) bool { return m.Ready && m.Name != without })
}

// CountSoundVoters is CountVoters for those that also keep up, and so can be relied on.
func CountSoundVoters(status replica.Status, without ...string) (voters, sound int) {
	return countVoters(status, func(m replica.MemberStatus) bool { return m.Sound() && !slices.Contains(without, m.Name) })
}

func countVoters(status replica.Status, works func(replica.MemberStatus) bool) (voters, ready int) {
	var working []replica.ServerID
	for _, m := range status.Members {
		if slices.Contains(status.Groups[ControlGroup].Voters, m.ID) {
			voters++
			if works(m) {
				working = append(working, m.ID)
			}
		}
	}
	return voters, status.InTouch(working)
}
