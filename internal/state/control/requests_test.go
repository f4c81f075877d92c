package control_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// expect returns the message of a command's refusal.
func (c *cluster) expect(code schema.Code, command *control.Command) string {
	c.Helper()
	_, err := c.apply(command)
	if schema.CodeOf(err) != code {
		c.Fatalf("%T got %v, want the code %q", command.Change, err, code)
	}
	return err.Error()
}

func (c *cluster) described() schema.Home {
	view := schema.Home{ID: theHome}
	c.state.DescribeHome(&view, c.now)
	return view
}

func chosen(id string, change control.Change) *control.Command {
	return &control.Command{By: "ann", RequestID: id, Chosen: true, Change: change}
}

func TestARefusalBindsCopiesAndNoMendedRequest(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first")).ID
	c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	first := c.expect(schema.Conflict, chosen("ticket", &control.Revise{Event: id, ByMin: 60}))
	c.do(&control.SetFreeze{})
	c.failOver()
	c.must(chosen("ticket", &control.Revise{Event: id, ByMin: 30}))
	if again := c.expect(schema.Conflict, chosen("ticket", &control.Revise{Event: id, ByMin: 60})); again != first {
		t.Errorf("it got %v, and its copy %v", first, again)
	}
}

func TestARequestIsTheSameOnceItIsConfirmed(t *testing.T) {
	c := loaded(t)
	derate := func(confirm bool) *control.Command {
		return chosen("derate", &control.Derate{Transformer: theTransformer, PctOfBefore: 4, Confirm: confirm})
	}
	c.expect(schema.Unconfirmed, derate(false))
	if first, again := c.must(derate(true)), c.must(derate(false)); first != again {
		t.Errorf("it got %+v, and its repeat %+v", first, again)
	}
	c.expect(schema.Conflict, chosen("keep", &control.SetSettings{Settings: schema.Settings{RetentionDays: 30}, Unconfirmed: true}))
	c.must(chosen("keep", &control.SetSettings{Settings: schema.Settings{RetentionDays: 30}}))
}

func TestOnlyAChangeThatIsSurelyLaterIsAConflict(t *testing.T) {
	c := loaded(t)
	stamp := c.state.Index()
	c.must(chosen("later", &control.SetFreeze{}))
	late := chosen("late", &control.SetFreeze{})
	for _, late.Latest = range []uint64{0, c.state.Index()} {
		late.Stamp = stamp
		c.expect(control.Overtaken, late)
	}
	late.Latest = stamp
	c.expect(schema.Conflict, late)
	c.expect(schema.Conflict, chosen("late", &control.SetFreeze{}))
}

func TestAValueComesWithItsVersion(t *testing.T) {
	c := loaded(t)
	now := c.now.Minute()
	c.must(&control.Command{Change: &control.OptOut{Home: theHome, From: now, Until: now + 60}}) // no shard has these yet
	c.must(&control.Command{Change: &control.Derate{Transformer: theTransformer, Limit: 30_000}})
	transformer := schema.Transformer{ID: theTransformer, LimitKW: 75}
	if c.state.DescribeTransformer(&transformer); transformer.LimitKW != 30 || len(c.described().OptOuts) != 1 {
		t.Errorf("the limit is %g kW, and the home %+v", transformer.LimitKW, c.described())
	}
	c.do(&control.Unenrol{Home: theHome})
	c.do(importOf(func(f *grid.Fleet) { f.Homes[0].Transformer, f.Homes[0].Medical = "f1-t0", true }))
	if home := c.described(); home.Transformer != "f1-t0" || home.Feeder != "f1" || !home.Medical || !home.Unenrolled {
		t.Errorf("it would return on f1-t0 as medical, and is shown as %+v", home)
	}
}

func TestAReleaseOrAShedRaisesTheVersionAndMakesNothingLate(t *testing.T) {
	c := loaded(t)
	stamp, transformer := c.state.Index(), schema.Transformer{ID: theTransformer}
	c.state.DescribeTransformer(&transformer)
	for version, act := range map[*schema.Version]control.Change{
		new(c.described().Version): &control.FreeHome{Home: theHome},
		&transformer.Version:       control.ShedCommand("", theTransformer, schema.Shed{DurationMin: 30}).Change,
	} {
		c.must(&control.Command{By: "bea", Expected: *version, Change: act})
		if why := c.expect(schema.Conflict, &control.Command{Expected: *version, Change: act}); !strings.Contains(why, "by bea") {
			t.Error(why)
		}
	}
	c.must(&control.Command{Stamp: stamp, Change: &control.SetMedical{Home: theHome, Medical: true}})
	c.must(&control.Command{Stamp: stamp, Change: &control.Derate{Transformer: theTransformer, Limit: 40_000}})
}

func TestAConflictNamesTheLastRealChange(t *testing.T) {
	c := loaded(t)
	read := c.described().Version
	for _, by := range []string{"bea", "cy", "di"} {
		c.must(&control.Command{By: by, Change: &control.SetMedical{Home: theHome, Medical: true}})
	}
	if why := c.expect(schema.Conflict, &control.Command{Expected: read, Change: &control.Unenrol{Home: theHome}}); !strings.Contains(why, "by bea") {
		t.Error(why)
	}
}

func TestASuspendedEventIsConfirmedByItsRevision(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first")).ID
	c.do(&control.Revise{Event: id, ByMin: 10})
	c.state.Restore(1, c.now)
	c.state.Suspend(c.now, c.now)
	revision := schema.Version(c.event(id).Revision)
	c.expect(schema.Conflict, &control.Command{Expected: revision - 1, Change: &control.Confirm{Event: id}})
	c.must(&control.Command{Expected: revision, Change: &control.Confirm{Event: id}})
}

func TestNoRowOfTheRecordChanges(t *testing.T) {
	c := loaded(t)
	var seen []schema.Entry
	for _, change := range []control.Change{&control.FreeHome{Home: theHome}, &control.Call{Call: smallCall("first")}, &control.FreeHome{Home: theHome, Force: true}} {
		before := len(seen)
		c.must(&control.Command{By: "ann", Change: change})
		for range 50 {
			rows := c.state.Actions(schema.RecordQuery{}, nil)
			if len(seen) > 0 && !reflect.DeepEqual(rows[:len(seen)], seen) {
				t.Fatalf("after %T the record does not begin as it did", change)
			}
			seen = rows
			c.step()
		}
		if c.settle(); len(seen) == before {
			t.Errorf("%T left no row", change)
		}
	}
}

func TestADeviceThatHasLeftIsNotReset(t *testing.T) {
	c := loaded(t)
	c.do(&control.Unenrol{Home: theHome})
	c.expect(schema.NotFound, &control.Command{Change: &control.Revoke{Device: theHome + "-hp", Reset: true}})
	c.do(&control.Revoke{Device: theHome + "-hp"})
}

func TestALateImportAddsNothingThatALaterOneListedAsRemoved(t *testing.T) {
	c := loaded(t)
	stamp := c.state.Index()
	c.do(&control.Import{Tally: control.Tally{Skipped: [3]int{0, 1, 1}}})
	for _, add := range []func(*grid.Fleet){
		func(f *grid.Fleet) {
			f.Homes = append(f.Homes, grid.Home{ID: "new", Transformer: theTransformer, FloorBelow: 250})
		},
		func(f *grid.Fleet) {
			f.Devices = append(f.Devices, grid.Device{ID: "new", Home: theHome, Kind: grid.Battery, Rated: 3000, Capacity: 10_000, RoundTripPct: 90})
		},
	} {
		c.expect(control.Overtaken, &control.Command{Stamp: stamp, Change: importOf(add)})
	}
	c.must(&control.Command{Stamp: stamp, Change: importOf(func(f *grid.Fleet) { f.Homes[0].Medical = true })})
}

func weatherAt(zone string, minutes ...protocol.Minute) grid.Weather {
	weather := grid.Weather{Zone: zone}
	for _, m := range minutes {
		weather.Points = append(weather.Points, grid.Temperature{At: m})
	}
	return weather
}

func TestLateWeatherReplacesNoLaterHours(t *testing.T) {
	c := loaded(t)
	stamp, now := c.state.Index(), c.now.Minute()
	feed := func(minutes ...protocol.Minute) *control.Command {
		return &control.Command{Stamp: stamp, Change: &control.SetWeather{Zones: []grid.Weather{weatherAt("coast", minutes...)}}}
	}
	c.must(feed(now+60, now+600))
	for i := range protocol.Minute(6) {
		c.must(feed(now - 60*i))
		c.expect(control.Overtaken, feed(now+500, now+900))
	}
}

func TestZonesThatNoTransformerIsInAreBounded(t *testing.T) {
	c := loaded(t)
	used := town(1, 1).Transformers[0].WeatherZone
	c.do(&control.SetWeather{Zones: []grid.Weather{weatherAt(used, c.now.Minute())}})
	kept := func(batch int) (n int) {
		for i := range 6000 {
			n += min(1, len(c.state.Weather(fmt.Sprint(batch, "-", i)).Points))
		}
		return n
	}
	for batch := range 3 {
		var zones []grid.Weather
		for i := range 6000 {
			zones = append(zones, weatherAt(fmt.Sprint(batch, "-", i), c.now.Minute()))
		}
		c.must(&control.Command{Change: &control.SetWeather{Zones: zones}})
	}
	if kept(0) != 0 || kept(1) != 4000 || kept(2) != 6000 || len(c.state.Weather(used).Points) == 0 {
		t.Errorf("of three batches, %d, %d and %d zones are kept", kept(0), kept(1), kept(2))
	}
}

func TestWeatherWithAWildDateIsRefused(t *testing.T) {
	c := loaded(t)
	for _, at := range []protocol.Minute{math.MaxInt32 - 60, math.MinInt32} {
		c.expect(schema.Invalid, &control.Command{Change: &control.SetWeather{Zones: []grid.Weather{weatherAt("new", at)}}})
	}
}

func TestALateAcknowledgementSilencesNoAlarmThatHasReturned(t *testing.T) {
	c := loaded(t)
	stamp := c.state.Index()
	c.do(&control.TrackAlarms{Raised: []string{"overload:t", "other"}})
	c.do(&control.TrackAlarms{Ended: []string{"overload:t"}})
	c.do(&control.TrackAlarms{Raised: []string{"overload:t"}})
	c.expect(control.Overtaken, &control.Command{Stamp: stamp, Change: &control.AcknowledgeAlarms{IDs: []string{"overload:t"}}})
	c.must(&control.Command{Stamp: stamp, Change: &control.AcknowledgeAlarms{IDs: []string{"other"}}})
}

func TestNoStoredValueOverflows(t *testing.T) {
	c := loaded(t)
	c.expect(schema.Invalid, &control.Command{Change: &control.SetSettings{Settings: schema.Settings{RetentionDays: 213503982334}}})
	c.do(&control.PutOperator{Operator: schema.Operator{Name: "derms"}, Until: protocol.InstantOf(time.Date(10000, 1, 1, 5, 0, 0, 0, time.UTC))})
	if _, err := json.Marshal(c.state.Operators()); err != nil {
		t.Error(err)
	}
}

func TestCommandsWithNoTrustedDateArePlacedByTheirRows(t *testing.T) {
	c := loaded(t)
	c.do(&control.SetFreeze{})
	if before, _, _ := c.state.IndexesAround(c.now+1, c.now+1); before != uint64(c.state.FreezeVersion()) {
		t.Errorf("the freeze has the index %d, and what is known to be earlier ends at %d", c.state.FreezeVersion(), before)
	}
}

func TestAnEventKeepsEachNameOfItsScopeOnce(t *testing.T) {
	c := loaded(t)
	call := smallCall("first", "f1", "f0", "f1", "f0")
	first := c.call(call)
	if !reflect.DeepEqual(first.Call.Scope, schema.Scope{"f1", "f0"}) {
		t.Errorf("its scope is %q", first.Call.Scope)
	}
	if again := c.call(smallCall("first", "f1", "f0", "f1", "f0")); again.ID != first.ID {
		t.Errorf("the call made event %d, and its retry %d", first.ID, again.ID)
	}
}

func TestACallerThatAddsToItsAnswerLeavesTheStateAlone(t *testing.T) {
	c := loaded(t)
	for range 2 { // the first answer, and a repeat's
		command := chosen("import", &control.Import{})
		command.Refusal = &schema.Error{Code: schema.Invalid, Message: "faulty rows", Rows: []schema.RowError{{Table: "homes", ID: "H-01"}}}
		_, err := c.apply(command)
		refusal, _ := errors.AsType[*schema.Error](err)
		before := wire.Append(nil, c.state)
		refusal.Rows[0].Line++
		if !bytes.Equal(before, wire.Append(nil, c.state)) {
			t.Fatal("naming a line changed this replica's state")
		}
	}
}
