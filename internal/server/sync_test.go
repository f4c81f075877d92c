package server_test

import (
	"bytes"
	"errors"
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestANightlySyncThroughTheClient(t *testing.T) {
	u := simulated(t, 1)
	fleet := town(3, 100) // more than one slice
	fleet.Homes[0].Medical, fleet.Homes[1].ID, fleet.Devices[1].Home = true, "=formula", "=formula"
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	u.check(u.admin.MoveHome(u.ctx, lateHome, schema.Move{Transformer: "f1-t0"}))

	changes := fleetcsv.Files{
		schema.TableHomes:   []byte("home_id,medical,status\n" + lateHome + ",no,\n=formula,,closed\n"),
		schema.TableDevices: []byte("device_id,home_id,kind\nnew," + lateHome + ",heat_pump\n"),
	}
	_, err := u.admin.ImportFleet(u.ctx, changes, schema.ImportOptions{})
	refusal, _ := errors.AsType[*schema.Error](err)
	if refusal == nil || refusal.Code != schema.Unconfirmed || len(refusal.Rows) != 1 || refusal.Rows[0].Line != 2 || !must(u.admin.Home(u.ctx, lateHome))(t).Medical {
		t.Fatalf("removing a medical flag got %v", err)
	}
	result := must(u.admin.ImportFleet(u.ctx, changes, schema.ImportOptions{Confirm: true}))(t)
	if result.Homes != (schema.Diff{Changed: 1, Removed: 1}) || result.Devices != (schema.Diff{Added: 1}) {
		t.Errorf("confirming it got %+v", result)
	}

	var listed []schema.HomeRow
	u.check(u.admin.Homes(u.ctx, func(h schema.HomeRow) error { listed = append(listed, h); return nil }))
	if len(listed) != len(fleet.Homes) || listed[0].Medical || listed[0].Transformer != "f0-t0" || listed[0].InForce.Transformer != "f1-t0" || listed[1].InForce.Enrolled {
		t.Errorf("%d homes are listed, from %+v", len(listed), listed[:2])
	}
	var homes, devices bytes.Buffer
	u.check(errors.Join(u.admin.ExportHomes(u.ctx, client.CSV, &homes), u.admin.ExportDevices(u.ctx, client.CSV, &devices)))
	result = must(u.admin.ImportFleet(u.ctx, fleetcsv.Files{schema.TableHomes: homes.Bytes(), schema.TableDevices: devices.Bytes()}, schema.ImportOptions{}))(t)
	if result.Homes != (schema.Diff{Unchanged: len(fleet.Homes)}) || result.Devices != (schema.Diff{Unchanged: len(fleet.Devices) + 1}) {
		t.Errorf("importing the lists got %+v", result)
	}
}
