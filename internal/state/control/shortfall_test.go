package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// pass lets some minutes go by, in which the devices take every plan.
func (c *cluster) pass(minutes int) {
	c.quiet = true
	for range minutes {
		c.now, c.timer = c.now.Add(protocol.OneMinute), c.timer+protocol.OneMinute
		for _, s := range c.shards {
			for slot := range grid.Slot(len(s.state.Devices)) {
				if s.state.Account(slot) == nil {
					continue // it has moved to another shard
				}
				report := protocol.Report{
					Sequence: uint64(c.timer), At: c.now, Held: s.state.Account(slot).Issued, Indoor: 2050, Setpoint: 2050,
					Power: 1200, Drawn: protocol.WattHours(1200 * c.now.Sub(evening) / protocol.Hour),
				}
				s.owner.Report(c.now, slot, &report)
			}
			c.serve(s)
		}
		c.step()
		c.settle()
	}
}

func TestEventSaysWhatARestrictionTookAwayAndWhenItIsBack(t *testing.T) {
	c := loaded(t)
	call := smallCall("later", "f0")
	call.Start, call.AskKWPerHome = (evening.Minute() + 300).Start().Time(), 0.5
	called := c.call(call)
	if c.pass(15); c.event(1).Shortfall != nil || c.event(1).ExpectedKW != called.AdmittedKW || called.AdmittedKW == 0 {
		t.Fatalf("with nothing changed, %.1f of %.1f kW are expected: %+v", c.event(1).ExpectedKW, called.AdmittedKW, c.event(1).Shortfall)
	}
	setMedical := func(medical bool) schema.Event {
		for h := range 9 {
			c.do(&control.SetMedical{Home: fmt.Sprint("f0-t0-h", h), Medical: medical})
		}
		c.pass(5)
		c.failOver()
		return c.event(1)
	}
	event := setMedical(true)
	if short := event.Shortfall; short == nil || event.AdmittedKW != called.AdmittedKW || event.ExpectedKW > called.AdmittedKW/2 ||
		!slices.Equal(short.Causes, []string{schema.CauseWithdrawn}) || !strings.Contains(short.Reason, "excluded") {
		t.Fatalf("with nine homes of ten excluded: %+v, short by %+v", event, short)
	}
	if alarms := c.state.ShortfallAlarms(c.now.Minute()); len(alarms) != 1 {
		t.Errorf("alarms: %+v", alarms)
	}
	if event = setMedical(false); event.Shortfall != nil || event.ExpectedKW != called.AdmittedKW {
		t.Errorf("with the homes back: %+v", event.Shortfall)
	}
	if rows := c.state.Actions(schema.RecordQuery{Event: 1}, nil); len(rows) < 3 || rows[1].Action.Verb != schema.VerbReassess {
		t.Errorf("want the call, the loss and the recovery in the record, got %d rows", len(rows))
	}
}

func TestLateRaiseOfTheAskIsNotTakenForAMakeUp(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first", "f0"))
	order := c.shardOf("f0-t0").state.Event(1).Order
	makeUpAfter := func(raise control.Raise) protocol.Watts {
		c.do(&raise)
		c.electAll()
		return c.shardOf("f0-t0").state.Event(1).MakeUp
	}
	raise := control.Raise{Event: 1, Round: int(order.Raises), AskPerHome: order.AskPerHome + 50}
	if got := makeUpAfter(raise); got != 0 {
		t.Errorf("a raise from before the decision gave a make-up of %d W", got)
	}
	raise.Admitted = true
	first := makeUpAfter(raise)
	raise.AskPerHome += 50
	if overtaken := makeUpAfter(raise); first != 50 || overtaken != 50 {
		t.Errorf("a new owner has a make-up of %d W, and %d W after a raise that was overtaken", first, overtaken)
	}
}

func TestShardsKeepAnEventExactlyAsLongAsControlDoes(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("old"))
	c.do(&control.SetSettings{Settings: schema.Settings{TimeZone: "UTC", RetentionDays: 3}})
	called := c.shards[0].state.Event(1).FirstDay
	for hours := protocol.Millis(0); hours < 6*24; hours += 5 {
		c.now = evening.Add(hours * protocol.Hour)
		c.pass(1)
		listed := len(c.state.Events(c.now)) == 1
		for _, s := range c.shards {
			if (s.state.Event(1) != nil) != listed || listed && s.state.FirstDay > called {
				t.Fatalf("after %d hours it is listed: %t; a shard has %d events, and its record from day %d", hours, listed, len(s.state.Events), s.state.FirstDay-called)
			}
		}
	}
	if len(c.state.Events(c.now)) > 0 || c.shards[0].state.FirstDay <= called {
		t.Error("the event outlived its retention")
	}
}

func TestEventIsReadFromTheShardThatOneOfItsHomesMovedTo(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first", "f0"))
	c.do(&control.MoveHome{Home: "f0-t0-h0", Transformer: "f1-t0"})
	c.must(control.ReviseCommand("ann", 1, schema.ChangeRequest{RequestID: "stop", Cancel: true}))
	c.settle()
	shards, _ := c.state.EventShards(1)
	if host := c.shardOf("f1-t0").state.Event(1); len(shards) != 2 || host == nil || host.Revision != 2 {
		t.Errorf("it is read from shards %v, and the home's new shard has %+v", shards, host)
	}
}
