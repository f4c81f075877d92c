package control_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const theHome, theTransformer = "f0-t0-h0", "f0-t0"

// inForce returns theHome as the shard that holds it has it.
func (c *cluster) inForce() *shard.Home {
	return c.shards[c.state.Holder(theHome)-1].state.FindHome(theHome)
}

// importHome imports the town's row for theHome, with a change.
func (c *cluster) importHome(change func(*grid.Home)) schema.ImportResult {
	c.Helper()
	fleet := grid.Fleet{Homes: town(1, 1).Homes[:1]}
	change(&fleet.Homes[0])
	_, result, _ := c.state.Directory.Diff(fleet.Rows(), c.state.Level)
	c.do(&control.Import{Rows: fleet.Rows()})
	return result
}

func spans(bounds ...protocol.Minute) (all grid.Spans) {
	for pair := range slices.Chunk(bounds, 2) {
		all = append(all, grid.Span{From: pair[0], Until: pair[1]})
	}
	return all
}

func TestRepeatingAnImportUndoesNoCorrection(t *testing.T) {
	c, random := loaded(t), rand.New(rand.NewPCG(3, 4))
	fleet := town(3, 1)
	fleet.Homes[0].OptOuts, fleet.Homes[1].Medical = spans(100, 200, 300, 400), true
	c.do(&control.Import{Rows: fleet.Rows()})
	for range 300 {
		home, transformer := fleet.Homes[random.IntN(3)].ID, fleet.Transformers[random.IntN(3)].ID
		from := protocol.Minute(1 + random.IntN(500))
		changes := []control.Change{
			&control.Derate{Transformer: transformer, Limit: protocol.Watts(1000 * (30 + random.IntN(60)))},
			&control.Derate{Transformer: transformer, Imported: true},
			&control.MoveHome{Home: home, Transformer: transformer}, &control.MoveHome{Home: home},
			&control.OptOut{Home: home, From: from, Until: from + 50}, &control.OptOut{Home: home, EndAt: from},
			&control.SetMedical{Home: home, Medical: random.IntN(2) == 0},
			&control.Unenrol{Home: home}, &control.Reenrol{Home: home}, &control.Reenrol{Home: home},
		}
		change := changes[random.IntN(len(changes))]
		_, _ = c.apply(&control.Command{Change: change}) // some are refused
		c.settle()
		before := wire.Append(nil, &c.state.Directory)
		if c.do(&control.Import{Rows: fleet.Rows()}); !bytes.Equal(before, wire.Append(nil, &c.state.Directory)) {
			t.Fatalf("after %T%+v, the same files changed the directory", change, change)
		}
		if got := c.state.Directory.Summary(); got.Homes != got.Devices || got.Homes != len(c.state.Directory.DevicesIn(control.Reach{})) {
			t.Fatalf("after %T%+v, the fleet is %+v", change, change, got)
		}
	}
}

func TestAChangedRowUndoesNoCorrectionAndSaysSo(t *testing.T) {
	c := loaded(t)
	c.do(&control.MoveHome{Home: theHome, Transformer: "f1-t0"})
	c.do(&control.SetMedical{Home: theHome, Medical: true})
	c.do(&control.OptOut{Home: theHome, From: 100, Until: 200})
	result := c.importHome(func(h *grid.Home) { h.Transformer, h.FloorBelow, h.OptOuts = "f2-t0", 100, spans(300, 400) })
	want := grid.Home{ID: theHome, Transformer: "f1-t0", FloorBelow: 100, Medical: true, OptOuts: spans(100, 200, 300, 400)}
	if got := c.inForce().Home; !got.Equal(want) {
		t.Errorf("the home is %+v", got)
	}
	if result.Overruled != 1 || !strings.Contains(result.OverruledRows[0].Change, "stays behind f1-t0") || !strings.Contains(result.OverruledRows[0].Change, "medically") {
		t.Errorf("the import says %+v", result)
	}
	c.do(&control.MoveHome{Home: theHome})
	c.do(&control.SetMedical{Home: theHome})
	if got := c.inForce().Home; got.Transformer != "f2-t0" || got.Medical {
		t.Errorf("without its corrections the home is %+v", got)
	}
}

func TestAnImportThatAgreesEndsAMoveButNoExclusion(t *testing.T) {
	c := loaded(t)
	c.do(&control.MoveHome{Home: theHome, Transformer: "f1-t0"})
	c.do(&control.SetMedical{Home: theHome, Medical: true})
	c.importHome(func(h *grid.Home) { h.Transformer, h.Medical = "f1-t0", true })
	c.importHome(func(h *grid.Home) { h.Transformer = "f2-t0" })
	if got := c.inForce().Home; got.Transformer != "f2-t0" || !got.Medical {
		t.Errorf("the home is %+v", got)
	}
}

func TestAnOperatorCannotEndAnImportedExclusion(t *testing.T) {
	c := loaded(t)
	c.importHome(func(h *grid.Home) { h.Medical = true })
	if _, err := c.apply(&control.Command{Change: &control.SetMedical{Home: theHome}}); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("got %v", err)
	}
}

func TestWhenARatingChangesTheLowerLimitHolds(t *testing.T) {
	c, fleet := loaded(t), grid.Fleet{Transformers: town(1, 1).Transformers}
	for i, step := range []struct{ derate, rating, want protocol.Watts }{
		{derate: 40, want: 40}, {rating: 75, want: 40}, {rating: 90, want: 40}, {rating: 30, want: 30}, {rating: 75, want: 40},
		{derate: 80, want: 80}, {rating: 75, want: 80}, {rating: 70, want: 70}, {rating: 75, want: 75},
		{derate: 40, want: 40}, {want: 75}, {rating: 90, want: 90},
	} {
		if fleet.Transformers[0].Limit = 1000 * step.rating; step.rating != 0 {
			c.do(&control.Import{Rows: fleet.Rows()})
		} else {
			c.do(&control.Derate{Transformer: theTransformer, Limit: 1000 * step.derate, Imported: step.derate == 0})
		}
		if got := c.shardOf(theTransformer).state.Transformers[0].Limit; got != 1000*step.want {
			t.Fatalf("after step %d, %+v, the limit is %d W", i, step, got)
		}
	}
}

func TestOptOutsAddUpAndEndOneAtATime(t *testing.T) {
	c := loaded(t)
	imports := func(optOuts grid.Spans) func() {
		return func() { c.importHome(func(h *grid.Home) { h.OptOuts = optOuts }) }
	}
	asks := func(optOut control.OptOut) func() { optOut.Home = theHome; return func() { c.do(&optOut) } }
	for _, step := range []struct {
		what string
		do   func()
		want grid.Spans
	}{
		{"one week", asks(control.OptOut{From: 500, Until: 600}), spans(500, 600)},
		{"an earlier week", asks(control.OptOut{From: 100, Until: 200}), spans(100, 200, 500, 600)},
		{"an imported one", imports(spans(300, 400)), spans(100, 200, 300, 400, 500, 600)},
		{"a blank cell", imports(nil), spans(100, 200, 300, 400, 500, 600)},
		{"another imported one", imports(spans(700, 800)), spans(100, 200, 300, 400, 500, 600, 700, 800)},
		{"ending an operator's", asks(control.OptOut{EndAt: 199}), spans(300, 400, 500, 600, 700, 800)},
		{"ending an imported one", asks(control.OptOut{EndAt: 300}), spans(500, 600, 700, 800)},
		{"importing that again", imports(spans(300, 400)), spans(500, 600, 700, 800)},
		{"importing it with other times", imports(spans(300, 350)), spans(300, 350, 500, 600, 700, 800)},
		{"importing none", imports(grid.NoOptOuts), spans(500, 600)},
		{"ending all", asks(control.OptOut{}), nil},
	} {
		if step.do(); !slices.Equal(c.inForce().OptOuts, step.want) {
			t.Fatalf("after %s: %v", step.what, c.inForce().OptOuts)
		}
	}
	if _, err := c.apply(&control.Command{Change: &control.OptOut{Home: theHome, EndAt: 550}}); schema.CodeOf(err) != schema.NotFound {
		t.Errorf("ending one that is not there: %v", err)
	}
}

func TestOnlyAPastOptOutMakesRoomForAnother(t *testing.T) {
	c := loaded(t)
	c.do(&control.OptOut{Home: theHome, From: 100, Until: 200})
	var err error
	added := protocol.Minute(0)
	for ; err == nil && added < 200; added++ {
		from := c.now.Minute() + 10*added
		_, err = c.apply(&control.Command{Change: &control.OptOut{Home: theHome, From: from, Until: from + 5}})
	}
	if c.settle(); schema.CodeOf(err) != schema.TooLarge || added != 101 || c.inForce().OptOuts[0].From != c.now.Minute() {
		t.Errorf("opt-out %d got %v", added, err)
	}
}

func TestAnUnenrolledHomeStaysOutUntilItIsEnrolled(t *testing.T) {
	c := loaded(t)
	c.do(&control.Unenrol{Home: theHome})
	c.do(&control.Import{Rows: town(3, 1).Rows()})
	result := c.importHome(func(h *grid.Home) { h.Transformer, h.Medical = "f1-t0", true })
	if c.inForce().Standing == shard.Enrolled || c.state.Directory.Enrolled(theHome+"-hp") || result.Overruled != 1 {
		t.Fatalf("the home is %+v, and the import says %+v", c.inForce(), result)
	}
	c.do(&control.Reenrol{Home: theHome})
	if _, _, enrolled := c.shardOf("f1-t0").state.Lookup(theHome + "-hp"); !enrolled || !c.inForce().Medical || c.state.Directory.Summary().Homes != 30 {
		t.Errorf("the home is %+v, and its device is enrolled: %t", c.inForce(), enrolled)
	}
}

// rows is an ordered store.
type rows map[string][]byte

func (r rows) Put(key, value []byte) { r[string(key)] = value }

func (r rows) DeleteRange(start, end []byte) {
	maps.DeleteFunc(r, func(key string, _ []byte) bool { return string(start) <= key && key < string(end) })
}

func (r rows) scan(start, end []byte, visit func(key, value []byte) error) (err error) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if err == nil && string(start) <= key && key < string(end) {
			err = visit([]byte(key), r[key])
		}
	}
	return err
}

func TestAHomesRecordHasEveryChangeUntilRetentionDropsIt(t *testing.T) {
	c, stored := loaded(t), rows{}
	do := func(change control.Change) {
		c.must(&control.Command{By: "ann", Change: change})
		c.state.WriteRows(stored)
	}
	readOf := func(home string) (changes []string) {
		entries, err := recode(t, c.state).HomeChanges(home)(stored.scan)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			for _, change := range entry.Action.Changes {
				changes = append(changes, strings.Join([]string{entry.Action.Operator, string(entry.Action.Verb), entry.Device + change.Field, change.Old, change.New}, " "))
			}
		}
		return changes
	}
	fleet := town(3, 1)
	do(&control.MoveHome{Home: theHome, Transformer: "f1-t0"})
	// Another home's id begins with this one's.
	do(&control.Import{Rows: grid.Fleet{Homes: []grid.Home{{ID: theHome + "0", Transformer: theTransformer}}}.Rows()})
	do(&control.SetMedical{Home: theHome + "0", Medical: true})
	c.now = c.now.Add(10 * 24 * protocol.Hour)
	fleet.Homes[0].Transformer, fleet.Homes[0].FloorBelow, fleet.Devices[0].Rated = "f2-t0", 150, 4500
	do(&control.Import{Rows: fleet.Rows()})
	do(&control.Unenrol{Home: theHome})
	want := []string{
		"ann move transformer f0-t0 f1-t0", "ann import floor_below_c 2.5 1.5", "ann import imported_transformer f0-t0 f2-t0",
		"ann import f0-t0-h0-hprated_kw 3 4.5", "ann unenrol enrolled yes no",
	}
	if got := readOf(theHome); !reflect.DeepEqual(got, want) {
		t.Errorf("the record has %q", got)
	}
	first := grid.Fleet{
		Homes:   []grid.Home{{ID: "first", Transformer: theTransformer, Medical: true}},
		Devices: []grid.Device{{ID: "hp", Home: "first", Kind: grid.HeatPump, Rated: 3000}},
	}
	do(&control.Import{Rows: first.Rows()})
	if got := strings.Join(readOf("first"), ","); got != "ann import enrolled  yes,ann import transformer  f0-t0,ann import medical  yes,"+
		"ann import hpheater  hp,ann import hpkind  heat_pump,ann import hprated_kw  3" {
		t.Errorf("the record of a first enrolment has %q", got)
	}
	if twice := c.state.Actions(schema.RecordQuery{Home: theHome}, nil); len(twice) > 0 {
		t.Errorf("the record also has %+v", twice)
	}
	do(&control.SetSettings{Settings: schema.Settings{TimeZone: "UTC", RetentionDays: 5}})
	c.now = c.now.Add(24 * protocol.Hour)
	do(&control.Sweep{})
	do(&control.Sweep{})
	if got := readOf(theHome); !reflect.DeepEqual(got, want[1:]) || len(stored) != 5 {
		t.Errorf("after retention the record has %q, in %d rows", got, len(stored))
	}
}

func BenchmarkImportThatChangesEveryHome(b *testing.B) {
	state, fleet := control.New(64), town(300, 200)
	apply := func() { importInSlices(b, state, fleet.Rows()) }
	apply()
	fleet.Transformers, fleet.Devices = nil, nil
	for b.Loop() {
		for i := range fleet.Homes {
			fleet.Homes[i].FloorBelow++
		}
		apply()
	}
}

func TestMovesShowsAHomeBetweenShardsAndThatOneHasSetOut(t *testing.T) {
	c := loaded(t)
	_, before := c.state.Moves("")
	for _, to := range []string{"f1-t0", "f2-t0"} {
		from := c.state.Holder(theHome)
		c.submit(&control.MoveHome{Home: theHome, Transformer: to})
		moving, _ := c.state.Moves(theHome)
		if c.settle(); moving != (c.state.Holder(theHome) != from) {
			t.Errorf("on its way to %s, it is shown as moving: %v", to, moving)
		}
	}
	if moving, last := c.state.Moves(""); moving || last == before {
		t.Errorf("after it has landed, moving is %v and the last move is at version %d", moving, last)
	}
}
