package control

import (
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
}

// InviteNode gives a name its next invitation. Earlier ones stay good, since this one may never be used.
type InviteNode struct {
	Name    string `wire:"1"`
	Gateway bool   `wire:"2"`
}

func (i *InviteNode) apply(s *State, _ *Command) (Outcome, error) {
	if s.nodes.get(i.Name) == nil && len(s.nodes.rows) >= maxNodes {
		return Outcome{}, schema.Errorf(schema.TooLarge, "%d names have been given to nodes, which is the limit; use one of them again", maxNodes)
	}
	if n := s.nodes.get(i.Name); n != nil && n.invited() && n.gateway != i.Gateway {
		if n.gateway {
			return Outcome{}, schema.Errorf(schema.Conflict, "%s is a gateway; to renew it add --gateway, or to make it a server remove it first", i.Name)
		}
		return Outcome{}, schema.Errorf(schema.Conflict, "%s was invited as a server; leave out --gateway, or to make it a gateway remove it first", i.Name)
	}
	s.lastInvitation++
	n := s.node(i.Name)
	n.gateway, n.newest = i.Gateway, s.lastInvitation
	return Outcome{}, nil
}

// RevokeNode ends the certificates in a name whose invitation is below a number, or all of them if that is zero.
type RevokeNode struct {
	Name  string `wire:"1"`
	Below uint64 `wire:"2"`
}

func (r *RevokeNode) apply(s *State, _ *Command) (Outcome, error) {
	n, below := s.node(r.Name), r.Below
	if below == 0 {
		below = s.lastInvitation + 1
	}
	n.oldestValid = max(n.oldestValid, below)
	return Outcome{}, nil
}

func (s *State) node(name string) *node {
	if s.nodes.get(name) == nil {
		s.nodes.put(node{name: name})
	}
	return s.nodes.get(name)
}

func (n *node) invited() bool { return n.newest >= n.oldestValid }
func (n *node) key() string   { return n.name }
