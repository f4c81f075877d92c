package shard

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestModelsSavedOnAWrongClockGiveWayToTheEarlierOnes(t *testing.T) {
	const start, year = protocol.Instant(1_800_000_000_000), 365 * 24 * protocol.Hour
	for name, wrong := range map[string]Learn{
		"ahead":  {At: start.Add(year), Unproven: year},
		"behind": {At: start.Add(-year)},
	} {
		s := &Section{Models: []byte("right"), SavedAt: start}
		for range 3 {
			s.shelve(&wrong)
			s.Models, s.SavedAt = []byte("wrong"), wrong.At
			wrong.At = wrong.At.Add(15 * protocol.OneMinute)
		}
		if models := s.Saved(wrong.At).Models; string(models) != "wrong" {
			t.Errorf("%s: an owner on the same clock gets the %q models", name, models)
		}
		if models := s.Saved(start.Add(protocol.Hour)).Models; string(models) != "right" {
			t.Errorf("%s: after the correction an owner gets the %q models", name, models)
		}
	}
}
