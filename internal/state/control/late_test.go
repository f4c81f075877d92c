package control_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func importOf(change func(*grid.Fleet)) *control.Import {
	fleet := town(3, 1)
	change(&fleet)
	return &control.Import{Rows: fleet.Rows()}
}

// undoings pairs a change with a later one that it would undo.
func undoings() [][2]control.Change {
	bob := func(role schema.Role) *control.PutOperator {
		return &control.PutOperator{Operator: schema.Operator{Name: "bob", Role: role}}
	}
	return [][2]control.Change{
		{&control.SetFreeze{}, &control.SetFreeze{Freeze: schema.Freeze{Frozen: true}}},
		{&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}}, &control.SetFreeze{}},
		{&control.SetSettings{Settings: schema.Settings{RetentionDays: 30}}, &control.SetSettings{}},
		{bob(schema.RoleAdmin), bob(schema.RoleViewer)},
		{&control.PutOperator{Operator: schema.Operator{Name: "cy"}}, &control.RemoveOperator{Name: "cy"}},
		{&control.Revoke{Device: theHome + "-hp"}, &control.Revoke{Device: theHome + "-hp", Reset: true}},
		{&control.Revise{Event: 1, ByMin: 30}, &control.Revise{Event: 1, ByMin: -30}},
		{&control.Derate{Transformer: theTransformer, Imported: true}, &control.Derate{Transformer: theTransformer, Limit: 40_000}},
		{&control.OptOut{Home: theHome}, &control.OptOut{Home: theHome, From: 100, Until: 200}},
		{&control.SetMedical{Home: theHome}, &control.SetMedical{Home: theHome, Medical: true}},
		{&control.Reenrol{Home: theHome}, &control.Unenrol{Home: theHome}},
		// The later one only confirms that the home is where it is.
		{&control.MoveHome{Home: theHome, Transformer: "f1-t0"}, &control.MoveHome{Home: theHome, Transformer: theTransformer}},
		{&control.MoveHome{Home: theHome, Transformer: "f1-t0"}, importOf(func(f *grid.Fleet) { f.Homes[0].Transformer = "f2-t0" })},
		{importOf(func(*grid.Fleet) {}), importOf(func(f *grid.Fleet) { f.Homes[0].Medical = true })},
		{importOf(func(*grid.Fleet) {}), importOf(func(f *grid.Fleet) { f.Transformers[0].Limit = 30_000 })},
		{importOf(func(*grid.Fleet) {}), importOf(func(f *grid.Fleet) { f.Devices[0].Rated = 5000 })},
	}
}

func TestALateRequestUndoesNoLaterOne(t *testing.T) {
	for i, pair := range undoings() {
		t.Run(fmt.Sprintf("%d %T", i, pair[0]), func(t *testing.T) {
			c := loaded(t)
			c.call(smallCall("first"))
			c.do(&control.PutOperator{Operator: schema.Operator{Name: "cy"}})
			stamp := c.state.Index()
			c.must(&control.Command{By: "bea", Stamp: stamp, Change: pair[1]})
			c.failOver()
			before := wire.Append(nil, c.state)
			_, err := c.apply(&control.Command{RequestID: "late", Stamp: stamp, Change: pair[0]})
			if schema.CodeOf(err) != control.Overtaken || !bytes.Equal(before, wire.Append(nil, c.state)) {
				t.Fatalf("the late request got %v", err)
			}
			c.must(&control.Command{RequestID: "late", Stamp: c.state.Index(), Change: pair[0]})
		})
	}
}

func TestALateImportUndoesNoRowThatALaterOneRepeated(t *testing.T) {
	c := loaded(t)
	stamp, fleet := c.state.Index(), town(3, 1)
	repeated := grid.Fleet{Transformers: fleet.Transformers[1:2], Homes: fleet.Homes[9:10], Devices: fleet.Devices[17:18]}
	c.do(&control.Import{Listed: control.ListingOf(repeated.Rows(), func(step func(*control.Directory)) { step(&c.state.Directory) })})
	for i, late := range []*control.Import{
		importOf(func(f *grid.Fleet) { f.Transformers[1].Limit++ }),
		importOf(func(f *grid.Fleet) { f.Homes[9].FloorBelow++ }),
		importOf(func(f *grid.Fleet) { f.Devices[17].Rated++ }),
	} {
		if _, err := c.apply(&control.Command{Stamp: stamp, Change: late}); schema.CodeOf(err) != control.Overtaken {
			t.Errorf("late import %d got %v", i, err)
		}
	}
	// Files of other rows may be imported side by side.
	c.must(&control.Command{Stamp: stamp, Change: importOf(func(f *grid.Fleet) {
		f.Transformers[0].Limit++
		f.Homes[17].FloorBelow++
		f.Devices[9].Rated++
	})})
}

func TestAChangeToSomethingElseMakesNoRequestLate(t *testing.T) {
	c := loaded(t)
	stamp := c.state.Index()
	for _, change := range []control.Change{
		&control.SetFreeze{}, &control.SetSettings{}, &control.Derate{Transformer: theTransformer, Limit: 40_000},
		&control.SetMedical{Home: theHome, Medical: true}, &control.SetMedical{Home: "f0-t0-h1", Medical: true},
		&control.Revoke{Device: theHome + "-hp"}, importOf(func(f *grid.Fleet) { f.Homes[2].Medical = true }),
		&control.FreeHome{Home: theHome}, // a resident who is cold waits for no other change
	} {
		c.must(&control.Command{Stamp: stamp, Change: change})
	}
}

func TestAnExpectedVersionMustMatch(t *testing.T) {
	c := loaded(t)
	version := func() schema.Version {
		view := schema.Home{ID: theHome}
		c.state.DescribeHome(&view, 0)
		return view.Version
	}
	read := version()
	first := &control.Command{By: "bea", RequestID: "a", Expected: read, Change: &control.MoveHome{Home: theHome, Transformer: "f1-t0"}}
	outcome := c.must(first)
	_, err := c.apply(&control.Command{RequestID: "b", Expected: read, Change: &control.Unenrol{Home: theHome}})
	if schema.CodeOf(err) != schema.Conflict || !strings.Contains(err.Error(), "by bea") || !strings.Contains(err.Error(), "f0-t0 to f1-t0") {
		t.Errorf("a request on what was read before got %v", err)
	}
	c.must(&control.Command{Expected: version(), Change: &control.MoveHome{Home: theHome, Transformer: "f2-t0"}})
	if again := c.must(first); again != outcome {
		t.Errorf("a retry got %+v, not %+v", again, outcome)
	}
	if home, _, _ := c.state.Directory.Home(theHome); home.Transformer != "f2-t0" {
		t.Errorf("a retry moved the home to %s", home.Transformer)
	}
}

func TestTwoOperatorsExtendAnEventOnce(t *testing.T) {
	c := loaded(t)
	event := c.call(smallCall("first"))
	extend := func(id string) error {
		_, err := c.apply(&control.Command{RequestID: id, Expected: schema.Version(event.Revision), Change: &control.Revise{Event: event.ID, ByMin: 30}})
		return err
	}
	if first, second := extend("ann's"), extend("bea's"); first != nil || schema.CodeOf(second) != schema.Conflict {
		t.Errorf("they got %v and %v", first, second)
	}
}

func TestNoVersionIsUsedAgainAfterARestore(t *testing.T) {
	c := loaded(t)
	backup := recode(t, c.state)
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	lost := c.state.FreezeVersion()
	backup.Restore(1, c.now)
	if _, err := backup.Apply(&control.Command{Change: &control.SetFreeze{}}); err != nil || backup.FreezeVersion() <= lost {
		t.Errorf("the freeze had version %d, and now has %d: %v", lost, backup.FreezeVersion(), err)
	}
}
