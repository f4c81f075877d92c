package core

import "northmere.example/rebound/internal/cluster/replica/store"

// Replay applies all of a stored log, with no other server's word, and returns the group's image, which must be closed.
// The commit index is stored lazily, so the tail may hold acknowledged changes, and also some that never were.
// It writes rows, and the disk is then of no more use to a server.
func Replay(disk *store.Store, group GroupID, saved *store.Saved, machine StateMachine) (*store.Image, error) {
	a := newApplier(group, machine, disk, &saved.Checkpoint, 0)
	if err := a.restore(&saved.Checkpoint); err != nil {
		return nil, err
	}
	if _, err := a.apply(&Task{entries: saved.Entries[saved.Checkpoint.Index-saved.Base.Index:]}); err != nil {
		return nil, err
	}
	if err := a.beginTerm(); err != nil { // as the next leader would
		return nil, err
	}
	return a.Capture()
}
