package shard

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	for _, change := range changes[1:] {
		wiretest.Pin(t, fmt.Sprintf("%T", change), &Command{Format: Format, Change: change})
	}
	for format := FirstFormat; format <= Format; format++ {
		wiretest.Pin(t, fmt.Sprint("State/", format), &State{Format: format})
		wiretest.Pin(t, fmt.Sprint("handover/", format), &handover{format: format})
	}
}
