package replica

import (
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "verdict", new(verdict))
	wiretest.Pin(t, "transfer", new(transfer))
	wiretest.Pin(t, "serverIDs", new(serverIDs))
	wiretest.Pin(t, "introduction", new(introduction))
	wiretest.Pin(t, "backupHeader", new(backupHeader))
}
