package control

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/schema"
)

const maxNodes = 10_000

// Node says which certificates in one name are good. Invitations are numbered in rising
// order, a certificate carries its number through every renewal, and a founder's is zero.
type Node struct {
	Name    string
	Gateway bool
	// Newest is below oldestValid once the node has been removed.
	Newest, OldestValid uint64
}

// InviteNode gives a name its next invitation. Earlier ones stay good, since this one may never be used.
type InviteNode struct {
	Name    string
	Gateway bool
}

func (i *InviteNode) apply(s *State, _ *Command) (Outcome, error) {
	if s.Nodes.get(i.Name) == nil && len(s.Nodes.Rows) >= maxNodes {
		return Outcome{}, schema.Errorf(schema.TooLarge, "%d names have been given to nodes, which is the limit; use one of them again", maxNodes)
	}
	s.LastInvitation++
	n := s.node(i.Name)
	n.Gateway, n.Newest = i.Gateway, s.LastInvitation
	return Outcome{}, nil
}

// RevokeNode ends the certificates in a name whose invitation is below a number, or all of them if that is zero.
type RevokeNode struct {
	Name  string
	Below uint64
}

func (r *RevokeNode) apply(s *State, _ *Command) (Outcome, error) {
	n, below := s.node(r.Name), r.Below
	if below == 0 {
		below = s.LastInvitation + 1
	}
	n.OldestValid = max(n.OldestValid, below)
	return Outcome{}, nil
}

func (s *State) node(name string) *Node {
	if s.Nodes.get(name) == nil {
		s.Nodes.put(Node{Name: name})
	}
	return s.Nodes.get(name)
}

func (n *Node) key() string { return n.Name }

func (n *Node) Code(c *codec.Codec) {
	codec.String(c, &n.Name)
	codec.Bool(c, &n.Gateway)
	codec.Int(c, &n.Newest)
	codec.Int(c, &n.OldestValid)
}

// Code implements codec.Coder.
func (i *InviteNode) Code(c *codec.Codec) {
	codec.String(c, &i.Name)
	codec.Bool(c, &i.Gateway)
}

// Code implements codec.Coder.
func (r *RevokeNode) Code(c *codec.Codec) {
	codec.String(c, &r.Name)
	codec.Int(c, &r.Below)
}
