// Package replica reads the data directories and backups of formats 1 and 2, which share one layout.
package replica

import "northmere.example/rebound/internal/cluster/migrate/old/codec"

// Version is the number that those directories and backups carry.
const Version = 1

// Identity says whose disk it is.
type Identity struct {
	Cluster, Server uint64
	Name            string
	// Groups leaves out the roster's, which comes last.
	Groups   int
	Contacts []Contact
}

// Contact is a server and where to find it.
type Contact struct {
	Server  uint64
	Address string
}

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Configuration is the servers of one group.
type Configuration struct {
	Index            uint64
	Voters, Learners []uint64
}

// Checkpoint is a group's state after one entry. A founder's first has no State.
type Checkpoint struct {
	Position      Position
	Configuration Configuration
	State         []byte
	// Generation says which rows belong to the state.
	Generation uint64
}

// HardState is what Raft remembers besides its log.
type HardState struct{ Term, Vote, Commit uint64 }

// Entry is one entry of a Raft log.
type Entry struct {
	Position
	Type int32
	Data []byte
}

// Member is a server of the cluster.
type Member struct {
	ID            uint64
	Name, Address string
	Stage         uint8
	Draining      bool
	Token         uint64
}

// Roster is the state of the last group.
type Roster struct {
	Members []Member
	LastID  uint64
}

// Amendment is a command to the roster.
type Amendment struct {
	Action uint8
	Member Member
}

// Code implements codec.Coder.
func (i *Identity) Code(c *codec.Codec) {
	codec.Int(c, &i.Cluster)
	codec.Int(c, &i.Server)
	codec.String(c, &i.Name)
	codec.Int(c, &i.Groups)
	codec.Slice(c, &i.Contacts, func(c *codec.Codec, k *Contact) {
		codec.Int(c, &k.Server)
		codec.String(c, &k.Address)
	})
}

// Code implements codec.Coder.
func (p *Position) Code(c *codec.Codec) {
	codec.Int(c, &p.Term)
	codec.Int(c, &p.Index)
}

// Code implements codec.Coder.
func (k *Checkpoint) Code(c *codec.Codec) {
	k.Position.Code(c)
	codec.Int(c, &k.Configuration.Index)
	codec.Slice(c, &k.Configuration.Voters, codec.Int)
	codec.Slice(c, &k.Configuration.Learners, codec.Int)
	codec.Bytes(c, &k.State)
	codec.Int(c, &k.Generation)
}

// Code implements codec.Coder.
func (h *HardState) Code(c *codec.Codec) {
	codec.Int(c, &h.Term)
	codec.Int(c, &h.Vote)
	codec.Int(c, &h.Commit)
}

// Code implements codec.Coder.
func (e *Entry) Code(c *codec.Codec) {
	e.Position.Code(c)
	codec.Int(c, &e.Type)
	codec.Bytes(c, &e.Data)
}

// Code implements codec.Coder.
func (m *Member) Code(c *codec.Codec) {
	codec.Int(c, &m.ID)
	codec.String(c, &m.Name)
	codec.String(c, &m.Address)
	codec.Int(c, &m.Stage)
	codec.Bool(c, &m.Draining)
	codec.Int(c, &m.Token)
}

// Code implements codec.Coder.
func (r *Roster) Code(c *codec.Codec) {
	codec.Structs(c, &r.Members)
	codec.Int(c, &r.LastID)
}

// Code implements codec.Coder.
func (a *Amendment) Code(c *codec.Codec) {
	codec.Int(c, &a.Action)
	a.Member.Code(c)
}
