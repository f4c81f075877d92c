package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// maxShipments bounds the snapshots that one server sends at once.
const maxShipments = 4

// Shipment is an image on its way to a follower whose place in the log is gone.
type Shipment struct {
	Address string
	Header  SnapshotHeader
	// Image is nil after Err. That fails only the shipment, which is tried again.
	Image *store.Image
	Err   error

	checkpoint *store.Checkpoint
}

// raftStorage offers Raft the saved checkpoint as its snapshot.
type raftStorage struct {
	*raft.MemoryStorage
	group *group
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	if s.group.core.shipments >= maxShipments {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotAt(s.group.saved.Position, s.group.saved.Configuration), nil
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
	g.queueShipment(SnapshotHeader{To: m.GetTo(), Term: g.term}, g.checkpointFor(m.GetTo()))
}

// checkpointFor returns the saved checkpoint as a follower must be sent it, or nil if it could not read it.
func (g *group) checkpointFor(to ServerID) *store.Checkpoint {
	k := g.saved
	if k.State.Pieces == 0 && !g.core.peer(to).beacon.TakesEmpty {
		return nil
	}
	// Raft ignores a snapshot that does not name its receiver. A learner counts towards no majority, so it may be named early.
	if !slices.Contains(k.Configuration.Voters, to) && !slices.Contains(k.Configuration.Learners, to) {
		k.Configuration.Learners = append(slices.Clone(k.Configuration.Learners), to)
	}
	return &k
}

// queueShipment sends a checkpoint, or the live state if that is nil.
func (g *group) queueShipment(header SnapshotHeader, k *store.Checkpoint) {
	c := g.core
	c.shipments++
	g.shipments++
	header.From, header.Group = c.self, g.id
	g.queue(Task{shipment: &Shipment{Address: c.peer(header.To).address, Header: header, checkpoint: k}})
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
