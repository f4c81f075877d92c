package host

import (
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	// Packages control and owner pin what these carry.
	wiretest.Pin(t, "call", new(call), "Command", "Request")
	wiretest.Pin(t, "answer", new(answer), "Reply")
}
