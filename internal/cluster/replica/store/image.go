package store

import (
	"errors"
	"io"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

// chunkBytes is about how much of a table is in memory at once while it travels.
const chunkBytes = 1 << 20

// Image is a whole group at one entry, as sent to a new server or kept in a
// backup. As a stream it is the checkpoint, chunks of rows, and an empty chunk.
type Image struct {
	Checkpoint
	// Rows must be closed by whoever was given the image.
	Rows View
}

type row struct{ key, value []byte }

func (r *row) Code(c *wire.Codec) {
	wire.Bytes(c, &r.key)
	wire.Bytes(c, &r.value)
}

type chunk []row

func (k *chunk) Code(c *wire.Codec) { wire.Structs(c, k) }

// Stream writes the image to w.
func (im *Image) Stream(w io.Writer) error {
	var rows chunk
	size := 0
	err := frame.Write(w, &im.Checkpoint)
	flush := func() {
		if err == nil {
			err = frame.Write(w, &rows)
		}
		rows, size = rows[:0], 0
	}
	if scanErr := im.Rows.Scan(nil, nil, func(key, value []byte) bool {
		rows = append(rows, row{slices.Clone(key), slices.Clone(value)})
		size += len(key) + len(value)
		if size >= chunkBytes {
			flush()
		}
		return err == nil
	}); scanErr != nil {
		return scanErr
	}
	if len(rows) > 0 {
		flush()
	}
	flush()
	return err
}

// Stage reads an image and stores its rows in a fresh generation. The caller
// must Install the checkpoint, or else Drop that generation's table.
func (s *Store) Stage(group GroupID, r io.Reader) (*Checkpoint, error) {
	var checkpoint Checkpoint
	if err := frame.Read(r, &checkpoint); err != nil {
		return nil, err
	}
	checkpoint.Generation = s.lastGeneration.Add(1)
	table := s.Table(group, checkpoint.Generation)
	// An attempt to found this disk may have been cut short in the same generation.
	if err := table.Drop(); err != nil {
		return nil, err
	}
	if err := table.fill(r); err != nil {
		return nil, errors.Join(err, table.Drop())
	}
	return &checkpoint, nil
}

func (t Table) fill(r io.Reader) error {
	rows := t.NewRows()
	for {
		var next chunk
		if err := frame.Read(r, &next); err != nil || len(next) == 0 {
			return err
		}
		for _, row := range next {
			rows.Put(row.key, row.value)
		}
		if err := rows.Flush(); err != nil {
			return err
		}
	}
}
