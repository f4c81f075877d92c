package record_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
	"northmere.example/rebound/internal/state/record"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	wiretest.Pin(t, "Block", new(record.Block), "Entries")
	for kind := record.Released; kind <= record.Overridden; kind++ {
		wiretest.Pin(t, fmt.Sprint("Entry", kind), &record.Entry{Kind: kind})
	}
}
