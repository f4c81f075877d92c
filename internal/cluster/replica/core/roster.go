package core

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// MaxMembers bounds the roster. Every server votes in every group, so more only slow it down.
const MaxMembers = 15

// Stage is how far a member has come. It only ever rises, which is why a
// leader can act on a copy of the roster that is behind.
type Stage uint8

const (
	// Joining members are being added to each group, as learners and then as voters.
	Joining Stage = iota
	// Voting members vote in every group.
	Voting
	// Leaving members are being taken out of each group.
	Leaving
)

func (s Stage) String() string { return [...]string{"joining", "voting", "leaving"}[s] }

// Member is a server of the cluster.
type Member struct {
	ID      ServerID `wire:"1"`
	Name    string   `wire:"2"`
	Address string   `wire:"3"`
	Stage   Stage    `wire:"4"`
	// Draining members lead a group only when no other can.
	Draining bool `wire:"5"`
	// Token identifies the request that it joined by, so that a retry adds no second member.
	Token uint64 `wire:"6"`
	// GivenUp members are leaving, and were down and dispensable when their removal was accepted.
	GivenUp bool `wire:"7"`
}

// Roster is the servers that every group should have. It is the state of a
// group of its own, so a change that was begun is finished whoever crashes.
type Roster struct {
	Members []Member `wire:"1"`
	LastID  ServerID `wire:"2"`
}

func (r *Roster) byID(id ServerID) *Member {
	if at := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id }); at >= 0 {
		return &r.Members[at]
	}
	return nil
}

// Removed reports whether a server was a member and no longer is.
func (r *Roster) Removed(id ServerID) bool { return id <= r.LastID && r.byID(id) == nil }

// unwanted reports whether a server is leaving or has left.
func (r *Roster) unwanted(id ServerID) bool {
	m := r.byID(id)
	return r.Removed(id) || (m != nil && m.Stage == Leaving)
}

func (r *Roster) givenUp(id ServerID) bool {
	m := r.byID(id)
	return m != nil && m.GivenUp
}

// Action is a kind of Amendment.
type Action uint8

const (
	// Join adds Member under a new ID, in place of any member of the same name.
	Join Action = iota
	// Remove starts to take Member.ID out.
	Remove
	// Drain sets whether Member.ID is draining.
	Drain
	// promote and forget record that every group has added or dropped Member.ID.
	promote
	forget
	// move records that Member.ID now speaks from Member.Address.
	move
)

// Amendment is a command to the roster. Its result is the Member as it then stands.
type Amendment struct {
	Action Action `wire:"1"`
	Member Member `wire:"2"`
	// Succeeds is set on each Join but those of earlier releases. Those that leave
	// then take no room, and a server that replaces a draining one drains too.
	Succeeds bool `wire:"3"`
	// After is the highest ID that a history which was given up may have used.
	After ServerID `wire:"4"`
}

// amend changes the roster, or leaves it alone and says why.
func (r *Roster) amend(a Amendment) (Member, error) {
	if a.Action == Join {
		return r.join(a)
	}
	m := r.byID(a.Member.ID)
	if m == nil {
		return Member{}, fmt.Errorf("server %d is not a member", a.Member.ID)
	}
	switch a.Action {
	case Remove:
		if !slices.ContainsFunc(r.Members, func(other Member) bool { return other.Stage == Voting && other.ID != m.ID }) {
			return Member{}, fmt.Errorf("%s is the last voting server; add another first", m.Name)
		}
		m.Stage, m.GivenUp = Leaving, a.Member.GivenUp
	case Drain:
		m.Draining = a.Member.Draining
	case move:
		m.Address = a.Member.Address
	case promote:
		m.Stage = max(m.Stage, Voting)
	case forget:
		gone := *m
		r.Members = slices.DeleteFunc(r.Members, func(m Member) bool { return m.ID == gone.ID })
		return gone, nil
	}
	return *m, nil
}

func (r *Roster) join(a Amendment) (Member, error) {
	joiner, replaced, others := a.Member, -1, 0
	for i, m := range r.Members {
		switch {
		case m.Stage == Leaving:
		case m.Name == joiner.Name && m.Token == joiner.Token:
			return m, nil
		case m.Name == joiner.Name:
			replaced = i
		case m.Address == joiner.Address:
			return Member{}, fmt.Errorf("%s already has the address %s; start under that name to replace it, or remove it first", m.Name, m.Address)
		default:
			others++
		}
	}
	if others >= MaxMembers || !a.Succeeds && len(r.Members) >= MaxMembers {
		return Member{}, fmt.Errorf("the cluster already has %d servers, which is the limit; remove one first", MaxMembers)
	}
	if replaced >= 0 {
		r.Members[replaced].Stage = Leaving
		joiner.Draining = a.Succeeds && r.Members[replaced].Draining
	}
	r.LastID = max(r.LastID, a.After) + 1
	joiner.ID, joiner.Stage = r.LastID, Joining
	r.Members = append(r.Members, joiner)
	return joiner, nil
}

// rosterMachine replicates the roster.
type rosterMachine struct{ roster Roster }

// Apply returns a Member or an error.
func (m *rosterMachine) Apply(e Entry, _ Rows) any {
	var amendment Amendment
	must(wire.Decode(e.Data, &amendment))
	member, err := m.roster.amend(amendment)
	if err != nil {
		return err
	}
	return member
}

func (m *rosterMachine) Snapshot(put func([]byte) error) error {
	return put(wire.Append(nil, &m.roster))
}

func (m *rosterMachine) Restore(pieces store.Pieces) error { return store.Join(pieces, &m.roster) }

func (m *rosterMachine) Lead(uint64) {}
func (m *rosterMachine) Follow()     {}
func (m *rosterMachine) Weight() int { return 0 }

func (m *rosterMachine) current() *Roster {
	return &Roster{Members: slices.Clone(m.roster.Members), LastID: m.roster.LastID}
}
