package control

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/base/wire/wiretest"
)

func TestLayoutsOfEarlierReleases(t *testing.T) {
	for _, change := range changes {
		wiretest.Pin(t, fmt.Sprintf("%T", change), &Command{Change: change})
	}
	wiretest.Pin(t, "State", new(State))
}
