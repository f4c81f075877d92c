package host

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
)

func TestANewFormatWaitsForEveryMemberOfACurrentRoster(t *testing.T) {
	const old, current, silent = shard.Format - 1, shard.Format, 0
	h := new(Host)
	for _, round := range []struct {
		when     string
		formats  []int
		caughtUp bool
		want     int
	}{
		{"before it has a roster", nil, true, 0},
		{"while it has replayed only the founders, who are upgraded", []int{current, current, current}, false, 0},
		{"once it knows of a later member, who is not", []int{current, current, current, old}, true, old},
		{"while that member is away", []int{current, current, current, silent}, true, old},
		{"once all are upgraded, some beyond this release", []int{current + 1, current + 1, current + 1, current + 1}, true, current},
		{"when one is away again", []int{current, silent, current, current}, true, current},
	} {
		h.peers.noteRound(nil, round.formats, round.caughtUp)
		if got := h.shardFormat(); got != round.want {
			t.Errorf("%s: the format is %d, want %d", round.when, got, round.want)
		}
	}
}
