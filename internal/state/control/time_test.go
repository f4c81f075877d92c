package control_test

import (
	"testing"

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
