package control

import (
	"math"
	"slices"

	"northmere.example/rebound/schema"
)

const maxNodes = 10_000

// node says which certificates in one name are good. Invitations are numbered in rising
// order, a certificate carries its number through every renewal, and a founder's is zero.
type node struct {
	name    string `wire:"1"`
	gateway bool   `wire:"2"`
	// newest is below oldestValid once the node has been removed.
	newest      uint64 `wire:"3"`
	oldestValid uint64 `wire:"4"`
	// leaving lasts from the wish to remove a server until its certificates are revoked.
	leaving bool `wire:"160"`
	// draining is only ever set for a worker. A server's is in the roster.
	worker   bool `wire:"3500,since7"`
	draining bool `wire:"3501,since7"`
}

// InviteNode gives a name its next invitation. Earlier ones stay good, since this one may never be used.
//
//wire:kind 26
type InviteNode struct {
	Name    string `wire:"1"`
	Gateway bool   `wire:"2"`
	Worker  bool   `wire:"3500,needs7"`
}

func (i *InviteNode) apply(s *State, _ *Command) (Outcome, error) {
	if s.nodes.get(i.Name) == nil && len(s.nodes.rows) >= maxNodes {
		return Outcome{}, schema.Errorf(schema.TooLarge, "%d names have been given to nodes, which is the limit; use one of them again", maxNodes)
	}
	if n := s.nodes.get(i.Name); n != nil && n.invited() && n.worker != i.Worker {
		if n.worker {
			return Outcome{}, schema.Errorf(schema.Conflict, "%s is a worker; to renew it add --worker, or to give it another role remove it first", i.Name)
		}
		return Outcome{}, schema.Errorf(schema.Conflict, "%s is not a worker; to make it one remove it first", i.Name)
	}
	if n := s.nodes.get(i.Name); n != nil && n.invited() && n.gateway != i.Gateway {
		if n.gateway {
			return Outcome{}, schema.Errorf(schema.Conflict, "%s is a gateway; to renew it add --gateway, or to make it a server remove it first", i.Name)
		}
		return Outcome{}, schema.Errorf(schema.Conflict, "%s was invited as a server; leave out --gateway, or to make it a gateway remove it first", i.Name)
	}
	s.lastInvitation++
	n := s.node(i.Name)
	if n.leaving || !n.invited() {
		n.oldestValid, n.leaving, n.draining = s.lastInvitation, false, false
	}
	n.gateway, n.worker, n.newest = i.Gateway, i.Worker, s.lastInvitation
	return Outcome{}, nil
}

// RevokeNode ends the certificates in a name whose invitation is below a number, or all of them if that is zero.
//
//wire:kind 27
type RevokeNode struct {
	Name  string `wire:"1"`
	Below uint64 `wire:"2"`
}

func (r *RevokeNode) apply(s *State, _ *Command) (Outcome, error) {
	n, below := s.node(r.Name), r.Below
	if below == 0 {
		below, n.leaving = s.lastInvitation+1, false
	}
	n.oldestValid = max(n.oldestValid, below)
	return Outcome{}, nil
}

// RetireNode records the wish to remove a server, or takes it back. Its certificates go
// last, since it needs one to leave in good order, so whoever leads must be able to see that through.
//
//wire:kind 161
type RetireNode struct {
	Name    string `wire:"1"`
	Leaving bool   `wire:"2"`
}

func (r *RetireNode) apply(s *State, _ *Command) (Outcome, error) {
	s.node(r.Name).leaving = r.Leaving
	return Outcome{}, nil
}

// Leaving lists the servers whose removal has yet to be finished.
func (s *State) Leaving() (names []string) {
	for _, n := range s.nodes.rows {
		if n.leaving {
			names = append(names, n.name)
		}
	}
	return names
}

// KnowsNode reports whether a name has been invited or removed.
func (s *State) KnowsNode(name string) bool { return s.nodes.get(name) != nil }

// skipInvitations starts those of a new generation. A name that has been removed keeps none from a history that was given up.
func (s *State) skipInvitations() {
	s.lastInvitation = uint64(s.generation) << 32
	for i := range s.nodes.rows {
		if n := &s.nodes.rows[i]; !n.invited() {
			n.oldestValid = s.lastInvitation + 1
		}
	}
}

func (s *State) node(name string) *node {
	if s.nodes.get(name) == nil {
		s.nodes.put(node{name: name})
	}
	return s.nodes.get(name)
}

// Invitation returns the number of a name's newest invitation, or zero if it has had none.
func (s *State) Invitation(name string) uint64 {
	if n := s.nodes.get(name); n != nil {
		return n.newest
	}
	return 0
}

// Invitations is a range of their numbers, with both ends.
type Invitations = struct{ Oldest, Newest uint64 }

// Revocations returns the invitations that are still good, for each name that has lost any. One that
// has been removed also loses those of later generations, which a restore on a clock that was ahead may have given out.
func (s *State) Revocations() map[string]Invitations {
	valid := map[string]Invitations{}
	for _, n := range s.nodes.rows {
		switch {
		case !n.invited():
			valid[n.name] = Invitations{n.oldestValid, uint64(s.generation+1)<<32 - 1}
		case n.oldestValid > 0:
			valid[n.name] = Invitations{n.oldestValid, math.MaxUint64}
		}
	}
	return valid
}

// Gateways lists those that have been invited and not removed.
func (s *State) Gateways() []string {
	return s.nodesThat(func(n *node) bool { return n.gateway && n.invited() })
}

func (s *State) nodesThat(are func(*node) bool) (names []string) {
	for _, n := range s.nodes.rows {
		if are(&n) {
			names = append(names, n.name)
		}
	}
	slices.Sort(names)
	return names
}

// Refound precedes Restore. It lets the founders take names that were revoked in the old
// cluster, whose revocations stand: each founder's certificate must carry FounderNumber.
func (s *State) Refound(founders []string) {
	for _, name := range founders {
		if n := s.nodes.get(name); n != nil {
			n.oldestValid = s.FounderNumber(name)
			n.gateway, n.worker, n.leaving, n.newest = false, false, false, max(n.newest, n.oldestValid)
		}
	}
}

// FounderNumber returns the invitation that the founder of a restored cluster needs in a name.
func (s *State) FounderNumber(name string) uint64 {
	switch n := s.nodes.get(name); {
	case n == nil:
		return 0
	case n.leaving:
		return s.lastInvitation + 1
	default:
		return n.oldestValid
	}
}

func (n *node) invited() bool { return n.newest >= n.oldestValid }
func (n *node) key() string   { return n.name }
