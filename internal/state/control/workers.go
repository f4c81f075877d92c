package control

import (
	"slices"

	"northmere.example/rebound/schema"
)

// DrainWorker sets whether a worker is kept free of shards.
//
//wire:kind 3500 needs7
type DrainWorker struct {
	Name     string `wire:"1"`
	Draining bool   `wire:"2"`
}

func (d *DrainWorker) apply(s *State, _ *Command) (Outcome, error) {
	if !slices.Contains(s.Workers(), d.Name) {
		return Outcome{}, schema.Errorf(schema.NotFound, "no worker is named %q", d.Name)
	}
	s.node(d.Name).draining = d.Draining
	return Outcome{}, nil
}

// Workers lists those that have been invited and not removed.
func (s *State) Workers() []string {
	return s.nodesThat(func(n *node) bool { return n.worker && n.invited() })
}

// DrainedWorkers lists those that are to hold no shard, or are being removed, or have been.
func (s *State) DrainedWorkers() []string {
	return s.nodesThat(func(n *node) bool { return n.worker && (n.draining || n.leaving || !n.invited()) })
}

// ChangesNodes reports whether a change may alter the lists of workers, or the Revocations.
func ChangesNodes(change Change) bool {
	switch change.(type) {
	case *InviteNode, *RevokeNode, *RetireNode, *DrainWorker, *Forced:
		return true
	}
	return false
}
