package store

import (
	"errors"
	"io"

	"northmere.example/rebound/internal/cluster/replica/frame"
)

// chunkBytes is about how much of a table is in memory at once while it travels or is stored.
// Pebble reuses the memory of a batch only up to a megabyte, and grows it by doubling.
const chunkBytes = 256 << 10

// RowSource gives visit some rows, and stops at the first error. A row is valid only during its visit.
type RowSource = func(visit func(key, value []byte) error) error

// Heading says where in a group's history an image belongs.
type Heading struct {
	Position      `wire:"1"`
	Configuration Configuration `wire:"2"`
}

// Image is a whole group at one entry, as sent to a new server or kept in a backup. It is never
// in memory all at once. As a stream it is frames: the heading, the state's pieces, an empty
// piece, chunks of rows, and an empty chunk. State must be read before Rows, and each only once.
type Image struct {
	Heading
	State Pieces
	Rows  RowSource
	// Close releases a captured image.
	Close func()
}

type row struct {
	key   []byte `wire:"1"`
	value []byte `wire:"2"`
}

type chunk struct {
	rows []row `wire:"1"`
}

// Stream writes the image to w.
func (im *Image) Stream(w io.Writer) error {
	if err := frame.Write(w, &im.Heading); err != nil {
		return err
	}
	if err := writePieces(w, im.State); err != nil {
		return err
	}
	return writeRows(w, im.Rows)
}

// ReadImage begins to read what Stream wrote.
func ReadImage(r io.Reader) (*Image, error) {
	image := &Image{State: readPieces(r), Rows: readRows(r)}
	return image, frame.Read(r, &image.Heading)
}

func writePieces(w io.Writer, pieces Pieces) error {
	err := pieces(func(piece []byte) error {
		if len(piece) == 0 {
			return nil
		}
		return frame.WriteBytes(w, piece)
	})
	if err != nil {
		return err
	}
	return frame.WriteBytes(w, nil)
}

func readPieces(r io.Reader) Pieces {
	return func(visit func([]byte) error) (err error) {
		for more := true; more && err == nil; {
			err = frame.ReadBytes(r, func(piece []byte) error {
				if more = len(piece) > 0; !more {
					return nil
				}
				return visit(piece)
			})
		}
		return err
	}
}

func writeRows(w io.Writer, source RowSource) error {
	var next chunk
	var copies []byte // of the keys and values in next
	keep := func(b []byte) []byte {
		copies = append(copies, b...)
		return copies[len(copies)-len(b):]
	}
	flush := func() error {
		err := frame.Write(w, &next)
		next.rows, copies = next.rows[:0], copies[:0]
		return err
	}
	err := source(func(key, value []byte) error {
		if next.rows = append(next.rows, row{keep(key), keep(value)}); len(copies) < chunkBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(next.rows) > 0 {
		err = flush()
	}
	if err != nil {
		return err
	}
	return flush()
}

func readRows(r io.Reader) RowSource {
	return func(visit func(key, value []byte) error) error {
		for {
			var next chunk
			if err := frame.Read(r, &next); err != nil || len(next.rows) == 0 {
				return err
			}
			for _, row := range next.rows {
				if err := visit(row.key, row.value); err != nil {
					return err
				}
			}
		}
	}
}

// Stage is StageImage for what Stream wrote.
func (s *Store) Stage(group GroupID, r io.Reader) (*Checkpoint, error) {
	image, err := ReadImage(r)
	if err != nil {
		return nil, err
	}
	return s.StageImage(group, image)
}

// StageImage stores an image's state and rows in fresh generations.
// The caller must Install the checkpoint, or else Unstage it.
func (s *Store) StageImage(group GroupID, image *Image) (_ *Checkpoint, err error) {
	k := &Checkpoint{Position: image.Position, Configuration: image.Configuration}
	if k.State, err = s.SaveState(group, image.State); err != nil {
		return nil, err
	}
	if k.Generation, err = s.fill(tagRow, group, image.Rows); err != nil {
		return nil, errors.Join(err, s.DropState(group, k.State))
	}
	return k, nil
}

// Unstage deletes what StageImage stored.
func (s *Store) Unstage(group GroupID, k *Checkpoint) error {
	return errors.Join(s.DropState(group, k.State), s.Table(group, k.Generation).Drop())
}
