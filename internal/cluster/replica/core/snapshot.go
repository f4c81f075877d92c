package core

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"northmere.example/rebound/internal/cluster/replica/store"
)

const (
	// maxShipments bounds the snapshots that one server sends at once.
	maxShipments = 4
	// maxSpared is at how many checkpoints in a row a leader keeps its log for a follower that is behind.
	maxSpared = 8
	// leastSpareBytes is how much log all groups may keep so, unless their states are larger. It is held in memory.
	leastSpareBytes = 64 << 20
)

// Shipment is an image on its way to a follower whose place in the log is gone.
type Shipment struct {
	Address string
	Header  SnapshotHeader
	// Image is nil after Err. That fails only the shipment, which is tried again.
	Image *store.Image
	Err   error
}

// raftStorage offers Raft a snapshot of the live state, made only if it is sent.
type raftStorage struct {
	*raft.MemoryStorage
	group *group
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	if s.group.core.shipments >= maxShipments {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotAt(s.group.handed, s.group.configuration), nil
}

func snapshotAt(at store.Position, configuration store.Configuration) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term:      new(at.Term),
		Index:     new(at.Index),
		ConfState: &pb.ConfState{Voters: configuration.Voters, Learners: configuration.Learners},
	}}
}

// ship has the applier capture the image that Raft wants sent.
func (g *group) ship(m *pb.Message) {
	c := g.core
	if to := m.GetTo(); !c.reachable(to) || c.hung(to) {
		g.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	g.queueShipment(SnapshotHeader{To: m.GetTo(), Term: g.term})
}

func (g *group) queueShipment(header SnapshotHeader) {
	c := g.core
	c.shipments++
	g.shipments++
	header.From, header.Group = c.self, g.id
	g.queue(Task{shipment: &Shipment{Address: c.peer(header.To).address, Header: header}})
}

// Shipped reports the end of a Shipment.
func (c *Core) Shipped(header SnapshotHeader, delivered bool) {
	g := c.groups[header.Group]
	c.shipments--
	if g.shipments--; header.Reload {
		return
	}
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	g.node.ReportSnapshot(header.To, status)
	g.advance()
}

// Install offers a staged image. If it is not taken, the host must Unstage it.
func (c *Core) Install(header SnapshotHeader, staged *store.Checkpoint) (taken bool) {
	p, g := c.admit(header.From, header.To, nil), c.group(header.Group)
	if p == nil || g == nil {
		return false
	}
	if header.Reload {
		return g.takeImage(p, staged)
	}
	g.incoming = staged
	g.receive(p, &pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(p.id), To: new(c.self.ID), Term: new(header.Term),
		Snapshot: snapshotAt(staged.Position, staged.Configuration),
	})
	taken, g.incoming = g.incoming == nil, nil
	return taken
}

// adoptIncoming follows Raft's acceptance of the snapshot being offered.
func (g *group) adoptIncoming() store.Change {
	k := g.incoming
	g.incoming = nil
	g.last, g.checkpoint, g.configuration = k.Position, k.Position, k.Configuration
	g.base = k.Index
	return store.Install(g.id, k)
}

// restore has the applier switch to an installed checkpoint, which must be
// durable by now, because the applier deletes the rows of the one before.
func (g *group) restore(k *store.Checkpoint) {
	g.handed = k.Position
	g.queue(Task{restore: k})
	g.releaseReads()
}

// saveCheckpoint stores a checkpoint and drops the log up to the previous
// one. The stretch between the two lets a follower return from a short absence
// without a snapshot, which holds every row that the group has ever written.
// A leader that knows of such an absence keeps more.
func (g *group) saveCheckpoint(k *store.Checkpoint) {
	if k.Index <= g.checkpoint.Index || g.audit.astray {
		g.discard(k.State) // overtaken by a snapshot, or about to be
		return
	}
	change := store.Change{Group: g.id, Checkpoint: k}
	if g.spared++; !g.followerNeeds(g.checkpoint) {
		g.spared = 0
	}
	if g.sparedBytes = g.bytesThrough(g.checkpoint.Index); g.spared > 0 && g.core.sparesTooMuch() {
		g.spared = maxSpared + 1
	}
	// The receiver of a shipment will need what follows its image.
	if g.shipments == 0 && (g.spared == 0 || g.spared > maxSpared) {
		change.Base, g.base, g.sparedBytes = new(g.checkpoint), g.checkpoint.Index, 0
	}
	g.checkpoint = k.Position
	g.core.queued.Changes = append(g.core.queued.Changes, change)
}

// bytesThrough returns the size of the log up to an entry.
func (g *group) bytesThrough(index uint64) (bytes int) {
	first, _ := g.log.FirstIndex()
	last, _ := g.log.LastIndex()
	if last = min(last, index); first > last {
		return 0
	}
	entries, err := g.log.Entries(first, last+1, math.MaxUint64)
	must(err)
	for _, e := range entries {
		bytes += len(e.GetData()) + entryOverhead
	}
	return bytes
}

func (c *Core) sparesTooMuch() bool {
	spared, states := 0, 0
	for _, g := range c.groups {
		spared, states = spared+g.sparedBytes, states+g.state.Bytes
	}
	return spared > max(leastSpareBytes, 2*states)
}

// discard deletes a state that no stored checkpoint names. The applier
// does that, in its turn, since it may have yet to restore that very state.
func (g *group) discard(state store.State) { g.queueAhead(Task{obsolete: &state}) }

// followerNeeds reports whether this server leads one that may lack the entry at a position.
func (g *group) followerNeeds(at store.Position) (needs bool) {
	if g.leadership != nil {
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			needs = needs || progress.Match < at.Index
		})
	}
	return needs
}
