package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// This is expected to fail: it shows a fault that is still open. Once that is mended, assert the opposite.
func TestCancellingAShedStillLeavesAGapBeforeTheNext(t *testing.T) {
	c := loaded(t)
	shed := func(id string, minutes int) {
		c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: id, DurationMin: minutes}))
		c.settle()
	}
	shed("first", 30)
	shed("longer", 60)
	inBoth, oldEnd := c.now.Minute()+20, c.event(1).End
	if c.admittedAt(1, inBoth) == 0 || c.event(2).AdmittedKW == 0 {
		t.Fatalf("the sheds are %+v and %+v", c.event(1), c.event(2))
	}
	c.pass(5)
	c.revise(1, schema.ChangeRequest{Cancel: true})
	c.settle()
	c.pass(5)
	second := c.event(2)
	t.Logf("at %v, the second shed is %s from %v, and expects %.1f of %.1f kW", c.now.Time(), second.Phase, second.Call.Start, second.ExpectedKW, second.AdmittedKW)
	if kW := c.admittedAt(1, inBoth) + c.admittedAt(2, inBoth); kW > 0 || second.Call.Start.Before(oldEnd) || second.Shortfall != nil {
		t.Errorf("the fault is mended: %.1f kW are shed in a minute that both asked for, and the second is %+v", kW, second)
	}
	c.revise(2, schema.ChangeRequest{Cancel: true})
	c.settle()
	if shed("again", 50); c.admittedAt(3, inBoth) == 0 {
		t.Errorf("cancelling both and shedding again does not fill the gap: %+v", c.event(3))
	}
}
