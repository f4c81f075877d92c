package host

import (
	"errors"
	"fmt"
	"math"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// generationAt counts seconds. A count kept in the state would not do: going back to one state twice would use a generation twice.
func generationAt(t time.Time) uint32 { return secondsBetween(core.HistoryBegins, t) }

func secondsBetween(from, to time.Time) uint32 {
	return uint32(min(max(0, to.Sub(from)/time.Second), math.MaxInt32))
}

// Restore says how a backup becomes a new cluster. Every founder must be given the same.
type Restore struct {
	// At is the real time of the restore, and Taken that of the backup, or zero if it does not say.
	// The servers may start long after At, and its clock may be wrong, so no cut or wait is counted from it for good.
	At, Taken time.Time
	// Latest is the latest time in any shard of the backup, by the cluster's clock.
	Latest protocol.Instant
	// Salvaged means that the backup was made from one disk, so its groups are not of one moment.
	Salvaged bool
	// AdminHash is that of a new token for the first admin, whose old one may be lost.
	AdminHash []byte
	Founders  []string
}

// BackupTime returns the cluster's time when a backup was taken. If it does not say, that is the latest in any of its groups.
func (r Restore) BackupTime(state *control.State, base clock.Clock) protocol.Instant {
	if r.Taken.IsZero() {
		return max(state.LastKnown(), r.Latest)
	}
	return startedAt(base, state.ClockOrigin()).At(r.Taken)
}

// generationAfter returns the one that follows the backup's. If the clock is behind that, the backup's age keeps two restores of it apart.
func (r Restore) generationAfter(last uint32) uint32 {
	if counted := generationAt(r.At); counted > last {
		return counted
	}
	if r.Taken.IsZero() {
		return last + 1
	}
	return last + 1 + min(secondsBetween(r.Taken, r.At), 1<<24)
}

// Rebase returns a replica.Config.Rebase, which sees the control group first.
func (r Restore) Rebase(base clock.Clock) func(replica.GroupID, replica.Pieces, func([]byte) error) error {
	var restored *control.State
	var now protocol.Instant
	return func(group replica.GroupID, pieces replica.Pieces, put func([]byte) error) error {
		if group != ControlGroup {
			state := new(shard.State)
			if err := replica.Join(pieces, state); err != nil {
				return fmt.Errorf("reading shard %d of the backup: %w", group, err)
			}
			overrule := restored.Overrule(grid.Shard(group), state, r.Salvaged)
			if int(group) == len(restored.Directory.Shards()) {
				restored = nil // the server keeps this function, and should not keep a second control state
			}
			// A shard can be ahead of the control group, since devices can raise its generation.
			state.Generation = max(state.Generation, r.generationAfter(state.Generation)-1)
			return errors.Join(state.Apply(&shard.Command{Level: wire.CurrentFormat, At: now, Change: overrule}, 0, 0).Err, replica.Split(state, put))
		}
		restored = new(control.State)
		if err := replica.Join(pieces, restored); err != nil {
			return fmt.Errorf("reading the control state of the backup: %w", err)
		}
		taken := r.BackupTime(restored, base)
		now = startedAt(base, restored.ClockOrigin()).At(r.At)
		// An older backup is raised first, so that it is restored by today's rules. Earlier ones pay for cuts that may never have been made.
		old := !restored.Level.Has(wire.CurrentFormat)
		restored.Level = wire.CurrentFormat
		restored.Refound(r.Founders)
		restored.Restore(r.generationAfter(restored.Generation()), now)
		if restored.Suspend(taken, now); r.Salvaged {
			restored.Resend(taken)
		}
		admin := &control.PutOperator{Operator: schema.Operator{Name: control.FirstAdmin, Role: schema.RoleAdmin}, TokenHash: r.AdminHash}
		_, err := restored.Apply(&control.Command{At: now, By: "restore", Change: admin})
		if old && err == nil {
			_, err = restored.Apply(raiseCommand(now))
		}
		return errors.Join(err, replica.Split(restored, put))
	}
}
