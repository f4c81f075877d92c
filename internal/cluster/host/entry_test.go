package host

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/control"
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

func TestWhatIsNewIsRefusedOrLeftOutUntilTheLevelRises(t *testing.T) {
	for name, c := range map[string]struct {
		at      func(wire.Level) wire.Message
		refused bool
	}{
		"a kind": {func(l wire.Level) wire.Message { return &control.Command{Level: l, Change: &control.Rule{Event: 1}} }, true},
		"a value": {func(l wire.Level) wire.Message {
			return &shard.Command{Level: l, Change: &shard.Stray{Findings: []shard.Finding{{Cause: shard.LeavesPickup}}}}
		}, true},
		"a field": {func(l wire.Level) wire.Message {
			return &shard.Command{Level: l, Change: &shard.Book{Parts: []shard.Part{{Rolls: new(shard.Rolls)}}}}
		}, false},
	} {
		early, refusal := encodeEntry(c.at(wire.Format6))
		late, err := encodeEntry(c.at(wire.Format7))
		if err != nil || len(early) >= len(late) || strings.Contains(fmt.Sprint(refusal), "finish-upgrade") != c.refused {
			t.Errorf("%s takes %d bytes at level 6 (%v), and %d at level 7 (%v)", name, len(early), refusal, len(late), err)
		}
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
