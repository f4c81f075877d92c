package host

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
)

func TestOnlyAnEntryFromALaterReleaseStopsTheServer(t *testing.T) {
	for name, c := range map[string]struct {
		data  string
		stops bool
	}{
		"a later format":  {"\x08\x06", true},
		"an unknown kind": {"\x08\x03\x32\x03\xc2\x3e\x00", true},
		"damage":          {"\x08\x03\x10", false},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if stopped := recover() != nil; stopped != c.stops {
					t.Errorf("stopped: %t", stopped)
				}
			}()
			if decodeEntry([]byte(c.data), new(shard.Command)) == nil {
				t.Error("it was read")
			}
		})
	}
}
