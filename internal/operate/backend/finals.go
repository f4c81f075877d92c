package backend

import (
	"context"
	"errors"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// archivesAtOnce bounds a request's memory, since an open archive has every device of its shard.
	archivesAtOnce = 8
	// mostKept is a few events of a large fleet. A shard's report is about 100 KB.
	mostKept = 256
)

// finals keeps what was last worked out from shards' archives. A console asks for the same every two seconds.
type finals[T any] struct {
	mu   sync.Mutex
	kept []final[T] // oldest first
}

type final[T any] struct {
	finalKey
	value T
}

// finalKey names a question to an archive. Sections are only ever added to one, so their number says which it has.
type finalKey struct {
	shard    grid.Shard
	event    protocol.EventID
	sections int
	query    schema.ReductionQuery
	scale    float64
}

// of returns what sum makes of a shard's archive of an event. Nobody may write to it.
func (f *finals[T]) of(ctx context.Context, b *Backend, key finalKey, sum func(*settle.Book) T) (value T, err error) {
	if err := b.syncShards(ctx, []grid.Shard{key.shard}); err != nil {
		return value, err
	}
	b.Host.PeekShard(key.shard, func(s *shard.State) {
		if e := s.Event(key.event); e != nil {
			key.sections = len(e.Settled)
		}
	})
	if value, found := f.find(key); found {
		return value, nil
	}
	book, err := b.archive(ctx, key.shard, key.event)
	if err != nil {
		return value, err
	}
	value = sum(book)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kept = append(slices.Delete(f.kept, 0, max(0, len(f.kept)+1-mostKept)), final[T]{key, value})
	return value, nil
}

func (f *finals[T]) find(key finalKey) (value T, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.kept, func(k final[T]) bool { return k.finalKey == key }); i >= 0 {
		return f.kept[i].value, true
	}
	return value, false
}

// eachArchived calls read, a few at a time, for each reply that says that an event's figures are in the record.
func (b *Backend) eachArchived(replies []shardReply, read func(shardReply) error) error {
	errs := make([]error, min(len(replies), archivesAtOnce))
	sched.Each(b.Host, len(errs), func(lane int) {
		for i := lane; i < len(replies) && errs[lane] == nil; i += len(errs) {
			if replies[i].View.Archived {
				errs[lane] = read(replies[i])
			}
		}
	})
	return errors.Join(errs...)
}
