package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	describeEvery   = 2 * time.Second
	describeTimeout = time.Second
	rollCallTimeout = 3 * time.Second
)

// Description is what a server tells its peers about itself, beyond what the roster holds.
type Description struct {
	Relay              string           `wire:"1"`
	Version            string           `wire:"2"`
	CertificateExpires protocol.Instant `wire:"3"`
	ClockDoubted       bool             `wire:"4"`
	DiskFree           uint64           `wire:"5"` // bytes
	// ClockAhead is the Host's WallError.
	ClockAhead          protocol.Millis `wire:"20"`
	ClockUnsynchronised bool            `wire:"700,since5"`

	// Keys is its identity.Term.Keys.
	Keys string `wire:"1060,since5"`

	API string `wire:"30"`
	// Gateways are those connected to it, and Index is how far its control state has got.
	Gateways []string `wire:"31"`
	Index    uint64   `wire:"32"`
	// Failed are the shards whose owners have lately panicked on it.
	Failed []grid.Shard `wire:"360"`

	// Format is the highest level that it can work at. GatewayBuilds goes with Gateways.
	Format        wire.Level    `wire:"900,since5"`
	GatewayBuilds []build.Build `wire:"901,since5"`
	// Site is its data centre, if it names one. GatewayPosts goes with Gateways too.
	Site         string       `wire:"1110,since5"`
	GatewayPosts []relay.Post `wire:"1111,since5"`
	// Strayed and Disputed are its replica.Status's.
	Strayed  []replica.GroupID `wire:"902,since5"`
	Disputed []replica.GroupID `wire:"903,since5"`
	// keysAt is the version that the authority had when this was asked for.
	keysAt schema.Version `wire:"-"`
}

// peers holds the latest description of each member.
type peers struct {
	mu    sync.Mutex
	known map[replica.ServerID]Description
}

func (p *peers) note(id replica.ServerID, d Description) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known == nil {
		p.known = map[replica.ServerID]Description{}
	}
	p.known[id] = d
}

func (h *Host) describe() *Description {
	d := h.with.Describe()
	d.ClockDoubted, d.ClockAhead = h.Ready() && !h.Clock.Trusted(), h.WallError()
	d.ClockUnsynchronised = h.ClockUnsynchronised()
	status := h.Node.Status()
	d.DiskFree, d.Format, d.Strayed, d.Disputed = status.DiskFree, wire.CurrentFormat, status.Strayed, status.Disputed
	d.Index, d.Failed = h.control.index.Load(), h.failedShards()
	return &d
}

// Description returns what a member last said of itself, or the zero value.
func (h *Host) Description(of replica.ServerID) Description {
	h.peers.mu.Lock()
	defer h.peers.mu.Unlock()
	return h.peers.known[of]
}

// watchPeers keeps gateways told of every server's relay, so that they find servers that joined after them.
func (s *Server) watchPeers(ctx context.Context) {
	var offered []string
	for changed := s.Node.Changed(); ctx.Err() == nil; changed = s.Node.Changed() {
		relays, complete := s.DescribeAll(ctx)
		if !complete {
			relays = append(relays, s.config.Relays...)
		}
		slices.Sort(relays)
		if relays = slices.Compact(relays); !slices.Equal(relays, offered) {
			offered = relays
			s.Hub.SetCluster(relays, s.config.Clock.Speed)
		}
		s.pause(ctx, s.UntilBeat(describeEvery), changed)
		s.pause(ctx, s.UntilBeat(describeEvery/10), nil) // leaders change in bursts
	}
}

// DescribeAll asks every member within reach for its description. It returns
// the relay addresses now known, and whether they are those of all members.
func (h *Host) DescribeAll(ctx context.Context) (relays []string, complete bool) {
	ctx, cancel := h.WithTimeout(ctx, describeTimeout)
	defer cancel()
	members := h.Node.Status().Members
	descriptions := make([]Description, len(members))
	var step schema.Version
	h.PeekControl(func(s *control.State) { step = s.AuthorityVersion() })
	sched.Each(h, len(members), func(i int) {
		if descriptions[i] = h.Description(members[i].ID); descriptions[i].keysAt != step {
			descriptions[i].Keys = "" // it may have followed another step before it fell silent
		}
		if members[i].Reachable {
			if a, err := h.call(ctx, members[i].ID, &call{}); err == nil {
				descriptions[i] = *a.Description
				descriptions[i].keysAt = step
			}
		}
	})
	known := map[replica.ServerID]Description{}
	for i, d := range descriptions {
		if d.Relay != "" {
			known[members[i].ID], relays = d, append(relays, d.Relay)
		}
	}
	h.peers.mu.Lock()
	defer h.peers.mu.Unlock()
	h.peers.known = known
	return relays, len(members) > 0 && len(relays) == len(members)
}

// RollCall returns the status with only those members ready that answer now. One that has just stopped would still seem to be.
// Their descriptions are then fresh too.
func (h *Host) RollCall(ctx context.Context) replica.Status {
	status, _ := h.rollCall(ctx)
	return status
}

// rollCall also returns what each member said.
func (h *Host) rollCall(ctx context.Context) (replica.Status, []Description) {
	ctx, cancel := h.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	status := h.Node.Status()
	status.Members = slices.Clone(status.Members)
	said := make([]Description, len(status.Members))
	sched.Each(h, len(status.Members), func(i int) {
		if m := &status.Members[i]; m.Ready {
			a, err := h.call(ctx, m.ID, &call{})
			if m.Ready = err == nil; m.Ready {
				said[i] = *a.Description
				h.peers.note(m.ID, said[i])
			}
		}
	})
	return status, said
}
