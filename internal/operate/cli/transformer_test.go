package cli

import (
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestATurnWithNoCapIsListed(t *testing.T) {
	s := &session{zone: time.UTC, now: time.Date(2027, 1, 18, 17, 0, 0, 0, time.UTC)}
	m := protocol.InstantOf(s.now).Minute()
	caps := protocol.Schedule{}.Then(m, 0).Then(m+10, protocol.Free).Then(m+20, 0).Then(m+30, 3000).Then(m+35, 2000).Then(m+40, protocol.Free)
	device := schema.DeviceState{Held: 1, Plans: []protocol.Plan{{Version: 1, Caps: caps}}, Course: schema.Course{FreeFrom: (m + 40).Start().Time()}, Outstanding: true}
	if got := s.turns(device); got != "17:10-17:20 17:30-17:40 free from Mon 17:40 (a change is not in force)" {
		t.Error(got)
	}
}
