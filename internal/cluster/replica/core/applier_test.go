package core

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// echo is a machine whose results are its entries.
type echo struct{ StateMachine }

func (echo) Weight() int { return 0 }

type word string

func (echo) Apply(e Entry, _ Rows) any         { return word(e.Data) }
func (echo) Snapshot(func([]byte) error) error { return nil }
func (w word) Costly() bool                    { return w == "costly" }

func TestACheckpointFollowsACostlyEntryHoweverSmall(t *testing.T) {
	db, err := store.OpenPebble(vfs.NewMem(), "data", slog.New(slog.DiscardHandler), func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	applier := newApplier(0, echo{}, store.New(db), &store.Checkpoint{}, 1<<20)
	for _, data := range []string{"cheap", "costly", "cheap"} {
		outcome, err := applier.Run(Task{entries: []*pb.Entry{{Data: []byte(data)}}})
		if saved := outcome.checkpoint != nil; err != nil || saved != (data == "costly") {
			t.Errorf("after a %s entry: checkpoint %t, error %v", data, saved, err)
		}
	}
}
