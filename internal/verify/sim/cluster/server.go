package cluster

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/protocol"
)

// brokenAfter is how long a caller takes to find that its connection has broken.
const brokenAfter millis = 250

// server is the product's host and backend in one process. It is the host's clock and replica.
type server struct {
	*process
	fleet   *fleet
	tasks   tasks.Tasks
	host    *host.Host
	backend *backend.Backend
	// alarm is when the tasks will next be looked at, whatever else happens.
	alarm millis

	// status is as old as a real server's may be: it is renewed on each tick, and on each change.
	status  replica.Status
	astray  bool
	changed chan struct{}
}

// newHosted returns a process's tasks, and what a host in it runs in.
func newHosted(f *fleet, p *process) (*server, host.Surroundings) {
	s, log := &server{process: p, fleet: f, changed: make(chan struct{})}, slog.New(slog.DiscardHandler)
	if f.trace != nil {
		log = slog.New(slog.NewTextHandler(f.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Int64("at", int64(f.now))
			}
			return a
		}})).With("node", p.name)
	}
	s.tasks.Timer = func() time.Duration { return s.now.Duration() }
	s.tasks.Cost = func(size sched.Size) time.Duration {
		if size == sched.Bulk {
			return s.between(50, 300).Duration() // as if the fleet were large
		}
		return s.between(1, 3).Duration()
	}
	return s, host.Surroundings{
		Shards: shardCount, Scheduler: &s.tasks, Clock: s, Pace: clock.Clock{Speed: speedUp}, Link: link{s}, Log: log,
		Found: &control.Found{TimeZone: f.world.Run.TimeZone}, FoundLevel: f.foundLevel, ShardApplied: link{s}.applied,
		Incarnation: p.incarnation | 1, HandOver: func(group core.GroupID, to core.ServerID) { _ = p.core.Transfer(group, to) },
		CallWorker: s.callWorker, Describe: func() host.Description { return host.Description{} },
	}
}

// newServer starts a server, after any amendments to what it runs in.
func newServer(f *fleet, p *process, amendments ...func(*server, *host.Surroundings)) *server {
	s, with := newHosted(f, p)
	for _, amend := range amendments {
		amend(s, &with)
	}
	s.host = host.New(with)
	s.host.Attach(s)
	s.backend = &backend.Backend{Host: s.host, Log: with.Log, Secrets: setup.Secrets{Devices: make([]byte, len(identity.Secret{}))}}
	s.tasks.Go(func() { s.host.Run(context.Background()) })
	return s
}

// work runs the tasks that need wait no longer.
func (s *server) work() {
	s.tasks.Resume()
	next := millis((s.tasks.Next() + time.Millisecond - 1) / time.Millisecond)
	if next < s.alarm || s.alarm <= s.now {
		s.alarm = next
		s.later(next-s.now, func() {})
	}
}

// publish renews the status.
func (s *server) publish(changed bool) {
	now := s.core.Status()
	status := replica.Status{Self: now.Self, Ready: now.Ready, Waiting: now.Waiting, Groups: now.Groups, Hearing: now.Hearing, Overloaded: now.Overloaded}
	for _, m := range now.Members {
		status.Members = append(status.Members, replica.MemberStatus{MemberStatus: m})
	}
	if changed || !slices.Equal(status.Members, s.status.Members) {
		close(s.changed)
		s.changed = make(chan struct{})
	}
	s.status, s.astray = status, now.Astray
}

func (s *server) Now() protocol.Instant { return s.fleet.clock() }
func (s *server) Trusted() bool         { return true }

func (s *server) ID() core.ServerID                       { return s.id }
func (s *server) Leader(group core.GroupID) core.ServerID { return s.status.Groups[group].Leader }
func (s *server) Astray() bool                            { return s.astray }
func (s *server) Changed() <-chan struct{}                { return s.changed }
func (s *server) Status() replica.Status                  { return s.status }

func (s *server) Submit(group core.GroupID, term uint64, data []byte, done func(any, error)) {
	s.core.Propose(group, term, data, done)
}

func (s *server) Postpone(groups []core.GroupID, d time.Duration, pressing core.Pressing) {
	s.core.Postpone(groups, d, pressing)
}

func (s *server) Scan(group core.GroupID, from, until []byte, visit func(key, value []byte) bool) error {
	return s.appliers[group].Rows().Scan(from, until, visit)
}

func (s *server) Barrier(ctx context.Context, group core.GroupID) error {
	return s.read(ctx, func(done func(error)) {
		check := s.expect(group, len(s.watched[group].entries), func() {})
		s.core.Barrier(group, func(err error) {
			check(err)
			done(err)
		})
	})
}

func (s *server) Skim(ctx context.Context, group core.GroupID) error {
	return s.read(ctx, func(done func(error)) { s.core.Skim(group, done) })
}

func (s *server) read(ctx context.Context, begin func(done func(error))) error {
	var result error
	done := make(chan struct{})
	begin(func(err error) {
		result = err
		close(done)
	})
	if s.tasks.Wait(ctx, sched.Forever, done) == sched.Ended {
		return ctx.Err()
	}
	return result
}

// Call may be carried out long after its caller has given up, as a request that has been sent may.
func (s *server) Call(ctx context.Context, to core.ServerID, request []byte) ([]byte, error) {
	at := slices.IndexFunc(s.processes(), func(p *process) bool { return p.id == to })
	if at < 0 {
		return nil, replica.ErrUnreachable
	}
	callee := s.processes()[at].server
	return s.call(ctx, callee, func(ctx context.Context) ([]byte, error) { return callee.host.Handle(ctx, request) })
}

func (s *server) call(ctx context.Context, callee *server, handle func(context.Context) ([]byte, error)) ([]byte, error) {
	var answer []byte
	var failure error
	var intact bool
	done := make(chan struct{})
	handling, hangUp := context.WithCancel(context.Background())
	defer s.after(brokenAfter, hangUp)
	intact = s.network.carry(s.machine, callee.machine, callLane, func() {
		callee.input(func() {
			callee.tasks.Go(func() {
				answer, failure = handle(handling)
				intact = s.network.carry(callee.machine, s.machine, callLane, func() { s.input(func() { close(done) }) })
			})
		})
	})
	for {
		switch woken := s.tasks.Wait(ctx, brokenAfter.Duration(), done); {
		case woken == sched.Ended:
			return nil, ctx.Err()
		case woken != sched.Timeout:
			return answer, failure
		case !intact || !callee.alive():
			return nil, replica.ErrUnreachable
		}
	}
}
