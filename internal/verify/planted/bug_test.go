package main

import "testing"

func TestEveryPatchStillApplies(t *testing.T) {
	bugs, err := loadBugs()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if _, err := b.apply("../../.."); err != nil || len(b.checks) == 0 {
			t.Errorf("%s has %d checks: %v", b.name, len(b.checks), err)
		}
	}
}
