package host

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
)

// stocked is one of two benches that apply the same commands, each to rows of its own.
type stocked struct {
	*bench
	t             *testing.T
	self          replica.ServerID
	other         *stocked
	rows          map[string][]byte
	failing, down bool
}

// newStocked returns the leader of a pair, whose owner has saved its models.
func newStocked(t *testing.T) *stocked {
	a := &stocked{bench: newBench(t), t: t, self: 1, rows: map[string][]byte{}}
	a.other = &stocked{bench: newBench(t), t: t, self: 2, rows: map[string][]byte{}, other: a}
	for _, s := range []*stocked{a, a.other} {
		s.host.Node, s.trusted = s, true
		close(s.host.synced)
	}
	a.host.with.Propose = func(_ replica.GroupID, term uint64, command any, done func(any, error)) {
		a.log = append(a.log, func() {
			for _, s := range []*stocked{a.other, a} {
				s.ApplyCommand(command.(*shard.Command), term, 1).Record.WriteTo(s)
			}
			done(nil, nil)
		})
	}
	if a.pass(2*time.Minute, false); a.saved().Links == 0 {
		t.Fatal("nothing was saved")
	}
	return a
}

func (s *stocked) saved() record.Chain { return s.state.Sections[0].Kept }

func (s *stocked) changeOwner() {
	term := s.term
	s.Follow()
	s.Lead(term + 1)
}

func (s *stocked) Put(key, value []byte) { s.rows[string(key)] = slices.Clone(value) }

func (s *stocked) DeleteRange(from, until []byte) {
	maps.DeleteFunc(s.rows, func(key string, _ []byte) bool { return string(from) <= key && key < string(until) })
}

func (s *stocked) Scan(_ replica.GroupID, from, until []byte, visit func(key, value []byte) bool) error {
	if !s.mu.TryLock() {
		s.t.Fatal("the disk is read under the shard's lock")
	}
	if s.mu.Unlock(); s.failing {
		return errors.New("input/output error")
	}
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		if string(from) <= key && key < string(until) && !visit([]byte(key), s.rows[key]) {
			break
		}
	}
	return nil
}

func (s *stocked) ID() replica.ServerID { return s.self }
func (s *stocked) Astray() bool         { return false }

func (s *stocked) Status() (status replica.Status) {
	for _, m := range []*stocked{s, s.other} {
		status.Members = append(status.Members, replica.MemberStatus{MemberStatus: core.MemberStatus{Member: core.Member{ID: m.self}, Reachable: !m.down}})
	}
	return status
}

func (s *stocked) Call(ctx context.Context, _ replica.ServerID, request []byte) ([]byte, error) {
	return s.other.host.Handle(ctx, request)
}

// expectHeir fails unless there is an owner that goes on from a chain, which it does only if it has read that.
func (s *stocked) expectHeir(of record.Chain) {
	s.t.Helper()
	if s.pass(3*time.Minute, false); s.owner == nil || s.estate != nil || s.saved().Number != of.Number || s.saved().Links <= of.Links {
		s.t.Errorf("the chain %v is followed by %v; owned: %v", of, s.saved(), s.owner != nil)
	}
}

func TestANewOwnerTakesAnotherServersModelsIfItsOwnAreUnreadableOrDamaged(t *testing.T) {
	for _, spoil := range []func(*stocked){func(s *stocked) { s.failing = true }, func(s *stocked) { clear(s.rows) }} {
		s := newStocked(t)
		before := s.saved()
		spoil(s)
		s.changeOwner()
		if s.pass(time.Second, false); s.owner == nil {
			t.Error("the takeover waits")
		}
		s.expectHeir(before)
	}
}

func TestAStandInSavesNothingOverModelsThatMayYetBeRead(t *testing.T) {
	for name, spoil := range map[string]func(*stocked){
		"read errors on both":       func(s *stocked) { s.failing, s.other.failing = true, true },
		"damage, and read errors":   func(s *stocked) { clear(s.rows); s.other.failing = true },
		"damage, and a server down": func(s *stocked) { clear(s.rows); s.other.down = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStocked(t)
			before := s.saved()
			spoil(s)
			s.changeOwner()
			if s.pass(modelsPatience-time.Second, false); s.owner != nil {
				t.Error("an owner began on cautious models with no wait")
			}
			if s.pass(2*time.Second, false); s.owner == nil {
				t.Fatal("nobody serves the shard")
			}
			if s.pass(3*time.Hour, false); s.saved() != before || s.state.Sections[0].Leapt(s.Now()) {
				t.Fatalf("the chain %v became %v, or no totals were saved", before, s.saved())
			}
			s.other.failing, s.other.down = false, false
			s.expectHeir(before)
		})
	}
}

func TestModelsThatAreDamagedOnEveryServerAreLearnedAgain(t *testing.T) {
	s := newStocked(t)
	before := s.saved()
	clear(s.rows)
	clear(s.other.rows)
	s.changeOwner()
	if s.pass(time.Second, false); s.owner == nil {
		t.Error("the takeover waits")
	}
	if s.pass(3*time.Minute, false); s.saved().Number == before.Number {
		t.Error("no new models were saved")
	}
}

func TestAWorkersCopyLacksRowsOnlyIfItWillSeekThem(t *testing.T) {
	s := newStocked(t)
	f := &following{Holder: shard.Holder{Worker: "w", Run: 1}, Whole: true}
	s.ApplyCommand(&shard.Command{Epoch: 1, At: s.Now(), Change: &shard.Assign{Holder: f.Holder}}, 1, 1)
	_, f.Epoch = s.Lease()
	if c, err := s.copyFor(f); err != nil || len(c.Rows) != int(s.saved().Links) {
		t.Fatalf("a sound copy: %v", err)
	}
	s.failing = true
	if _, err := s.copyFor(f); !errors.Is(err, errRowsMissing) {
		t.Errorf("a worker that would save over the models was answered %v", err)
	}
	f.Seeks = true
	if _, err := s.copyFor(f); err != nil {
		t.Error(err)
	}
}
