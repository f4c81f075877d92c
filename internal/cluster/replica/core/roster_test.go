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
		{"the last voter stays", Amendment{Remove, Member{ID: 1}}, "last voting server"},
		{"a newcomer joins", joiner("b", "b:1", 7), "a/1/voting b/2/joining"},
		{"its retry adds nobody", joiner("b", "b:1", 7), "a/1/voting b/2/joining"},
		{"an address has one member", joiner("c", "b:1", 8), "already has the address"},
		{"an empty disk replaces its namesake", joiner("b", "b:1", 9), "a/1/voting b/2/leaving b/3/joining"},
		{"a late promotion undoes no removal", Amendment{promote, Member{ID: 2}}, "a/1/voting b/2/leaving b/3/joining"},
		{"a leaver is forgotten", Amendment{forget, Member{ID: 2}}, "a/1/voting b/3/joining"},
		{"and stays so", Amendment{Drain, Member{ID: 2}}, "not a member"},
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
