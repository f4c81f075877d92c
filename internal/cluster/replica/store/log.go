package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/base/wire"
)

// Position names a log entry.
type Position struct {
	Term  uint64 `wire:"1"`
	Index uint64 `wire:"2"`
}

// Compare orders the ends of two logs as a Raft election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// PositionOf returns an entry's position.
func PositionOf(e *pb.Entry) Position { return Position{Term: e.GetTerm(), Index: e.GetIndex()} }

// Configuration is the servers of one group.
type Configuration struct {
	// Index is that of the entry that made this configuration.
	Index    uint64   `wire:"1"`
	Voters   []uint64 `wire:"2"`
	Learners []uint64 `wire:"3"`
}

// Checkpoint is a group's state after one entry.
type Checkpoint struct {
	Position      `wire:"1"`
	Configuration Configuration `wire:"2"`
	State         State         `wire:"3"`
	// Generation says which rows on this disk belong to the state.
	Generation uint64 `wire:"4"`
}

// HardState is what Raft must remember besides its log.
type HardState struct {
	Term   uint64 `wire:"1"`
	Vote   uint64 `wire:"2"`
	Commit uint64 `wire:"3"`
}

// Entry is the layout of a log entry, for the disk and for the network.
type Entry struct {
	Term  uint64 `wire:"1"`
	Index uint64 `wire:"2"`
	Type  int32  `wire:"3"`
	Data  []byte `wire:"4"`
}

// EntryOf returns the layout of e, which shares its data.
func EntryOf(e *pb.Entry) Entry {
	return Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.GetData()}
}

// Raft is the reverse of EntryOf.
func (e Entry) Raft() *pb.Entry {
	return &pb.Entry{Term: &e.Term, Index: &e.Index, Type: new(pb.EntryType(e.Type)), Data: e.Data}
}

// Change is one step in a group's stored history. Its parts take effect in the order given.
type Change struct {
	Group      GroupID
	Checkpoint *Checkpoint
	// Seed, if set, is the one piece of that checkpoint's state, for a group founded with a small one.
	Seed []byte
	// Base, if set, drops the log up to and including that entry.
	Base *Position
	// CutFrom, if not zero, drops the log from that index on.
	CutFrom uint64
	Entries []*pb.Entry
	Hard    *HardState
}

// Install returns the change that replaces a group's state and whole log with a checkpoint.
func Install(group GroupID, k *Checkpoint) Change {
	return Change{Group: group, Checkpoint: k, Base: &k.Position, CutFrom: k.Index + 1}
}

func (ch *Change) addTo(w Writer) {
	if ch.Seed != nil {
		w.Put(pieceKey(ch.Group, ch.Checkpoint.State.Generation, 0), ch.Seed)
	}
	if ch.Checkpoint != nil {
		put(w, groupKey(tagCheckpoint, ch.Group), ch.Checkpoint)
	}
	if ch.Base != nil {
		put(w, groupKey(tagBase, ch.Group), ch.Base)
		w.DeleteRange(groupKey(tagLog, ch.Group), numberedKey(tagLog, ch.Group, ch.Base.Index+1))
	}
	if ch.CutFrom != 0 {
		w.DeleteRange(numberedKey(tagLog, ch.Group, ch.CutFrom), groupKey(tagLog, ch.Group+1))
	}
	for _, e := range ch.Entries {
		put(w, numberedKey(tagLog, ch.Group, e.GetIndex()), new(EntryOf(e)))
	}
	if ch.Hard != nil {
		put(w, groupKey(tagHardState, ch.Group), ch.Hard)
	}
}

// Write stores changes to any number of groups atomically, with at most one sync.
func (s *Store) Write(changes []Change, sync bool) error {
	batch := s.kv.NewBatch()
	for i := range changes {
		changes[i].addTo(batch)
	}
	return batch.Commit(sync)
}

// Saved is what a disk holds of one group. It is zero on a server that has only just joined.
type Saved struct {
	Hard       HardState
	Checkpoint Checkpoint
	// Entries follow Base without a gap, and reach the checkpoint at least.
	Base    Position
	Entries []*pb.Entry
}

// Last returns the end of the log.
func (s *Saved) Last() Position {
	if len(s.Entries) == 0 {
		return s.Base
	}
	return PositionOf(s.Entries[len(s.Entries)-1])
}

// Load reads so many groups at start-up, side by side, and deletes what unfinished checkpoints and snapshots have left.
func (s *Store) Load(groups int) ([]Saved, error) {
	view := s.kv.View()
	defer view.Close()
	all, errs := make([]Saved, groups), make([]error, groups)
	var loading sync.WaitGroup
	for group := range all {
		loading.Go(func() { errs[group] = all[group].load(view, GroupID(group)) })
	}
	loading.Wait()
	err := cmp.Or(errs...)
	for group := 0; group < groups && err == nil; group++ {
		err = s.keepOnly(GroupID(group), &all[group].Checkpoint)
	}
	return all, err
}

func (s *Saved) load(view View, group GroupID) error {
	_, hardErr := get(view, groupKey(tagHardState, group), &s.Hard)
	_, checkpointErr := get(view, groupKey(tagCheckpoint, group), &s.Checkpoint)
	_, baseErr := get(view, groupKey(tagBase, group), &s.Base)
	if err := errors.Join(hardErr, checkpointErr, baseErr, s.loadEntries(view, group)); err != nil {
		return err
	}
	// Only committed entries are checkpointed, and the commit index is stored lazily.
	s.Hard.Commit = max(s.Hard.Commit, s.Checkpoint.Index)
	if s.Checkpoint.Index < s.Base.Index || s.Hard.Commit > s.Last().Index {
		return fmt.Errorf("%w: the log of group %d does not cover its committed entries", ErrDamaged, group)
	}
	return nil
}

func (s *Saved) loadEntries(view View, group GroupID) error {
	intact := true
	err := view.Scan(groupKey(tagLog, group), groupKey(tagLog, group+1), func(_, value []byte) bool {
		var e Entry
		if intact = wire.Decode(value, &e) == nil && e.Index == s.Last().Index+1; intact {
			s.Entries = append(s.Entries, e.Raft())
		}
		return intact
	})
	if !intact {
		return fmt.Errorf("%w: the log of group %d breaks after entry %d", ErrDamaged, group, s.Last().Index)
	}
	return err
}
