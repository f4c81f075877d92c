package host

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
)

func TestALargeEntryIsPacked(t *testing.T) {
	reports := &shard.Reports{Statements: slices.Repeat([]shard.Statement{{Slot: 7, Held: 3}}, 500)}
	command, read := &shard.Command{Level: wire.OldestRunning, Epoch: 2, Change: reports}, new(shard.Command)
	data, err := encodeEntry(command)
	if err := errors.Join(err, decodeEntry(data, read)); err != nil || !reflect.DeepEqual(read, command) {
		t.Errorf("it read back as %+v: %v", read, err)
	}
	if plain := len(wire.Append(nil, command)); len(data) >= plain || shard.ChangesEnrolment(data) {
		t.Errorf("%d bytes were logged for %d", len(data), plain)
	}
}

func TestOnlyAnEntryFromALaterReleaseStopsTheServer(t *testing.T) {
	for name, c := range map[string]struct {
		data  string
		stops bool
	}{
		"a later format":  {string([]byte{0x08, byte(wire.CurrentFormat + 1)}), true},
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
