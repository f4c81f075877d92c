package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/model/grid"
)

// briefingLasts is how long a worker counts on a server that has stopped answering.
const briefingLasts = workerExpiry

// servers is the cluster as a worker sees it, and stands in for its Replica. Its members are the servers that have a majority, and answer.
type servers struct {
	host   *Host
	uplink Uplink
	rows   []modelRows // by shard

	mu sync.Mutex
	// latest is by address. It has an entry, which may be empty, for each server that is being called.
	latest map[string]briefed
	// guide is the server that the time is taken from. Keeping to one spares the worker their small differences.
	guide string
	// offers, which is by shard, status and addresses follow from latest. changed is closed and replaced when they do, but for their times.
	offers    []offer
	status    replica.Status
	addresses map[replica.ServerID]string
	changed   chan struct{}
}

// briefed is a briefing, and the timer's reading when it was asked for.
type briefed struct {
	*Briefing
	asked time.Duration
}

// offer is what a shard's latest leader says. The epoch is zero unless this run of the worker has the lease.
type offer struct {
	leader      replica.ServerID
	term, epoch uint64
	asked       time.Duration
}

func newServers(h *Host, uplink Uplink) *servers {
	s := &servers{host: h, uplink: uplink, rows: make([]modelRows, 1+len(h.shards)), latest: map[string]briefed{}, changed: make(chan struct{})}
	s.review()
	return s
}

// keepFinding has the worker check in with every server that it knows of.
func (s *servers) keepFinding(ctx context.Context) {
	for h := s.host; ctx.Err() == nil; h.pause(ctx, h.UntilBeat(leaseCheck), nil) {
		s.mu.Lock()
		for _, address := range s.wanted() {
			if _, calling := s.latest[address]; !calling {
				s.latest[address] = briefed{}
				h.Go(func() { s.keepCheckingIn(ctx, address) })
			}
		}
		s.review()
		s.mu.Unlock()
	}
}

// wanted returns the addresses worth calling. While no server answers, those are all that it has ever been told of. The caller holds mu.
func (s *servers) wanted() (addresses []string) {
	for _, b := range s.latest {
		if s.current(b) {
			addresses = append(addresses, b.Servers...)
		}
	}
	if len(addresses) == 0 {
		addresses = slices.AppendSeq(s.uplink.Servers(), maps.Keys(s.latest))
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *servers) keepCheckingIn(ctx context.Context, address string) {
	wanted := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		wanted := slices.Contains(s.wanted(), address)
		if !wanted {
			delete(s.latest, address)
		}
		return wanted
	}
	s.host.keepAsking(ctx, wanted, func(ctx context.Context) { s.checkIn(ctx, address) })
}

func (s *servers) checkIn(ctx context.Context, address string) {
	h, asked := s.host, s.host.Elapsed()
	a, err := readAnswer(s.uplink.Call(ctx, address, wire.Append(nil, &call{CheckIn: s.uplink.Address})))
	answered := h.Elapsed()
	if err != nil || answered-asked > briefingLasts {
		return
	}
	if a.Briefing.Verdict != nil {
		h.control.timers.compare(a.Timer, asked, answered)
		h.control.timers.hear(a.Undated, answered)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, calling := s.latest[address]; !calling || asked < last.asked {
		return
	}
	if s.latest[address] = (briefed{asked: asked}); a.Briefing.InTouch {
		s.note(address, briefed{a.Briefing, asked}, answered)
	}
	s.review()
}

// note takes a briefing. It goes by that server if its guide has failed, or doubts a time that this one is sure of. The caller holds mu.
func (s *servers) note(address string, b briefed, answered time.Duration) {
	h, guide := s.host, s.latest[s.guide]
	sure := func(b briefed) bool { return b.Verdict == nil || b.Verdict.Doubt == timekeeper.NoDoubt }
	if s.latest[address] = b; address != s.guide && guide.Briefing != nil && answered-guide.asked < briefingLasts/2 && (sure(guide) || !sure(b)) {
		return
	}
	s.guide = address
	if s.uplink.Briefed != nil {
		s.uplink.Briefed(b.Briefing)
	}
	if b.Verdict != nil {
		h.with.Keeper.Follow(b.Verdict, b.asked, answered)
	}
	if held := h.control.timeZone.Load(); held == nil || held.String() != b.TimeZone {
		if zone, err := localtime.Zone(b.TimeZone); err == nil {
			h.control.timeZone.Store(zone)
		}
	}
	if !closed(h.synced) {
		close(h.synced)
	}
}

// review works out what follows from the briefings. The caller holds mu.
func (s *servers) review() {
	h := s.host
	offers, addresses := make([]offer, 1+len(h.shards)), map[replica.ServerID]string{}
	for _, address := range slices.Sorted(maps.Keys(s.latest)) {
		b := s.latest[address]
		if !s.current(b) {
			continue
		}
		addresses[b.Server] = address
		for _, l := range b.Leads {
			if l.Run != h.with.Incarnation {
				l.Epoch = 0
			}
			if h.Shard(l.Shard) != nil && l.Term > offers[l.Shard].term {
				offers[l.Shard] = offer{b.Server, l.Term, l.Epoch, b.asked}
			}
		}
	}
	same := maps.Equal(addresses, s.addresses) && slices.EqualFunc(offers, s.offers, func(a, b offer) bool { return a.leader == b.leader && a.epoch == b.epoch })
	if s.offers, s.addresses = offers, addresses; same {
		return
	}
	ids := slices.Sorted(maps.Keys(addresses))
	s.status = replica.Status{Groups: []replica.GroupStatus{ControlGroup: {Voters: ids}}, Hearing: core.Hearing{}}
	for _, id := range ids {
		member := core.MemberStatus{Member: core.Member{ID: id, Name: addresses[id]}, Reachable: true, Ready: true}
		s.status.Members, s.status.Hearing[id] = append(s.status.Members, replica.MemberStatus{MemberStatus: member}), ids
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *servers) current(b briefed) bool {
	return b.Briefing != nil && s.host.Elapsed()-b.asked <= briefingLasts
}

func (s *servers) offerFor(id grid.Shard) offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.offers[id]
}

func (s *servers) Leader(group replica.GroupID) replica.ServerID {
	return s.offerFor(grid.Shard(group)).leader
}

func (s *servers) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

func (s *servers) Status() replica.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status
}

func (s *servers) Call(ctx context.Context, to replica.ServerID, request []byte) ([]byte, error) {
	s.mu.Lock()
	address, known := s.addresses[to]
	s.mu.Unlock()
	if !known {
		return nil, replica.ErrUnreachable
	}
	if ctx.Value(copying{}) != nil && s.uplink.Fetch != nil {
		return s.uplink.Fetch(ctx, address, request)
	}
	return s.uplink.Call(ctx, address, request)
}

// A worker is no member, leads nothing and puts nothing off. A shard's leader passes the barrier for it, before it passes a request on.

func (*servers) ID() replica.ServerID                                        { return 0 }
func (*servers) Astray() bool                                                { return false }
func (*servers) Barrier(context.Context, replica.GroupID) error              { return nil }
func (*servers) Skim(context.Context, replica.GroupID) error                 { return nil }
func (*servers) Postpone([]replica.GroupID, time.Duration, replica.Pressing) {}

func (s *servers) Submit(_ replica.GroupID, _ uint64, _ []byte, done func(any, error)) {
	s.host.Go(func() { done(nil, replica.ErrNotLeader) })
}
