package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAnAuditRestsFromFiveHoursAfterACutUntilMostHousesAreFree(t *testing.T) {
	var a audit
	cuts := []Span{{"F", dawn + 240, dawn + 300}}
	for m := protocol.Minute(0); m < 900; m += lessonMinutes {
		a.at = dawn + m
		if a.followHolds(m < 720, cuts); a.stale() != (m > 540 && m < 720) {
			t.Fatalf("after %d minutes it is stale: %t", m, a.stale())
		}
	}
}
