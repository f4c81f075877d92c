package relay

import (
	"encoding/hex"
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
	"northmere.example/rebound/internal/model/grid"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "upward", new(upward))
	wiretest.Pin(t, "downward", new(downward))
	batch := &upward{Shard: 1, Urgent: parcels(nil).with(Grant{grid.Route{Shard: 1, Slot: 2}, 3}, []byte{4})}
	if got, want := hex.EncodeToString(appendFrame(nil, batch)), "01000000120002001a0001000000020000000300010400"; got != want {
		t.Errorf("a frame of parcels is now %s, and an earlier release expects %s", got, want)
	}
}
