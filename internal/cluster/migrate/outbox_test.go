package migrate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	oldshard "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const queuedShards = 3

var queuedHomes = []string{"a", "b", "c"}

// backlog is a cluster of an earlier release whose shards lag behind its operators.
type backlog struct {
	*testing.T
	random  *rand.Rand
	control *oldcontrol.State
	shards  []*oldshard.State
	serials map[string]uint32
}

// An old cluster stops at a random moment, with heads of queues that are applied but not yet confirmed.
// Converted, its shards must come to what the old release would have brought them to.
func TestQueuedChangesAndHalfDoneMovesArriveAfterConversion(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(300) {
		b := &backlog{T: t, random: rand.New(rand.NewPCG(seed, 0)), control: oldcontrol.New(queuedShards), serials: map[string]uint32{}}
		var fleet oldgrid.Fleet
		for i := range 2 * queuedShards {
			fleet.Transformers = append(fleet.Transformers, oldgrid.Transformer{ID: fmt.Sprint("t", i), Feeder: fmt.Sprint("f", i/2), WeatherZone: "z", Nameplate: 50_000, Limit: 50_000})
		}
		for range queuedShards {
			b.shards = append(b.shards, oldshard.New())
		}
		b.submit(&oldcontrol.Import{Fleet: fleet})
		for range 40 {
			if b.edit(); b.random.IntN(4) > 0 {
				b.deliver(b.random.IntN(queuedShards), true)
				b.deliver(b.random.IntN(queuedShards), b.random.IntN(2) == 0)
			}
		}
		state, shards := b.converted()
		drain(t, state, shards)
		for range 200 {
			for i := range b.shards {
				b.deliver(i, true)
			}
		}
		_, wanted := b.converted()
		for i := range shards {
			if got, want := summary(shards[i]), summary(wanted[i]); !slices.Equal(got, want) {
				t.Fatalf("seed %d, shard %d:\n got %q\nwant %q", seed, i+1, got, want)
			}
		}
	}
}

// submit ignores refusals, such as that of a move of a home that is not enrolled.
func (b *backlog) submit(change oldcontrol.Change) bool {
	_, err := b.control.Apply(&oldcontrol.Command{At: noon, By: "ana", Change: change})
	return err == nil
}

func (b *backlog) edit() {
	home, transformer := queuedHomes[b.random.IntN(len(queuedHomes))], fmt.Sprint("t", b.random.IntN(2*queuedShards))
	switch b.random.IntN(12) {
	case 0, 1, 2:
		b.submit(&oldcontrol.MoveHome{Home: home, Transformer: transformer})
	case 3, 4:
		b.submit(&oldcontrol.Import{Fleet: oldgrid.Fleet{
			Homes:   []oldgrid.Home{{ID: home, Transformer: transformer, FloorBelow: 250, Medical: b.random.IntN(2) == 0}},
			Devices: []oldgrid.Device{{ID: home, Home: home, Kind: oldgrid.HeatPump, Rated: 3000}},
		}})
	case 5:
		b.submit(&oldcontrol.Unenrol{Home: home})
	case 6:
		// The old backend read the serial from the shard, so the device had to be there.
		for _, s := range b.shards {
			if _, _, there := s.Lookup(home); there && b.control.Directory.EnrolledDevices == len(queuedHomes) {
				b.serials[home]++
				b.submit(&oldcontrol.Revoke{Device: home, Serial: b.serials[home]})
			}
		}
	case 7:
		b.submit(&oldcontrol.Derate{Transformer: transformer, PctOfBefore: 90})
	case 8:
		b.submit(&oldcontrol.SetFreeze{Freeze: schema.Freeze{Frozen: b.random.IntN(2) == 0}})
	case 9:
		at := noon.Minute() + protocol.Minute(b.random.IntN(5))*300
		b.submit(&oldcontrol.SetWeather{Zones: []oldgrid.Weather{{Zone: "z", Points: []oldgrid.Temperature{{At: at, Outdoor: protocol.CentiC(b.random.IntN(900))}}}}})
	case 10:
		if b.submit(&oldcontrol.Call{Call: schema.Call{Start: noon.Add(protocol.Hour).Time(), DurationMin: 60, AskKWPerHome: 1}}) {
			b.submit(&oldcontrol.Decide{Event: b.control.LastEvent, Yield: oldcontrol.Yield{FirmWatts: 600}})
		}
	case 11:
		b.submit(&oldcontrol.FreeHome{Home: home})
		b.submit(&oldcontrol.Revise{Event: b.control.LastEvent, ByMin: -5})
	}
}

// deliver has a shard apply the head of its queue. Control may not hear of it.
func (b *backlog) deliver(to int, confirm bool) {
	queue := b.control.Outboxes.Queues[to]
	if len(queue) == 0 || queue[0].Waiting {
		return
	}
	result := b.shards[to].Apply(&oldshard.Command{Sequence: queue[0].Number, At: noon, Change: queue[0].Change}, 0, 1)
	if confirm {
		b.submit(&oldcontrol.Delivered{Shard: oldgrid.Shard(to + 1), Number: queue[0].Number, Handover: result.Handover})
	}
}

func (b *backlog) converted() (*control.State, []*shard.State) {
	// A copy is converted, and read back as a replica would read it.
	carryOver := func(from codec.Coder, blank oldState, into wire.Message) {
		check(b, codec.Decode(codec.Append(nil, from), blank))
		state, err := blank.convert()
		check(b, err)
		check(b, wire.Decode(wire.Append(nil, state), into))
	}
	state, shards := new(control.State), make([]*shard.State, len(b.shards))
	carryOver(b.control, newOldControl(queuedShards), state)
	for i, s := range b.shards {
		shards[i] = new(shard.State)
		carryOver(s, newOldShard(), shards[i])
	}
	return state, shards
}

func drain(t *testing.T, state *control.State, shards []*shard.State) {
	for round := 0; !state.DeliveredThrough(state.Version()); round++ {
		if round == 20 {
			t.Fatal("the shards never caught up")
		}
		for i, s := range shards {
			for lane := range control.Lanes {
				batch, update := state.Update(grid.Shard(i+1), lane)
				receipt := s.Apply(&shard.Command{At: noon, Change: update}, 0, 1).Receipt
				check(t, errOf(state.Apply(&control.Command{At: noon, Change: &control.Delivered{Batch: batch, Receipt: receipt}})))
			}
		}
	}
}

// summary lists what a shard serves.
func summary(s *shard.State) []string {
	lines := []string{fmt.Sprint("frozen ", s.Frozen)}
	for _, z := range s.Weather {
		lines = append(lines, fmt.Sprint(z.Weather))
	}
	for _, t := range s.Transformers {
		lines = append(lines, fmt.Sprint(t.Transformer))
	}
	for _, e := range s.Events {
		if lines = append(lines, fmt.Sprint("event ", e.Event, " at stage ", e.Stage)); e.Stage == shard.Admitted {
			lines = append(lines, fmt.Sprint("event ", e.Event, " until ", e.End))
		}
	}
	for _, id := range queuedHomes {
		if home := s.FindHome(id); home != nil && home.Standing != shard.Gone {
			_, serial, connects := s.Lookup(id)
			lines = append(lines, fmt.Sprint(home.Home, home.Standing, s.Transformers[home.Behind()].ID, serial, connects))
		}
	}
	slices.Sort(lines)
	return lines
}
