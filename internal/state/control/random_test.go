package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// clerk makes every kind of change to a few homes, in any order and without waiting for the shards.
type clerk struct {
	*cluster
	random *rand.Rand
	fleet  grid.Fleet
	// revoked is the serial that each device's last revocation set.
	revoked map[string]uint32
}

func TestShardsFollowTheDirectoryThroughAnyEditsAndCrashes(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			k := clerk{loaded(t), rand.New(rand.NewPCG(seed, 0)), town(3, 1), map[string]uint32{}}
			// Shards of unequal size, so that a position in one means nothing in another.
			k.fleet.Transformers = append(k.fleet.Transformers, town(1, 3).Transformers[1:]...)
			k.do(&control.Import{Rows: k.fleet.Rows()})
			for range 30 {
				for range 1 + k.random.IntN(4) {
					// Many of these are refused, such as a move of a home that is not enrolled.
					_, _ = k.apply(&control.Command{By: "ann", Change: k.edit()})
				}
				for range k.random.IntN(20) {
					k.step()
				}
				if k.random.IntN(2) == 0 {
					k.electAll()
				}
				k.settle()
				k.revokeOne()
				k.passTime()
				k.checkShards()
			}
		})
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (k *clerk) edit() control.Change {
	home, transformer := pick(k.random, "f0-t0-h0", "f1-t0-h0"), pick(k.random, k.fleet.Transformers...)
	switch k.random.IntN(12) {
	case 0, 1:
		return &control.MoveHome{Home: home, Transformer: transformer.ID}
	case 2, 3:
		return &control.Unenrol{Home: home}
	case 4, 5, 6:
		devices := []grid.Device{
			{ID: home + pick(k.random, "-hp", "-spare"), Home: home, Kind: grid.HeatPump, Rated: 3000},
			{ID: home + "-battery", Home: home, Kind: grid.Battery, Rated: 5000, Capacity: 10_000},
		}
		homes := []grid.Home{{ID: home, Transformer: transformer.ID, FloorBelow: 250}}
		return &control.Import{Rows: grid.Fleet{Homes: homes, Devices: devices[:k.random.IntN(3)]}.Rows()}
	case 7:
		transformer.Feeder, transformer.Limit = pick(k.random, "f0", "f1", "f9"), pick[protocol.Watts](k.random, 20_000, 75_000)
		return &control.Import{Rows: grid.Fleet{Transformers: []grid.Transformer{transformer}}.Rows()}
	case 8:
		return &control.FreeHome{Home: home}
	case 9:
		return &control.Revise{Event: protocol.EventID(len(k.state.Events(k.now))), ByMin: pick[protocol.Minute](k.random, -20, 30), Cancel: k.random.IntN(3) == 0}
	}
	return &control.Call{Call: schema.Call{Start: (k.now.Minute() + 10).Start().Time(), DurationMin: 60, AskKWPerHome: 1}}
}

func (k *clerk) enrolledDevices() []string { return k.state.Directory.DevicesIn(control.Reach{}) }

func (k *clerk) revokeOne() {
	if device := pick(k.random, "f0-t0-h0-hp", "f0-t0-h0-spare"); slices.Contains(k.enrolledDevices(), device) {
		k.revoked[device]++
		k.do(&control.Revoke{Device: device, Reset: k.random.IntN(2) == 0})
	}
}

// passTime has some devices acknowledge their plans, and lets others end and be swept away.
func (k *clerk) passTime() {
	k.now = k.now.Add(pick[protocol.Millis](k.random, 1, 1, 15, 600) * protocol.OneMinute)
	for _, s := range k.shards {
		for slot := range grid.Slot(len(s.state.Devices)) {
			if account := s.state.Account(slot); account != nil && account.Newest() != nil && k.random.IntN(2) == 0 {
				s.owner.Report(k.now, slot, &protocol.Report{Held: account.Newest().Version})
			}
		}
		k.serve(s)
	}
	k.settle()
}

func (k *clerk) checkShards() {
	enrolled := k.enrolledDevices()
	for _, device := range enrolled {
		home, id, _ := k.state.Directory.Device(device)
		s := k.shards[id-1].state
		slot, serial, known := s.Lookup(device)
		if !known || s.Devices[slot].Standing != shard.Enrolled || s.Transformers[s.Devices[slot].Transformer].ID != home.Transformer {
			k.Fatalf("shard %d does not have %s behind %s", id, device, home.Transformer)
		}
		if serial != k.revoked[device] {
			k.Fatalf("%s has the serial %d after %d revocations", device, serial, k.revoked[device])
		}
	}
	for i, s := range k.shards {
		k.checkAccounts(grid.Shard(i+1), s.state)
		k.checkHomeCounts(grid.Shard(i + 1))
		last := protocol.EventID(len(k.state.Events(k.now)))
		for _, query := range []owner.Query{{Status: true}, {Alarms: true}, {EventStatus: last}, {Settlement: last}, {Home: "f0-t0-h0"}} {
			k.request(coordinator.Request{Shard: grid.Shard(i + 1), Request: &owner.Request{Query: &query}}, func(owner.Reply) {})
		}
	}
}

// checkAccounts requires each device to have one open account, in the shard at which it would log in.
func (k *clerk) checkAccounts(id grid.Shard, s *shard.State) {
	for _, t := range s.Transformers {
		for i := range t.Ledger.Accounts {
			account := &t.Ledger.Accounts[i]
			device := s.Devices[account.Slot].ID
			if _, routed, _ := k.state.Directory.Device(device); !account.Departed && (routed != id || s.Account(account.Slot) != account) {
				k.Fatalf("%s has a stray account on %s", device, t.ID)
			}
		}
	}
}

// checkHomeCounts requires an owner to count behind each transformer the homes that the directory has there.
func (k *clerk) checkHomeCounts(id grid.Shard) {
	query := owner.Query{Transformers: &schema.TransformerQuery{Limit: len(k.fleet.Transformers)}}
	k.request(coordinator.Request{Shard: id, Request: &owner.Request{Query: &query}}, func(reply owner.Reply) {
		counted := 0
		for _, t := range reply.View.Transformers {
			counted += t.Homes
		}
		if want := k.state.Directory.Placement()[id-1].Homes; counted != want {
			k.Fatalf("the owner of shard %d counts %d homes, and the directory %d", id, counted, want)
		}
	})
	k.settle()
}
