package host

import (
	"errors"
	"fmt"
	"math"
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

// generationAfter returns the generation for a group that had one. If the clock is behind that, the
// backup's age keeps two restores of it apart. A shard can be ahead of the control group, since devices can raise its own.
func (r Restore) generationAfter(last uint32) uint32 {
	seconds := func(since time.Time) uint32 { return uint32(min(max(0, r.At.Sub(since)/time.Second), math.MaxInt32)) }
	if counted := seconds(generationZero); counted > last {
		return counted
	}
	if r.Taken.IsZero() {
		return last + 1
	}
	return last + 1 + min(seconds(r.Taken), 1<<24)
}

// Rebase returns a replica.Config.Rebase, which sees the control group first.
func (r Restore) Rebase(base clock.Clock) func(replica.GroupID, replica.Pieces, func([]byte) error) error {
	var restored shard.Restore
	var now protocol.Instant
	return func(group replica.GroupID, pieces replica.Pieces, put func([]byte) error) error {
		if group != ControlGroup {
			state := new(shard.State)
			if err := replica.Join(pieces, state); err != nil {
				return fmt.Errorf("reading shard %d of the backup: %w", group, err)
			}
			restored.Generation = r.generationAfter(state.Generation)
			return errors.Join(state.Apply(&shard.Command{At: now, Change: &restored}, 0, 0).Err, replica.Split(state, put))
		}
		state := new(control.State)
		if err := replica.Join(pieces, state); err != nil {
			return fmt.Errorf("reading the control state of the backup: %w", err)
		}
		generation := r.generationAfter(state.Generation())
		taken := BackupTime(state, base, r.Taken)
		now, restored.SuspendFrom = startedAt(base, state.ClockOrigin()).At(r.At), taken.Minute()+1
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
