package server_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var writeFixture = flag.String("write-fixture", "", "write this release's data directory and backup to this `file`")

// TestWriteFixture puts a paid event in every group's checkpoint, by way of a restore, and all that can be under way in the log after it.
// It takes some minutes, since the first event must be settled.
func TestWriteFixture(t *testing.T) {
	if *writeFixture == "" {
		t.Skip("it runs only with -write-fixture")
	}
	calendar := clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 240}
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	old := start(t, local.Options{Servers: 1, Clock: calendar})
	old.ctx = ctx
	must(old.admin.ImportFleet(ctx, townWithEveryKind(), schema.ImportOptions{}))(t)
	old.makeCold()
	must(old.admin.PutOperator(ctx, schema.Operator{Name: "ana", Role: schema.RoleOperator}))(t)
	old.check(old.admin.SetPastOverrides(ctx, schema.PastOverrides{Overrides: 800, HomeHours: 20_000}))
	old.check(old.admin.SetProgramme(ctx, schema.Programme{Name: "winter", From: evening.AddDate(0, -1, 0), Until: evening.AddDate(0, 2, 0), Currency: "USD", RatePerKWh: "0.55", MaxEvents: 20}))
	devices := old.connect(old.Servers()...)
	go followPlans(ctx, calendar, devices)
	paths := old.payForAnEvent(devices)
	backup := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	old.check(errors.Join(old.plainBackup(backup), backup.Close()))
	old.Servers()[0].Kill()

	dir := filepath.Join(t.TempDir(), "restored")
	must(setup.Restore(dir, backup.Name(), 0, []setup.Founder{{Name: fixtureServer, Addresses: old.Servers()[0].Addresses}}))(t)
	u := start(t, local.Options{Dir: dir})
	u.eventually("every device has said what it holds", func() bool {
		return !u.alarmed("restore_pending") && must(u.admin.Status(ctx))(t).Reporting == len(devices)
	})
	u.protectThroughAPowerCut(calendar, devices)
	second := smallCall("in the log", "f0")
	second.Start, second.AskKWPerHome = must(u.admin.Status(ctx))(t).Now.Add(4*time.Hour), 3
	shaped := schema.Peak{Start: second.Start.Add(48 * time.Hour), Shape: []schema.AskStep{{ForMin: 30, AskKW: 5}, {ForMin: 30, AskKW: 10}}}
	must(u.admin.CallSeries(ctx, schema.Series{RequestID: "later", Peaks: []schema.Peak{shaped, {Start: shaped.Start.Add(10 * time.Hour), DurationMin: 60, AskKW: 5}}}))(t)
	u.runEventWithOverride(devices, second)
	u.saveFixture(append(paths, "/v1/programmes", "/v1/past-overrides", "/v1/protections", "/v1/ratings"))
}

// townWithEveryKind gives three homes in ten a tank, a car or a battery, and every home an account.
func townWithEveryKind() fleetcsv.Files {
	fleet, homes := town(3, 2), []byte("home_id,transformer_id,medical,account_number\n")
	for i := range fleet.Homes {
		home := &fleet.Homes[i]
		homes = fmt.Appendf(homes, "%s,%s,no,a%d\n", home.ID, home.Transformer, i/2)
		others := []grid.Device{
			{ID: home.ID + "-tank", Home: home.ID, Kind: grid.WaterHeater, Rated: 4500, Capacity: 12_000, Reserve: 4000},
			{ID: home.ID + "-car", Home: home.ID, Kind: grid.CarCharger, Rated: 3700},
			{ID: home.ID + "-battery", Home: home.ID, Kind: grid.Battery, Rated: 5000, Capacity: 10_000, Reserve: 2000, RoundTripPct: 90},
		}
		if i%10 < len(others) {
			fleet.Devices = append(fleet.Devices, others[i%10])
		}
	}
	files := fleetcsv.WriteFleet(fleet)
	files[schema.TableHomes] = homes
	return files
}

// followPlans has each device report as its kind does, and draw no more than its cap. A room that did not cool would earn nothing.
func followPlans(ctx context.Context, calendar clock.Clock, devices map[string]*thermostat) {
	drawn, cooled := map[string]float64{}, map[string]float64{}
	for last := calendar.At(time.Now()); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		now := calendar.At(time.Now())
		for id, d := range devices {
			d.send(func() {
				r := &d.report
				switch r.At, r.Abilities, r.Indoor, r.Setpoint = now, protocol.AllAbilities, 0, 0; id[strings.LastIndex(id, "-"):] {
				case "-tank":
					r.Power, r.Stored, r.Reserve = 400, 11_000, 4000
				case "-car":
					r.Power, r.Car = 3700, protocol.Car{State: protocol.CarWants, Needs: 30_000, Due: now.Minute() + 900, Since: now.Minute() - 60, Least: 1400, Most: 3700}
				case "-battery":
					r.Power, r.Stored, r.Reserve, r.HomeLoad = 0, 9000, 2000, 2500
				default:
					r.Power, r.Indoor, r.Setpoint = min(3000, 1500+protocol.Watts(3000*cooled[id])), 2100-protocol.CentiC(100*cooled[id]), 2100
				}
				if r.Mode = 0; d.plan != nil && d.plan.Caps.At(now.Minute()) != protocol.Free {
					r.Mode, r.Power = protocol.ModePlan, min(r.Power, d.plan.Caps.At(now.Minute()))-min(r.HomeLoad, max(0, d.plan.Discharge.At(now.Minute())))
				}
				hours := now.Sub(last).Duration().Hours()
				drawn[id] += float64(max(0, r.Power)) * hours
				r.Supplied += protocol.WattHours(float64(max(0, -r.Power)) * hours)
				cooled[id] += float64(1500-r.Power) * hours / 3000
				r.Drawn = protocol.WattHours(drawn[id])
			})
		}
		last = now
	}
}

// payForAnEvent returns the paths whose answers are then final.
func (u *utility) payForAnEvent(devices map[string]*thermostat) []string {
	call := smallCall("in the checkpoint", "f1")
	call.Start, call.DurationMin, call.AskKWPerHome = must(u.admin.Status(u.ctx))(u).Now.Add(20*time.Minute), 15, 1
	event := u.runEventWithOverride(devices, call)
	u.eventually("the cut is over", func() bool { return must(u.admin.Status(u.ctx))(u).Now.After(event.End) })
	if report := must(u.admin.Reduction(u.ctx, event.ID, schema.ReductionQuery{}))(u); report.MeanKW < 1 {
		u.Fatalf("the cut gave %.1f kW", report.MeanKW)
	}
	statement := u.issueStatement(event.End)
	return []string{"/v1/statements", "/v1/statements/" + statement.ID + "/accounts", "/v1/accounts/a10", fmt.Sprintf("/v1/events/%d/settlement", event.ID)}
}

// protectThroughAPowerCut shares a limit between two shards, and has one transformer's devices begin their pickups.
func (u *utility) protectThroughAPowerCut(calendar clock.Clock, devices map[string]*thermostat) {
	must(u.admin.ImportRatings(u.ctx, map[string][]byte{"feeders": []byte("feeder,limit_kw\nf0,900")}, schema.ImportOptions{}))(u)
	order := must(u.admin.Protect(u.ctx, schema.Protect{RequestID: "limit", Scope: schema.Scope{"f1", "f2"}, LimitKW: 150}))(u)
	u.eventually("the limit is divided", func() bool { return len(must(u.admin.Protection(u.ctx, order.ID))(u).Shares) == 2 })
	const struck = "f2-t0"
	u.eventually("a pickup is held", func() bool { return u.answers().Holdings[struck+"-h5-hp"].Pickup != nil })
	lost := calendar.At(time.Now())
	u.eventually("the power is back", func() bool { return calendar.At(time.Now()).Minute() > lost.Minute()+15 })
	for id, d := range devices {
		if strings.HasPrefix(id, struck) {
			d.send(func() {
				d.report.Notes = []protocol.Note{{Number: 1, Kind: protocol.NotePowerCut, At: lost, Plan: d.report.Held, Until: lost.Minute() + 15}}
			})
		}
	}
	u.eventually("the power cut is recorded", func() bool { return len(u.record(schema.RecordQuery{Transformer: struck})[schema.EntryNote]) > 0 })
}

// saveFixture freezes new plans, so that the answers are the server's last word.
func (u *utility) saveFixture(paths []string) {
	u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
	server, kept := u.Servers()[0], u.TempDir()
	now := must(u.admin.Status(u.ctx))(u).Now
	server.Stop()
	// Protection goes on in a freeze, so the answers are taken with the clock standing and no devices.
	u = startOnStore(u, server.Dir, now.Add(time.Minute))
	server = u.Servers()[0]
	var last answers
	u.eventually("the answers settle", func() bool {
		time.Sleep(time.Second)
		before := last
		last = u.answers()
		return reflect.DeepEqual(before, last)
	})
	for _, kind := range []string{"-hp", "-tank", "-car", "-battery"} {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(last.Holdings)), func(id string) bool { return strings.HasSuffix(id, kind) }) {
			u.Fatalf("no device whose name ends in %s holds a plan", kind)
		}
	}
	last.At, last.Bodies = must(u.admin.Status(u.ctx))(u).Now, map[string][]any{}
	for _, path := range paths {
		last.Bodies[path] = u.body(path)
	}
	var backup bytes.Buffer
	u.check(u.plainBackup(&backup))
	header, data := splitBackup(u, backup.Bytes())
	header.Secrets = setup.Secrets{}
	server.Stop()
	u.check(os.Rename(server.StoreDir(), setup.StoreDir(kept)))
	u.check(os.Rename(filepath.Join(server.Dir, "config.json"), filepath.Join(kept, "config.json")))
	u.check(os.WriteFile(filepath.Join(kept, fixtureBackup), joinBackup(u, header, data), 0o600))
	u.check(os.WriteFile(filepath.Join(kept, fixtureAnswers), must(json.Marshal(last))(u), 0o600))
	file := must(os.Create(*writeFixture))(u)
	archive := zip.NewWriter(file)
	u.check(errors.Join(archive.AddFS(os.DirFS(kept)), archive.Close(), file.Close()))
}
