package cluster

import (
	"bytes"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// disk is a store.KV that remembers its whole history, so that it can go back to any point.
type disk struct {
	history [][]operation // a batch each
	// synced is how many batches a power cut cannot take, and first how many it took to get an identity.
	synced, first int
	contents      contents
	shared        bool // with a view, so to be copied before the next write
}

// operation puts a value, or if until is set deletes a range.
type operation struct{ key, value, until []byte }

type contents []operation // puts, in order of key

func (c contents) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(c, key, func(o operation, key []byte) int { return bytes.Compare(o.key, key) })
}

func (c contents) Scan(from, until []byte, visit func(key, value []byte) bool) error {
	for at, _ := c.find(from); at < len(c) && bytes.Compare(c[at].key, until) < 0 && visit(c[at].key, c[at].value); at++ {
	}
	return nil
}

func (contents) Close() {}

func (d *disk) View() store.View {
	d.shared = true
	return d.contents
}

func (d *disk) apply(operations []operation) {
	if d.shared {
		d.contents, d.shared = slices.Clone(d.contents), false
	}
	for _, o := range operations {
		switch at, found := d.contents.find(o.key); {
		case o.until != nil:
			end, _ := d.contents.find(o.until)
			d.contents = slices.Delete(d.contents, at, end)
		case found:
			d.contents[at] = o
		default:
			d.contents = slices.Insert(d.contents, at, o)
		}
	}
}

// rewind keeps only the first batches.
func (d *disk) rewind(batches int) {
	d.synced = batches
	if batches == len(d.history) {
		return
	}
	d.history, d.contents = d.history[:batches], nil
	for _, operations := range d.history {
		d.apply(operations)
	}
}

func (d *disk) NewBatch() store.Batch { return &batch{disk: d} }

type batch struct {
	disk       *disk
	operations []operation
}

func (b *batch) Put(key, value []byte) {
	b.operations = append(b.operations, operation{key: slices.Clone(key), value: slices.Clone(value)})
}

func (b *batch) DeleteRange(from, until []byte) {
	b.operations = append(b.operations, operation{key: slices.Clone(from), until: slices.Clone(until)})
}

func (b *batch) Commit(sync bool) error {
	d := b.disk
	d.history = append(d.history, b.operations)
	d.apply(b.operations)
	if sync {
		d.synced = len(d.history)
		if d.first == 0 {
			d.first = d.synced
		}
	}
	return nil
}
