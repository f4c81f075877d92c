package store

import (
	"encoding/binary"
	"fmt"

	"northmere.example/rebound/internal/base/wire"
)

// PieceBytes is about how large a piece of a state should be.
const PieceBytes = 256 << 10

// Pieces gives visit the pieces of a state, in order, and stops at the first error.
// A piece is valid only during its visit, and an empty one may be left out.
type Pieces = func(visit func(piece []byte) error) error

// Split gives put a message in pieces.
func Split(m wire.Message, put func(piece []byte) error) error { return wire.Split(m, PieceBytes, put) }

// Join fills a message from its pieces.
func Join(pieces Pieces, m wire.Message) error {
	var joiner wire.Joiner
	if err := pieces(func(piece []byte) error { return joiner.Add(m, piece) }); err != nil {
		return err
	}
	return joiner.Finish(m)
}

// State locates a state machine's state, which is stored as one numbered row for
// each piece. The zero value stands for the machine as it was made.
type State struct {
	Generation uint64 `wire:"1"`
	Pieces     uint64 `wire:"2"`
	Bytes      int    `wire:"3"`
}

// SeedState returns the State that goes with a Change's Seed.
func SeedState(seed []byte) State { return State{Generation: 1, Pieces: 1, Bytes: len(seed)} }

func pieceKey(group GroupID, generation, number uint64) []byte {
	return binary.BigEndian.AppendUint64(numberedKey(tagState, group, generation), number)
}

// SaveState stores a state as it comes, without a sync. It is deleted at the next start unless a checkpoint names it.
func (s *Store) SaveState(group GroupID, pieces Pieces) (state State, err error) {
	state.Generation, err = s.fill(tagState, group, func(put func(key, value []byte) error) error {
		return pieces(func(piece []byte) error {
			key := binary.BigEndian.AppendUint64(nil, state.Pieces)
			state.Pieces, state.Bytes = state.Pieces+1, state.Bytes+len(piece)
			return put(key, piece)
		})
	})
	return state, err
}

// ReadState returns the pieces of a stored state.
func (s *Store) ReadState(group GroupID, state State) Pieces {
	return func(visit func([]byte) error) error {
		view := s.table(tagState, group, state.Generation).View()
		defer view.Close()
		found := State{Generation: state.Generation}
		err := Each(view, nil, nil, func(_, piece []byte) error {
			found.Pieces, found.Bytes = found.Pieces+1, found.Bytes+len(piece)
			return visit(piece)
		})
		if err == nil && found != state {
			return fmt.Errorf("%w: a state has %d of its %d bytes", ErrDamaged, found.Bytes, state.Bytes)
		}
		return err
	}
}

// DropState deletes a stored state.
func (s *Store) DropState(group GroupID, state State) error {
	return s.table(tagState, group, state.Generation).Drop()
}
