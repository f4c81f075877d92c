package core

import (
	"fmt"
	"strings"
	"testing"
)

func TestRosterAmendments(t *testing.T) {
	roster := Roster{Members: []Member{{ID: 1, Name: "a", Address: "a:1", Stage: Voting}}, LastID: 1}
	joiner := func(name, address string, token uint64) Amendment {
		return Amendment{Action: Join, Member: Member{Name: name, Address: address, Token: token}}
	}
	for _, step := range []struct {
		what      string
		amendment Amendment
		// want is the roster afterwards, or part of the refusal.
		want string
	}{
		{"the last voter stays", Amendment{Action: Remove, Member: Member{ID: 1}}, "last voting server"},
		{"a newcomer joins", joiner("b", "b:1", 7), "a/1/voting b/2/joining"},
		{"its retry adds nobody", joiner("b", "b:1", 7), "a/1/voting b/2/joining"},
		{"an address has one member", joiner("c", "b:1", 8), "already has the address"},
		{"an empty disk replaces its namesake", joiner("b", "b:1", 9), "a/1/voting b/2/leaving b/3/joining"},
		{"a late promotion undoes no removal", Amendment{Action: promote, Member: Member{ID: 2}}, "a/1/voting b/2/leaving b/3/joining"},
		{"a leaver is forgotten", Amendment{Action: forget, Member: Member{ID: 2}}, "a/1/voting b/3/joining"},
		{"and stays so", Amendment{Action: Drain, Member: Member{ID: 2}}, "not a member"},
	} {
		_, err := roster.amend(step.amendment)
		var members []string
		for _, m := range roster.Members {
			members = append(members, fmt.Sprintf("%s/%d/%v", m.Name, m.ID, m.Stage))
		}
		if got := strings.Join(members, " "); got != step.want && (err == nil || !strings.Contains(err.Error(), step.want)) {
			t.Fatalf("%s: got %q and %v, want %q", step.what, got, err, step.want)
		}
	}
}

func TestAFullClusterCanReplaceADisk(t *testing.T) {
	var roster Roster
	join := func(n int, token uint64) (Member, error) {
		return roster.amend(Amendment{Action: Join, Succeeds: true, Member: Member{Name: fmt.Sprint(n), Address: fmt.Sprint(n), Token: token}})
	}
	for n := range MaxMembers {
		if _, err := join(n, 1); err != nil {
			t.Fatal(err)
		}
	}
	roster.Members[0].Draining = true
	if successor, err := join(0, 2); err != nil || !successor.Draining {
		t.Errorf("an empty disk under a draining member's name gave %+v, %v", successor, err)
	}
	if _, err := join(MaxMembers, 1); err == nil {
		t.Error("one server too many was taken")
	}
}
