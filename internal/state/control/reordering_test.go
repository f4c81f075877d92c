package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var (
	watchedHomes        = []string{"f0-t0-h0", "f1-t0-h0", "newcomer"}
	watchedTransformers = []string{"f0-t0", "f1-t0", "f2-t0", "f0-t1"}
)

// storm loses, repeats and reorders all that passes between coordinators, owners and the control log,
// while an operator changes a few keys without waiting. It keeps its own history of what was asked.
type storm struct {
	*cluster
	random *rand.Rand
	// adrift holds what has been sent. Any of it may arrive at any time, and again.
	adrift []func()

	wishes map[shard.Version]wish
	// asked lists the changes that have yet to be confirmed, and floor is the last confirmed for each key.
	asked []askedChange
	floor map[string]shard.Version
	// seen is the highest version of each key in each shard, and issued the highest plan of each device.
	seen        map[string]shard.Version
	issued      map[string]protocol.Version
	revocations map[string]uint32
}

// wish is the value of each watched key at one version.
type wish map[string]string

type askedChange struct {
	version shard.Version
	key     string
}

func TestNoDeliveryUndoesALaterOneAndOneShardHoldsEachHome(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &storm{
				cluster: loaded(t), random: rand.New(rand.NewPCG(seed, 1)), wishes: map[shard.Version]wish{}, floor: map[string]shard.Version{},
				seen: map[string]shard.Version{}, issued: map[string]protocol.Version{}, revocations: map[string]uint32{},
			}
			s.do(&control.Import{Rows: grid.Fleet{Transformers: town(1, 2).Transformers}.Rows()})
			all := smallCall("all")
			all.AskKWPerHome = 10
			s.call(all)
			s.quiet = true
			for range 400 {
				s.blow()
				s.check()
			}
			s.timer += protocol.OneMinute
			s.settle()
			s.check()
			// All that is still adrift arrives now, long after everything that it could undo.
			for _, i := range s.random.Perm(len(s.adrift)) {
				s.adrift[i]()
				s.settle()
				s.check()
			}
			s.checkSettled()
		})
	}
}

func (s *storm) blow() {
	switch n := s.random.IntN(100); {
	case n < 15:
		s.edit()
	case n < 17:
		s.failOver()
	case n < 19:
		s.elect(pick(s.random, s.shards...))
	case n < 45:
		s.timer += pick(s.random, 30, 30, 6*protocol.Second)
		s.coordinate()
	case len(s.adrift) > 0:
		// Mostly something recent, so that there is progress to undo.
		i := len(s.adrift) - 1 - s.random.IntN(min(len(s.adrift), pick(s.random, 3, 8, 1000)))
		arrive := s.adrift[i]
		if s.random.IntN(3) > 0 {
			s.adrift = slices.Delete(s.adrift, i, i+1)
		}
		if s.random.IntN(10) > 0 {
			arrive()
		}
	}
	for len(s.inFlight) > 0 { // a shard's own log keeps its order
		next := s.inFlight[0]
		s.inFlight = s.inFlight[1:]
		next()
	}
}

func (s *storm) coordinate() {
	k := s.coordinator
	effects := k.Step(s.now, s.timer)
	for _, command := range effects.Proposals {
		s.adrift = append(s.adrift, func() { s.must(command) })
	}
	for _, request := range effects.Requests {
		s.adrift = append(s.adrift, func() {
			s.request(request, func(reply owner.Reply) {
				s.adrift = append(s.adrift, func() { k.Reply(s.now, s.timer, recode(s.T, &reply)) })
			})
		})
	}
}

func (s *storm) edit() {
	key, behind := pick(s.random, watchedHomes...), pick(s.random, watchedTransformers...)
	var change control.Change
	switch s.random.IntN(12) {
	case 0, 1, 2:
		change = &control.MoveHome{Home: key, Transformer: behind}
	case 3, 4:
		change = &control.Import{Rows: grid.Fleet{
			Homes:   []grid.Home{{ID: key, Transformer: behind, FloorBelow: protocol.CentiC(100 + s.random.IntN(200)), Medical: s.random.IntN(4) == 0}},
			Devices: []grid.Device{{ID: key + "-hp", Home: key, Kind: grid.HeatPump, Rated: 3000}},
		}.Rows()}

	case 5:
		change = &control.Unenrol{Home: key}
	case 6, 7:
		change = &control.Revoke{Device: key + "-hp", Reset: s.random.IntN(2) == 0}
	case 8:
		key, change = behind, &control.Derate{Transformer: behind, Limit: protocol.Watts(40_000 + s.random.IntN(30_000))}
	case 9:
		key, change = "freeze", &control.SetFreeze{Freeze: schema.Freeze{Frozen: !s.state.Freeze().Frozen}}
	case 10:
		key, change = "", &control.FreeHome{Home: key}
	case 11:
		key, change = "", &control.Revise{Event: 1, ByMin: pick[protocol.Minute](s.random, -5, 5)}
	}
	outcome, err := s.apply(&control.Command{By: "ann", Change: change})
	if err != nil || outcome.Version == 0 {
		return // such as a move of a home that is not enrolled
	}
	if _, revokes := change.(*control.Revoke); revokes {
		s.revocations[key]++
	}
	s.asked = append(s.asked, askedChange{outcome.Version, key})
}

func describeHome(row grid.Home, enrolled bool) string {
	return fmt.Sprint(row.FloorBelow, row.Medical, enrolled)
}

func (s *storm) wish() wish {
	w := wish{"freeze": fmt.Sprint(s.state.Freeze().Frozen)}
	for _, id := range watchedTransformers {
		row, _, _ := s.state.Directory.Transformer(id)
		w[id] = fmt.Sprint(row.Limit)
	}
	for _, id := range watchedHomes {
		row, _, _ := s.state.Directory.Home(id)
		w[id] = describeHome(row, s.state.Directory.Enrolled(id+"-hp"))
	}
	return w
}

func (s *storm) check() {
	s.Helper()
	s.wishes[s.state.Version()] = s.wish()
	s.asked = slices.DeleteFunc(s.asked, func(change askedChange) bool {
		awaited, refused := s.state.Awaited(change.version)
		if len(awaited) == 0 {
			s.floor[change.key] = max(s.floor[change.key], change.version)
		}
		if refused != nil && slices.Contains(watchedHomes, change.key) { // a revocation, of a device that its shard never had
			s.revocations[change.key]--
		}
		return len(awaited) == 0 || refused != nil
	})
	holders := map[string]int{}
	for i, each := range s.shards {
		state := each.state
		s.checkKey(i, "freeze", state.SettingsVersion, fmt.Sprint(state.Frozen))
		for _, t := range state.Transformers {
			s.checkKey(i, t.ID, t.Version, fmt.Sprint(t.Limit))
		}
		for _, id := range watchedHomes {
			home := state.FindHome(id)
			if home == nil || home.Standing == shard.Gone {
				continue
			}
			if holders[id]++; holders[id] > 1 || s.state.Holder(id) != grid.Shard(i+1) {
				s.Fatalf("shard %d holds %s, whose holder is shard %d", i+1, id, s.state.Holder(id))
			}
			s.checkKey(i, id, home.Version, describeHome(home.Home, home.Standing == shard.Enrolled))
			if len(home.Devices) == 0 {
				continue
			}
			if account := state.Account(home.Devices[0]); account != nil {
				if account.Issued < s.issued[id] {
					s.Fatalf("the plans of %s went back from %v to %v", id, s.issued[id], account.Issued)
				}
				s.issued[id] = account.Issued
			}
		}
	}
}

// checkKey requires a shard's value to be the wish of its version, which is no older than any that it had or that was confirmed.
func (s *storm) checkKey(in int, key string, version shard.Version, value string) {
	s.Helper()
	place := fmt.Sprint(key, " in shard ", in+1)
	if version < max(s.seen[place], s.floor[key]) {
		s.Fatalf("%s has version %d, after %d and with %d confirmed", place, version, s.seen[place], s.floor[key])
	}
	s.seen[place] = version
	if wished, known := s.wishes[version][key]; known && value != wished {
		s.Fatalf("%s is %q at version %d, and should be %q", place, value, version, wished)
	}
}

func (s *storm) checkSettled() {
	if len(s.asked) > 0 {
		s.Errorf("these were never confirmed: %v", s.asked)
	}
	for _, id := range watchedHomes {
		row, wished, err := s.state.Directory.Home(id)
		if err != nil {
			continue
		}
		state := s.shards[wished-1].state
		home := state.FindHome(id)
		if s.state.Moving(id) || home == nil || home.Standing == shard.Gone || state.Transformers[home.Behind()].ID != row.Transformer {
			s.Fatalf("%s is not behind %s: %+v", id, row.Transformer, home)
		}
		if len(home.Devices) > 0 && state.Devices[home.Devices[0]].Serial != s.revocations[id] {
			s.Errorf("%s has the serial %d after %d revocations", id, state.Devices[home.Devices[0]].Serial, s.revocations[id])
		}
	}
	for i, each := range s.shards {
		if got, want := each.state.Event(1).End, s.event(1).End; !got.Start().Time().Equal(want) {
			s.Errorf("the cut ends at %v in shard %d, and should at %v", got.Start().Time(), i+1, want)
		}
	}
}
