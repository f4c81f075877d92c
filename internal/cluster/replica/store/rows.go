package store

import (
	"bytes"
	"errors"
)

// Table is one generation of a group's rows. A snapshot is staged in a fresh
// generation, so that adopting any number of rows is one small write.
type Table struct {
	kv          KV
	prefix, end []byte
}

// Table returns one generation of a group's rows.
func (s *Store) Table(group GroupID, generation uint64) Table {
	return s.table(tagRow, group, generation)
}

func (s *Store) table(tag byte, group GroupID, generation uint64) Table {
	return Table{kv: s.kv, prefix: numberedKey(tag, group, generation), end: numberedKey(tag, group, generation+1)}
}

// Reserve keeps a generation, and all below it, from being given out.
// It must not be called while anything else uses the store.
func (s *Store) Reserve(generation uint64) {
	s.lastGeneration.Store(max(s.lastGeneration.Load(), generation))
}

// keepOnly deletes the rows and states of a group that are not its checkpoint's.
func (s *Store) keepOnly(group GroupID, k *Checkpoint) error {
	batch := s.kv.NewBatch()
	keep := func(tag byte, generation uint64) {
		s.Reserve(generation)
		kept := s.table(tag, group, generation)
		batch.DeleteRange(groupKey(tag, group), kept.prefix)
		batch.DeleteRange(kept.end, groupKey(tag, group+1))
	}
	keep(tagRow, k.Generation)
	keep(tagState, k.State.Generation)
	return batch.Commit(false)
}

// fill stores rows in a fresh generation, a chunk at a time. After an error it leaves none.
func (s *Store) fill(tag byte, group GroupID, source RowSource) (generation uint64, err error) {
	generation = s.lastGeneration.Add(1)
	table := s.table(tag, group, generation)
	rows, size := table.NewRows(), 0
	rows.DeleteRange(nil, nil) // an attempt to found or convert this disk may have been cut short in the same generation
	err = source(func(key, value []byte) error {
		rows.Put(key, value)
		if size += len(key) + len(value); size < chunkBytes {
			return nil
		}
		size = 0
		return rows.Flush()
	})
	if err = errors.Join(err, rows.Flush()); err != nil {
		return 0, errors.Join(err, table.Drop())
	}
	return generation, nil
}

func (t Table) key(key []byte) []byte {
	return append(t.prefix[:len(t.prefix):len(t.prefix)], key...)
}

// bounds maps a range of rows to a range of keys. An empty until means the end of the table.
func (t Table) bounds(from, until []byte) (lower, upper []byte, nonEmpty bool) {
	lower, upper = t.key(from), t.end
	if len(until) > 0 {
		upper = t.key(until)
	}
	return lower, upper, bytes.Compare(lower, upper) < 0
}

// Drop deletes the whole table.
func (t Table) Drop() error {
	rows := t.NewRows()
	rows.DeleteRange(nil, nil)
	return rows.Flush()
}

// Rows collects changes to a table.
type Rows struct {
	table Table
	batch Batch // nil while there is nothing to write
}

// NewRows returns an empty set of changes to t.
func (t Table) NewRows() *Rows { return &Rows{table: t} }

func (r *Rows) writer() Writer {
	if r.batch == nil {
		r.batch = r.table.kv.NewBatch()
	}
	return r.batch
}

// Put sets a row.
func (r *Rows) Put(key, value []byte) { r.writer().Put(r.table.key(key), value) }

// DeleteRange deletes the rows in [from, until). An empty until means all from from on.
func (r *Rows) DeleteRange(from, until []byte) {
	if lower, upper, ok := r.table.bounds(from, until); ok {
		r.writer().DeleteRange(lower, upper)
	}
}

// Flush writes the changes so far, without a sync.
func (r *Rows) Flush() error {
	batch := r.batch
	if batch == nil {
		return nil
	}
	r.batch = nil
	return batch.Commit(false)
}

// View returns the table's present rows. In its scans an empty until means the end of the table.
func (t Table) View() View { return tableView{View: t.kv.View(), table: t} }

type tableView struct {
	View
	table Table
}

func (v tableView) Scan(from, until []byte, visit func(key, value []byte) bool) error {
	lower, upper, ok := v.table.bounds(from, until)
	if !ok {
		return nil
	}
	return v.View.Scan(lower, upper, func(key, value []byte) bool {
		return visit(key[len(v.table.prefix):], value)
	})
}
