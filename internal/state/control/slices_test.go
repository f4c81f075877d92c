package control_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// stage reviews and stages a large import, and returns the command that accepts it.
func (c *cluster) stage(fleet grid.Fleet) *control.Command {
	c.Helper()
	stamp := c.state.Index()
	review, err := c.review(fleet.Rows())
	if err != nil || len(review.Slices) < 2 {
		c.Fatalf("the review gave %v", err)
	}
	for i, slice := range review.Slices {
		c.must(&control.Command{Stamp: stamp, Change: &control.Stage{Staging: "big", Part: i, Slices: []control.Slice{slice}}})
	}
	return &control.Command{By: "nightly", RequestID: "big", Stamp: stamp, Change: &control.Import{
		Staging: "big", Parts: len(review.Slices), Basis: c.state.ImportBasis(), Tally: control.TallyOf(&review.Result),
	}}
}

// deepened returns a cluster, and a change to all its homes. The last becomes medical behind a new transformer, and the one before moves.
func deepened(t *testing.T) (c *cluster, fleet grid.Fleet, last, moved *grid.Home) {
	c, fleet = newCluster(t, 2), town(2, 450)
	c.must(&control.Command{Change: &control.Import{Rows: fleet.Rows()}})
	for i := range fleet.Homes {
		fleet.Homes[i].FloorBelow = 300
	}
	fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: "new", Feeder: "f1", WeatherZone: "town", Nameplate: 50_000, Limit: 50_000})
	last, moved = &fleet.Homes[len(fleet.Homes)-1], &fleet.Homes[len(fleet.Homes)-2]
	last.Medical, last.Transformer, moved.Transformer = true, "new", "f1-t0"
	return c, fleet, last, moved
}

func (c *cluster) home(id string) grid.Home {
	home, _, _ := c.state.Directory.Home(id)
	return home
}

func TestALargeImportTakesRestrictionsFirstAndOutlastsItsLeader(t *testing.T) {
	c, fleet, last, moved := deepened(t)
	accept := c.stage(fleet)
	c.must(accept)
	first := c.state.NextSlice()
	for range 2 { // the second is a repeat
		c.must(&control.Command{Change: &first})
	}
	if !c.home(last.ID).Equal(*last) || c.home(fleet.Homes[control.SliceRows].ID).FloorBelow != 250 {
		t.Errorf("after one slice the medical home is %+v", c.home(last.ID))
	}
	if _, err := c.apply(&control.Command{Change: &control.Import{}}); schema.CodeOf(err) != control.Outdated {
		t.Errorf("another import got %v", err)
	}
	c.failOver()
	// The import would move it away from where the operator now says that it is.
	moved.Transformer = c.home(moved.ID).Transformer
	c.do(&control.MoveHome{Home: moved.ID, Transformer: moved.Transformer})
	for _, want := range fleet.Homes {
		if got := c.shards[c.state.Holder(want.ID)-1].state.FindHome(want.ID); !got.Equal(want) {
			t.Fatalf("its shard has %+v, want %+v", got.Home, want)
		}
	}
	if repeat := c.must(accept); c.state.Importing() || len(c.state.SliceVersions("big")) != 4 || repeat.Imported.Changed[1] != len(fleet.Homes) {
		t.Errorf("a repeat got %+v", repeat)
	}
}

func TestALargeImportIsRefusedWholeIfAChangeComesBetween(t *testing.T) {
	for want, change := range map[schema.Code]control.Change{
		control.Overtaken: &control.SetMedical{Home: theHome, Medical: true},
		control.Outdated:  &control.Import{Rows: grid.Fleet{Homes: []grid.Home{{ID: "other", Transformer: theTransformer}}}.Rows()},
	} {
		c, fleet, last, _ := deepened(t)
		accept := c.stage(fleet)
		c.failOver()
		c.must(&control.Command{Change: change})
		if _, err := c.apply(accept); schema.CodeOf(err) != want || c.state.Importing() || c.home(last.ID).Medical {
			t.Errorf("after %T it got %v", change, err)
		}
	}
}
