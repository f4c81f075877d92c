package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/state/ledger"
)

func TestLeftoverWishesSpareTrimmedMinutesUnlessTheyAreUrgent(t *testing.T) {
	n := notes{left: []compile.Wish{{Account: 0}, {Account: 1}, {Account: 2, Urgent: true}, {Account: 3, From: 200}}}
	n.spare([]ledger.Grant{{Account: 1}, {Account: 2}, {Account: 3}}, 100)
	for i, from := range []int{0, 100, 0, 200} {
		if int(n.left[i].From) != from {
			t.Errorf("wish %d applies from %d, and not from %d", i, n.left[i].From, from)
		}
	}
}
