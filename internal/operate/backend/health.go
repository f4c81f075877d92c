package backend

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	certificateWarning = 30 * 24 * time.Hour
)

// Health implements api.Cluster.
func (b *Backend) Health() schema.Health {
	status := b.Host.Node.Status()
	health := schema.Health{State: schema.Healthy, Server: b.Config.Name, Servers: len(status.Members)}
	problem := func(state schema.HealthState, format string, args ...any) {
		if health.State != schema.Down {
			health.State = state
		}
		health.Problems = append(health.Problems, fmt.Sprintf(format, args...))
	}
	voters, ready := host.CountVoters(status, "")
	switch {
	case status.Self == 0:
		problem(schema.Down, "this server is waiting for the others, to found or join a cluster")
	case b.Host.Node.Astray():
		problem(schema.Down, "this server's state differs from the others', and it is reloading theirs")
	case !status.Ready && len(status.Waiting) > 0:
		problem(schema.Down, "this server is behind its start-up gate, and waits for a leader or for %s", strings.Join(status.Waiting, ", "))
	case b.Host.Hung():
		problem(schema.Down, "this server can store nothing")
	case b.Host.WhyAside() != "":
		problem(schema.Down, "%s", b.Host.WhyAside())
	case !status.Ready || !b.Host.Ready():
		problem(schema.Down, "this server is catching up")
	case ready < replica.Majority(voters):
		problem(schema.Down, "only %d of %d servers are up and within reach, which is no majority", ready, voters)
		if len(status.Waiting) > 0 {
			problem(schema.Down, "others are behind their start-up gates, and wait for %s", strings.Join(status.Waiting, ", "))
		}
	case outpaced(status):
		problem(schema.Down, "this server is not keeping up with the others")
	}
	for _, m := range status.Members {
		switch {
		case !m.Heard:
			problem(schema.Degraded, "%s is out of reach", m.Name)
		case !m.Reachable:
			problem(schema.Degraded, "%s is running, but does not hear this server", m.Name)
		case trouble(m) != "":
			problem(schema.Degraded, "%s", trouble(m))
		case !m.Ready:
			problem(schema.Degraded, "%s has not caught up", m.Name)
		default:
			health.ServersUp++
			if m.Stage != replica.Voting {
				problem(schema.Degraded, "%s is %v", m.Name, m.Stage)
			}
		}
	}
	for _, link := range linksDown(status) {
		problem(schema.Degraded, "the link from %s to %s is down, so messages go through another server", link.from, link.to)
	}
	if n := Leaderless(status); n > 0 && health.State != schema.Down {
		problem(schema.Degraded, "there is no leader in %s", schema.Count(n, "group"))
	}
	for _, m := range status.Members {
		if fault := b.clockOf(m).fault(m.Name); fault != "" {
			problem(schema.Degraded, "%s", fault)
		}
	}
	return health
}

// trouble says why a member that is running cannot be relied on, if its disk or its pace is the cause.
func trouble(m replica.MemberStatus) string {
	switch {
	case m.Hung:
		return fmt.Sprintf("the disk of %s has stopped answering", m.Name)
	case m.SlowDisk:
		return fmt.Sprintf("the disk of %s takes seconds to answer", m.Name)
	case m.Stalling:
		return m.Name + " keeps standing still, as on a host that swaps or is short of CPU"
	case m.Ready && m.Behind:
		return m.Name + " is behind with the log"
	}
	return ""
}

// outpaced reports whether this server is not sound while another is. If none is, callers have none better to turn to.
// One that waits for its disk goes on until that counts as hung.
func outpaced(status replica.Status) bool {
	self := func(m replica.MemberStatus) bool { return m.ID == status.Self && !m.Sound() && !m.SlowDisk }
	return slices.ContainsFunc(status.Members, self) && slices.ContainsFunc(status.Members, replica.MemberStatus.Sound)
}

type link struct{ from, to string }

func linksDown(status replica.Status) (down []link) {
	for _, to := range status.Members {
		for _, from := range status.Members {
			if slices.Contains(status.Detours[to.ID], from.ID) {
				down = append(down, link{from.Name, to.Name})
			}
		}
	}
	return down
}

// Leaderless counts the groups for which a server knows no leader.
func Leaderless(status replica.Status) (n int) {
	for _, g := range status.Groups {
		if g.Leader == 0 {
			n++
		}
	}
	return n
}

// member returns the newest member with a name. An older one is on its way out.
func member(status replica.Status, name string) (replica.MemberStatus, error) {
	for _, m := range slices.Backward(status.Members) {
		if m.Name == name {
			return m, nil
		}
	}
	return replica.MemberStatus{}, schema.Errorf(schema.NotFound, "no server is named %q", name)
}

// Cluster implements api.Cluster. It is this server's view, so that a cluster with no majority can be inspected.
func (b *Backend) Cluster(context.Context) (schema.Cluster, error) {
	status, cluster := b.Host.Node.Status(), schema.Cluster{Health: b.Health(), Members: []schema.Member{}}
	b.Host.PeekControl(func(s *control.State) {
		cluster.Generation = s.Generation()
		cluster.Gateways = s.Gateways()
		if taken := s.LastBackup(); taken != 0 {
			cluster.LastBackup = taken.Time()
		}
		cluster.Shards = s.Directory.Placement()
	})
	cluster.GatewayLinks, cluster.Upgrade = b.GatewayLinks(), b.upgrade(status.Members)
	cluster.Sites = b.layout(status).sites()
	cluster.Time = b.Host.TimeStatus()
	for _, m := range status.Members {
		said := b.Host.Description(m.ID)
		row := schema.Member{
			Name: m.Name, Address: m.Address, Site: said.Site, Version: said.Version,
			Up: m.Reachable, Voter: m.Stage == replica.Voting, Gated: m.Reachable && !m.Ready && !m.Hung, DiskHung: m.Hung, Draining: m.Draining,
			Control: status.Groups[host.ControlGroup].Leader == m.ID,
		}
		clock := b.clockOf(m)
		row.ClockAheadS, row.ClockDoubted = clock.ahead.Duration().Round(time.Second).Seconds(), clock.doubted
		row.ClockUnsynchronised = clock.unsynchronised
		if said.API != "" {
			row.URL, row.Format = "https://"+said.API, formatOf(said.Format)
		}
		if said.CertificateExpires != 0 {
			row.CertificateExpires = said.CertificateExpires.Time()
		}
		for i := range cluster.Shards {
			shard := &cluster.Shards[i]
			var holder replica.ServerID
			if holder, shard.Epoch = b.holderOf(status, grid.Shard(shard.ID)); holder == m.ID {
				shard.Owner = m.Name
				row.Shards++
				row.Transformers += shard.Transformers
			}
		}
		cluster.Members = append(cluster.Members, row)
	}
	cluster.Workers = b.workerRows(cluster.Shards)
	return cluster, nil
}

// holderOf returns the server that owns a shard, or zero if none is known to, and the shard's epoch.
func (b *Backend) holderOf(status replica.Status, id grid.Shard) (_ replica.ServerID, epoch uint64) {
	holder, epoch := b.Host.Shard(id).Lease()
	group := status.Groups[id]
	switch {
	case epoch == 0 && !b.Host.Ready(): // it may have yet to apply the lease
		return 0, group.Term
	case epoch == 0:
		return group.Leader, group.Term
	case group.Leader == 0 || !slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == holder.Server && m.Reachable }):
		return 0, epoch
	}
	return holder.Server, epoch
}

func (b *Backend) serverAlarms() (alarms []schema.Alarm) {
	b.Host.PeekControl(func(s *control.State) {
		now := b.Host.Clock.Now()
		alarms = slices.Concat(s.RetentionAlarms(), s.RestoreAlarms(now.Minute()), s.SettingAlarms())
		if inEarnest := b.Server != nil && !b.Config.Cluster.Clock.Simulated(); inEarnest || s.LastBackup() != 0 {
			alarms = append(alarms, s.BackupAlarms(now)...)
		}
	})
	alarms = slices.Concat(alarms, b.gatewayCertificateAlarms(), b.upgradeAlarms(), b.replicaAlarms(), b.meterClockAlarms())
	for _, link := range linksDown(b.Host.Node.Status()) {
		alarms = append(alarms, schema.Alarm{
			ID: "link_down:" + link.from + ":" + link.to, Code: "link_down", Severity: schema.Warning,
			Message: fmt.Sprintf("The link from server %s to %s is down. Their messages go through another server; mend it before stopping any.", link.from, link.to),
		})
	}
	for _, m := range b.Host.Node.Status().Members {
		raise := func(code, format string, args ...any) {
			alarms = append(alarms, schema.Alarm{ID: code + ":" + m.Name, Code: code, Severity: schema.Warning, Message: fmt.Sprintf(format, args...)})
		}
		said := b.Host.Description(m.ID)
		if m.Hung {
			raise("disk_hung", "The disk of server %s has stopped answering, so it is no help to a majority. Stop no other server.", m.Name)
			continue
		}
		if !m.Ready {
			raise("server_down", "Server %s is out of reach, or has not caught up.", m.Name)
			continue
		}
		if m.Stalling {
			raise("server_down", "Server %s keeps standing still, so it is little help to a majority. Stop no other server.", m.Name)
		}
		if len(said.Failed) > 0 {
			raise("owner_failed", "On server %s the owners of shards %v have met a fault in the program, and were started afresh. See its log.", m.Name, said.Failed)
			alarms[len(alarms)-1].Severity = schema.Critical
		}
		if fault := b.clockOf(m).fault(m.Name); fault != "" {
			raise("clock_wrong", "Check the time source: %s.", fault)
		}
		if said.DiskFree != 0 && said.DiskFree < b.DiskWarning() {
			raise("disk_low", "Server %s has %d MiB of disk left, and stops when that is nearly gone.", m.Name, said.DiskFree>>20)
		}
		if expires := said.CertificateExpires.Time(); said.CertificateExpires != 0 && expires.Sub(b.Host.MachineTime()) < certificateWarning {
			raise("certificate_expiring", "The certificate of server %s runs out on %s.", m.Name, expires.Format(time.DateOnly))
		}
	}
	return alarms
}
