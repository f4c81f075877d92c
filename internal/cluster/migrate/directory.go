package migrate

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/base/wire"
	oldreplica "northmere.example/rebound/internal/cluster/migrate/old/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Directory implements replica.Converter.
//
// States and rows are staged beside the old ones, in generations that no checkpoint names. One
// batch then replaces the logs, the checkpoints and the version. Until that batch the earlier
// release can still run on the directory, and after it the next load deletes the old rows.
func (c converter) Directory(version int64, kv store.KV, room func() error) error {
	if version == thirdFormat {
		c.log.Info("taking over the data directory of an earlier release, which can no longer read it")
		return store.New(kv).RaiseVersion(store.FormatVersion)
	}
	if version != oldreplica.Version {
		return store.CheckFormat(version)
	}
	began := time.Now()
	c.log.Info("converting the data directory of an earlier release")
	view := kv.View()
	defer view.Close()
	d := directory{converter: c, old: oldreplica.Disk{View: view}, disk: store.New(kv), room: room}
	if err := d.convert(); err != nil {
		return fmt.Errorf("converting the data of an earlier release: %w", err)
	}
	marks := kv.NewBatch()
	marks.DeleteRange(oldreplica.MarksFrom, oldreplica.MarksUntil)
	c.log.Info("converted the data directory; earlier releases can no longer read it", "took", time.Since(began))
	return marks.Commit(false)
}

// directory is one run of Directory.
type directory struct {
	converter
	old  oldreplica.Disk
	disk *store.Store
	room func() error
}

func (d *directory) convert() error {
	old, err := d.old.Identity()
	if err = errors.Join(err, d.old.CheckMarks()); err != nil {
		return err
	}
	identity, err := convert[store.Identity](&old)
	if err != nil {
		return err
	}
	groups := make([]oldreplica.Group, old.Groups+1)
	for id := range groups {
		if groups[id], err = d.old.Group(store.GroupID(id)); err != nil {
			return err
		}
		d.disk.Reserve(groups[id].Checkpoint.Generation)
	}
	var changes []store.Change
	for id := range groups {
		change, err := d.stage(store.GroupID(id), &groups[id], id == old.Groups)
		if err != nil {
			for _, staged := range changes {
				err = errors.Join(err, d.disk.Unstage(staged.Group, staged.Checkpoint))
			}
			return fmt.Errorf("group %d: %w", id, err)
		}
		changes, groups[id] = append(changes, change), oldreplica.Group{}
	}
	return d.disk.Create(*identity, changes)
}

// stage stores a group's state and rows, and returns the change that adopts them and rewrites its log.
func (d *directory) stage(id store.GroupID, old *oldreplica.Group, roster bool) (_ store.Change, err error) {
	state, entry := marked(old.Checkpoint.State), markEntry
	if roster {
		state, entry = rosterState(old.Checkpoint.State), rosterEntry
	}
	change := store.Change{Group: id, Base: new(store.Position(old.Base)), Hard: &store.HardState{
		Term: old.Hard.Term, Vote: old.Hard.Vote, Commit: old.Hard.Commit,
	}}
	for _, e := range old.Entries {
		converted := store.Entry{Term: e.Term, Index: e.Index, Type: e.Type, Data: e.Data}
		if pb.EntryType(e.Type) == pb.EntryNormal { // a change of voters is in Raft's own format
			if converted.Data, err = entry(e.Data); err != nil {
				return change, err
			}
		}
		change.Entries = append(change.Entries, converted.Raft())
	}
	heading, err := convert[store.Heading](fields{"Position": old.Checkpoint.Position, "Configuration": old.Checkpoint.Configuration})
	if err != nil {
		return change, err
	}
	if change.Checkpoint, err = d.disk.StageImage(id, &store.Image{Heading: *heading, State: state, Rows: d.rows(id, old)}); err != nil {
		return change, err
	}
	if len(old.Checkpoint.State) == 0 {
		change.Checkpoint.State = store.State{} // the machine as it was made
	}
	return change, nil
}

// rows returns a group's rows, converted, for as long as the disk has room for them.
func (d *directory) rows(id store.GroupID, old *oldreplica.Group) store.RowSource {
	const checkEvery = 1 << 20 // bytes
	return d.kindOf(id).rows(func(visit func(key, value []byte) error) error {
		unchecked := 0
		return errors.Join(d.old.Rows(id, old.Checkpoint.Generation, func(key, value []byte) error {
			if unchecked += len(value); unchecked >= checkEvery {
				if err := d.room(); err != nil {
					return err
				}
				unchecked = 0
			}
			return visit(key, value)
		}), d.room())
	})
}

// The roster's rules have not changed, so its state and entries can each be converted where they stand.

func rosterState(old []byte) store.Pieces {
	return func(put func([]byte) error) error {
		if len(old) == 0 {
			return nil
		}
		roster, err := decodeAs[core.Roster](old, new(oldreplica.Roster))
		if err != nil {
			return err
		}
		return store.Split(roster, put)
	}
}

func rosterEntry(old []byte) ([]byte, error) {
	if len(old) == 0 {
		return nil, nil
	}
	amendment, err := decodeAs[core.Amendment](old, new(oldreplica.Amendment))
	if err != nil {
		return nil, err
	}
	return wire.Append(nil, amendment), nil
}
