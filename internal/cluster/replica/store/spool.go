package store

import (
	"bytes"
	"errors"
	"io"
	"math"
)

// Spool is scratch space, which is written once and then read. Closing frees it.
type Spool interface {
	io.WriteCloser
	io.ReaderAt
}

// Capture returns an image that later changes to the state and the table do not affect.
// The state goes to a spool and not into the database, where a backup's would hold up the logs.
func (s *Store) Capture(heading Heading, state Pieces, table Table) (*Image, error) {
	spool, err := s.NewSpool()
	if err != nil {
		return nil, err
	}
	if err := writePieces(spool, state); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	view := table.View()
	return &Image{
		Heading: heading,
		State:   readPieces(io.NewSectionReader(spool, 0, math.MaxInt64)),
		Rows:    func(visit func(key, value []byte) error) error { return Each(view, nil, nil, visit) },
		Close: func() {
			view.Close()
			_ = spool.Close() // nothing in it is wanted
		},
	}, nil
}

type memorySpool struct{ bytes.Buffer }

func newMemorySpool() (Spool, error) { return new(memorySpool), nil }

func (m *memorySpool) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(m.Bytes()).ReadAt(p, offset)
}

func (*memorySpool) Close() error { return nil }
