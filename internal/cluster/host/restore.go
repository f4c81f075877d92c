package host

import (
	"errors"
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// generationZero is the time from which generations are counted, in seconds. A count
// kept in the backup would not do: restoring one backup twice would use a generation twice.
var generationZero = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Restore says how a backup becomes a new cluster. Every founder must be given the same.
type Restore struct {
	// At is the real time of the restore, and Taken that of the backup, or zero if it does not say.
	At, Taken time.Time
	// Salvaged means that the backup was made from one disk, so its groups are not of one moment.
	Salvaged bool
	// AdminHash is that of a new token for the first admin, whose old one may be lost.
	AdminHash []byte
	Founders  []string
}

// BackupTime returns the cluster's time when a backup was taken, from its control state and the real time, if that is known.
func BackupTime(state *control.State, base clock.Clock, taken time.Time) protocol.Instant {
	if taken.IsZero() {
		return state.LastKnown()
	}
	return startedAt(base, state.ClockOrigin()).At(taken)
}

// Rebase returns a replica.Config.Rebase, which sees the control group first.
func (r Restore) Rebase(base clock.Clock) func(replica.GroupID, replica.Pieces, func([]byte) error) error {
	var restored shard.Command
	return func(group replica.GroupID, pieces replica.Pieces, put func([]byte) error) error {
		if group != ControlGroup {
			state := new(shard.State)
			if err := replica.Join(pieces, state); err != nil {
				return fmt.Errorf("reading shard %d of the backup: %w", group, err)
			}
			return errors.Join(state.Apply(&restored, 0, 0).Err, replica.Split(state, put))
		}
		state := new(control.State)
		if err := replica.Join(pieces, state); err != nil {
			return fmt.Errorf("reading the control state of the backup: %w", err)
		}
		generation := max(state.Generation()+1, uint32(max(0, r.At.Sub(generationZero)/time.Second)))
		now, taken := startedAt(base, state.ClockOrigin()).At(r.At), BackupTime(state, base, r.Taken)
		restored = shard.Command{At: now, Change: &shard.Restore{Generation: generation, SuspendFrom: taken.Minute() + 1}}
		state.Restore(generation, now)
		if state.Suspend(taken, now); r.Salvaged {
			state.Resend(now)
		}
		state.Refound(r.Founders)
		admin := &control.PutOperator{Operator: schema.Operator{Name: control.FirstAdmin, Role: schema.RoleAdmin}, TokenHash: r.AdminHash}
		_, err := state.Apply(&control.Command{At: now, By: "restore", Change: admin})
		return errors.Join(err, replica.Split(state, put))
	}
}
