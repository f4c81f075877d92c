// Package replica keeps a fixed set of state machines replicated on every
// server of a cluster: one Raft group each, on one Pebble database, over mutual
// TLS. A proposal that succeeds survives the loss of any minority of servers,
// disks included.
//
// Every decision is made in package core. This package gives it goroutines, a
// clock, a disk and a network, and adds founding, joining and backups.
package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/peer"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// The vocabulary that hosts share with the core, where each is described.
type (
	GroupID      = core.GroupID
	ServerID     = core.ServerID
	StateMachine = core.StateMachine
	Entry        = core.Entry
	Rows         = core.Rows
	Costly       = core.Costly
	Pieces       = store.Pieces
	Pressing     = core.Pressing
	GroupStatus  = core.GroupStatus
	Stage        = core.Stage
)

// The stages of a member.
const (
	Joining = core.Joining
	Voting  = core.Voting
	Leaving = core.Leaving
)

// MaxEntryBytes is the size of the largest proposal.
const MaxEntryBytes = core.MaxEntryBytes

// Majority returns the fewest of so many voters that can commit or elect.
func Majority(voters int) int { return core.Majority(voters) }

// Errors of the packages below, where each is described.
var (
	ErrNotLeader      = core.ErrNotLeader
	ErrBusy           = core.ErrBusy
	ErrUnknownOutcome = core.ErrUnknownOutcome
	ErrUnavailable    = core.ErrUnavailable
	ErrUnreachable    = peer.ErrUnreachable
	ErrDamaged        = store.ErrDamaged
	ErrFormat         = store.ErrFormat
)

var (
	// ErrClosed means that the node has been closed.
	ErrClosed = errors.New("the server is shutting down")
	// ErrNotJoined means that the node is still waiting to found or join a cluster.
	ErrNotJoined = errors.New("this server has not joined a cluster yet")
	// ErrRemoved stops a node that is no longer a member.
	ErrRemoved = errors.New("this server has been removed from the cluster; to add it again, start it with an empty data directory")
	// ErrOtherHistory stops a node whose disk holds changes that the cluster does not, or keeps it from starting.
	ErrOtherHistory = errors.New("the data is from another history than the cluster's")
	// ErrDiskFull stops a node, or keeps it from starting, before a write can fail halfway.
	ErrDiskFull = errors.New("the disk is nearly full; make room and start the server again")
)

// Founder is one of the servers that a cluster starts with.
type Founder struct{ Name, Address string }

// Config describes a server. The fields from Log on are optional.
type Config struct {
	// Dir holds the data, and is created if need be.
	Dir string
	// Name is unique in the cluster. An empty disk under a member's name replaces that member.
	Name string
	// Address is where the other servers reach Listener, which the node takes over.
	Address  string
	Listener net.Listener
	// ServerTLS must admit only servers of this cluster, and with WorkerOf its workers.
	ServerTLS, ClientTLS *tls.Config
	// Founders matter only while Dir is empty. If none of them has a cluster
	// yet, they found one, and must all be given the same list. Otherwise this
	// server joins theirs.
	Founders []Founder
	// Machines holds the state machine of each group. Their number is fixed at founding.
	Machines []StateMachine
	// Handle answers Call. Only the text of its error reaches another server.
	Handle func(ctx context.Context, request []byte) ([]byte, error)

	Log  *slog.Logger
	FS   vfs.FS
	Dial peer.Dialer
	// Pressing is described on core.Config.
	Pressing Pressing
	// Cores is how many processors the state machines may keep busy.
	Cores int
	// WorkerOf and HandleWorker are described on peer.Config.
	WorkerOf     func(*x509.Certificate) string
	HandleWorker func(ctx context.Context, name string, request []byte) ([]byte, error)
	// Refused is told why a probe of another server failed.
	Refused func(error)
	// CheckpointBytes is the least log to apply between two checkpoints of a group. The default is 4 MiB,
	// or less if the groups are many, since each holds two such stretches in memory.
	CheckpointBytes int
	// ApplyingBytes and AuditEvery are described on core.Config.
	ApplyingBytes uint64
	AuditEvery    time.Duration
	// Origin is drawn anew for each founding, and is the same on every founder.
	Origin []byte
	// MemberOf is the Status.Cluster of an earlier run, kept outside Dir. If it is
	// set, an empty disk only ever joins, and a disk of another cluster is refused.
	MemberOf uint64
	// RestoreFrom names a backup to found the cluster from. Every founder needs the same one.
	RestoreFrom string
	// Rebase rewrites each group's snapshot as it is restored, identically on every founder.
	Rebase func(group GroupID, state Pieces, put func(piece []byte) error) error
	// Converter reads data of other formats, which is otherwise refused.
	Converter Converter
}

// Converter brings the data of earlier releases to this one's format. It refuses a version that it does not know.
type Converter interface {
	// Directory rewrites a database, so that a crash leaves it in one format
	// or the other. It gives up, and changes nothing, once room returns an error.
	Directory(version int64, kv store.KV, room func() error) error
	// Image reads the next group from a backup.
	Image(version int64, group GroupID, backup io.Reader) (*store.Image, error)
}

// Split gives put a message in pieces, as a StateMachine's Snapshot must.
func Split(m wire.Message, put func(piece []byte) error) error { return store.Split(m, put) }

// Join fills a message from the pieces that Split gave.
func Join(pieces Pieces, m wire.Message) error { return store.Join(pieces, m) }

// checkFounders refuses a list that cannot be a cluster's first roster. For a server that is not in it,
// it only says whom to ask, and may name both a member that was being replaced and its successor.
func (c *Config) checkFounders() error {
	if !slices.ContainsFunc(c.Founders, func(f Founder) bool { return f.Name == c.Name }) {
		return nil
	}
	if len(c.Founders) > core.MaxMembers {
		return fmt.Errorf("%d founders are over the limit of %d", len(c.Founders), core.MaxMembers)
	}
	for i, founder := range c.Founders {
		for _, other := range c.Founders[:i] {
			if founder.Name == other.Name || founder.Address == other.Address {
				return fmt.Errorf("founders %s and %s share a name or an address; give each its own", other.Name, founder.Name)
			}
		}
	}
	return nil
}

func (c *Config) complete() error {
	if c.Dir == "" || c.Name == "" || c.Address == "" || len(c.Machines) == 0 {
		return errors.New("a server needs a data directory, a name, an address and at least one group")
	}
	if c.ServerTLS == nil || c.ClientTLS == nil || c.ServerTLS.ClientAuth < tls.RequireAnyClientCert {
		return errors.New("servers must reach each other over TLS that requires client certificates")
	}
	if err := c.checkFounders(); err != nil {
		return err
	}
	if c.Log == nil {
		c.Log = slog.Default()
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Dial == nil {
		c.Dial = quiet.Dial
	}
	if c.Refused == nil {
		c.Refused = func(error) {}
	}
	if c.CheckpointBytes == 0 {
		c.CheckpointBytes = min(4<<20, max(64<<20/len(c.Machines), 64<<10))
	}
	return nil
}
