package control_test

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const day = 24 * protocol.Hour

func retain(days int) *control.SetSettings {
	return &control.SetSettings{Settings: schema.Settings{TimeZone: "UTC", RetentionDays: days}}
}

// keepsEventAfter lets time pass, of which some is unproven, and reports whether an event is still on record.
func (c *cluster) keepsEventAfter(d, unproven protocol.Millis) bool {
	c.now = c.now.Add(d)
	for range 2 {
		c.must(&control.Command{Change: &control.Sweep{Unproven: unproven}})
	}
	return c.state.HasEvents()
}

func TestAShorterRetentionWaitsADayAndCanBeTakenBack(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("old"))
	c.keepsEventAfter(10*day, 0)
	slip := retain(2)
	slip.Unconfirmed = true
	if _, err := c.state.Apply(&control.Command{At: c.now, Change: slip}); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("with no confirmation the answer is %v", err)
	}
	c.do(retain(2))
	if !c.keepsEventAfter(23*protocol.Hour, 0) || len(c.state.RetentionAlarms()) != 1 {
		t.Fatal("it did not wait, or did not warn")
	}
	c.do(retain(0))
	if !c.keepsEventAfter(2*day, 0) || len(c.state.RetentionAlarms()) != 0 {
		t.Fatal("it was not taken back")
	}
	c.do(retain(2))
	if c.keepsEventAfter(day, 0) || len(c.state.RetentionAlarms()) != 0 {
		t.Error("it did not take effect after a day")
	}
}

func TestANarrowedSeasonKeepsItsRecordForADay(t *testing.T) {
	today := loaded(t).now.Minute()
	winter := func(from, until protocol.Minute) *control.Programme {
		return &control.Programme{Name: "winter", Limits: season.Limits{Days: []protocol.Minute{today + from*protocol.Horizon, today + until*protocol.Horizon}}}
	}
	for name, slip := range map[string]control.Change{"later": winter(30, 90), "earlier": winter(-90, -60), "removed": &control.RemoveProgramme{Name: "winter"}} {
		c := loaded(t)
		c.must(&control.Command{Level: wire.Format6, Change: winter(-1, 60)})
		c.do(retain(3))
		c.call(smallCall("unpaid"))
		c.keepsEventAfter(10*day, 0)
		if c.do(winter(-2, 90)); len(c.state.RetentionAlarms()) != 0 {
			t.Error("a wider season raised an alarm")
		}
		c.do(slip)
		if c.do(winter(-2, 90)); len(c.state.RetentionAlarms()) != 0 {
			t.Errorf("%s: the alarm outlasts the slip", name)
		}
		if c.do(slip); !c.keepsEventAfter(23*protocol.Hour, 0) || len(c.state.RetentionAlarms()) != 1 {
			t.Errorf("%s: it did not wait, or did not warn", name)
		}
		if c.keepsEventAfter(2*protocol.Hour, 0) || len(c.state.RetentionAlarms()) != 0 {
			t.Errorf("%s: it did not take effect after a day", name)
		}
	}
}

func TestUnprovenTimeErasesNothing(t *testing.T) {
	c := loaded(t)
	c.do(retain(30))
	c.call(smallCall("old"))
	if !c.keepsEventAfter(2*day, 0) || !c.keepsEventAfter(365*day, 365*day) {
		t.Fatal("the event is gone")
	}
	if c.keepsEventAfter(0, 0) {
		t.Error("the event is kept once the year is proven")
	}
}

func TestARestoreErasesNothingThatMayHaveBeenSparedSince(t *testing.T) {
	t.Run("a shortening that was waiting is dropped", func(t *testing.T) {
		c := loaded(t)
		c.do(retain(100))
		c.call(smallCall("old"))
		c.keepsEventAfter(10*day, 0)
		c.do(retain(1))
		c.now = c.now.Add(32 * protocol.Hour)
		c.state.Restore(2, c.now)
		if kept, days := c.keepsEventAfter(5*day, 0), c.state.Settings().RetentionDays; !kept || days != 100 {
			t.Errorf("the event is kept: %t, and the retention is %d days", kept, days)
		}
	})
	t.Run("one in force rests for the first day that the cluster runs", func(t *testing.T) {
		c := loaded(t)
		c.do(retain(5))
		c.call(smallCall("old"))
		c.keepsEventAfter(2*day, 0)
		c.now = c.now.Add(10 * day)
		c.state.Restore(2, c.now)
		if !c.keepsEventAfter(3*day, 0) || !c.keepsEventAfter(23*protocol.Hour, 0) {
			t.Fatal("there was no time to lengthen it again")
		}
		if c.keepsEventAfter(2*protocol.Hour, 0) {
			t.Error("it never took effect again")
		}
	})
}

func TestActionsAreKeptAsLongAsAnEventOfTheirDay(t *testing.T) {
	c := loaded(t)
	c.do(retain(1))
	c.call(smallCall("kept"))
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	if kept := c.keepsEventAfter(33*protocol.Hour, 0); !kept || len(c.actionsOf(schema.VerbFreeze)) != 1 {
		t.Errorf("the event is kept: %t, and these freezes are: %v", kept, c.actionsOf(schema.VerbFreeze))
	}
}

func TestEachShorteningIsAnAlarmOfItsOwn(t *testing.T) {
	c := loaded(t)
	c.do(retain(2555))
	first := c.state.RetentionAlarms()
	c.do(retain(2))
	if second := c.state.RetentionAlarms(); len(first) != 1 || len(second) != 1 || first[0].ID == second[0].ID {
		t.Errorf("the alarms are %v and then %v", first, second)
	}
}

func (c *cluster) actionsOf(verb schema.Verb) []schema.Entry {
	return slices.DeleteFunc(c.state.Actions(schema.RecordQuery{}, nil), func(e schema.Entry) bool { return e.Action.Verb != verb })
}

func TestClocksThatAreAheadNeitherEndAnOrderNorLoseItsEnd(t *testing.T) {
	const ahead = 12 * protocol.Hour
	c := loaded(t)
	protect := func(request, transformer string) *control.Command {
		command := control.ProtectCommand("ana", schema.Protect{RequestID: request, Scope: schema.Scope{transformer}, DurationMin: 8 * 60})
		command.Level = wire.Format6
		return command
	}
	ended := c.must(protect("a", "f0-t0")).Protection
	c.must(protect("b", "f1-t0"))
	c.now = c.now.Add(ahead)
	c.must(&control.Command{By: "ana", Unproven: ahead, Change: &control.EndProtection{ID: ended}})
	late := protect("c", "f2-t0")
	late.Unproven = ahead
	c.must(late)
	c.now = c.now.Add(-ahead)
	for _, next := range []control.Change{retain(9), protect("d", "f1-t0").Change} {
		if c.do(next); !slices.Equal(c.protected(), []string{"f1-t0"}) {
			t.Errorf("after %T the shards protect %v", next, c.protected())
		}
	}
}

func TestPlansMayBeInForceUnderAnOrderOfProtection(t *testing.T) {
	c := loaded(t)
	id := c.must(control.ProtectCommand("ana", schema.Protect{RequestID: "p"})).Protection
	later := c.now.Add(9 * day)
	if !c.state.Busy(c.now) || !c.state.Busy(later) || c.state.BusyUntil() < later {
		t.Error("a standing order counts for nothing")
	}
	if c.do(&control.EndProtection{ID: id}); !c.state.Busy(c.now.Add(protocol.Hour)) || c.state.Busy(later) || c.state.BusyUntil() > later {
		t.Error("an ended order does not count for just its recovery")
	}
}

func TestAnOrderFromNowStaysInForceWhenAFastTimeIsCorrected(t *testing.T) {
	const ahead = 12 * protocol.Hour
	c := loaded(t)
	c.now = c.now.Add(ahead)
	for transformer, start := range map[string]time.Time{"f0-t0": {}, "f1-t0": c.now.Add(protocol.Hour).Time()} {
		command := control.ProtectCommand("ana", schema.Protect{RequestID: transformer, Scope: schema.Scope{transformer}, Start: start})
		command.Level, command.Unproven = wire.Format6, ahead
		c.must(command)
	}
	c.now = c.now.Add(-ahead)
	if c.do(new(control.Sweep)); !slices.Equal(c.protected(), []string{"f0-t0"}) {
		t.Errorf("the shards protect %v", c.protected())
	}
}
