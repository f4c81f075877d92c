package control

import "northmere.example/rebound/internal/base/wire"

// row is a pointer to a value that has an id.
type row[T any] interface {
	*T
	key() string
}

// table holds rows by id. Their order depends only on the changes made, so it
// is the same on every replica. The zero value is empty.
type table[T any, P row[T]] struct {
	rows  []T              `wire:"1"`
	index map[string]int32 `wire:"-"`
}

// get returns the row with the given id, or nil. It is valid until the next put or remove.
func (t *table[T, P]) get(id string) *T {
	if i, ok := t.index[id]; ok {
		return &t.rows[i]
	}
	return nil
}

// reserve makes room for n more rows, so that a large import moves the table once at most.
// Unlike slices.Grow, make leaves fresh pages untouched, which for millions of rows takes seconds.
func (t *table[T, P]) reserve(n int) {
	if have := len(t.rows); have+n > cap(t.rows) {
		t.rows = append(make([]T, 0, have+max(n, have/4)), t.rows...)
	}
}

// put adds r, or replaces the row that has its id.
func (t *table[T, P]) put(r T) {
	id := P(&r).key()
	if old := t.get(id); old != nil {
		*old = r
		return
	}
	if t.index == nil {
		t.index = map[string]int32{}
	}
	t.index[id] = int32(len(t.rows))
	t.rows = append(t.rows, r)
}

func (t *table[T, P]) remove(id string) {
	i, ok := t.index[id]
	if !ok {
		return
	}
	last := len(t.rows) - 1
	t.rows[i] = t.rows[last]
	t.index[P(&t.rows[i]).key()] = i
	t.rows = t.rows[:last]
	delete(t.index, id)
}

func (t *table[T, P]) afterDecode() {
	t.rows = wire.Snug(t.rows)
	t.index = make(map[string]int32, len(t.rows))
	for i := range t.rows {
		t.index[P(&t.rows[i]).key()] = int32(i)
	}
}
