package control_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestAnImportIsAllOrNothing(t *testing.T) {
	c := loaded(t)
	fleet := town(4, 1)
	fleet.Homes[35].Transformer = "nowhere"
	fleet.Devices[0].Home = "f0-t0-h1"
	fleet.Devices[2].Kind = grid.Battery
	fleet.Devices = append(fleet.Devices, grid.Device{ID: "overfull", Home: "f1-t0-h0", Kind: grid.Battery, Reserve: 1}, grid.Device{ID: "stray", Home: "nowhere", Kind: grid.Battery})
	before := wire.Append(nil, c.state)
	_, err := c.apply(&control.Command{Change: &control.Import{Rows: fleet.Rows()}})
	refusal, ok := errors.AsType[*schema.Error](err)
	if !ok {
		t.Fatalf("got %v", err)
	}
	var faulty []string
	for _, row := range refusal.Rows {
		faulty = append(faulty, row.ID)
	}
	if want := []string{"f3-t0-h5", "f0-t0-h0-hp", "f0-t0-h2-hp", "overfull", "stray"}; !slices.Equal(faulty, want) {
		t.Errorf("the faulty rows are %v, want %v", faulty, want)
	}
	if !bytes.Equal(before, wire.Append(nil, c.state)) {
		t.Error("the state changed")
	}
}

func TestAnImportReachesTheShardsAfterACrashAtAnyStep(t *testing.T) {
	atEveryStep(t, func(c *cluster) { c.must(&control.Command{Change: &control.Import{Rows: town(4, 2).Rows()}}) }, func(c *cluster) {
		for _, device := range town(4, 2).Devices {
			_, id, _ := c.state.Directory.Device(device.ID)
			if _, _, enrolled := c.shards[id-1].state.Lookup(device.ID); !enrolled {
				c.Fatalf("shard %d lacks %s", id, device.ID)
			}
		}
	})
}

func TestAStagedImportCountsOnlyOnceWhole(t *testing.T) {
	c, fleet := newCluster(t, 4), town(3, 200)
	review, err := c.review(fleet.Rows())
	if err != nil {
		t.Fatal(err)
	}
	parts := review.Slices
	commit := &control.Command{Change: &control.Import{Staging: "big", Parts: len(parts)}}
	for i, part := range parts {
		if _, err := c.apply(commit); err == nil || c.state.Directory.Summary().Transformers != 0 {
			t.Fatalf("%d of %d parts were imported", i, len(parts))
		}
		for range 2 { // the second is a retry
			c.must(&control.Command{Change: &control.Stage{Staging: "big", Part: i, Slices: []control.Slice{part}}})
		}
		c.failOver()
	}
	c.must(commit)
	c.settle()
	if got := c.state.Directory.Summary(); len(parts) < 3 || got.Homes != len(fleet.Homes) || got.Devices != len(fleet.Devices) {
		t.Errorf("%d parts gave %d homes and %d devices", len(parts), got.Homes, got.Devices)
	}
}

func TestAHomeMovesWithItsPlansAfterACrashAtAnyStep(t *testing.T) {
	const home, device = "f0-t0-h3", "f0-t0-h3-hp"
	atEveryStep(t, func(c *cluster) {
		all := smallCall("all")
		all.AskKWPerHome = 10
		c.call(all)
		// These come before any shard has heard of the first.
		for _, change := range []control.Change{
			&control.MoveHome{Home: home, Transformer: "f1-t0"}, &control.Revoke{Device: device}, &control.MoveHome{Home: home, Transformer: "f2-t0"},
		} {
			c.must(&control.Command{Change: change})
		}
	}, func(c *cluster) {
		for _, left := range []string{"f0-t0", "f1-t0"} {
			if _, _, enrolled := c.shardOf(left).state.Lookup(device); enrolled {
				c.Errorf("the shard of %s still serves the device", left)
			}
		}
		s := c.shardOf("f2-t0").state
		if slot, serial, enrolled := s.Lookup(device); !enrolled || serial != 1 || len(s.Account(slot).Plans) == 0 {
			c.Errorf("in its new shard the device has the serial %d and the account %+v", serial, s.Account(slot))
		}
	})
}

func TestAnUnenrolledHomeCanReturnWithAnotherDevice(t *testing.T) {
	c := loaded(t)
	c.do(&control.Unenrol{Home: "f0-t0-h0"})
	if got := c.state.Directory.Summary(); got.Homes != 29 || got.Devices != 29 || c.call(smallCall("first")).Homes != 29 {
		t.Errorf("after unenrolling one of 30: %+v", got)
	}
	c.do(&control.Import{Rows: grid.Fleet{
		Homes:   []grid.Home{{ID: "f0-t0-h0", Transformer: "f1-t0"}},
		Devices: []grid.Device{{ID: "new", Home: "f0-t0-h0", Kind: grid.Furnace, Rated: 600}},
	}.Rows()})
	c.do(&control.Reenrol{Home: "f0-t0-h0"})
	if _, _, enrolled := c.shardOf("f1-t0").state.Lookup("new"); !enrolled || c.state.Directory.Summary().Devices != 30 {
		t.Errorf("the new device is enrolled: %t; the fleet is %+v", enrolled, c.state.Directory.Summary())
	}
}

func TestAFeedCannotFillTheLanes(t *testing.T) {
	c := loaded(t)
	var err error
	for i := 0; err == nil && i < 2000; i++ {
		_, err = c.apply(&control.Command{Change: &control.SetWeather{Zones: []grid.Weather{{Zone: "town", Points: []grid.Temperature{{At: evening.Minute()}}}}}})
	}
	if schema.CodeOf(err) != schema.Unavailable {
		t.Fatalf("with no shard taking anything, the feed got %v", err)
	}
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	c.do(&control.SetWeather{})
}

func TestFeedersStayWholeUnlessTheyAreLarge(t *testing.T) {
	c, fleet := newCluster(t, 4), town(9, 100)
	for i := range 1200 {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: string(rune('A' + i)), Feeder: "large", Nameplate: 25_000})
	}
	c.must(&control.Command{Change: &control.Import{Rows: fleet.Rows()}})
	// Later transformers join their feeder.
	c.must(&control.Command{Change: &control.Import{Rows: town(9, 110).Rows()}})
	sections, fewest, most := map[string]int{}, len(fleet.Transformers), 0
	for _, s := range c.state.Directory.Placement() {
		fewest, most = min(fewest, s.Transformers), max(most, s.Transformers)
		for _, feeder := range s.Feeders {
			sections[feeder]++
		}
	}
	if len(sections) != 10 || most-fewest > 110 {
		t.Errorf("shards hold from %d to %d transformers of %d feeders", fewest, most, len(sections))
	}
	for feeder, n := range sections {
		if feeder == "large" && n != 3 || feeder != "large" && n != 1 {
			t.Errorf("feeder %s has %d sections", feeder, n)
		}
	}
}

func TestASecondSpellingOfAnEnrolledFeederIsRefused(t *testing.T) {
	c := loaded(t)
	check := func(transformers []grid.Transformer) error {
		_, err := c.review(grid.Fleet{Transformers: transformers}.Rows())
		return err
	}
	if err := check([]grid.Transformer{{ID: "new", Feeder: "f0"}, {ID: "newer", Feeder: "F77"}}); err != nil {
		t.Errorf("an enrolled spelling and a new feeder: %v", err)
	}
	refusal, _ := errors.AsType[*schema.Error](check([]grid.Transformer{{ID: "new", Feeder: "F0."}}))
	if refusal == nil || len(refusal.Rows) != 1 || refusal.Rows[0].Message != `feeder "F0." is enrolled as "f0"; use that spelling` {
		t.Errorf("got %+v", refusal)
	}
	respelt := town(1, 9).Transformers
	for i := range respelt {
		respelt[i].Feeder = "F0"
	}
	if err := check(respelt); err != nil {
		t.Errorf("respelling a whole feeder: %v", err)
	}
}
