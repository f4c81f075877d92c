package control

import "northmere.example/rebound/internal/cluster/migrate/old/codec"

// row is a pointer to a value that has an id and a layout.
type row[T any] interface {
	*T
	codec.Coder
	key() string
}

// Table holds rows by id. Their order depends only on the changes made, so it
// is the same on every replica. The zero value is empty.
type Table[T any, P row[T]] struct {
	Rows  []T
	index map[string]int32
}

// get returns the row with the given id, or nil. It is valid until the next put or remove.
func (t *Table[T, P]) get(id string) *T {
	if i, ok := t.index[id]; ok {
		return &t.Rows[i]
	}
	return nil
}

// reserve makes room for n rows in an empty table, which spares a first import from regrowing it.
func (t *Table[T, P]) reserve(n int) {
	if len(t.Rows) == 0 {
		t.Rows, t.index = make([]T, 0, n), make(map[string]int32, n)
	}
}

// put adds r, or replaces the row that has its id.
func (t *Table[T, P]) put(r T) {
	id := P(&r).key()
	if old := t.get(id); old != nil {
		*old = r
		return
	}
	t.reserve(cap(t.Rows))
	t.index[id] = int32(len(t.Rows))
	t.Rows = append(t.Rows, r)
}

func (t *Table[T, P]) remove(id string) {
	i, ok := t.index[id]
	if !ok {
		return
	}
	last := len(t.Rows) - 1
	t.Rows[i] = t.Rows[last]
	t.index[P(&t.Rows[i]).key()] = i
	t.Rows = t.Rows[:last]
	delete(t.index, id)
}

// Code implements codec.Coder.
func (t *Table[T, P]) Code(c *codec.Codec) {
	codec.Structs[[]T, T, P](c, &t.Rows)
	if c.Reading() {
		t.index = make(map[string]int32, len(t.Rows))
		for i := range t.Rows {
			t.index[P(&t.Rows[i]).key()] = int32(i)
		}
	}
}
