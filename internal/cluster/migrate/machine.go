package migrate

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// oldMark begins an entry, or a piece of a state, whose rest is in an old format. No message of today's begins with it.
const oldMark = 0

func isOld(data []byte) bool { return len(data) > 0 && data[0] == oldMark }

// markEntry marks empty entries too, so that only a leader of a later release has an unmarked one.
func markEntry(old []byte) ([]byte, error) { return append([]byte{oldMark}, old...), nil }

// marked cuts an old snapshot into marked pieces.
func marked(snapshot []byte) store.Pieces {
	return func(put func([]byte) error) error {
		for part := range slices.Chunk(snapshot, store.PieceBytes) {
			if err := put(append([]byte{oldMark}, part...)); err != nil {
				return err
			}
		}
		return nil
	}
}

// oldState is a group's state under the frozen rules.
type oldState interface {
	codec.Coder
	// apply does what the old host did with an entry, and writes old rows.
	apply(e replica.Entry, rows replica.Rows)
	// convert returns the state in format 3.
	convert() (wire.Message, error)
}

func (k kind) decode(snapshot []byte) (oldState, error) {
	state := k.newState()
	if err := codec.Decode(snapshot, state); err != nil {
		return nil, fmt.Errorf("reading the state of an earlier release: %w", err)
	}
	return state, nil
}

// piecesOf converts a state.
func piecesOf(old oldState) (store.Pieces, error) {
	state, err := old.convert()
	if err != nil {
		return nil, fmt.Errorf("converting the state of an earlier release: %w", err)
	}
	return func(put func([]byte) error) error { return store.Split(state, put) }, nil
}

// machine stands in for a state machine until its group's log has passed the last old entry.
// No leader is announced, and no barrier passed, before that.
type machine struct {
	thirdMachine
	// old is nil unless the last thing applied or restored was old.
	old oldState
	// failed is why a row could not be converted. The state is then never saved or used.
	failed error
}

var _ core.TermWatcher = (*machine)(nil)

func (m *machine) Apply(e replica.Entry, rows replica.Rows) any {
	if !isOld(e.Data) {
		if m.old != nil {
			panic("migrate: a leader's proposal came before its empty entry")
		}
		return m.thirdMachine.Apply(e, rows)
	}
	if m.old == nil {
		m.old = m.kind.newState()
	}
	if e.Data = e.Data[1:]; len(e.Data) > 0 {
		m.old.apply(e, convertedRows{rows, m})
	}
	return nil
}

// BeginTerm hands the converted state to the real machine.
func (m *machine) BeginTerm() (costly bool, err error) {
	if m.old == nil {
		return false, m.show()
	}
	pieces, err := piecesOf(m.old)
	if err = errors.Join(err, m.failed); err != nil {
		return false, err
	}
	m.old = nil
	return true, m.thirdMachine.Restore(pieces)
}

// EndBatch lets a gated server check tokens, which it must before its gate can be forced.
func (m *machine) EndBatch() error {
	switch {
	case !m.kind.readWhileGated:
		return nil
	case m.old == nil:
		return m.show()
	}
	// Converting changes a state, and more old entries may follow.
	copied, err := m.kind.decode(codec.Append(nil, m.old))
	if err != nil {
		return err
	}
	pieces, err := piecesOf(copied)
	if err != nil {
		return err
	}
	return m.StateMachine.Restore(pieces)
}

// Snapshot gives an old state too, since the first leader may need a lagging server's help to commit.
func (m *machine) Snapshot(put func([]byte) error) error {
	switch {
	case m.failed != nil:
		return m.failed
	case m.old != nil:
		return marked(codec.Append(nil, m.old))(put)
	}
	return m.thirdMachine.Snapshot(put)
}

var errNotOld = errors.New("the state is not old")

func (m *machine) Restore(pieces replica.Pieces) error {
	var snapshot []byte
	err := pieces(func(piece []byte) error {
		if !isOld(piece) {
			return errNotOld
		}
		snapshot = append(snapshot, piece[1:]...)
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errNotOld):
		return err
	case snapshot == nil:
		m.old = nil
		return m.thirdMachine.Restore(pieces)
	}
	if m.old, err = m.kind.decode(snapshot); err != nil {
		return err
	}
	return m.EndBatch()
}

// convertedRows takes old rows, and stores them converted.
type convertedRows struct {
	replica.Rows
	machine *machine
}

func (r convertedRows) Put(key, value []byte) {
	converted, err := r.machine.kind.row(key, value)
	if err != nil {
		r.machine.failed = fmt.Errorf("converting row %x: %w", key, err)
		return
	}
	r.Rows.Put(key, converted)
}
