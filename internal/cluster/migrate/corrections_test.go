package migrate

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	old "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
)

func TestAnImportedOptOutStaysAnImportsToCorrect(t *testing.T) {
	for retention, want := range map[int]protocol.Minute{0: 110, 30: 900} {
		files := oldgrid.Fleet{
			Transformers: []oldgrid.Transformer{{ID: "t", Feeder: "f", Limit: 50_000}},
			Homes:        []oldgrid.Home{{ID: "h", Transformer: "t", OptOutFrom: 100, OptOutUntil: 900}},
		}
		before := old.New(1)
		check(t, errOf(before.Apply(&old.Command{Change: &old.Import{Fleet: files}})))
		before.Settings.RetentionDays = retention // with which the record cannot tell whose it is
		clear(before.Outboxes.Queues)
		converted, err := oldControl{before}.convert()
		check(t, err)
		s := new(control.State)
		check(t, wire.Decode(wire.Append(nil, converted), s))

		files.Homes[0].OptOutUntil = 110
		fleet, err := convert[grid.Fleet](&files)
		check(t, err)
		check(t, errOf(s.Apply(&control.Command{Change: &control.Import{Rows: fleet.Rows()}})))
		if home, _, _ := s.Directory.Home("h"); !slices.Equal(home.OptOuts, grid.Spans{{From: 100, Until: want}}) {
			t.Errorf("with a retention of %d days, the home is opted out %v", retention, home.OptOuts)
		}
	}
}

func TestOldCorrectionsOutlastTheNextImport(t *testing.T) {
	var files oldgrid.Fleet
	for _, id := range []string{"t1", "t2", "t3"} {
		files.Transformers = append(files.Transformers, oldgrid.Transformer{ID: id, Feeder: "f", Limit: 50_000})
	}
	for _, id := range []string{"moved", "back", "out", "left", "plain"} {
		files.Homes = append(files.Homes, oldgrid.Home{ID: id, Transformer: "t1"})
		files.Devices = append(files.Devices, oldgrid.Device{ID: id + "-hp", Home: id, Kind: oldgrid.HeatPump})
	}
	before := old.New(1)
	for _, change := range []old.Change{
		&old.Import{Fleet: files}, &old.Derate{Transformer: "t2", Limit: 30_000},
		&old.MoveHome{Home: "moved", Transformer: "t2"}, &old.MoveHome{Home: "moved", Transformer: "t3"},
		&old.MoveHome{Home: "back", Transformer: "t2"}, &old.MoveHome{Home: "back", Transformer: "t1"},
		&old.OptOut{Home: "out", From: 100, Until: 200}, &old.Unenrol{Home: "left"},
	} {
		_, err := before.Apply(&old.Command{Change: change})
		check(t, err)
	}
	clear(before.Outboxes.Queues)
	converted, err := oldControl{before}.convert()
	check(t, err)
	s := new(control.State)
	check(t, wire.Decode(wire.Append(nil, converted), s))
	do := func(change control.Change) {
		t.Helper()
		_, err := s.Apply(&control.Command{Change: change})
		check(t, err)
	}
	home := func(id string) grid.Home {
		row, _, _ := s.Directory.Home(id)
		return row
	}

	fleet, err := convert[grid.Fleet](&files)
	check(t, err)
	_, result, err := s.Directory.Diff(fleet.Rows())
	if err != nil || result.Transformers.Unchanged != 3 || result.Homes.Unchanged != 5 || result.Devices.Unchanged != 5 || result.Overruled != 3 {
		t.Fatalf("the same files give %+v, %v", result, err)
	}
	fleet.Transformers[1].Limit = 60_000
	for i := range fleet.Homes {
		fleet.Homes[i].FloorBelow, fleet.Homes[i].OptOuts = 100, grid.NoOptOuts
	}
	do(&control.Import{Rows: fleet.Rows()})
	derated, _, _ := s.Directory.Transformer("t2")
	if derated.Limit != 30_000 || home("moved").Transformer != "t3" || !slices.Equal(home("out").OptOuts, grid.Spans{{From: 100, Until: 200}}) || s.Directory.Enrolled("left-hp") {
		t.Errorf("after an import: %+v, %+v, %+v, %+v", derated, home("moved"), home("out"), s.Directory.Summary())
	}
	do(&control.MoveHome{Home: "moved"})
	do(&control.Reenrol{Home: "left"})
	if home("moved").Transformer != "t1" || !s.Directory.Enrolled("left-hp") || s.Directory.Summary().Devices != 5 {
		t.Errorf("without the corrections: %+v, %+v", home("moved"), s.Directory.Summary())
	}
}
