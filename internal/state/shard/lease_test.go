package shard_test

import (
	"errors"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
)

var first, second = shard.Holder{Server: 1, Run: 7}, shard.Holder{Worker: "w", Run: 9}

func applyAt7(s *shard.State, epoch, number, term uint64, change shard.Change) error {
	return s.Apply(&shard.Command{Level: wire.Format7, Epoch: epoch, Number: number, At: now.Start(), Change: change}, term, 1).Err
}

func assign(t *testing.T, s *shard.State, to shard.Holder, term uint64) uint64 {
	t.Helper()
	if err := applyAt7(s, term, 0, term, &shard.Assign{Holder: to, After: s.Lease.Epoch}); err != nil {
		t.Fatal(err)
	}
	return s.Lease.Epoch
}

func TestOnlyTheHolderBooksAndOnlyInOrder(t *testing.T) {
	s := shard.New()
	old := assign(t, s, first, 5)
	if old != 5 {
		t.Errorf("the first lease has epoch %d, so the owner of term 5 cannot go on under it", old)
	}
	epoch := assign(t, s, second, 5)
	for _, c := range []struct {
		name                string
		epoch, number, term uint64
		change              shard.Change
		want                error
	}{
		{"the holder's", epoch, 2, 5, new(shard.Sweep), nil},
		{"the holder's, after an election", epoch, 3, 9, new(shard.Sweep), nil},
		{"a repeat", epoch, 3, 9, new(shard.Sweep), shard.ErrRepeated},
		{"a straggler", epoch, 1, 9, new(shard.Sweep), shard.ErrRepeated},
		{"the former holder's", old, 8, 9, new(shard.Sweep), shard.ErrFenced},
		{"an owner's on a leader with no lease", 9, 8, 9, new(shard.Sweep), shard.ErrFenced},
		{"the leader's own", 9, 0, 9, new(shard.Sweep), nil},
		{"a former leader's", 5, 0, 9, new(shard.Sweep), shard.ErrFenced},
		{"a lease from a holder", epoch, 4, 9, &shard.Assign{Holder: first, After: epoch}, shard.ErrFenced},
		{"a lease that was overtaken", 9, 0, 9, &shard.Assign{Holder: first, After: old}, shard.ErrFenced},
	} {
		if err := applyAt7(s, c.epoch, c.number, c.term, c.change); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

func TestGoingBackEndsTheLeaseAndRaisesTheEpoch(t *testing.T) {
	lost, restored := shard.New(), shard.New()
	epoch := assign(t, restored, first, 5)
	for range 1000 {
		assign(t, lost, second, 5)
	}
	if err := applyAt7(restored, 5, 0, 5, &shard.Overrule{Generation: 1}); err != nil {
		t.Fatal(err)
	}
	if err := applyAt7(restored, epoch, 1, 5, new(shard.Sweep)); !errors.Is(err, shard.ErrFenced) {
		t.Errorf("the holder from before the restore got %v", err)
	}
	if next := assign(t, restored, first, 6); next <= lost.Lease.Epoch {
		t.Errorf("epoch %d follows %d of the history that was lost", next, lost.Lease.Epoch)
	}
}

func TestALeaseNeedsLevel7(t *testing.T) {
	if _, err := wire.Encode(&shard.Command{Level: wire.Format6, Change: &shard.Assign{Holder: first}}); err == nil {
		t.Error("a lease was encoded at level 6")
	}
}
