package migrate

import (
	"errors"
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// thirdFormat is that of release 83ba994. Today's code reads its messages as they are, but applies entries by other rules.
const thirdFormat = 3

// thirdState is a group's state under the frozen rules in format3/.
type thirdState interface {
	wire.Message
	// apply does what that release's host did with an entry.
	apply(e replica.Entry, rows replica.Rows)
}

type thirdShard struct{ *shard.State }

func (s thirdShard) apply(e replica.Entry, rows replica.Rows) {
	var command shard.Command
	if wire.Decode(e.Data, &command) == nil { // or else every replica refused it
		s.Apply(&command, e.Term, e.Index).Record.WriteTo(rows)
	}
}

type thirdControl struct{ *control.State }

func (s thirdControl) apply(e replica.Entry, rows replica.Rows) {
	var command control.Command
	if wire.Decode(e.Data, &command) != nil {
		return // every replica refused it
	}
	oldest := s.OldestEvent()
	outcome, _ := s.Apply(&command) // whoever waited for a refusal is gone
	s.WriteRows(rows)
	if decide, ok := command.Change.(*control.Decide); ok && outcome.Event != 0 {
		rows.Put(limitsKey(outcome.Event), wire.Append(nil, &decide.Limits))
	}
	if kept := s.OldestEvent(); kept > oldest {
		rows.DeleteRange(limitsKey(0), limitsKey(kept))
	}
}

// thirdMachine applies the entries of format 3 to a frozen state, and shows that to the real machine.
//
// The empty entry of a leader does not say which release it runs. So the frozen state is kept, and
// is what snapshots hold, until the first entry of today's format.
type thirdMachine struct {
	replica.StateMachine
	kind kind
	// frozen is nil once anything of today's format has been applied or restored.
	frozen thirdState
	// unshown says that the real machine has yet to be given the frozen state.
	unshown bool
}

func (m *thirdMachine) Apply(e replica.Entry, rows replica.Rows) any {
	if wire.FormatOf(e.Data) != thirdFormat {
		if m.unshown {
			panic("migrate: a leader's proposal came before its empty entry")
		}
		m.frozen = nil
		return m.StateMachine.Apply(e, rows)
	}
	if m.frozen == nil {
		m.frozen = m.kind.newThird()
	}
	m.frozen.apply(e, rows)
	m.unshown = true
	return nil
}

// show brings the real machine level with the frozen state.
func (m *thirdMachine) show() error {
	if !m.unshown {
		return nil
	}
	m.unshown = false
	return m.hand(m.Snapshot)
}

// hand gives the real machine a state, with what a frozen one lacks.
func (m *thirdMachine) hand(pieces replica.Pieces) error {
	if _, ok := m.frozen.(thirdShard); ok {
		pieces = completed(pieces)
	}
	return m.StateMachine.Restore(pieces)
}

func (m *thirdMachine) Snapshot(put func([]byte) error) error {
	if m.frozen != nil {
		return store.Split(m.frozen, put)
	}
	return m.StateMachine.Snapshot(put)
}

var errNotThird = errors.New("the state is not of format 3")

func (m *thirdMachine) Restore(pieces replica.Pieces) error {
	frozen, first := m.kind.blankThird(), true
	err := store.Join(func(add func([]byte) error) error {
		return pieces(func(piece []byte) error {
			if first && wire.FormatOf(piece) != thirdFormat {
				return errNotThird
			}
			first = false
			return add(piece)
		})
	}, frozen)
	switch {
	case errors.Is(err, errNotThird):
		frozen = nil
	case err != nil:
		return fmt.Errorf("reading the state of an earlier release: %w", err)
	}
	m.frozen, m.unshown = frozen, false
	return m.hand(pieces)
}
