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
	// At is the real time of the restore.
	At time.Time
	// AdminHash is that of a new token for the first admin, whose old one may be lost.
	AdminHash []byte
	Founders  []string
}

// rebase returns a replica.Config.Rebase, which sees the control group first.
func (r Restore) rebase(base clock.Clock) func(replica.GroupID, replica.Pieces, func([]byte) error) error {
	var generation uint32
	var now protocol.Instant
	return func(group replica.GroupID, pieces replica.Pieces, put func([]byte) error) error {
		if group != ControlGroup {
			state := new(shard.State)
			if err := replica.Join(pieces, state); err != nil {
				return fmt.Errorf("reading shard %d of the backup: %w", group, err)
			}
			result := state.Apply(&shard.Command{At: now, Change: &shard.Restore{Generation: generation}}, 0, 0)
			return errors.Join(result.Err, replica.Split(state, put))
		}
		state := new(control.State)
		if err := replica.Join(pieces, state); err != nil {
			return fmt.Errorf("reading the control state of the backup: %w", err)
		}
		generation = max(state.Generation()+1, uint32(max(0, r.At.Sub(generationZero)/time.Second)))
		now = startedAt(base, state.ClockOrigin()).At(r.At)
		state.Restore(generation, now)
		state.Refound(r.Founders)
		admin := &control.PutOperator{Operator: schema.Operator{Name: control.FirstAdmin, Role: schema.RoleAdmin}, TokenHash: r.AdminHash}
		_, err := state.Apply(&control.Command{At: now, By: "restore", Change: admin})
		return errors.Join(err, replica.Split(state, put))
	}
}
