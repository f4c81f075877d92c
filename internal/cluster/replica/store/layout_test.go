package store

import (
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "Identity", new(Identity))
	wiretest.Pin(t, "Checkpoint", new(Checkpoint))
	wiretest.Pin(t, "HardState", new(HardState))
	wiretest.Pin(t, "storedEntry", new(storedEntry))
	wiretest.Pin(t, "chunk", new(chunk))
	wiretest.Pin(t, "markSpan", new(markSpan))
}
