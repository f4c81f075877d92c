package core

import (
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "Envelope", new(Envelope))
	wiretest.Pin(t, "SnapshotHeader", new(SnapshotHeader))
	wiretest.Pin(t, "Roster", new(Roster))
	wiretest.Pin(t, "Amendment", new(Amendment))
	wiretest.Pin(t, "Member", new(Member))
}
