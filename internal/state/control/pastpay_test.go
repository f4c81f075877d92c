package control_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAPeriodWithAnErasedCutIsNotIssued(t *testing.T) {
	c := loaded(t)
	later := smallCall("later")
	later.Start = later.Start.Add(6 * 24 * time.Hour)
	c.call(smallCall("first"))
	c.call(later)
	c.do(retain(1))
	for range 5 {
		c.keepsEventAfter(day, 0)
	}
	c.do(wholeWinter())
	from := evening.Minute() - 60
	if _, _, err := c.state.Payable("winter", grid.Span{From: from, Until: from + protocol.Horizon}, c.now); c.state.OldestEvent() != 2 || schema.CodeOf(err) != schema.Conflict {
		t.Errorf("with events from %d on, the answer is %v", c.state.OldestEvent(), err)
	}
}

func TestAfterARestoreAChangeOfAccountNeedsItsDate(t *testing.T) {
	c := loaded(t)
	c.do(wholeWinter())
	c.sync("home_id,account_number|" + theHome + ",old")
	c.call(smallCall("first"))
	taken := c.now
	c.now = c.now.Add(day / 2)
	c.state.Restore(1, c.now)
	c.state.Suspend(taken, c.now)
	for row, asks := range map[string]bool{"new,": true, "new,2027-01-01T00:00Z": false, "old,": false} {
		review, _ := c.review(rowsOf(t, "home_id,account_number,account_from|"+theHome+","+row))
		if c.state.DoubtDates(review, c.now); (review.Result.NeedsConfirming != nil) != asks {
			t.Errorf("%q gets %v", row, review.Result.NeedsConfirming)
		}
	}
}

func wholeWinter() *control.Programme {
	return &control.Programme{Name: "winter", Limits: season.Limits{Days: []protocol.Minute{evening.Minute() - protocol.Horizon, evening.Minute() + 60*protocol.Horizon}}}
}
