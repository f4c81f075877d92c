package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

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
	Cluster uint64   `wire:"1"`
	ID      ServerID `wire:"2"`
	// Incarnation is drawn at random at each start. A counter would go back with an old disk.
	Incarnation uint64 `wire:"3"`
}

// Envelope is a batch of messages from one server to another.
type Envelope struct {
	From     Sender      `wire:"1"`
	To       ServerID    `wire:"2"`
	Messages []Message   `wire:"3"`
	Beacon   *Beacon     `wire:"4"`
	Word     *Word       `wire:"5"`
	Checks   []VoteCheck `wire:"6"`
	// Leaving and Dismissed tell the receiver that its removal has begun, and
	// ended. Its own copy of the roster may have been cut off before either.
	Leaving   bool `wire:"7"`
	Dismissed bool `wire:"8"`
	// Via is the third server, if the envelope takes a detour.
	Via ServerID `wire:"9"`

	Digests []Digest `wire:"900,since5"`
	// Reloads asks for an image of each of these groups. See audit.go.
	Reloads []GroupID `wire:"901,since5"`
}

// canWait reports whether it holds only answers to heartbeats that confirm no read.
// Those leave with the next beacon, which halves the writes and wake-ups of an idle cluster.
func (e *Envelope) canWait() bool {
	pressing := func(m Message) bool { return m.Raft.GetType() != pb.MsgHeartbeatResp || len(m.Raft.GetContext()) > 0 }
	return e.Beacon == nil && e.Word == nil && len(e.Checks) == 0 && !slices.ContainsFunc(e.Messages, pressing)
}

// Beacon is what a server regularly tells all others about itself.
type Beacon struct {
	Address string `wire:"1"`
	// Gated asks for a Word.
	Gated bool `wire:"2"`
	// Fit means that the sender is able and willing to lead.
	Fit bool `wire:"3"`
	// Pause asks leaders to hold proposals back while the sender cuts a backup.
	Pause bool `wire:"4"`
	// Hears is every server that the sender has heard from lately, itself included.
	Hears []ServerID `wire:"5"`
	// Configured is every server that any of the sender's groups has as a voter or learner.
	Configured []ServerID `wire:"6"`
	// Changes has the latest change of configuration in each group for which the sender knows no leader.
	Changes []CommittedChange `wire:"7"`
	// Indirect is those of Hears that it hears only by a detour.
	Indirect []ServerID `wire:"8"`
	// Hung means that the sender's disk has stopped answering.
	Hung bool `wire:"9"`
	// Name is the sender's. Only a server that replaces another shares one.
	Name string `wire:"10"`
	// Stalling means that it keeps standing still, and SlowDisk that its writes take seconds.
	Stalling bool `wire:"11"`
	SlowDisk bool `wire:"12"`
	// Laggards lack entries that a group which the sender leads committed some seconds ago.
	Laggards []ServerID `wire:"13"`
	// Quiet is those of Hears that have just fallen silent.
	Quiet []ServerID `wire:"14"`
	// Awaited is the servers that its gate waits for.
	Awaited []ServerID `wire:"15"`
	// Covered is the groups that it leads in which no committed entry rests on a server outside Hears. It is empty if it hears all.
	Covered []GroupID `wire:"360"`
	// TakesEmpty means that it can be sent a founder's empty checkpoint, which a server of format 6 takes for a damaged one.
	TakesEmpty bool `wire:"2700,since7"`
	// Congested is described on Core.SetCongested.
	Congested bool `wire:"2701,since7"`
}

// CommittedChange names a committed change of configuration.
type CommittedChange struct {
	Group GroupID        `wire:"1"`
	At    store.Position `wire:"2"`
}

// Word is a server's account of its groups, given to a gated peer.
type Word struct {
	// For is the incarnation that asked, which proves the word to be later than its start.
	For    uint64     `wire:"1"`
	Groups []Standing `wire:"2"`
	// Replaced are servers whose disks are known to be gone.
	Replaced []ServerID `wire:"3"`
	// GivenUp are leaving servers that no gate waits for.
	GivenUp []ServerID `wire:"4"`
}

// Standing is where a server is in one group.
type Standing struct {
	Term          uint64              `wire:"1"`
	Last          store.Position      `wire:"2"`
	Configuration store.Configuration `wire:"3"`
	Open          bool                `wire:"4"`
	Leading       bool                `wire:"5"`
}

// VoteCheck asks whether a voter has restarted since it voted. The envelope
// around the echo names the incarnation, which is the answer.
type VoteCheck struct {
	Group GroupID `wire:"1"`
	Term  uint64  `wire:"2"`
	Echo  bool    `wire:"3"`
}

// SnapshotHeader precedes an image sent by a group's leader.
type SnapshotHeader struct {
	From  Sender   `wire:"1"`
	To    ServerID `wire:"2"`
	Group GroupID  `wire:"3"`
	Term  uint64   `wire:"4"`
	// Reload means that the receiver asked for it, of a server that need not lead.
	Reload bool `wire:"900,since5"`
}
