package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/placement"
)

func cluster(servers, workers int, devices ...int) placement.Cluster {
	c := placement.Cluster{Servers: servers}
	for i := range workers {
		c.Workers = append(c.Workers, placement.Worker{Name: fmt.Sprint("w", i), Settled: true})
	}
	for i, n := range devices {
		c.Shards = append(c.Shards, placement.Shard{Devices: n, Server: uint64(1 + i%servers)})
	}
	return c
}

// settle makes every move, and returns how many there were.
func settle(t *testing.T, c placement.Cluster) (moves int) {
	for i, to := c.Move(); to != ""; i, to = c.Move() {
		c.Shards[i].Server, c.Shards[i].Worker = 0, to
		if moves++; moves > 4*len(c.Shards) {
			t.Fatalf("shards keep moving: %+v", c)
		}
	}
	return moves
}

func loads(c placement.Cluster) map[string]int {
	loads := map[string]int{}
	for _, s := range c.Shards {
		loads[s.Worker] += s.Devices
	}
	return loads
}

func TestEnoughWorkersTakeEveryShardEvenlyAndThenNoneMoves(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		devices := make([]int, 1+random.IntN(40))
		for i := range devices {
			devices[i] = random.IntN(3) * random.IntN(1+random.IntN(100_000))
		}
		c := cluster(3, 3+random.IntN(6), devices...)
		settle(t, c)
		by := loads(c)
		for _, w := range c.Workers {
			for _, other := range c.Workers {
				if by[""] > 0 || by[w.Name]-by[other.Name] > slices.Max(devices)*5/4 {
					t.Fatalf("seed %d ends with the loads %v", seed, by)
				}
			}
		}
	}
}

func TestWorkersShareDevicesByTheirStrengths(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := cluster(3, 8, slices.Repeat([]int{100}, 128)...)
		settle(t, c)
		strengths := 0
		for i := range c.Workers {
			c.Workers[i].Strength = 200 + random.IntN(600)
			strengths += c.Workers[i].Strength
		}
		settle(t, c)
		moved := loads(c)
		c.Shards = slices.Repeat([]placement.Shard{{Devices: 100}}, 128)
		for i, heir := range c.Fill() {
			c.Shards[i].Worker = heir
		}
		for _, w := range c.Workers {
			if due := 12800 * w.Strength / strengths; max(moved[w.Name], loads(c)[w.Name]) > due+150 {
				t.Fatalf("seed %d: %s is due %d, and has %d by moves and %d of vacant shards", seed, w.Name, due, moved[w.Name], loads(c)[w.Name])
			}
		}
	}
}

func TestOnlyAWorkerThatIsFarSlowerThanTheRestLosesShards(t *testing.T) {
	c := cluster(3, 4, slices.Repeat([]int{100}, 28)...)
	settle(t, c)
	for i, cost := range []int{50, 60, 70, 0} {
		c.Workers[i].Strength, c.Workers[i].Cost = 800, cost
	}
	if moves := settle(t, c); moves > 0 {
		t.Errorf("%d shards moved among near equals", moves)
	}
	c.Workers[3].Cost = 120
	if settle(t, c); loads(c)["w3"] != 400 {
		t.Errorf("with one at half speed the loads are %v", loads(c))
	}
}

func TestAFewWorkersTakeNoMoreThanServersHad(t *testing.T) {
	c := cluster(5, 2, slices.Repeat([]int{100}, 30)...)
	if moves, by := settle(t, c), loads(c); moves != 12 || by["w0"] != 600 || by["w1"] != 600 {
		t.Errorf("%d moves left the loads %v", moves, by)
	}
}

func TestTheShardsOfALostWorkerAreSpreadOut(t *testing.T) {
	for servers, want := range map[int][]string{2: {"w0", "w1"}, 3: {"", ""}} {
		c := cluster(servers, 2)
		c.Shards = []placement.Shard{{Devices: 100}, {Devices: 100}, {Devices: 200, Worker: "w0"}, {Devices: 200, Worker: "w1"}}
		if heirs := c.Fill(); !slices.Equal(heirs[:2], want) {
			t.Errorf("beside %d servers they go to %q, want %q", servers, heirs[:2], want)
		}
		if _, to := c.Move(); to != "" {
			t.Error("a shard moves while others are vacant")
		}
	}
}

// Each shard's leader fills it by itself, so this asks again after each one.
func TestAnEmptyWorkerIsNotLeftToTakeOverALostSiteAlone(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 2)), cluster(3, 5)
		for i := range 128 {
			s := placement.Shard{Devices: 100}
			if i >= 57 {
				s.Worker = c.Workers[1+i%4].Name
			}
			c.Shards = append(c.Shards, s)
		}
		taken := map[string]int{}
		for _, i := range random.Perm(57) {
			heir := c.Fill()[i]
			c.Shards[i].Worker, c.Shards[i].Starting = heir, true
			taken[heir]++
		}
		if taken[""] > 0 || taken["w0"] < 12 || slices.Max(slices.Collect(maps.Values(taken))) > 15 {
			t.Fatalf("seed %d: they take over %v", seed, taken)
		}
	}
}

func TestAWorkerThatHasNotSettledTakesOnlyVacantShards(t *testing.T) {
	c := cluster(1, 1, 100, 100)
	if c.Workers[0].Settled = false; settle(t, c) > 0 {
		t.Error("it was given a shard that had an owner")
	}
	if c.Shards[1].Server = 0; c.Fill()[1] != "w0" {
		t.Error("it was not given a vacant shard")
	}
}

func TestAWorkerThatHasJustFailedIsNotGivenItsShardBackWhileOthersAreSound(t *testing.T) {
	c := cluster(1, 3, 100, 100, 100)
	settle(t, c)
	failed := slices.IndexFunc(c.Shards, func(s placement.Shard) bool { return s.Worker == "w0" })
	c.Shards[failed].Worker, c.Workers[0].Settled = "", false
	if heir := c.Fill()[failed]; heir == "w0" || heir == "" {
		t.Errorf("it goes to %q", heir)
	}
}
