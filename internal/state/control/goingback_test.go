package control_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var tears = flag.Uint64("tears", 60, "how many seeds to run of groups that go back to different moments")

// overrule does for each shard what its leader would, once the control state has gone back.
func (c *cluster) overrule(torn bool) {
	for i, s := range c.shards {
		s.state.Apply(recode(c.T, &shard.Command{At: c.now, Change: c.state.Overrule(grid.Shard(i+1), s.state, torn)}), 0, 0)
	}
	c.inFlight = nil
	c.failOver()
	c.electAll()
}

func (c *cluster) passwordNumber(home string) uint64 {
	number, _ := c.shards[c.state.Holder(home)-1].state.PasswordNumber(home + "-hp")
	return number
}

// moment is every group at one step, with the passwords that had been confirmed by then.
type moment struct {
	control   []byte
	shards    [][]byte
	passwords map[string]uint64
}

var wanderers = []string{"f0-t0-h0", "f1-t0-h0", "f2-t0-h0"}

func randomChange(r *rand.Rand, c *cluster) control.Change {
	home, event := wanderers[r.IntN(len(wanderers))], protocol.EventID(1+r.IntN(2))
	switch r.IntN(8) {
	case 0, 1:
		return control.CallCommand("ann", smallCall("", fmt.Sprint("f", r.IntN(3)))).Change
	case 2:
		return &control.Revise{Event: event, ByMin: protocol.Minute(r.IntN(40) - 20), Cancel: r.IntN(3) == 0}
	case 3, 4:
		return &control.Revoke{Device: home + "-hp"}
	case 5:
		added := fmt.Sprint("new", c.state.Index())
		fleet := grid.Fleet{Homes: []grid.Home{{ID: added, Transformer: "f0-t0", FloorBelow: 250}}, Devices: []grid.Device{{ID: added + "-hp", Home: added, Kind: grid.HeatPump, Rated: 3000}}}
		return &control.Import{Rows: fleet.Rows()}
	}
	return &control.MoveHome{Home: home, Transformer: fmt.Sprintf("f%d-t0", r.IntN(3))}
}

// live makes random changes, some before the last have reached the shards, and returns every moment on the way.
func (c *cluster) live(r *rand.Rand) (moments []moment) {
	confirmed := map[string]uint64{}
	for range 8 {
		_, _ = c.apply(&control.Command{By: "ann", Change: randomChange(r, c)}) // one that is refused changes nothing
		for steps := 1 + r.IntN(60); steps > 0 && (!c.coordinator.Idle() || len(c.inFlight) > 0); steps-- {
			c.step()
			if c.state.DeliveredThrough(c.state.Version()) {
				confirmed = map[string]uint64{}
				for _, home := range wanderers {
					confirmed[home] = c.passwordNumber(home)
				}
			}
			m := moment{control: wire.Append(nil, c.state), passwords: confirmed}
			for _, s := range c.shards {
				m.shards = append(m.shards, wire.Append(nil, s.state))
			}
			moments = append(moments, m)
		}
	}
	return moments
}

func TestGroupsThatGoBackToDifferentMomentsComeToAgree(t *testing.T) {
	short.Skip(t)
	const generation = 7
	for seed := range *tears {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, c := rand.New(rand.NewPCG(seed, 0)), loaded(t)
			c.call(smallCall("first"))
			moments := c.live(r)
			kept := moments[r.IntN(len(moments))]
			c.state = new(control.State)
			if err := wire.Decode(kept.control, c.state); err != nil {
				t.Fatal(err)
			}
			for i, s := range c.shards {
				s.state = new(shard.State)
				if err := wire.Decode(moments[r.IntN(len(moments))].shards[i], s.state); err != nil {
					t.Fatal(err)
				}
			}
			c.coordinator, c.quiet = coordinator.New(c.state, c.ageOf), true
			c.must(&control.Command{Change: &control.Forced{Term: 1 << 40, Generation: generation}})
			c.overrule(true)
			c.settle()
			c.requireAgreement(generation)
			for home, number := range kept.passwords {
				if got := c.passwordNumber(home); got < number {
					t.Errorf("%s had been given password %d, and has %d", home, number, got)
				}
			}
			c.do(&control.Revise{Event: 1, Cancel: true})
			c.requireAgreement(generation)
		})
	}
}

func (c *cluster) requireAgreement(generation uint32) {
	c.Helper()
	now, enrolled := c.now.Minute(), 0
	for i, s := range c.shards {
		for _, home := range s.state.Homes {
			if home.Standing != shard.Enrolled {
				continue
			}
			if row, holder, _ := c.state.Directory.Home(home.ID); holder != grid.Shard(i+1) || row.Transformer != home.Transformer || c.state.Moving(home.ID) {
				c.Errorf("shard %d has %s behind %s, and the control group has it behind %q", i+1, home.ID, home.Transformer, row.Transformer)
			}
			enrolled++
		}
		for _, d := range s.state.Devices {
			if d.Standing == shard.Enrolled && (d.UnsureUntil <= now || s.state.Generation != generation) {
				c.Errorf("%s is not in doubt, in generation %d", d.ID, s.state.Generation)
			}
		}
		for _, e := range s.state.Events {
			view, err := c.state.Event(e.Event, c.now)
			cuts := e.Stage != shard.Refused && e.End > e.Start
			if err != nil || view.Decision == schema.Refused {
				if cuts {
					c.Errorf("shard %d still cuts or reserves for event %d", i+1, e.Event)
				}
			} else if !e.End.Start().Time().Equal(view.End) || int(e.Revision) != view.Revision || e.Stage != shard.Admitted {
				c.Errorf("shard %d has event %d until %v in revision %d, and not until %v in revision %d", i+1, e.Event, e.End.Start().Time(), e.Revision, view.End, view.Revision)
			}
		}
	}
	if enrolled != c.state.DeviceCount() {
		c.Errorf("the shards have %d homes of %d", enrolled, c.state.DeviceCount())
	}
}

func TestADeviceEnrolledAfterGoingBackHasAPasswordThatIsNew(t *testing.T) {
	c, lost := loaded(t), loaded(t)
	more := &control.Import{Rows: town(4, 1).Rows()}
	lost.do(more)
	c.state.Restore(1, c.now)
	c.overrule(false)
	c.do(more)
	if c.passwordNumber("f3-t0-h0") == lost.passwordNumber("f3-t0-h0") || c.passwordNumber("f0-t0-h0") != lost.passwordNumber("f0-t0-h0") {
		t.Error("it has the password that the lost cluster gave it, or an old device has lost its own")
	}
}

func TestAPlanThatWasNeverAcknowledgedIsNotKnownAfterASalvage(t *testing.T) {
	c := loaded(t)
	c.call(smallCall("first", "f0"))
	c.state.Restore(1, c.now)
	c.overrule(true)
	held := c.shardOf("f0-t0").state
	issued := func(d shard.Device) bool {
		return held.Transformers[d.Transformer].Ledger.Accounts[d.Account].Issued > 0
	}
	if !slices.ContainsFunc(held.Devices, issued) || slices.ContainsFunc(held.Devices, func(d shard.Device) bool { return d.Known() > 0 }) {
		t.Error("a device that names one of these versions would be taken to hold the ledger's plan")
	}
}

func TestDoubtRunsFromTheFirstTimeThatIsTrusted(t *testing.T) {
	c := loaded(t)
	c.now = c.now.Add(-72 * protocol.Hour)
	c.state.Restore(1, c.now)
	c.overrule(false)
	held := c.shards[0].state
	if held.Apply(&shard.Command{At: evening, Change: new(shard.DateDoubt)}, 0, 0); !held.Unsure(held.Transformers[0], evening.Minute()+47*60) {
		t.Error("a restore on a clock that was behind left nobody in doubt")
	}
}

func TestARemovedNameKeepsNoCertificateFromAnyHistory(t *testing.T) {
	c := newCluster(t, 1)
	good := func(name string, number uint64) bool {
		valid, listed := c.state.Revocations()[name]
		return !listed || valid.Oldest <= number && number <= valid.Newest
	}
	c.do(&control.RevokeNode{Name: "c"})
	founder := c.state.FounderNumber("c")
	c.state.Refound([]string{"c"})
	c.state.Restore(5, c.now)
	c.overrule(false)
	if good("c", 0) || !good("c", founder) {
		t.Error("the removed server is let in, or the founder that has its name is not")
	}
	const ahead = 9<<32 + 1 // from a restore on a clock that was ahead
	c.do(&control.RevokeNode{Name: "g"})
	removed := good("g", ahead)
	c.must(&control.Command{Change: &control.Forced{Term: 1 << 40, Generation: 20}})
	c.overrule(true)
	later := good("g", ahead)
	if c.do(&control.InviteNode{Name: "g", Gateway: true}); removed || later || good("g", ahead) || !good("g", c.state.Invitation("g")) {
		t.Error("a removed gateway is let in, or its successor is not")
	}
}

func TestARestoreGivesTheSettingsANewVersion(t *testing.T) {
	c := loaded(t)
	before := c.state.SettingsVersion()
	if c.state.Restore(1, c.now); c.state.SettingsVersion() == before {
		t.Error("an edit from before the restore would turn the webhook on again")
	}
}

func TestAReleaseThatOnlyItsShardHasLostIsRepeated(t *testing.T) {
	for _, lost := range []bool{true, false} {
		c := loaded(t)
		c.call(smallCall("first", "f0"))
		s := c.shardOf("f0-t0")
		planned := s.state.Devices[slices.IndexFunc(s.state.Devices, func(d shard.Device) bool { return len(d.Served) > 0 })]
		slot, _, _ := s.state.Lookup(planned.ID)
		before := recode(t, s.state)
		c.do(&control.FreeHome{Home: planned.Home, Force: true})
		if lost {
			s.state = before
		}
		c.must(&control.Command{Change: &control.Forced{Term: 1 << 40, Generation: 7}})
		c.overrule(true)
		c.settle()
		if again := s.state.Account(slot).Issued.Generation() == 7; s.state.Devices[slot].ReleasedUntil == 0 || again != lost {
			t.Errorf("lost: %t; it is released until %d, and was lifted again: %t", lost, s.state.Devices[slot].ReleasedUntil, again)
		}
	}
}
