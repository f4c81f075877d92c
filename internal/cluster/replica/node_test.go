package replica_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
)

func TestOneServerKeepsItsWritesThroughPowerLoss(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.write(30)
	c.stop(c.servers...)
	c.start(c.servers...)
	c.verify()
}

func TestAcknowledgedWritesSurviveLosingTwoOfFiveForGood(t *testing.T) {
	c := startCluster(t, 5, 5)
	c.write(20)
	c.stop(c.leader(0))
	c.stop(c.leader(1))
	c.verify()
	c.write(1)
	c.verify()
}

// lastInLine returns the follower of three that would stand last in group 0. The other rightly catches up whenever two heartbeats are late.
func (c *cluster) lastInLine() *server {
	if c.leader(0) == c.servers[2] {
		return c.servers[1]
	}
	return c.servers[2]
}

func TestAFollowerThatPostponesStillReadsAndLeadsWithEveryWrite(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.verify()
	follower := c.lastInLine()
	for _, s := range c.servers {
		s.Postpone([]replica.GroupID{0}, time.Hour, func([]byte) bool { return false })
	}
	c.write(5)
	c.await("the follower to fall behind", func() bool {
		group := follower.Status().Groups[0]
		return group.Commit >= group.Applied+5
	})
	if items, _ := follower.lists[0].read(); len(items) > 0 {
		t.Errorf("the follower applied %q", items)
	}
	c.verify()

	c.write(5)
	c.stop(c.leader(0))
	if items, _ := c.leader(0).lists[0].read(); len(items) < 10 {
		t.Errorf("the next leader began with only %q", items)
	}
}

func TestAShorterPostponementEndsALongOne(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.verify()
	follower, never := c.lastInLine(), func([]byte) bool { return false }
	follower.Postpone([]replica.GroupID{0}, time.Hour, never)
	c.write(5)
	follower.Postpone([]replica.GroupID{0}, 0, never)
	c.await("the follower to catch up", func() bool {
		items, _ := follower.lists[0].read()
		return len(items) >= 5
	})
}

func TestASkimSeesPressingWritesAndLeavesLaterOnesPostponed(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.verify()
	follower := c.lastInLine()
	follower.Postpone([]replica.GroupID{0}, time.Hour, func(data []byte) bool { return string(data) == "pressing" })
	c.write(2)
	_, err := c.leader(0).Propose(c.ctx, 0, []byte("pressing"))
	check(t, errors.Join(err, follower.Skim(c.ctx, 0)))
	c.write(2)
	check(t, follower.Skim(c.ctx, 0))
	if items, _ := follower.lists[0].read(); len(items) != 3 || items[2] != "pressing" {
		t.Errorf("the follower applied %q", items)
	}
	c.verify()
}

func TestOnlyTheLeaderOfTheNamedTermTakesProposals(t *testing.T) {
	c := startCluster(t, 3, 1)
	leader := c.leader(0)
	_, term := leader.lists[0].read()
	follower := c.servers[(slices.Index(c.servers, leader)+1)%3]
	if _, err := follower.Propose(c.ctx, 0, []byte("x")); !errors.Is(err, replica.ErrNotLeader) {
		t.Errorf("a follower answered %v", err)
	}
	refusal := make(chan error)
	leader.Submit(0, term+1, []byte("x"), func(_ any, err error) { refusal <- err })
	if err := <-refusal; !errors.Is(err, replica.ErrNotLeader) {
		t.Errorf("a proposal for another term got %v", err)
	}
	if _, err := leader.Propose(c.ctx, 0, make([]byte, replica.MaxEntryBytes+1)); err == nil || !strings.Contains(err.Error(), "limits") {
		t.Errorf("an oversized proposal got %v", err)
	}
}

func TestACutOffLeaderAcknowledgesNothingAndStepsDown(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.write(1)
	old := c.leader(0)
	c.isolate(old)
	if _, err := old.Propose(c.ctx, 0, []byte("lost")); !errors.Is(err, replica.ErrUnknownOutcome) && !errors.Is(err, replica.ErrNotLeader) {
		t.Fatalf("got %v", err)
	}
	c.write(1)
	old.network.Block()
	c.verify()
}

func TestAStuckStateMachineStallsNoOtherGroup(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.write(1)
	unstuck := make(chan struct{})
	defer close(unstuck)
	for _, s := range c.servers {
		s.lists[0].mu.Lock()
		s.lists[0].onApply = func() { <-unstuck }
		s.lists[0].mu.Unlock()
	}
	c.leader(0).Submit(0, 0, append([]byte("big\n"), make([]byte, 4<<20)...), func(any, error) {})
	for range 50 {
		c.writeTo(1)
	}
}

func TestAFollowerThatWaitsForItsTurnGoesAheadOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 9)
	const applying = 1 << 10
	c.adjust = func(config *replica.Config) {
		config.Cores, config.CheckpointBytes, config.ApplyingBytes = 1, 1<<30, applying
	}
	c.start(c.servers...)
	c.awaitReady()
	c.write(1)
	c.verify()
	var busy *server
	var followed []replica.GroupID
	for i := 0; len(followed) < 4; i++ {
		busy, followed = c.servers[i], nil
		for group := replica.GroupID(1); int(group) < c.groups; group++ {
			if c.leader(group) != busy {
				followed = append(followed, group)
			}
		}
	}
	// Two groups take both of the followers' turns.
	unstuck := make(chan struct{})
	defer close(unstuck)
	for _, group := range followed[:2] {
		var stuck atomic.Bool
		busy.lists[group].mu.Lock()
		busy.lists[group].onApply = func() { stuck.Store(true); <-unstuck }
		busy.lists[group].mu.Unlock()
		c.await("an applier to stick", func() bool {
			if at := slices.IndexFunc(c.servers, func(s *server) bool { return s.Status().Groups[group].Leader == s.ID() }); at >= 0 {
				c.servers[at].Submit(group, 0, []byte("sticky"), func(any, error) {}) // the busy server would never answer, if it has come to lead
			}
			return stuck.Load()
		})
	}
	read, led := followed[2], followed[3]
	for _, group := range []replica.GroupID{read, led} {
		for range 3 { // more than Raft hands out before some is applied
			c.await("a write", func() bool {
				_, err := c.leader(group).Propose(c.ctx, group, append([]byte("big\n"), make([]byte, applying*9/16)...))
				return err == nil
			})
		}
	}
	c.await("a barrier", func() bool { return busy.Barrier(c.ctx, read) == nil })
	c.await("a hand-over", func() bool {
		c.leader(led).HandOver(led, busy.ID())
		return c.leader(led) == busy
	})
	for _, group := range []replica.GroupID{read, led} {
		if items, _ := busy.lists[group].read(); len(items) < 4 {
			t.Errorf("group %d has %q", group, items)
		}
	}
}

func TestALongAbsenceIsMadeUpWithASnapshot(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.write(3)
	c.stop(c.servers[2])
	c.write(120) // more checkpoints than a leader keeps its log for
	c.start(c.servers[2])
	c.verify()
	if c.servers[2].lists[0].restored < 50 {
		t.Error("it was sent no snapshot")
	}
	c.stop(c.servers[2])
	c.start(c.servers[2])
	c.verify()
}

func TestAShortAbsenceIsMadeUpFromTheLog(t *testing.T) {
	c := startCluster(t, 3, 1)
	absent := c.servers[(slices.Index(c.servers, c.leader(0))+1)%3]
	c.stop(absent)
	c.write(40) // several checkpoints
	c.start(absent)
	c.verify()
	if n := absent.lists[0].restored; n > 0 {
		t.Errorf("it was sent a snapshot of %d items", n)
	}
}

func TestTransferAndDrain(t *testing.T) {
	c := startCluster(t, 3, 4)
	c.write(1)
	target := c.servers[1]
	for group := range replica.GroupID(c.groups) {
		c.await("a transfer", func() bool { return c.servers[0].Transfer(c.ctx, group, target.ID()) == nil })
	}
	c.write(1)
	check(t, c.servers[2].Drain(c.ctx, target.name, true))
	for group, g := range c.servers[2].Status().Groups {
		if g.Leader == target.ID() {
			t.Errorf("the drained server still leads group %d", group)
		}
	}
	c.write(1)
	c.verify()
}

func TestCall(t *testing.T) {
	c := startCluster(t, 3, 1)
	from, to := c.servers[0], c.servers[1]
	for _, s := range []*server{from, to} {
		if reply, err := from.Call(c.ctx, s.ID(), []byte("hello")); err != nil || !bytes.Equal(reply, []byte(s.name+" heard hello")) {
			t.Errorf("%s replied %q, %v", s.name, reply, err)
		}
	}
	if _, err := from.Call(c.ctx, to.ID(), nil); err == nil || err.Error() != "say something" {
		t.Errorf("the handler's error arrived as %v", err)
	}
	id := to.ID()
	c.stop(to)
	if _, err := from.Call(c.ctx, id, []byte("hello")); !errors.Is(err, replica.ErrUnreachable) {
		t.Errorf("a stopped server gave %v", err)
	}
}

func TestAServerOfAnotherAuthorityCannotJoin(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.credentials = issue(t)
	stranger := c.add()
	c.start(stranger)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	c.await("a second of attempts", func() bool { return ctx.Err() != nil })
	if stranger.ID() != 0 || len(c.servers[0].Status().Members) != 1 {
		t.Errorf("it has the number %d, and the cluster the members %+v", stranger.ID(), c.servers[0].Status().Members)
	}
}
