package control_test

import (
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

// run takes enough steps for any one change to get through, but for less time than a lost request is waited for.
func (c *cluster) run() {
	for until := c.timer + protocol.Second; c.timer < until; {
		c.step()
	}
}

// submit commits a change, and returns its version.
func (c *cluster) submit(change control.Change) shard.Version {
	c.Helper()
	return c.must(&control.Command{By: "ann", Change: change}).Version
}

func (c *cluster) requireReached(what string, version shard.Version) {
	c.Helper()
	if awaited, refused := c.state.Awaited(version); version == 0 || len(awaited) > 0 || refused != nil {
		c.Fatalf("%s, of version %d, awaits shards %v and was refused with %v", what, version, awaited, refused)
	}
}

func carries(request coordinator.Request, test func(*shard.Update) bool) bool {
	update, ok := request.Change.(*shard.Update)
	return ok && test(update)
}

func TestUrgentChangesAndCallsOvertakeAnImportThatIsStuck(t *testing.T) {
	c := loaded(t)
	c.lose = func(r coordinator.Request) bool {
		return carries(r, func(u *shard.Update) bool { return len(u.Homes) > 5 })
	}
	imported := c.submit(&control.Import{Rows: town(3, 4).Rows()})
	c.run()
	changes := map[string]control.Change{
		"derating":                          &control.Derate{Transformer: "f0-t0", Limit: 70_000},
		"revocation":                        &control.Revoke{Device: "f0-t0-h1-hp"},
		"unenrolment of a home on its way":  &control.Unenrol{Home: "f1-t3-h0"},
		"move to a transformer on its way":  &control.MoveHome{Home: "f0-t0-h2", Transformer: "f2-t2"},
		"move of a home that is on its way": &control.MoveHome{Home: "f0-t1-h2", Transformer: "f2-t0"},
	}
	for what, change := range changes {
		version := c.submit(change)
		c.run()
		c.requireReached(what, version)
	}
	id := c.must(control.CallCommand("ann", smallCall("first"))).Event
	if c.run(); c.event(id).AdmittedKW == 0 {
		t.Errorf("the call was %s: %s", c.event(id).Decision, c.event(id).Reason)
	}
	if awaited, _ := c.state.Awaited(imported); len(awaited) != 3 {
		t.Fatalf("the import awaits only %v", awaited)
	}
	c.lose = nil
	c.settle()
	c.requireReached("the import", imported)
	if home := c.shardOf("f1-t3").state.FindHome("f1-t3-h0"); home.Standing != shard.Leaving {
		t.Errorf("the import undid a later unenrolment: %+v", home)
	}
}

func TestAShardReservesOnlyOnceItHasEveryEarlierRestriction(t *testing.T) {
	c := loaded(t)
	c.lose = func(r coordinator.Request) bool {
		return carries(r, func(u *shard.Update) bool { return len(u.Transformers) > 0 })
	}
	c.submit(&control.Derate{Transformer: "f0-t0", Limit: 1000, Confirm: true})
	id := c.must(control.CallCommand("ann", smallCall("first"))).Event
	c.run()
	c.timer += 5 * protocol.Second // the sounding waits no longer for the shard that lacks it
	if c.run(); c.shardOf("f0-t0").state.Event(id) != nil || c.shardOf("f1-t0").state.Event(id) == nil {
		t.Fatal("the shards that lack no restriction should have reserved, and only they")
	}
	// The other shards' reservations are open, and hold up no restriction.
	version := c.submit(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	c.run()
	c.requireReached("the freeze", version)
}

func TestNoLaterChangeReachesAShardAheadOfAnAdmittedCall(t *testing.T) {
	changes := map[string]control.Change{
		"derating":    &control.Derate{Transformer: "f0-t0", Limit: 70_000},
		"unenrolment": &control.Unenrol{Home: "f0-t0-h0"},
		"import":      &control.Import{Rows: town(3, 4).Rows()},
	}
	for what, change := range changes {
		c := loaded(t)
		c.lose = func(r coordinator.Request) bool { return carries(r, admits) }
		id, holder := c.must(control.CallCommand("ann", smallCall("first"))).Event, c.shardOf("f0-t0")
		if c.run(); c.event(id).AdmittedKW == 0 || holder.state.Event(id).Stage != shard.Reserving {
			t.Fatalf("the call should be admitted, and only reserved in its shard: %+v", c.event(id))
		}
		c.lose = nil
		version := c.submit(change)
		c.run()
		if c.requireReached(what, version); holder.state.Event(id).Stage != shard.Admitted || c.state.EventDelivered(id) {
			t.Errorf("the %s should have brought the order, whose own update is still lost", what)
		}
	}
}

func TestARevisionThatWaitsForPlanningHoldsUpNothing(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first")).ID
	c.lose = func(r coordinator.Request) bool { return r.Revised != nil }
	for _, change := range []control.Change{&control.Revise{Event: id, ByMin: 10}, &control.Revise{Event: id, Cancel: true}, &control.Unenrol{Home: "f0-t0-h0"}} {
		version := c.submit(change)
		c.run()
		c.requireReached("a change", version)
	}
	if len(c.state.YieldsWanted()) == 0 {
		t.Error("no yield is still wanted")
	}
}

func TestALostUpdateDelaysNoLaterChange(t *testing.T) {
	c := loaded(t)
	c.lose = func(coordinator.Request) bool { return true }
	first := c.submit(&control.Unenrol{Home: "f0-t0-h0"})
	c.run()
	if awaited, _ := c.state.Awaited(first); !slices.Equal(awaited, []grid.Shard{c.state.Holder("f0-t0-h0")}) || !slices.Equal(c.state.Behind(), awaited) {
		t.Fatalf("it awaits %v, and %v are behind", awaited, c.state.Behind())
	}
	c.lose = nil
	second := c.submit(&control.Unenrol{Home: "f0-t0-h1"})
	c.run()
	c.requireReached("the first", first)
	c.requireReached("the second", second)
}

func TestAReleaseInMidMoveTakesEffect(t *testing.T) {
	const home, device = "f0-t0-h3", "f0-t0-h3-hp"
	for steps := range 12 {
		c := loaded(t)
		all := smallCall("all")
		all.AskKWPerHome = 10
		c.call(all)
		c.submit(&control.MoveHome{Home: home, Transformer: "f1-t0"})
		for range steps {
			c.step()
		}
		c.failOver()
		version := c.submit(&control.FreeHome{Home: home})
		for awaited := []grid.Shard{0}; len(awaited) > 0; awaited, _ = c.state.Awaited(version) {
			c.step()
		}
		c.requireReached("the release", version)
		s := c.shardOf("f1-t0").state
		if slot, _, held := s.Lookup(device); !held || s.Account(slot).Newest().End() != 0 || s.Devices[slot].OverriddenUntil == 0 {
			t.Errorf("released after %d steps of its move, the device has the account %+v", steps, s.Account(slot))
		}
	}
}

func TestARefusalIsNeverAnsweredAsDone(t *testing.T) {
	atEveryStep(t, func(c *cluster) {
		// The shard first hears of the home when it has left the programme again, and so never of its device.
		c.submit(&control.Import{Rows: grid.Fleet{
			Homes: []grid.Home{{ID: "brief", Transformer: "f0-t0"}}, Devices: []grid.Device{{ID: "pump", Home: "brief", Kind: grid.HeatPump}},
		}.Rows()})
		c.submit(&control.Unenrol{Home: "brief"})
		c.submit(&control.Revoke{Device: "pump"})
	}, func(c *cluster) {
		if awaited, refused := c.state.Awaited(c.state.Version()); len(awaited) > 0 || schema.CodeOf(refused) != schema.NotFound {
			c.Errorf("the revocation awaits %v, and was refused with %v", awaited, refused)
		}
	})
}

func TestWeatherGoesOnlyToShardsThatUseTheZone(t *testing.T) {
	c := loaded(t)
	zones := func(transformer string) (names []string) {
		for _, z := range c.shardOf(transformer).state.Weather {
			names = append(names, z.Zone)
		}
		return names
	}
	c.do(&control.SetWeather{Zones: []grid.Weather{{Zone: "hills", Points: []grid.Temperature{{At: evening.Minute(), Outdoor: -1500}}}}})
	row := town(1, 1).Transformers[0]
	row.WeatherZone = "hills"
	c.do(&control.Import{Rows: grid.Fleet{Transformers: []grid.Transformer{row}}.Rows()})
	if !slices.Equal(zones("f0-t0"), []string{"town", "hills"}) || !slices.Equal(zones("f1-t0"), []string{"town"}) {
		t.Errorf("the shard in the hills has %v, and the one in town %v", zones("f0-t0"), zones("f1-t0"))
	}
}

func TestBulkWorkGoesInBatchesAndIsNotHeldTwice(t *testing.T) {
	short.Skip(t)
	c, fleet := newCluster(t, 2), town(2, 600)
	c.quiet = true
	c.submit(&control.Import{Rows: fleet.Rows()})
	owing := len(wire.Append(nil, c.state))
	c.settle()
	if rows := len(wire.Append(nil, c.state)); owing > rows*3/2 {
		t.Errorf("the state takes %d bytes while the import is owed, and %d afterwards", owing, rows)
	}
	for i := range fleet.Homes {
		fleet.Homes[i].Transformer = fleet.Transformers[(i/10+600)%1200].ID
	}
	c.sent = nil
	c.do(&control.Import{Rows: fleet.Rows()})
	if len(c.sent) > len(fleet.Homes)/200 || slices.ContainsFunc(c.sent, func(r coordinator.Request) bool { return len(wire.Append(nil, r.Request)) > 1<<20 }) {
		t.Errorf("moving %d homes took %d requests, or one over a megabyte", len(fleet.Homes), len(c.sent))
	}
	for _, s := range c.shards {
		for i := range s.state.Homes {
			if home := &s.state.Homes[i]; len(home.Handover) > 0 || (home.Standing == shard.Gone) != (c.shards[c.state.Holder(home.ID)-1] != s) {
				t.Fatalf("after the moves: %+v", home)
			}
		}
	}
}
