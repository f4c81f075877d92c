package record

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Source is a selection from one shard's record.
type Source struct {
	Selection
	Scan Scanner
}

// Merge yields some entries and those of several shards, all in the order committed. Rows are stored by
// transformer, and a large event's do not fit in memory, so it keeps only the place that each transformer has reached.
func Merge(others []schema.Entry, sources []Source, yield func(schema.Entry) error) error {
	slices.SortStableFunc(others, func(a, b schema.Entry) int { return a.At.Compare(b.At) })
	yieldThrough := func(at protocol.Instant) (err error) {
		for ; err == nil && len(others) > 0 && protocol.InstantOf(others[0].At) <= at; others = others[1:] {
			err = yield(others[0])
		}
		return err
	}
	first, last := Day(math.MaxUint16), Day(0)
	for i := range sources {
		if s := &sources[i]; s.Last != 0 {
			first, last = min(first, s.First), max(last, s.Last)
		}
	}
	// A day at a time, since a season has as many runs as it has days and transformers.
	for day := first; day <= last; day++ {
		err := mergeDay(sources, day, func(source *Source, block *Block) error {
			if err := yieldThrough(block.At); err != nil {
				return err
			}
			return source.Expand(block, yield)
		})
		if err != nil {
			return err
		}
	}
	return yieldThrough(math.MaxInt64)
}

const readAhead = 64

func mergeDay(sources []Source, day Day, visit func(*Source, *Block) error) error {
	var next places
	for i := range sources {
		if err := next.addFirsts(sources, i, day); err != nil {
			return err
		}
	}
	for heap.Init(&next); len(next) > 0; {
		p := heap.Pop(&next).(*place)
		source, end := &sources[p.source], runEnd(p.key)
		// Each scan costs a seek, so the only run that is left is read ahead.
		due := 1
		if len(next) == 0 {
			due = readAhead
		}
		rows, err := firstRows(source.Scan, p.key, end, due+1)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			return schema.Errorf(schema.NotFound, "part of the record passed out of retention while it was being read")
		}
		for i := range min(due, len(rows)) {
			if err := visit(source, &rows[i].Block); err != nil {
				return err
			}
		}
		if len(rows) > due {
			p.at, p.key = rows[due].At, rows[due].key
			heap.Push(&next, p)
		}
	}
	return nil
}

// place is the next row in a run, which is one transformer's rows of one day.
type place struct {
	at     protocol.Instant
	source int
	key    []byte
}

// runEnd returns the first key after the run that a row is in.
func runEnd(key []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(key[:3]), binary.BigEndian.Uint32(key[3:])+1)
}

// places is a heap, with the earliest on top. Ties are broken alike on every replica.
type places []*place

func (h places) Len() int      { return len(h) }
func (h places) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *places) Push(p any)   { *h = append(*h, p.(*place)) }

func (h places) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].at, h[j].at), h[i].source-h[j].source, bytes.Compare(h[i].key, h[j].key)) < 0
}

func (h *places) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// addFirsts adds the first row of each of one source's runs on a day.
func (h *places) addFirsts(sources []Source, index int, day Day) error {
	s := &sources[index]
	if s.Last == 0 || day < s.First || day > s.Last {
		return nil
	}
	addBetween := func(from, end []byte) error {
		for bytes.Compare(from, end) < 0 {
			rows, err := firstRows(s.Scan, from, end, 1)
			if err != nil || len(rows) == 0 {
				return err
			}
			*h, from = append(*h, &place{rows[0].At, index, rows[0].key}), runEnd(rows[0].key)
		}
		return nil
	}
	if s.Transformers == nil {
		return addBetween(s.runStart(day, 0), s.runStart(day, math.MaxUint32))
	}
	for _, t := range s.Transformers {
		if err := addBetween(s.runStart(day, t), s.runStart(day, t+1)); err != nil {
			return err
		}
	}
	return nil
}

type row struct {
	Block
	key []byte
}

var errEnough = errors.New("enough rows have been read")

func firstRows(scan Scanner, start, end []byte, most int) (rows []row, err error) {
	err = scan(start, end, func(key, value []byte) error {
		rows = append(rows, row{key: slices.Clone(key)})
		if err := wire.Decode(value, &rows[len(rows)-1].Block); err != nil {
			return fmt.Errorf("record row %x: %w", key, err)
		}
		if len(rows) == most {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return rows, err
}
