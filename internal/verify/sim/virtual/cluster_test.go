package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/protocol"
)

func TestServerFaultsLeaveShardsWithoutAnOwner(t *testing.T) {
	const groups = 10
	for _, test := range []struct {
		step string
		// How many of the groups have no owner at once, after 5 s, and after 10 minutes.
		vacant     [3]int
		noMajority protocol.Millis
	}{
		{"kill_servers, which: {pick: busiest}, restart_after_s: 60", [3]int{2, 0, 0}, 0},
		{"kill_servers, which: {count: 2}", [3]int{4, 0, 0}, 0},
		{"power_loss_servers, which: all, restart_after_s: 300", [3]int{10, 10, 0}, 310 * protocol.Second},
		{"pause_servers, which: {count: 3}, for_s: 30", [3]int{10, 10, 0}, 30 * protocol.Second},
		{"partition_servers, which: {count: 3}, for_s: 30", [3]int{4, 0, 0}, 0},
		{"step_server_clock, which: {count: 1}, by_s: 300", [3]int{2, 0, 0}, 0},
		{"replace_server, which: {count: 1}", [3]int{0, 0, 0}, 0},
		{"rolling_restart_servers, gap_s: 1", [3]int{2, 0, 0}, 0},
		{"move_shards, every_s: 60, for_min: 5", [3]int{9, 0, 0}, 0},
	} {
		s := parse(t, "grid: {feeders: [{name: elm, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 1}]}]}\ntimeline: [{at: d1 16:00, do: "+test.step+"}]")
		c := newCluster(5, groups, s.Start, chance.New(1))
		if err := c.perform(&s.Timeline[0], []int{0, 1, 1, 1, 1, 1, 1, 1, 1, 1}); err != nil {
			t.Fatal(err)
		}
		var vacant [3]int
		for i, wait := range []protocol.Millis{0, 5 * protocol.Second, 10 * protocol.OneMinute} {
			for c.advance(c.now); c.changes.Next() <= s.Start.Add(wait); {
				c.advance(c.changes.Next())
			}
			for _, seat := range c.seats {
				if seat.owner == nil {
					vacant[i]++
				}
			}
		}
		var noMajority protocol.Millis
		for _, span := range c.noMajority {
			noMajority += span.Until.Sub(span.From)
		}
		if vacant != test.vacant || noMajority != test.noMajority || len(c.servers) != 5 {
			t.Errorf("%s: vacant %v, no majority for %d ms, %d servers; want %v, %d ms and 5", test.step, vacant, noMajority, len(c.servers), test.vacant, test.noMajority)
		}
	}
}
