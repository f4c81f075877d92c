package backend

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// cutOff is one server of two, and has lost touch with the other.
type cutOff struct{ *byHand }

func (cutOff) Leader(replica.GroupID) replica.ServerID { return 0 }

func (c cutOff) Status() replica.Status {
	status := c.byHand.Status()
	status.Groups = []replica.GroupStatus{{Voters: []replica.ServerID{1, 2}}}
	status.Members = append(status.Members, replica.MemberStatus{MemberStatus: core.MemberStatus{Member: core.Member{ID: 2, Name: "far"}}})
	return status
}

func TestAServerThatIsCutOffAfterACallIsCommittedLetsTheCallerGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newByHand(t), time.Now()
		c.backend.Host.Node = cutOff{c}
		if _, err := c.backend.awaitDecision(t.Context(), control.Outcome{Event: 1}, false); schema.CodeOf(err) != schema.Unavailable || time.Since(began) > decisionPatience/4 {
			t.Errorf("got %v after %v of simulated time", err, time.Since(began))
		}
	})
}

func TestAServerThatIsCutOffLeavesFrozenOut(t *testing.T) {
	c := newByHand(t)
	c.backend.Host.Node = cutOff{c}
	status, err := c.backend.Status(t.Context())
	if text, _ := json.Marshal(status.Freeze); err != nil || !status.Freeze.Unknown || strings.Contains(string(text), "frozen") {
		t.Errorf("got %s and %v", text, err)
	}
}
