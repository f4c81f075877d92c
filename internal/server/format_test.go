package server_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var writeFixture = flag.String("write-fixture", "", "write this release's data directory to this `file`")

// A fixture is a server's config.json and store/, and what that server answered before it stopped. It holds no keys.
const (
	fixtureAnswers = "answers.json"
	fixtureServer  = "server1"
	fixtureAdvice  = "This build does not answer from a released data directory as its release did. Mend internal/cluster/migrate, and keep the fixture."
)

// answers is what must outlast an upgrade.
type answers struct {
	// At is when they were given.
	At        time.Time
	Fleet     schema.Fleet
	Operators []schema.Operator
	Events    []schema.Event
	Record    []schema.Entry
	// Holdings has, for each device, the plan that the ledger knows it to hold.
	Holdings map[string]protocol.Plan
}

func TestDataDirectoriesOfEveryReleasedFormatOpen(t *testing.T) {
	t.Parallel()
	fixtures := must(filepath.Glob("testdata/format*.zip"))(t)
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(fixtureAdvice)
				}
			})
			u, want := openFixture(t, path)
			u.compare(u.answers(), want)
			if u.alarmed("models_lost") {
				t.Error("the learned models or the settlement's totals could not be read")
			}
			// It also goes on from there.
			u.connect(u.Servers()...)
			must(u.admin.Change(u.ctx, want.Events[0].ID, schema.ChangeRequest{RequestID: "upgraded", ByMin: -5}))(t)
		})
	}
}

// openFixture starts a fixture's server with new keys and ports. Its clock stands at the time of the answers.
func openFixture(t *testing.T, path string) (*utility, answers) {
	archive := must(zip.OpenReader(path))(t)
	defer archive.Close()
	var want answers
	must(0, json.Unmarshal(must(fs.ReadFile(archive, fixtureAnswers))(t), &want))(t)
	unpacked := t.TempDir()
	must(0, os.CopyFS(unpacked, archive))(t)
	cluster := must(setup.LoadConfig(unpacked))(t).Cluster

	standing := clock.Clock{Start: protocol.InstantOf(want.At), Speed: 1}
	u := start(t, local.Options{Servers: 1, Shards: cluster.Shards, Clock: standing})
	server := u.Servers()[0]
	u.destroy(server)
	u.check(setup.Settle(server.Dir, 0)) // like a released directory, it does not name its cluster
	u.check(os.Rename(setup.StoreDir(unpacked), server.StoreDir()))
	u.check(server.Start())
	u.check(server.WaitReady(u.ctx))
	profile, _, err := setup.BeginRecovery(server.Dir)
	u.check(err)
	u.Profile.Token = profile.Token
	u.admin = u.via(server)
	return u, want
}

func (u *utility) answers() (a answers) {
	a.Fleet, a.Operators, a.Events = must(u.admin.Fleet(u.ctx))(u), must(u.admin.Operators(u.ctx))(u), must(u.admin.Events(u.ctx))(u)
	queries := []schema.RecordQuery{{}}
	for _, event := range a.Events {
		queries = append(queries, schema.RecordQuery{Event: event.ID})
	}
	for _, query := range queries {
		u.check(u.admin.Record(u.ctx, query, func(e schema.Entry) error {
			a.Record = append(a.Record, e)
			return nil
		}))
	}
	a.Holdings = map[string]protocol.Plan{}
	for _, transformer := range must(u.admin.Transformers(u.ctx, schema.TransformerQuery{}))(u) {
		for _, device := range must(u.admin.Ledger(u.ctx, transformer.ID, schema.Span{}))(u).Devices {
			if i := slices.IndexFunc(device.Plans, func(p protocol.Plan) bool { return p.Version == device.Held }); i >= 0 {
				a.Holdings[device.ID] = device.Plans[i]
			}
		}
	}
	return a
}

// compare lets the record grow, since the new owner may replan.
func (u *utility) compare(got, want answers) {
	for _, entry := range want.Record {
		same := func(e schema.Entry) bool {
			if entry.Action != nil && entry.Action.Verb == schema.VerbFreeze && entry.Events == nil {
				e.Events = nil // releases up to 982751f3 did not say which events a freeze bears on
			}
			return reflect.DeepEqual(e, entry)
		}
		if !slices.ContainsFunc(got.Record, same) {
			u.Fatalf("the record has lost %s", must(json.Marshal(entry))(u))
		}
	}
	got.dropLaterFields(want)
	if got.At, got.Record, want.Record = want.At, nil, nil; !reflect.DeepEqual(got, want) {
		u.Fatalf("the server answers\n%+v\nand it used to answer\n%+v", got, want)
	}
}

// dropLaterFields clears what the fixture's release did not answer, and the version that recovering the admin's token raised.
func (a *answers) dropLaterFields(released answers) {
	for i, was := range released.Operators[:min(len(a.Operators), len(released.Operators))] {
		if was.Version == 0 || was.Name == "admin" {
			a.Operators[i].Version = was.Version
		}
	}
	for i, was := range released.Events[:min(len(a.Events), len(released.Events))] {
		if was.Promises == nil {
			a.Events[i].ExpectedKW, a.Events[i].Promises = 0, nil
		}
	}
}

// TestWriteFixture puts one event in every group's checkpoint, by way of a restore, and another in the log after it.
func TestWriteFixture(t *testing.T) {
	if *writeFixture == "" {
		t.Skip("it runs only with -write-fixture")
	}
	old := start(t, local.Options{Servers: 1, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 60}})
	old.load()
	must(old.admin.PutOperator(old.ctx, schema.Operator{Name: "ana", Role: schema.RoleOperator}))(t)
	devices := old.connect(old.Servers()...)
	go keepReporting(old.ctx, devices)
	first := old.runEventWithOverride(devices, smallCall("in the checkpoint", "f0"))
	old.eventually("models and totals have been committed", func() bool {
		return must(old.admin.Status(old.ctx))(t).Now.After(first.Call.Start.Add(12 * time.Minute))
	})
	backup := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	old.check(errors.Join(old.admin.Backup(old.ctx, backup), backup.Close()))
	old.Servers()[0].Kill()

	dir := filepath.Join(t.TempDir(), "restored")
	must(setup.Restore(dir, backup.Name(), 0, []setup.Founder{{Name: fixtureServer, Addresses: old.Servers()[0].Addresses}}))(t)
	u := start(t, local.Options{Dir: dir})
	u.eventually("every device has said what it holds", func() bool { return !u.alarmed("restore_pending") })
	second := smallCall("in the log", "f1")
	second.Start = first.End.Add(time.Hour)
	u.runEventWithOverride(devices, second)
	u.saveFixture()
}

func (u *utility) alarmed(code string) bool {
	return slices.ContainsFunc(must(u.admin.Alarms(u.ctx))(u), func(a schema.Alarm) bool { return a.Code == code })
}

func keepReporting(ctx context.Context, devices map[string]*thermostat) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		for _, d := range devices {
			d.send(func() { d.report.Drawn += 5 })
		}
	}
}

func (u *utility) runEventWithOverride(devices map[string]*thermostat, call schema.Call) schema.Event {
	event := u.call(u.admin, call)
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "longer " + call.RequestID, ByMin: 15}))(u)
	u.awaitArmed(event.ID)
	query := schema.RecordQuery{Event: event.ID}
	device, now := devices[u.record(query)[schema.EntryAck][0].Device], protocol.InstantOf(must(u.admin.Status(u.ctx))(u).Now)
	device.send(func() {
		device.report.Notes = []protocol.Note{{Number: 1, Kind: protocol.NoteOverride, At: now, Plan: device.report.Held, Until: now.Minute() + 240}}
	})
	u.eventually("the override is recorded", func() bool { return len(u.record(query)[schema.EntryNote]) > 0 })
	return event
}

// saveFixture freezes new plans, so that the answers are the server's last word.
func (u *utility) saveFixture() {
	u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
	var last answers
	u.eventually("the answers settle", func() bool {
		time.Sleep(time.Second)
		before := last
		last = u.answers()
		return reflect.DeepEqual(before, last)
	})
	last.At = must(u.admin.Status(u.ctx))(u).Now
	server, kept := u.Servers()[0], u.TempDir()
	server.Stop()
	u.check(os.Rename(server.StoreDir(), setup.StoreDir(kept)))
	u.check(os.Rename(filepath.Join(server.Dir, "config.json"), filepath.Join(kept, "config.json")))
	u.check(os.WriteFile(filepath.Join(kept, fixtureAnswers), must(json.Marshal(last))(u), 0o600))
	file := must(os.Create(*writeFixture))(u)
	archive := zip.NewWriter(file)
	u.check(errors.Join(archive.AddFS(os.DirFS(kept)), archive.Close(), file.Close()))
}
