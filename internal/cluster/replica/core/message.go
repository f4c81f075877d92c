package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// ServerID identifies one disk's life in a cluster. It is never zero and never reused.
type ServerID = uint64

// GroupID numbers a Raft group.
type GroupID = store.GroupID

// Lanes is the number of ordered streams to keep to each peer. Lane 0 carries
// everything but log entries, so that heartbeats never queue behind them.
const Lanes = 4

// Sender identifies one run of a server.
type Sender struct {
	Cluster uint64
	ID      ServerID
	// Incarnation is drawn at random at each start. A counter would go back with an old disk.
	Incarnation uint64
}

// Code implements wire.Coder.
func (s *Sender) Code(c *wire.Codec) {
	wire.Int(c, &s.Cluster)
	wire.Int(c, &s.ID)
	wire.Int(c, &s.Incarnation)
}

// Envelope is a batch of messages from one server to another.
type Envelope struct {
	From     Sender
	To       ServerID
	Messages []Message
	Beacon   *Beacon
	Word     *Word
	Checks   []VoteCheck
	// Leaving and Dismissed tell the receiver that its removal has begun, and
	// ended. Its own copy of the roster may have been cut off before either.
	Leaving, Dismissed bool
}

// Code implements wire.Coder.
func (e *Envelope) Code(c *wire.Codec) {
	e.From.Code(c)
	wire.Int(c, &e.To)
	wire.Structs(c, &e.Messages)
	wire.Optional(c, &e.Beacon)
	wire.Optional(c, &e.Word)
	wire.Structs(c, &e.Checks)
	wire.Bool(c, &e.Leaving)
	wire.Bool(c, &e.Dismissed)
}

// canWait reports whether it holds only answers to heartbeats that confirm no read.
// Those leave with the next beacon, which halves the writes and wake-ups of an idle cluster.
func (e *Envelope) canWait() bool {
	pressing := func(m Message) bool { return m.Raft.GetType() != pb.MsgHeartbeatResp || len(m.Raft.GetContext()) > 0 }
	return e.Beacon == nil && e.Word == nil && len(e.Checks) == 0 && !slices.ContainsFunc(e.Messages, pressing)
}

// Message is a Raft message of one group. Snapshots travel apart, as Shipments.
type Message struct {
	Group GroupID
	Raft  *pb.Message
}

// Code implements wire.Coder.
func (m *Message) Code(c *wire.Codec) {
	wire.Int(c, &m.Group)
	if c.Reading() {
		m.Raft = new(pb.Message)
	}
	r := m.Raft
	store.CodeField(c, &r.Type)
	for _, field := range [...]**uint64{&r.From, &r.To, &r.Term, &r.LogTerm, &r.Index, &r.Commit, &r.RejectHint} {
		store.CodeField(c, field)
	}
	reject := r.GetReject()
	wire.Bool(c, &reject)
	if c.Reading() {
		r.Reject = new(reject)
	}
	wire.Bytes(c, &r.Context)
	wire.Slice(c, &r.Entries, store.CodeEntry)
}

// Beacon is what a server regularly tells all others about itself.
type Beacon struct {
	Address string
	// Gated asks for a Word.
	Gated bool
	// Fit means that the sender is able and willing to lead.
	Fit bool
	// Pause asks leaders to hold proposals back while the sender cuts a backup.
	Pause bool
	// Hears is every server that the sender has heard from lately, itself included.
	Hears []ServerID
	// Configured is every server that any of the sender's groups has as a voter or learner.
	Configured []ServerID
	// Changes has the latest change of configuration in each group for which the sender knows no leader.
	Changes []CommittedChange
}

// Code implements wire.Coder.
func (b *Beacon) Code(c *wire.Codec) {
	wire.String(c, &b.Address)
	wire.Bool(c, &b.Gated)
	wire.Bool(c, &b.Fit)
	wire.Bool(c, &b.Pause)
	wire.Slice(c, &b.Hears, wire.Int)
	wire.Slice(c, &b.Configured, wire.Int)
	wire.Structs(c, &b.Changes)
}

// CommittedChange names a committed change of configuration.
type CommittedChange struct {
	Group GroupID
	At    store.Position
}

// Code implements wire.Coder.
func (h *CommittedChange) Code(c *wire.Codec) {
	wire.Int(c, &h.Group)
	h.At.Code(c)
}

// Word is a server's account of its groups, given to a gated peer.
type Word struct {
	// For is the incarnation that asked, which proves the word to be later than its start.
	For    uint64
	Groups []Standing
	// Replaced are servers whose disks are known to be gone.
	Replaced []ServerID
}

// Code implements wire.Coder.
func (w *Word) Code(c *wire.Codec) {
	wire.Int(c, &w.For)
	wire.Structs(c, &w.Groups)
	wire.Slice(c, &w.Replaced, wire.Int)
}

// Standing is where a server is in one group.
type Standing struct {
	Term          uint64
	Last          store.Position
	Configuration store.Configuration
	Open, Leading bool
}

// Code implements wire.Coder.
func (s *Standing) Code(c *wire.Codec) {
	wire.Int(c, &s.Term)
	s.Last.Code(c)
	s.Configuration.Code(c)
	wire.Bool(c, &s.Open)
	wire.Bool(c, &s.Leading)
}

// VoteCheck asks whether a voter has restarted since it voted. The envelope
// around the echo names the incarnation, which is the answer.
type VoteCheck struct {
	Group GroupID
	Term  uint64
	Echo  bool
}

// Code implements wire.Coder.
func (v *VoteCheck) Code(c *wire.Codec) {
	wire.Int(c, &v.Group)
	wire.Int(c, &v.Term)
	wire.Bool(c, &v.Echo)
}

// SnapshotHeader precedes an image sent by a group's leader.
type SnapshotHeader struct {
	From  Sender
	To    ServerID
	Group GroupID
	Term  uint64
}

// Code implements wire.Coder.
func (h *SnapshotHeader) Code(c *wire.Codec) {
	h.From.Code(c)
	wire.Int(c, &h.To)
	wire.Int(c, &h.Group)
	wire.Int(c, &h.Term)
}
