package backend

import (
	"context"
	"io"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// CopyRecord catches up once in each shard of some transformers. The function that it returns writes a record.Selection.Copy of each in turn.
func (b *Backend) CopyRecord(ctx context.Context, transformers []string) (write func(io.Writer) error, err error) {
	shards, err := read(ctx, b, func(s *control.State) (shards []grid.Shard, err error) {
		shards = make([]grid.Shard, len(transformers))
		for i := 0; i < len(shards) && err == nil; i++ {
			_, shards[i], err = s.Directory.Transformer(transformers[i])
		}
		return shards, err
	})
	if err == nil {
		err = b.syncShards(ctx, slices.Compact(slices.Sorted(slices.Values(shards))))
	}
	return func(w io.Writer) (err error) {
		for i := 0; i < len(shards) && err == nil; i++ {
			selection := b.selection(shards[i], schema.RecordQuery{Transformer: transformers[i]})
			err = selection.Copy(b.Host.Record(shards[i]), w)
		}
		return err
	}, err
}
