package replica

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// Status is the cluster as one server saw it within the last tick.
type Status struct {
	// Self is zero until the server has founded or joined a cluster.
	Self ServerID
	// Cluster names the one that it belongs to.
	Cluster uint64
	// Ready means that the start-up gate is open in every group.
	Ready bool
	// Overloaded is described on core.Status.
	Overloaded bool
	// Waiting names the servers that the gate needs to hear from if there is no leader.
	Waiting          []string
	Members          []MemberStatus
	Groups           []GroupStatus
	Hearing, Detours core.Hearing
	DiskFree         uint64
	// Strayed and Disputed are described on core.Status.
	Strayed, Disputed []GroupID
}

// InTouch returns the most of the given servers that any one of them has its own links to, itself included.
func (s Status) InTouch(servers []ServerID) (most int) {
	for _, leader := range servers {
		apart := func(id ServerID) bool { return !s.Hearing.Mutual(leader, id) }
		most = max(most, len(slices.DeleteFunc(slices.Clone(servers), apart)))
	}
	return most
}

// MemberStatus is one member, this server included.
type MemberStatus struct {
	core.MemberStatus
}

// picture is the core's status, published for other goroutines.
type picture struct {
	core.Status
	changed chan struct{}
}

func (n *Node) publish(c *core.Core, changed bool) {
	old := n.picture.Load()
	next := &picture{Status: c.Status(), changed: old.changed}
	if changed = changed || !slices.Equal(old.Members, next.Members); changed {
		next.changed = make(chan struct{})
		defer close(old.changed)
		n.logHindrances(&old.Status, &next.Status)
	}
	n.picture.Store(next)
	if next.Ready && !old.Ready {
		n.config.Log.Info("caught up with the cluster", "server", n.config.Name, "id", next.Self)
	}
}

// ID returns this server's identity, which is zero until it has founded or joined a cluster.
func (n *Node) ID() ServerID { return n.picture.Load().Self }

// Astray reports whether some state here differs from that of a majority, and has yet to be reloaded.
func (n *Node) Astray() bool { return n.picture.Load().Astray }

// Leader returns the leader of a group as far as this server knows, or zero.
func (n *Node) Leader(group GroupID) ServerID {
	if groups := n.picture.Load().Groups; int(group) < len(groups) {
		return groups[group].Leader
	}
	return 0
}

// Changed returns a channel that is closed at the next change of a leader, a
// member or the gate. Take it before looking at them.
func (n *Node) Changed() <-chan struct{} { return n.picture.Load().changed }

// Status returns the present picture. Its slices must not be modified.
func (n *Node) Status() Status {
	p := n.picture.Load()
	status := Status{Self: p.Self, Cluster: n.cluster.Load(), Ready: p.Ready, Waiting: p.Waiting, Groups: p.Groups, Hearing: p.Hearing, Detours: p.Detours, DiskFree: n.diskFree.Load()}
	status.Strayed, status.Disputed, status.Overloaded = p.Strayed, p.Disputed, p.Overloaded
	for _, m := range p.Members {
		if m.ID != p.Self {
			n.transport.Watch(m.Address)
		}
		status.Members = append(status.Members, MemberStatus{MemberStatus: m})
	}
	if p.Groups == nil {
		status.Groups = make([]GroupStatus, len(n.config.Machines))
	}
	return status
}

func (n *Node) probed(err error) {
	if n.judgeLinks(); err != nil {
		n.config.Refused(err)
	}
}

// judgeLinks notes whether every majority that this server could lead needs a congested link. It
// would still send heartbeats, and hear just enough to keep its groups while they starve.
func (n *Node) judgeLinks() {
	p, voters, prompt := n.picture.Load(), 0, 0
	for _, m := range p.Members {
		if m.Stage != core.Voting {
			continue
		}
		if voters++; m.ID == p.Self || !n.transport.Congested(m.Address) {
			prompt++
		}
	}
	n.choked.Store(voters > 0 && prompt < core.Majority(voters))
}

// await waits until the picture meets a condition.
func (n *Node) await(ctx context.Context, condition func(*core.Status) bool) error {
	for {
		p := n.picture.Load()
		if condition(&p.Status) {
			return nil
		}
		select {
		case <-p.changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.Done():
			return n.Err()
		}
	}
}
