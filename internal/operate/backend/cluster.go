package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// administer records an admin's request, which also shows that there is a majority, and then carries it out.
func (b *Backend) administer(ctx context.Context, by, what string, do func() error, subjects ...string) error {
	refusing, refusal := api.AsStep(ctx, "refuse to "+what, nil), control.Command{By: by, Change: &control.Note{Detail: what}}
	stands, err := b.noteAct(ctx, by, "asked to "+what, subjects)
	if err == nil {
		_, _, err = b.answered(refusing, refusal)
	}
	if err != nil || !stands {
		return err
	}
	b.Log.Info("carrying out an admin's request", "by", by, "request", what)
	return b.refuse(refusing, refusal, answerOfAdministration(ctx, what, do()))
}

// answerOfAdministration gives a code to an error of the replicas.
func answerOfAdministration(ctx context.Context, what string, err error) error {
	switch {
	case err == nil || schema.CodeOf(err) != "" || ctx.Err() != nil:
		return err
	case errors.Is(err, replica.ErrNoSuchServer):
		return schema.Errorf(schema.NotFound, "%v", err)
	case errors.Is(err, replica.ErrUnavailable), errors.Is(err, replica.ErrUnreachable), errors.Is(err, replica.ErrClosed), errors.Is(err, context.DeadlineExceeded):
		return schema.Errorf(schema.Unavailable, "could not %s: %v", what, err)
	}
	return schema.Errorf(schema.Conflict, "could not %s: %v", what, err)
}

// DrainMember implements api.Cluster.
func (b *Backend) DrainMember(ctx context.Context, by, name string, drain bool) error {
	if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
		return err
	}
	if b.isWorker(name) {
		return b.drainWorker(ctx, by, name, drain)
	}
	return b.administer(ctx, by, drainVerb(drain)+" server "+name, func() error {
		if err := b.Server.Node.Drain(ctx, name, drain); err != nil || !drain {
			return err
		}
		m, err := member(b.Host.Node.Status(), name)
		if err != nil {
			return err
		}
		return b.Host.AwaitRelief(ctx, m.ID, "")
	}, control.DrainSubject(name))
}

// MoveShards implements api.Cluster.
func (b *Backend) MoveShards(ctx context.Context, by string, move schema.ShardMove) error {
	reach, err := b.reach(ctx, move.Scope)
	if err != nil {
		return err
	}
	if len(move.Shards) > 0 {
		reach.Shards = nil
	}
	for _, id := range move.Shards {
		if id < 1 || id > b.Config.Cluster.Shards {
			return schema.Errorf(schema.Invalid, "there is no shard %d; they run from 1 to %d", id, b.Config.Cluster.Shards)
		}
		reach.Shards = append(reach.Shards, grid.Shard(id))
	}
	if len(reach.Shards) == 0 {
		return schema.Errorf(schema.Invalid, "no shard holds any transformer yet; name the shards to move")
	}
	status := b.Host.Node.Status()
	var subjects []string
	for _, id := range reach.Shards {
		subjects = append(subjects, control.ShardSubject(id))
	}
	return b.administer(ctx, by, fmt.Sprintf("move shards %v to %s", reach.Shards, cmp.Or(move.To, "other servers")), func() error {
		return cmp.Or(b.each(reach.Shards, func(_ int, id grid.Shard) error {
			if holder, _ := b.Host.Shard(id).Lease(); move.To == "" && holder.Worker != "" {
				return b.Host.MoveLease(ctx, id, b.nextWorker(holder.Worker))
			}
			if b.isWorker(move.To) {
				return b.Host.MoveLease(ctx, id, move.To)
			}
			to, err := destination(status, id, move.To)
			if err != nil {
				return err
			}
			if err := b.Server.Node.Transfer(ctx, replica.GroupID(id), to); err != nil {
				return err
			}
			return b.Host.MoveLease(ctx, id, "")
		})...)
	}, subjects...)
}

// destination returns the server named, or else the next fit one after the shard's owner, which keeps the load even.
func destination(status replica.Status, id grid.Shard, name string) (replica.ServerID, error) {
	if name != "" {
		m, err := member(status, name)
		return m.ID, err
	}
	at := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == status.Groups[id].Leader })
	for _, m := range slices.Concat(status.Members[at+1:], status.Members[:max(at, 0)]) {
		if m.Fit && m.Stage == replica.Voting {
			return m.ID, nil
		}
	}
	return 0, schema.Errorf(schema.Conflict, "no other server is fit to own shard %d", id)
}

// Backup implements api.Cluster.
func (b *Backend) Backup(ctx context.Context, by string, tentative bool, to io.Writer) error {
	return b.administer(ctx, by, "take a backup", func() error {
		taken := b.Host.Clock.Now()
		if err := b.sendBackup(ctx, to); err != nil || tentative {
			return err
		}
		// A backup is never more wanted than when the cluster fails straight after it.
		if err := b.change(ctx, "", &control.BackedUp{Taken: taken}); err != nil {
			b.Log.Warn("a backup was sent, and its time could not be recorded", "error", err)
		}
		return nil
	})
}

// BackupSaved implements api.Cluster.
func (b *Backend) BackupSaved(ctx context.Context, by string, saved schema.BackupSaved) error {
	age := b.Config.Cluster.Clock.Scaled(time.Duration(saved.AgeS * float64(time.Second)))
	return b.change(api.AsStep(ctx, "saved", saved), by, &control.BackedUp{Taken: b.Host.Clock.Now().Add(-age)})
}

// RotateCertificates implements api.Cluster. Each server makes its own key, so none crosses the network.
func (b *Backend) RotateCertificates(ctx context.Context, by string) error {
	return b.administer(ctx, by, "rotate the servers' certificates", func() error {
		defer b.Host.DescribeAll(ctx)
		var failed []string
		for _, m := range b.Host.Node.Status().Members {
			if !m.Reachable || b.Host.RenewCertificate(ctx, m.ID) != nil {
				failed = append(failed, m.Name)
			}
		}
		if len(failed) > 0 {
			return fmt.Errorf("%v kept their certificates; repeat this when they are up", failed)
		}
		return nil
	})
}

// ForceGate implements api.Cluster.
func (b *Backend) ForceGate(ctx context.Context, by string, acceptLoss bool) (schema.Gate, error) {
	status := b.Host.Node.Status()
	gate := schema.Gate{Server: b.Config.Name, Open: status.Ready, Missing: status.Waiting}
	// An earlier attempt may have opened this gate and missed others. Once there is a majority, the rest need no force.
	if gate.Open && b.Host.HasMajority() {
		return schema.Gate{Server: gate.Server, Open: true}, nil
	}
	if !acceptLoss {
		return gate, nil
	}
	var err error
	if hash := b.authority(ctx); hash != nil {
		if err = b.Host.CanvassToken(ctx, hash); err != nil {
			return gate, err
		}
	}
	if gate.Missing, err = b.Server.Node.ForceGate(ctx); err != nil {
		return gate, schema.Errorf(schema.Conflict, "could not force the gate: %v", err)
	}
	b.Log.Warn("an admin forced the start-up gate", "by", by, "without", gate.Missing)
	// The record needs a majority, which may come long after the caller has gone.
	noted, note := make(chan struct{}), control.Command{By: by, RequestID: "forced-" + rand.Text(), Change: &control.Note{Detail: fmt.Sprintf("forced the start-up gate, without %v", gate.Missing)}}
	b.Host.Go(func() {
		defer close(noted)
		for b.Server.Node.Err() == nil {
			if _, err := b.Host.Submit(context.Background(), note); schema.CodeOf(err) != schema.Unavailable {
				return
			}
			b.Host.Wait(context.Background(), noteRetry, nil)
		}
	})
	b.Host.Wait(ctx, DeliveryGrace, noted)
	gate.Open = b.Host.Ready()
	return gate, nil
}

const noteRetry = 100 * time.Millisecond

var errNotSimulation = schema.Errorf(schema.Forbidden, "this cluster was not founded for simulation")

// StartClock implements api.Cluster.
func (b *Backend) StartClock(ctx context.Context, by string, start schema.ClockStart) error {
	if b.Faults == nil {
		return errNotSimulation
	}
	return b.change(ctx, by, &control.StartClock{Origin: protocol.InstantOf(start.Origin)})
}

// InjectFault implements api.Cluster.
func (b *Backend) InjectFault(_ context.Context, by string, fault schema.Fault) error {
	if b.Faults == nil {
		return errNotSimulation
	}
	if fault.Block != nil {
		var addresses []string
		for _, name := range *fault.Block {
			m, err := member(b.Host.Node.Status(), name)
			if err != nil {
				return err
			}
			addresses = append(addresses, m.Address)
		}
		b.Faults.Network.Block(addresses...)
	}
	if id := fault.SpoilShard; id > b.Config.Cluster.Shards {
		return schema.Errorf(schema.Invalid, "there is no shard %d; they run from 1 to %d", id, b.Config.Cluster.Shards)
	} else if id > 0 {
		b.Host.Spoil(grid.Shard(id))
	}
	if fault.FsyncMs != nil {
		b.Faults.Disk.SetSyncDelay(time.Duration(*fault.FsyncMs * float64(time.Millisecond)))
	}
	if fault.DiskFull {
		b.Faults.Disk.SetFull(true)
	}
	if fault.ClockSynchronised != nil {
		b.Server.Clock.Claims.Store(*fault.ClockSynchronised)
	}
	b.Server.Clock.Step(protocol.Millis(fault.ClockStepS * float64(protocol.Second)))
	b.Log.Warn("injected a fault", "by", by, "block", fault.Block, "clock_step_s", fault.ClockStepS, "slow_disk", fault.FsyncMs != nil && *fault.FsyncMs > 0)
	return nil
}
