package host

import (
	"errors"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// A worker of the last release compares these with its own.
func TestOutcomesAreThoseOfTheLastRelease(t *testing.T) {
	result := &shard.Result{Refused: []shard.Refusal{{Transformer: 3}, {Transformer: 40}}, Devices: []grid.Slot{7, 900}}
	if got := outcomeOf(result); got != 0x25ab3095c13ec628 {
		t.Errorf("it is %#x", got)
	}
}

func TestOutcomesDifferIfOtherPartsAreRefused(t *testing.T) {
	seen := map[uint64]int{}
	for i, result := range []*shard.Result{
		{}, {Err: errors.New("refused")},
		{Refused: []shard.Refusal{{Transformer: 0}}}, {Refused: []shard.Refusal{{Transformer: 1}}},
		{Refused: []shard.Refusal{{Transformer: 0}, {Transformer: 3}}}, {Refused: []shard.Refusal{{Transformer: 1}, {Transformer: 2}}},
		{Devices: []grid.Slot{0}}, {Devices: []grid.Slot{1}},
	} {
		if other, same := seen[outcomeOf(result)]; same {
			t.Errorf("results %d and %d have one outcome", other, i)
		}
		seen[outcomeOf(result)] = i
	}
}
