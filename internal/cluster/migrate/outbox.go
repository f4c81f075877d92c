package migrate

import (
	"errors"

	old "northmere.example/rebound/internal/cluster/migrate/old/control"
	"northmere.example/rebound/internal/state/control"
)

// desiredOf turns what the shards had yet to take into what is owed to them. Each group is
// converted alone, so a shard may already have applied the change at the head of its queue.
func desiredOf(s *old.State) any {
	for _, queue := range s.Outboxes.Queues {
		if len(queue) > 0 {
			return errors.New("changes that a shard has yet to take cannot be converted yet")
		}
	}
	return fields{"lanes": make([]fields, s.Directory.Shards*int(control.Lanes))}
}
