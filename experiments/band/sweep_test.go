package main

import "testing"

// This is expected to fail: see journal/bugs/drawn_scenarios_still_misreported.md. Once that is mended, assert the opposite.
func TestInvertersInSunshineAreKnownToBeUnderreported(t *testing.T) {
	name, c, err := measureDrawn(t.TempDir(), 7035)
	if err != nil {
		t.Fatal(err)
	}
	if c.near > 0 {
		t.Errorf("the fault is mended: %s reports %.2f kW a home for %.2f", name, c.said, c.actual)
	}
}
