package backend

import (
	"context"
	"errors"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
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
	if err := b.syncEvent(ctx, key.event, []grid.Shard{key.shard}); err != nil {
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

// archived reports whether this server's copy of a shard's record has all its figures of an event. Those never change, so it need not be up to date.
func (b *Backend) archived(holder grid.Shard, id protocol.EventID) (all bool) {
	b.Host.PeekShard(holder, func(s *shard.State) {
		e := s.Event(id)
		all = e != nil && len(e.Settled) > 0 && !e.Undated && e.AllSettled()
	})
	return all
}

// gatherFigures is gather for a query about an event's figures. Owners are not asked for those that are archived,
// since what they still have in memory is not what was stored.
func (b *Backend) gatherFigures(ctx context.Context, id protocol.EventID, shards []grid.Shard, query owner.Query) (replies []shardReply, missing int, _ error) {
	var open []grid.Shard
	for _, holder := range shards {
		if b.archived(holder, id) {
			replies = append(replies, shardReply{holder, &owner.Reply{View: &owner.View{Archived: true}}})
		} else {
			open = append(open, holder)
		}
	}
	asked, missing, err := b.gatherOfEvent(ctx, id, open, query)
	if err != nil && (len(replies) == 0 || schema.CodeOf(err) != schema.Unavailable) {
		return nil, missing, err
	}
	replies = append(replies, asked...)
	slices.SortFunc(replies, func(a, b shardReply) int { return slices.Index(shards, a.shard) - slices.Index(shards, b.shard) })
	return replies, missing, nil
}

// figures returns a shard's answer to such a query, or else its archive.
func (b *Backend) figures(ctx context.Context, holder grid.Shard, id protocol.EventID, query owner.Query) (*owner.View, *settle.Book, error) {
	replies, _, err := b.gatherFigures(ctx, id, []grid.Shard{holder}, query)
	if err != nil {
		return nil, nil, err
	}
	if !replies[0].View.Archived {
		return replies[0].View, nil, nil
	}
	book, err := b.archive(ctx, holder, id)
	return replies[0].View, book, err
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
