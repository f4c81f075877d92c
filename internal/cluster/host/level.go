package host

import (
	"context"
	"errors"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// A group's level is the highest in its log. Founding and an administrator raise the control
// group's, and its updates carry that to the shards. Every other entry is written at the level that its group has.
// For a level too old to run at, see oldlevels.go.

// firstLevel is that of a group with no entries, since its log may have been begun by an earlier release.
const firstLevel = wire.Format4

// Level returns the cluster's format level, as far as this server has applied the control group's log. It takes no lock.
func (h *Host) Level() wire.Level { return h.levelOf(ControlGroup) }

func (h *Host) levelOf(group replica.GroupID) wire.Level {
	return max(firstLevel, wire.Level(h.levels[group].Load()))
}

func (h *Host) noteLevel(group replica.GroupID, level wire.Level) {
	h.levels[group].Store(uint32(level))
}

// setLevel gives a command the level at which it is to enter a group's log.
func (h *Host) setLevel(group replica.GroupID, command wire.Message) {
	switch c := command.(type) {
	case *control.Command:
		c.Level = max(c.Level, h.levelOf(group))
	case *shard.Command:
		if c.Level != 0 {
			return // it is being offered again, and may be being encoded
		}
		c.Level = max(h.levelOf(group), wire.OldestRunning)
		if update, ok := c.Change.(*shard.Update); ok {
			c.Level = max(c.Level, update.Level)
		}
	}
}

// encodeEntry encodes a command, or says why its level does not allow it.
func encodeEntry(command wire.Message) ([]byte, error) {
	data, err := wire.Encode(command)
	if early, ok := errors.AsType[*wire.LevelError](err); ok {
		early.What = "this request (" + early.What + ")"
		return nil, control.LevelRefusal(early)
	}
	if c, ok := command.(*shard.Command); ok && err == nil {
		data = c.Pack(data)
	}
	return data, err
}

// checkLevel readies a command for a leader that may be of an earlier release, and would skip what it does not know.
func (h *Host) checkLevel(ctx context.Context, command *control.Command) error {
	if h.setLevel(ControlGroup, command); command.Level == wire.CurrentFormat {
		return nil
	}
	if _, err := encodeEntry(command); err == nil {
		return nil
	}
	// The level may have risen just now.
	if err := h.Sync(ctx, ControlGroup); err != nil {
		return err
	}
	h.setLevel(ControlGroup, command)
	_, err := encodeEntry(command)
	return err
}
