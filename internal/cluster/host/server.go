package host

import (
	"context"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/migrate"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Config describes a server.
type Config struct {
	// Replica is complete but for its machines, its handler and Rebase.
	Replica replica.Config
	Shards  int
	Clock   clock.Clock
	Devices identity.Secret
	// Revocations is kept in step with the control state.
	Revocations *identity.Revocations
	// Found, on a founding server, gives a new cluster its first admin.
	Found *control.Found
	// Restore goes with Replica.RestoreFrom.
	Restore Restore
	// Relays are the relay addresses to offer gateways until the servers have named their own.
	Relays []string
	// Describe returns what this server tells its peers, and RenewCertificate replaces its certificate.
	Describe         func() Description
	RenewCertificate func() error
	// CallWorker is described on Surroundings.
	CallWorker func(ctx context.Context, address string, request []byte) ([]byte, error)
	Trace      *trace.Recorder
}

// Server is a Host on a real machine: with goroutines, a disk, a network and gateways.
type Server struct {
	*Host
	Node  *replica.Node
	Hub   *relay.Hub
	Clock *MachineClock

	config  Config
	commits commits
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open starts a server. It does not wait for any other.
func Open(config Config) (*Server, error) {
	s := &Server{config: config, Clock: newClock(config.Clock)}
	with := onMachine(s.Clock, config.Shards, config.Replica.Log)
	with.Devices, with.Found, with.Describe, with.RenewCertificate = config.Devices, config.Found, s.describeMachine, config.RenewCertificate
	with.ControlApplied, with.ShardApplied, with.Processors, with.CallWorker = s.controlApplied, s.shardApplied, s.countPlanners, config.CallWorker
	with.SetWilling = func(willing bool) { s.Node.SetWilling(willing) }
	with.HandOver = func(group replica.GroupID, to replica.ServerID) { s.Node.HandOver(group, to) }
	with.Trace = config.Trace
	s.Host = New(with)
	s.Hub = relay.NewHub(s.Gateways(), config.Describe().Relay)
	s.Hub.SetReady(false)
	s.with.Link = s.Hub
	setup := config.Replica
	setup.Handle, setup.HandleWorker, setup.AuditEvery = s.Handle, s.HandleWorker, config.Clock.Real(protocol.OneMinute)
	if preloaded := config.Clock.Simulated() && config.Restore.At.IsZero(); !preloaded {
		setup.Rebase = config.Restore.Rebase(config.Clock)
	}
	setup.Machines, setup.Cores, setup.Pressing = s.Machines(), sched.Cores, shard.ChangesEnrolment
	migrate.Equip(&setup)
	var err error
	if s.Node, err = replica.Open(setup); err != nil {
		s.Hub.Close()
		return nil, err
	}
	s.Attach(s.Node)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	for _, work := range []func(context.Context){s.Run, s.watchPeers, s.nameWorkers, s.tellReadiness, s.markDisk} {
		s.running.Go(func() { work(ctx) })
	}
	return s, nil
}

// Close stops the server. It hands nothing over: call Resign first for that.
func (s *Server) Close() error {
	s.Hub.Close()
	s.stop()
	err := s.Node.Close()
	s.running.Wait()
	return err
}

// Resign hands this server's groups and leases to the others, ahead of a planned stop.
func (s *Server) Resign(ctx context.Context) error {
	if err := s.Node.Resign(ctx); err != nil {
		return err
	}
	return s.AwaitRelief(ctx, s.Node.ID(), "")
}

// nameWorkers keeps gateways told of the workers' relays.
func (s *Server) nameWorkers(ctx context.Context) {
	for s.pause(ctx, s.UntilBeat(leaseCheck), nil) {
		var relays []string
		for _, w := range s.workers.all() {
			if address := w.said.Description.Relay; address != "" {
				relays = append(relays, address)
			}
		}
		slices.Sort(relays)
		s.Hub.SetWorkers(relays)
	}
}

// tellReadiness lets gateways know whether this server is any use to them.
func (s *Server) tellReadiness(ctx context.Context) {
	if s.AwaitReady(ctx) != nil {
		return
	}
	for ctx.Err() == nil {
		changed := s.Node.Changed()
		inTouch := s.Ready() && s.HasMajority()
		if s.Hub.SetReady(inTouch); inTouch {
			s.config.Revocations.SetRefresh(s.refreshControl)
		} else {
			s.config.Revocations.SetRefresh(nil)
		}
		s.pause(ctx, s.UntilBeat(describeEvery), changed)
	}
}

// markDisk keeps the disk's version at the cluster's level, so that an earlier release refuses it at once, and says why.
func (s *Server) markDisk(ctx context.Context) {
	for marked := firstLevel; s.AwaitControl(ctx, func(state *control.State) bool { return state.Level > marked }) == nil; {
		marked = s.Level()
		if err := s.Node.RaiseVersion(int64(marked)); err != nil && ctx.Err() == nil {
			s.log.Warn("could not mark the data directory with the format level", "error", err)
		}
	}
}

func (s *Server) refreshControl() error {
	ctx, cancel := s.WithTimeout(context.Background(), Patience)
	defer cancel()
	return s.Node.Barrier(ctx, ControlGroup)
}

func (s *Server) describeMachine() Description {
	d := s.config.Describe()
	d.Gateways = s.Hub.Connected()
	d.GatewayBuilds, d.GatewayPosts = s.Hub.Told(d.Gateways)
	return d
}

func (s *Server) controlApplied(state *control.State, command *control.Command) {
	s.Clock.origin.Store(int64(state.ClockOrigin()))
	if command == nil || control.ChangesNodes(command.Change) {
		s.config.Revocations.Set(state.Revocations())
	}
}

func (s *Server) shardApplied(id grid.Shard, _ *shard.State, result *shard.Result) {
	if is[*shard.Reports](result.Command.Change) && s.Clock.Trusted() {
		s.commits.add(Commit{Shard: id, Proposed: result.Command.At, Applied: s.Clock.Now()})
	}
}

func is[T any](value any) bool {
	_, ok := value.(T)
	return ok
}
