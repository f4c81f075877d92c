package replica_test

import (
	"log/slog"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/store"
)

func TestEarlierCheckpointsLeaveNoStateBehind(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.write(1)
	away := c.servers[2]
	c.stop(away)
	c.write(200) // some tens of checkpoints, and a snapshot for the one that is away
	c.start(away)
	c.verify()
	c.verify() // an applier deletes states behind the entries that it had yet to apply
	c.stop(c.running()...)
	for _, s := range c.servers {
		db, err := store.OpenPebble(s.fs, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		check(t, err)
		view, states := db.View(), map[string]bool{}
		const group, generation = "s\x00\x00\x00\x00", 8
		check(t, view.Scan([]byte(group), []byte(group+"\xff"), func(key, _ []byte) bool {
			states[string(key[:len(group)+generation])] = true
			return true
		}))
		view.Close()
		// Two may be waiting for an audit, and it may have stopped between saving one and deleting another.
		if check(t, db.Close()); len(states) < 1 || len(states) > 4 {
			t.Errorf("%s keeps %d states", s.name, len(states))
		}
	}
}
