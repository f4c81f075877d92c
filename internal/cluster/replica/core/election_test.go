package core

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// A group gives up on its leader by its own last heartbeat, and some survivors have heard a later word in another group.
func TestSurvivorsAgreeOnTheLineWhileSomeStillHearTheDeadLeader(t *testing.T) {
	const dead = 3
	voters := []ServerID{1, 2, dead, 4, 5}
	for id := range GroupID(25) {
		var places []ticks
		for _, self := range []ServerID{1, 2, 4, 5} {
			c := &Core{self: Sender{ID: self}}
			for _, other := range voters {
				p := c.peer(other)
				p.connected, p.beacon.Hears = other != dead || self%2 == 0, voters
			}
			g := &group{core: c, id: id, leader: dead, configuration: store.Configuration{Voters: voters}}
			c.groups = []*group{g}
			g.restartElection(false)
			g.leader = 0
			g.restartElection(false)
			places = append(places, g.placeInLine())
		}
		if slices.Sort(places); !slices.Equal(places, []ticks{0, 1, 2, 3}) {
			t.Errorf("group %d: the survivors took places %v", id, places)
		}
	}
}
