package store

import "bytes"

// Table is one generation of a group's rows. A snapshot is staged in a fresh
// generation, so that adopting any number of rows is one small write.
type Table struct {
	kv          KV
	prefix, end []byte
}

// Table returns one generation of a group's rows.
func (s *Store) Table(group GroupID, generation uint64) Table {
	return Table{
		kv:     s.kv,
		prefix: numberedKey(tagRow, group, generation),
		end:    numberedKey(tagRow, group, generation+1),
	}
}

// keepOnly deletes a group's other generations and reserves this one's number.
func (s *Store) keepOnly(group GroupID, generation uint64) error {
	s.lastGeneration.Store(max(s.lastGeneration.Load(), generation))
	kept := s.Table(group, generation)
	batch := s.kv.NewBatch()
	batch.DeleteRange(groupKey(tagRow, group), kept.prefix)
	batch.DeleteRange(kept.end, groupKey(tagRow, group+1))
	return batch.Commit(false)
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
