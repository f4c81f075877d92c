package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/schema"
)

func newClusterCommand() *cobra.Command {
	return family("cluster", "Inspect, grow, shrink and back up the cluster",
		timed(&cobra.Command{Use: "show", Short: "List the servers, workers and gateways"}, showCluster),
		remote(&cobra.Command{Use: "shards", Short: "List the shards and their owners"}, showShards),
		newSafeToStopCommand(),
		onMember("drain", "Move all ownership off a server or a worker, and keep it off", func(s *session, name string) error {
			return s.done(s.DrainMember(s.ctx, name, true), "%s is drained. A server still votes.", name)
		}),
		onMember("resume", "Let a drained server or worker own shards again", func(s *session, name string) error {
			return s.done(s.DrainMember(s.ctx, name, false), "%s may own shards again.", name)
		}),
		confirming(onMember("remove", "Remove a server, a worker or a gateway, and revoke its certificate", removeMember)),
		newAddMemberCommand(), newMoveShardsCommand(), newForceGateCommand(), newFinishUpgradeCommand(),
		newSetTimeCommand(), newTrustClocksCommand(), newKeysCommand(), newRotateCommand(),
		newTakeBackupCommand(),
		remote(&cobra.Command{Use: "rotate-certificates", Short: "Give every server a fresh certificate"}, func(s *session, _ []string) error {
			return s.done(s.RotateCertificates(s.ctx), "Every server has a fresh certificate.")
		}),
	)
}

// onMember makes a command whose argument names a server.
func onMember(verb, short string, run func(s *session, name string) error) *cobra.Command {
	command := remote(&cobra.Command{Use: verb + " SERVER", Short: short}, func(s *session, args []string) error { return run(s, args[0]) })
	return completing(command, func(s *session) ([]string, error) {
		cluster, err := s.Cluster(s.ctx)
		var names []string
		for _, member := range cluster.Members {
			names = append(names, member.Name)
		}
		for _, worker := range cluster.Workers {
			names = append(names, worker.Name)
		}
		return names, err
	})
}

func showCluster(s *session, _ []string) error {
	cluster, err := s.Cluster(s.ctx)
	// A server whose disk has hung, or that does not keep up, is down, and its cluster need not be.
	outpaced := cluster.Health.State == schema.Down && 2*cluster.Health.ServersUp > cluster.Health.Servers
	if outpaced || slices.ContainsFunc(cluster.Members, func(m schema.Member) bool { return m.DiskHung && m.Name == cluster.Health.Server }) {
		servers := s.config.Servers
		s.Prefer(servers[(slices.Index(servers, s.Server())+1)%len(servers)])
		cluster, err = s.Cluster(s.ctx)
	}
	return s.show(cluster, err, func(p page) {
		writeHealth(p, cluster.Health)
		p.gap()
		p.heading("SERVER", "ADDRESS", "SHARDS", "TRANSFORMERS", "VERSION", "CERTIFICATE ENDS", "STATE")
		for _, m := range cluster.Members {
			state := marks(map[string]bool{
				"down": !m.Up, "learner": !m.Voter, "gated": m.Gated, "disk hung": m.DiskHung, "draining": m.Draining, "leads control": m.Control,
				fmt.Sprintf("clock %+.0f s", m.ClockAheadS): m.ClockAheadS != 0, "unsure of the time": m.ClockDoubted,
				"clock unsynchronised": m.ClockUnsynchronised && cluster.Time.Trust == schema.TrustSynchronised,
			})
			p.row(m.Name, m.Address, m.Shards, m.Transformers, cmp.Or(m.Version, "-"), s.format(m.CertificateExpires, "2 Jan 2006"), cmp.Or(state, "up"))
		}
		writeWorkers(p, cluster.Workers)
		if len(cluster.Sites) > 0 {
			p.gap()
			p.heading("SITE", "SERVERS", "GATEWAYS UP", "IF IT WERE LOST NOW")
		}
		for _, site := range cluster.Sites {
			p.row(site.Name, strings.Join(site.Servers, ", "), len(site.Gateways), map[bool]string{true: "outlived: ", false: "NOT outlived: "}[site.Outlived]+site.Reason)
		}
		p.gap()
		writeTimeStatus(p, cluster.Time)
		p.line("Last backup: %s", s.local(cluster.LastBackup))
		writeUpgrade(p, cluster.Upgrade)
		if len(cluster.GatewayLinks) > 0 {
			p.gap()
			p.heading("GATEWAY", "STATE", "VERSION")
		}
		for _, g := range cluster.GatewayLinks {
			state := marks(map[string]bool{"down": !g.Up, "cannot reach " + strings.Join(g.Missing, ", "): g.Up && len(g.Missing) > 0})
			p.row(g.Name, cmp.Or(state, "up"), cmp.Or(g.Version, "-"))
		}
	})
}

func writeWorkers(p page, workers []schema.Worker) {
	if len(workers) > 0 {
		p.gap()
		p.heading("WORKER", "ADDRESS", "SHARDS", "TRANSFORMERS", "VERSION", "STATE")
	}
	for _, w := range workers {
		state := marks(map[string]bool{"down": !w.Up, "draining": w.Draining, "idle, since " + w.Hindrance: w.Hindrance != "" && !w.Draining})
		p.row(w.Name, cmp.Or(w.Address, "-"), w.Shards, w.Transformers, cmp.Or(w.Version, "-"), cmp.Or(state, "up"))
	}
}

func showShards(s *session, _ []string) error {
	cluster, err := s.Cluster(s.ctx)
	return s.show(cluster.Shards, err, func(p page) {
		p.heading("SHARD", "OWNER", "EPOCH", "TRANSFORMERS", "HOMES", "FEEDERS")
		for _, shard := range cluster.Shards {
			p.row(shard.ID, cmp.Or(shard.Owner, "none"), shard.Epoch, shard.Transformers, shard.Homes, strings.Join(shard.Feeders, ", "))
		}
	})
}

func newSafeToStopCommand() *cobra.Command {
	var site bool
	command := onMember("safe-to-stop", "Ask whether a server can be stopped now; the exit status is 0 only if so", func(s *session, name string) error {
		ask := s.SafeToStop
		if site {
			ask = s.SafeToStopSite
		}
		answer, err := ask(s.ctx, name)
		err = s.show(answer, err, func(p page) {
			if answer.Safe {
				p.line("It is safe to stop %s: %s.", name, answer.Reason)
			}
		})
		if err == nil && !answer.Safe {
			return fmt.Errorf("it is not safe to stop %s: %s", name, answer.Reason)
		}
		return err
	})
	command.Flags().BoolVar(&site, "site", false, "the name is a site's, all of whose nodes would stop")
	return command
}

func removeMember(s *session, name string) error {
	if err := s.confirmThat("%s will leave the cluster for good. Its machine can return only with a new invitation.", name); err != nil {
		return err
	}
	return s.done(s.RemoveMember(s.ctx, name), "%s is removed, and its certificate is refused. Wipe its directory.", name)
}

func newAddMemberCommand() *cobra.Command {
	var member schema.NewMember
	var out string
	command := remote(&cobra.Command{Use: "add NAME", Short: "Make the invitation that 'rebound join' needs on a new node"}, revealing(func(s *session, args []string) error {
		member.Name = args[0]
		invitation, err := s.AddMember(s.ctx, member)
		if err != nil || out == "" {
			return s.show(invitation, err, func(p page) { p.row(invitation.Token) })
		}
		return s.done(durable.WriteFile(out, []byte(invitation.Token+"\n")), "The invitation is in %s. It holds keys, so delete it after 'rebound join'.", out)
	}))
	command.Flags().StringVarP(&out, "out", "o", "", "write it to this `file`, which only you can read, instead of printing it")
	command.Flags().StringVar(&member.Address, "address", "", "`host[:port]` at which it will be reached")
	command.Flags().BoolVar(&member.Gateway, "gateway", false, "it holds device connections only")
	command.Flags().BoolVar(&member.Worker, "worker", false, "it owns shards, and has no vote and no data of its own")
	return required(command, "address")
}

func newMoveShardsCommand() *cobra.Command {
	var move schema.ShardMove
	command := remote(&cobra.Command{Use: "move-shards", Short: "Hand shards to another owner"}, func(s *session, _ []string) error {
		return s.done(s.MoveShards(s.ctx, move), "The shards are moving. 'rebound cluster shards' shows their owners.")
	})
	scopeFlag(command, &move.Scope)
	command.Flags().IntSliceVar(&move.Shards, "shards", nil, "shard `numbers` (default those that hold the scope)")
	command.Flags().StringVar(&move.To, "to", "", "the new `owner` (default any other)")
	return command
}

func newForceGateCommand() *cobra.Command {
	var force schema.ForceGate
	command := remote(&cobra.Command{Use: "force-gate", Short: "Let a gated majority start without the servers that are missing"},
		func(s *session, _ []string) error {
			gate, err := s.ForceGate(s.ctx, force)
			return s.show(gate, err, func(p page) {
				switch {
				case gate.Open && len(gate.Missing) > 0 && !force.AcceptLoss:
					p.line("The gate of %s is open, but other servers are waiting for: %s.", gate.Server, strings.Join(gate.Missing, ", "))
					writeGateAdvice(p)
				case gate.Open:
					p.line("The gate of %s is open.", gate.Server)
				case force.AcceptLoss:
					p.line("%s and the servers that it reaches no longer wait. 'rebound status' shows when they are ready.", gate.Server)
				default:
					p.line("%s is waiting for: %s.", gate.Server, cmp.Or(strings.Join(gate.Missing, ", "), "a majority to elect a leader"))
					writeGateAdvice(p)
				}
			})
		})
	command.Flags().BoolVar(&force.AcceptLoss, "accept-loss", false, "go on without the missing servers")
	return command
}

func writeGateAdvice(p page) {
	p.line("If a disk that is present is an old copy, going on loses what only it and the missing servers held.")
	p.line("Devices follow their plans meanwhile. Bring the servers back if you can. If not, repeat this with --accept-loss.")
}
