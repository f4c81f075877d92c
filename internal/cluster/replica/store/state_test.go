package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
)

func piece(number int) []byte { return fmt.Appendf(nil, "%01000d", number) }

// numbered returns a state of so many pieces.
func numbered(count int) Pieces {
	return func(put func([]byte) error) (err error) {
		for i := 0; i < count && err == nil; i++ {
			err = put(piece(i))
		}
		return err
	}
}

func expectNumbered(t *testing.T, pieces Pieces, count int) {
	t.Helper()
	next := 0
	must(t, pieces(func(got []byte) error {
		if next++; !bytes.Equal(got, piece(next-1)) {
			return fmt.Errorf("piece %d is %q", next-1, got)
		}
		return nil
	}))
	if next != count {
		t.Errorf("read %d pieces of %d", next, count)
	}
}

func TestAStateThatLacksAPieceIsDamage(t *testing.T) {
	s := open(t)
	state, err := s.SaveState(1, numbered(3000))
	must(t, err)
	expectNumbered(t, s.ReadState(1, state), 3000)
	batch := s.kv.NewBatch()
	batch.DeleteRange(pieceKey(1, state.Generation, 7), pieceKey(1, state.Generation, 8))
	must(t, batch.Commit(false))
	if err := s.ReadState(1, state)(func([]byte) error { return nil }); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// largest notes the most that any one batch holds.
type largest struct {
	KV
	bytes int
}

type measuredBatch struct {
	Batch
	of    *largest
	bytes int
}

func (l *largest) NewBatch() Batch { return &measuredBatch{Batch: l.KV.NewBatch(), of: l} }

func (b *measuredBatch) Put(key, value []byte) {
	b.bytes += len(value)
	b.of.bytes = max(b.of.bytes, b.bytes)
	b.Batch.Put(key, value)
}

func TestAStateIsNeverWrittenWhole(t *testing.T) {
	kv := &largest{KV: open(t).kv}
	state, err := New(kv).SaveState(0, numbered(10_000))
	if must(t, err); kv.bytes > 2*chunkBytes {
		t.Errorf("one batch held %d of the state's %d bytes", kv.bytes, state.Bytes)
	}
}
