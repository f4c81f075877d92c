package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// restoreAt restores the state as it is now, on a machine whose clock says at.
func (c *cluster) restoreAt(at protocol.Instant) {
	taken := c.now
	c.now = at
	c.state.Restore(1, at)
	c.state.Suspend(taken, at)
	c.overrule(false)
}

// startAt runs a restored cluster for the first time.
func (c *cluster) startAt(at protocol.Instant) {
	c.now = at
	c.must(&control.Command{Change: new(control.DateSuspensions)})
	for i, s := range c.shards {
		s.state.Apply(recode(c.T, &shard.Command{At: at, Change: c.state.DateDoubt(grid.Shard(i + 1))}), 0, 0)
	}
}

func TestASuspendedEventKeepsTheMinutesThatHavePassed(t *testing.T) {
	for passed, want := range map[protocol.Minute]protocol.Minute{-5: 0, 0: 1, 40: 40, 90: 60} {
		for _, restored := range []protocol.Minute{-5, passed, 300} {
			t.Run(fmt.Sprintf("restored at %d and started at %d", restored, passed), func(t *testing.T) {
				c := loaded(t)
				event := c.call(smallCall("first", "f0"))
				start := protocol.InstantOf(event.Call.Start).Minute()
				c.restoreAt((start + restored).Start())
				held := c.shardOf("f0-t0").state
				if e := held.Event(event.ID); e.End != start || !held.CutsUndated() {
					t.Errorf("before any time is known, the shard has a cut of %d minutes, or may measure it", e.End-start)
				}
				c.startAt((start + passed).Start())
				view := c.event(event.ID)
				if end := held.Event(event.ID).End; end != start+want || !view.End.Equal(end.Start().Time()) || view.Unconfirmed != (passed < 60) || held.CutsUndated() {
					t.Errorf("the shard keeps %d minutes: %+v", end-start, view)
				}
				var givenUp []permit.GivenUp
				for slot := range grid.Slot(len(held.Devices)) {
					givenUp = append(givenUp, held.Permit(slot, start+passed).GivenUp...)
				}
				misdated := func(g permit.GivenUp) bool { return g.From != start+want }
				if slices.ContainsFunc(givenUp, misdated) || (len(givenUp) > 0) != (passed < 60) {
					t.Error("the minutes that are given up are not those that were left")
				}
			})
		}
	}
}

func TestAtLevel6OnlyShorteningItToNothingAfterItsEndDeniesASuspendedCut(t *testing.T) {
	for passed, denied := range map[protocol.Minute]bool{-5: false, 20: true, 70: true} {
		c := loaded(t)
		event := c.call(smallCall("first", "f0"))
		c.restoreAt(c.now)
		c.startAt((protocol.InstantOf(event.Call.Start).Minute() + passed).Start())
		if c.do(&control.Revise{Event: event.ID, Cancel: true}); c.shardOf("f0-t0").state.Event(event.ID).Denied {
			t.Errorf("a cancel %d minutes after the start takes its pay away", passed)
		}
		c.state.Level = wire.Format6
		_, err := c.state.Apply(&control.Command{At: c.now, Change: &control.Revise{Event: event.ID, ByMin: -60}})
		c.step()
		if c.settle(); c.shardOf("f0-t0").state.Event(event.ID).Denied != denied || denied != (err == nil) {
			t.Errorf("shortened %d minutes after the start of an hour's cut, it is denied: %v", passed, !denied)
		}
	}
}

func TestAtLevel6ACutWhoseRowsAreFinalCannotBeShortenedToNothing(t *testing.T) {
	c := loaded(t)
	event := c.call(smallCall("first", "f0"))
	c.restoreAt(c.now)
	c.startAt((protocol.InstantOf(event.Call.Start).Minute() + 70).Start())
	c.do(&control.FilePages{Pages: [][]byte{{1}}})
	c.do(&control.Close{Event: event.ID, Book: control.Paper{Pages: 1}})
	c.state.Level = wire.Format6
	command := &control.Command{At: c.now, Change: &control.Revise{Event: event.ID, ByMin: -60}}
	_, _, dryRun := c.state.Consider(command)
	_, applied := c.state.Apply(command)
	for _, err := range []error{dryRun, applied} {
		if err == nil || !strings.Contains(err.Error(), "final") {
			t.Errorf("the answer is %v, though the event will be paid for", err)
		}
	}
}

func TestASuspensionIsDatedOnlyByATimeThatDevicesBearOut(t *testing.T) {
	c := loaded(t)
	event := c.call(smallCall("first", "f0"))
	start := protocol.InstantOf(event.Call.Start).Minute()
	c.restoreAt(c.now)
	c.now = (start + 20).Start()
	c.coordinator.SetWary(true)
	if c.do(&control.Revise{Event: event.ID, Cancel: true}); !c.state.SuspensionsUndated() {
		t.Fatal("it was dated while no device had spoken")
	}
	c.coordinator.SetWary(false)
	c.step()
	c.settle()
	if view := c.event(event.ID); !view.Cancelled || view.End.Sub(event.Call.Start).Minutes() != 20 {
		t.Errorf("a cancel that came first has lost the minutes that had passed: %+v", view)
	}
}

func TestACancelOfASuspendedEventStandsWhenDevicesReturn(t *testing.T) {
	for passed, stands := range map[protocol.Minute]bool{20: true, 70: false} {
		c := loaded(t)
		event := c.call(smallCall("first", "f0"))
		restored := c.now
		c.restoreAt(restored)
		c.now = (protocol.InstantOf(event.Call.Start).Minute() + passed).Start()
		c.coordinator.SetWary(true)
		if err := c.reviseUnwitnessed(c.now.Sub(restored), schema.ChangeRequest{Cancel: true}); err != nil {
			t.Fatal(err)
		}
		c.coordinator.SetWary(false)
		for range 3 {
			c.step()
			c.settle()
		}
		if view := c.event(event.ID); view.Cancelled != stands {
			t.Errorf("cancelled %d minutes after the start of an hour's cut: %+v", passed, view)
		}
	}
}

func TestAnEventThatOnlyAShardHasEndsWhenTheClusterStarts(t *testing.T) {
	for _, restored := range []protocol.Minute{-5, 300} {
		c := loaded(t)
		earlier := recode(t, c.state)
		event := c.call(smallCall("first", "f0"))
		start := protocol.InstantOf(event.Call.Start).Minute()
		c.state = earlier
		c.restoreAt((start + restored).Start())
		e := c.shardOf("f0-t0").state.Event(event.ID)
		before := e.End
		if c.startAt((start + 40).Start()); before != start || e.End != start+40 {
			t.Errorf("restored at minute %d, the cut has %d minutes and then %d", restored, before-start, e.End-start)
		}
	}
}

func TestARefusedConfirmationIsNotRecordedAsOne(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first", "f0")).ID
	c.restoreAt(c.now)
	c.startAt(c.now)
	c.do(&control.Confirm{Event: id}) // no device has said what it holds
	rows := c.state.Actions(schema.RecordQuery{Event: id}, nil)
	if last := rows[len(rows)-1].Action.Detail; !c.event(id).Unconfirmed || !strings.Contains(last, "refused") || strings.HasPrefix(last, "confirmed") {
		t.Errorf("the record says %q", last)
	}
}

func TestACancelEndsASuspendedCutThoughItIsDatedLater(t *testing.T) {
	for cancelled, want := range map[protocol.Minute]protocol.Minute{-3: 0, 10: 10} {
		c := loaded(t)
		event := c.call(smallCall("first", "f0"))
		start := protocol.InstantOf(event.Call.Start).Minute()
		c.restoreAt((start - 5).Start())
		c.now = (start + cancelled).Start()
		if _, err := c.state.Apply(&control.Command{At: c.now, By: "ana", Change: &control.Revise{Event: event.ID, Cancel: true}}); err != nil {
			t.Fatal(err)
		}
		c.startAt((start + 30).Start())
		if view := c.event(event.ID); !view.Cancelled || !view.End.Equal((start + want).Start().Time()) || c.shardOf("f0-t0").state.Event(event.ID).End != start+want {
			t.Errorf("cancelled at %d: %+v", cancelled, view)
		}
	}
}
