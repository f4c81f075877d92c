package virtual

import (
	"context"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// self is the one server that the host knows of.
const self replica.ServerID = 1

var alone = replica.Status{
	Self: self, Ready: true, Hearing: core.Hearing{self: {self}},
	Members: []replica.MemberStatus{{MemberStatus: core.MemberStatus{Member: core.Member{ID: self, Name: "model", Stage: core.Voting}, Heard: true, Reachable: true, Ready: true}}},
	Groups:  []replica.GroupStatus{{Voters: []replica.ServerID{self}}},
}

// model shows the modelled cluster to the host, as its host.Clock, host.Replica and host.Link.
// There is one copy of each group's state, which is led whenever the group's seat is filled.
type model struct{ *product }

func (m model) Now() protocol.Instant { return m.now.Add(m.lead.skew) }
func (m model) Trusted() bool         { return !m.lead.doubted }

func (model) ID() replica.ServerID   { return self }
func (model) Status() replica.Status { return alone }
func (model) Astray() bool           { return false }

func (m model) Changed() <-chan struct{} { return m.changed }

func (m model) Leader(group replica.GroupID) replica.ServerID {
	lead := m.lead
	if group != host.ControlGroup {
		lead = m.shards[group-1].lead
	}
	if lead.term == 0 {
		return 0
	}
	return self
}

func (m model) propose(group replica.GroupID, _ uint64, command any, done func(any, error)) {
	switch {
	case group != host.ControlGroup:
		h := m.shards[group-1]
		h.log.propose(h.now, command, done)
	case m.lead.term == 0:
		done(nil, replica.ErrNotLeader)
	default:
		m.log.propose(m.now, command, done)
	}
}

func (model) Submit(replica.GroupID, uint64, []byte, func(any, error)) {
	panic("virtual: a command was encoded")
}

func (model) Call(context.Context, replica.ServerID, []byte) ([]byte, error) {
	return nil, replica.ErrUnreachable
}

func (model) Barrier(context.Context, replica.GroupID) error              { return nil }
func (model) Skim(context.Context, replica.GroupID) error                 { return nil }
func (model) Postpone([]replica.GroupID, time.Duration, replica.Pressing) {}

func (m model) Scan(group replica.GroupID, from, until []byte, visit func(key, value []byte) bool) error {
	table := m.rows
	if group != host.ControlGroup {
		table = m.shards[group-1].rows
	}
	table.scan(from, until, visit)
	return nil
}

func (m model) Send(to grid.Route, downlink *protocol.Downlink) {
	m.shards[to.Shard-1].send(to.Slot, downlink)
}

// Devices have no connections here: a shard's seat routes them as it applies each command.
func (model) Own(grid.Shard, uint64) {}
func (model) Disown(grid.Shard)      {}
func (model) Flush()                 {}
func (model) Kick(...grid.Route)     {}
