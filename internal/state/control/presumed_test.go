package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// afterLeap has an event, a retention of 30 days, and a time that leapt by a year and was believed after a week.
func afterLeap(t *testing.T) *cluster {
	c := loaded(t)
	c.call(smallCall("old"))
	c.do(retain(30))
	c.keepsEventAfter(2*day, 0)
	c.keepsEventAfter(365*day, 365*day)
	c.keepsEventAfter(7*day, 365*day)
	if !c.keepsEventAfter(protocol.Hour, 0) {
		t.Fatal("an event of nine days ago was erased, by a gap that has only stood")
	}
	c.state = recode(t, c.state)
	return c
}

func TestAGapThatHasOnlyStoodErasesNothing(t *testing.T) {
	for name, step := range map[string]protocol.Millis{"left wrong": 0, "corrected": -365 * day, "half corrected": -200 * day} {
		c := afterLeap(t)
		if !c.keepsEventAfter(step, 0) || !c.keepsEventAfter(20*day, 0) {
			t.Errorf("%s: the event was erased after 29 days", name)
		}
		if c.keepsEventAfter(4*day, 0) {
			t.Errorf("%s: the event is kept after 33 days", name)
		}
	}
}

func TestOnlyAWordThatAgreesProvesAGapThatHasStood(t *testing.T) {
	for off, proves := range map[protocol.Millis]bool{0: true, -365 * day: false, 365 * day: false} {
		c := afterLeap(t)
		c.must(&control.Command{By: "ann", Change: &control.GiveTime{Time: c.now.Add(off)}})
		if kept := c.keepsEventAfter(protocol.Hour, 0); kept == proves {
			t.Errorf("after a word that is %v off, the event is kept: %v", off.Duration(), kept)
		}
	}
}
