package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	describeEvery   = 2 * time.Second
	describeTimeout = time.Second
)

// Description is what a server tells its peers about itself, beyond what the roster holds.
type Description struct {
	Relay              string
	Version            string
	CertificateExpires protocol.Instant
	ClockDoubted       bool
	DiskFree           uint64 // bytes
	// Formats are the newest that it can apply, of control commands and of shard commands.
	Formats [2]int
}

// peers holds the latest description of each member.
type peers struct {
	mu    sync.Mutex
	known map[replica.ServerID]Description
	// shardFormat is the newest that every member has said, all at one time, that it can apply.
	shardFormat int
}

func (h *Host) describe() *Description {
	d := h.config.Describe()
	d.ClockDoubted, d.Formats = !h.Clock.Trusted(), [2]int{control.Format, shard.Format}
	d.DiskFree = h.Node.Status().DiskFree
	return &d
}

// Description returns what a member last said of itself, or the zero value.
func (h *Host) Description(of replica.ServerID) Description {
	h.peers.mu.Lock()
	defer h.peers.mu.Unlock()
	return h.peers.known[of]
}

// shardFormat returns the newest format of shard commands that every server is known to apply, or zero.
func (h *Host) shardFormat() int {
	h.peers.mu.Lock()
	defer h.peers.mu.Unlock()
	return h.peers.shardFormat
}

// watchPeers keeps gateways told of every server's relay, so that they find servers that joined after them.
func (h *Host) watchPeers(ctx context.Context) {
	var offered []string
	for changed := h.Node.Changed(); ctx.Err() == nil; changed = h.Node.Changed() {
		relays, complete := h.DescribeAll(ctx)
		if !complete {
			relays = append(relays, h.config.Relays...)
		}
		slices.Sort(relays)
		if relays = slices.Compact(relays); !slices.Equal(relays, offered) {
			offered = relays
			h.Hub.SetCluster(relays, h.config.Clock.Speed)
		}
		pause(ctx, quiet.UntilBeat(time.Now(), describeEvery), changed)
		pause(ctx, quiet.UntilBeat(time.Now(), describeEvery/10), nil) // leaders change in bursts
	}
}

// DescribeAll asks every member within reach for its description. It returns
// the relay addresses now known, and whether they are those of all members.
func (h *Host) DescribeAll(ctx context.Context) (relays []string, complete bool) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	status := h.Node.Status()
	members := status.Members
	descriptions := make([]Description, len(members))
	shardFormats := make([]int, len(members)) // zero for one that does not answer, which may be going back to an older release
	var asking sync.WaitGroup
	for i, m := range members {
		descriptions[i] = h.Description(m.ID)
		if m.Reachable {
			asking.Go(func() {
				if a, err := h.call(ctx, m.ID, &call{}); err == nil {
					descriptions[i], shardFormats[i] = *a.Description, a.Description.Formats[1]
				}
			})
		}
	}
	asking.Wait()
	known := map[replica.ServerID]Description{}
	for i, d := range descriptions {
		if d.Relay != "" {
			known[members[i].ID], relays = d, append(relays, d.Relay)
		}
	}
	h.peers.noteRound(known, shardFormats, status.Ready)
	return relays, len(members) > 0 && len(relays) == len(members)
}

// noteRound takes one round of asking. Until this server has caught up, its roster
// may lack the servers that joined last, so the formats that it hears prove nothing.
func (p *peers) noteRound(known map[replica.ServerID]Description, shardFormats []int, caughtUp bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = known
	if caughtUp && len(shardFormats) > 0 {
		p.shardFormat = max(p.shardFormat, min(shard.Format, slices.Min(shardFormats)))
	}
}

// Code implements wire.Coder.
func (d *Description) Code(c *wire.Codec) {
	wire.String(c, &d.Relay)
	wire.String(c, &d.Version)
	wire.Int(c, &d.CertificateExpires)
	wire.Bool(c, &d.ClockDoubted)
	wire.Int(c, &d.Formats[0])
	wire.Int(c, &d.Formats[1])
	wire.Int(c, &d.DiskFree)
}
