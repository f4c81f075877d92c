package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"northmere.example/rebound/internal/wire"
)

const (
	tagMark        = 'm'
	tagLatestMarks = 'n'
	// markEvery is small enough that every table Pebble flushes holds a mark.
	markEvery = 64 << 10
	// marksKept outlast an opening. They span twice what the write-ahead logs can hold,
	// because opening turns those into tables, which the new manifest can lose.
	marksKept = 8192
)

// marks finds holes in a database's history.
//
// The gate repairs a disk that has lost its latest writes, but not one that has
// lost earlier ones and kept the rest. Pebble can do that without a word: it
// takes damage in its manifest for the manifest's end, and forgets the tables
// listed after it. So numbered keys are strewn among the writes, every batch
// says which of them came before it, and at start-up all of those must be there.
type marks struct {
	mu       sync.Mutex
	span     markSpan
	unmarked int // bytes
}

// markSpan is the marks that must be there: [first, next).
type markSpan struct{ first, next uint64 }

func (s *markSpan) Code(c *wire.Codec) {
	wire.Int(c, &s.first)
	wire.Int(c, &s.next)
}

func markKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{tagMark}, n) }

// verify checks the marks of the last run, and clears all but the latest.
func (m *marks) verify(p *Pebble) error {
	view := p.View()
	defer view.Close()
	if _, err := get(view, []byte{tagLatestMarks}, &m.span); err != nil {
		return err
	}
	var found uint64
	if err := view.Scan(markKey(m.span.first), markKey(m.span.next), func(_, _ []byte) bool {
		found++
		return true
	}); err != nil {
		return err
	}
	if found != m.span.next-m.span.first {
		return fmt.Errorf("%w: some earlier writes are gone, and later ones are not", ErrDamaged)
	}
	m.span.first = m.span.next - min(found, marksKept)
	m.markNextBatch()
	batch := p.NewBatch()
	batch.DeleteRange(markKey(0), markKey(m.span.first))
	return batch.Commit(true)
}

func (m *marks) markNextBatch() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unmarked = markEvery
}

// stamp makes a mark if one is due, and has the batch name the marks so far.
func (m *marks) stamp(db *pebble.DB, batch *pebble.Batch) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unmarked += batch.Len()
	if m.unmarked >= markEvery {
		err = db.Set(markKey(m.span.next), nil, pebble.NoSync)
		m.span.next, m.unmarked = m.span.next+1, 0
	}
	return errors.Join(err, batch.Set([]byte{tagLatestMarks}, wire.Append(nil, &m.span), nil))
}
