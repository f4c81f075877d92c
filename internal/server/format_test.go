package server_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A fixture is a server's config.json and store/, and what that server answered before it stopped. From format 5 it has a backup too. It holds no keys.
const (
	fixtureAnswers = "answers.json"
	fixtureBackup  = "backup"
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
	// Bodies has the JSON values that some paths gave. Later releases may add fields to them.
	Bodies map[string][]any
}

func TestDataDirectoriesOfEveryReleasedFormatOpen(t *testing.T) {
	short.Skip(t)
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
			u.compareBodies(want.Bodies)
			u.compare(u.answers(), want)
			if u.alarmed("models_lost") {
				t.Error("the learned models or the settlement's totals could not be read")
			}
			u.finishUpgradeAndCompare(wire.OldestRunning, want.Bodies)
			// It also goes on from there.
			u.connect(u.Servers()...)
			must(u.admin.Change(u.ctx, want.Events[0].ID, schema.ChangeRequest{RequestID: "upgraded", ByMin: -5}))(t)
		})
	}
}

// Backups of formats 1 to 4 are made by the released programs themselves, in upgrade_test.go.
func TestStoredBackupsAreRestored(t *testing.T) {
	t.Parallel()
	for _, path := range must(filepath.Glob("testdata/format[5-9].zip"))(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			u, want := restoreFixture(t, path)
			u.compareBodies(want.Bodies)
			got := u.answers()
			// A restore suspends the events that have not begun, and trusts no device to hold what it did.
			for i, event := range want.Events[:min(len(got.Events), len(want.Events))] {
				if restored := got.Events[i]; event.Phase == schema.Scheduled && restored.Unconfirmed && reflect.DeepEqual(restored.Call, event.Call) {
					got.Events[i] = event
				}
			}
			got.Holdings = want.Holdings
			if u.compare(got, want); u.alarmed("models_lost") {
				t.Error("the learned models or the settlement's totals could not be read")
			}
			u.finishUpgradeAndCompare(wire.CurrentFormat, want.Bodies)
		})
	}
}

// finishUpgradeAndCompare requires the same answers under the latest rules, also from owners that begin under those.
func (u *utility) finishUpgradeAndCompare(from wire.Level, bodies map[string][]any) {
	if upgrade := must(u.admin.Cluster(u.ctx))(u).Upgrade; upgrade.Level != int(from) {
		u.Errorf("it serves at %+v", upgrade)
	}
	must(u.admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{}))(u)
	u.compareBodies(bodies)
	server := u.Servers()[0]
	server.Kill()
	u.check(server.Start())
	u.check(server.WaitReady(u.ctx))
	u.compareBodies(bodies)
}

// restoreFixture starts a server from a fixture's backup, with new keys and ports. Its clock stands at the time of the answers.
func restoreFixture(t *testing.T, path string) (*utility, answers) {
	unpacked, want := unpackFixture(t, path)
	path = filepath.Join(unpacked, fixtureBackup)
	header, data := splitBackup(t, must(os.ReadFile(path))(t))
	header.Cluster.Clock = clock.Clock{Start: protocol.InstantOf(want.At), Speed: 1}
	donor := start(t, local.Options{Servers: 1})
	server := donor.Servers()[0]
	donor.Close()
	header.Secrets = must(setup.LoadSecrets(server.Dir))(t)
	must(0, os.WriteFile(path, joinBackup(t, header, data), 0o600))(t)
	contents, dir := must(backup.Verify(path))(t), filepath.Join(t.TempDir(), "restored")
	must(0, contents.Restore(dir, path, []setup.Founder{{Name: fixtureServer, Addresses: server.Addresses}}))(t)
	return start(t, local.Options{Dir: dir}), want
}

func splitBackup(t testing.TB, whole []byte) (header setup.BackupHeader, data []byte) {
	line, data, _ := bytes.Cut(whole, []byte("\n"))
	must(0, json.Unmarshal(line, &header))(t)
	return header, data
}

func joinBackup(t testing.TB, header setup.BackupHeader, data []byte) []byte {
	var line bytes.Buffer
	must(0, setup.WriteBackupHeader(&line, header))(t)
	return append(line.Bytes(), data...)
}

func unpackFixture(t *testing.T, path string) (dir string, want answers) {
	archive := must(zip.OpenReader(path))(t)
	defer archive.Close()
	must(0, json.Unmarshal(must(fs.ReadFile(archive, fixtureAnswers))(t), &want))(t)
	dir = t.TempDir()
	must(0, os.CopyFS(dir, archive))(t)
	return dir, want
}

// openFixture starts a fixture's server with new keys and ports. Its clock stands at the time of the answers.
func openFixture(t *testing.T, path string) (*utility, answers) {
	unpacked, want := unpackFixture(t, path)
	return startOnStore(t, unpacked, want.At), want
}

// startOnStore gives a new server the store from another's directory.
func startOnStore(t testing.TB, dir string, at time.Time) *utility {
	cluster := must(setup.LoadConfig(dir))(t).Cluster
	standing := clock.Clock{Start: protocol.InstantOf(at), Speed: 1}
	u := start(t, local.Options{Servers: 1, Shards: cluster.Shards, Clock: standing})
	server := u.Servers()[0]
	u.destroy(server)
	u.check(setup.Settle(server.Dir, 0)) // like a released directory, it does not name its cluster
	u.check(os.Rename(setup.StoreDir(dir), server.StoreDir()))
	u.check(server.Start())
	u.check(server.WaitReady(u.ctx))
	profile, _, err := setup.BeginRecovery(server.Dir)
	u.check(err)
	u.Profile.Token = profile.Token
	u.admin = u.via(server)
	return u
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

// body returns the JSON value at a path, or all its lines.
func (u *utility) body(path string) (values []any) {
	status, text := u.raw(u.Profile.Token, "GET "+path, "", nil)
	if status != http.StatusOK {
		u.Fatalf("%s got %d %s", path, status, text)
	}
	for lines := json.NewDecoder(strings.NewReader(text)); lines.More(); {
		values = append(values, nil)
		u.check(lines.Decode(&values[len(values)-1]))
	}
	return values
}

func (u *utility) compareBodies(bodies map[string][]any) {
	for path, want := range bodies {
		if got := u.body(path); !includes(got, want) {
			u.Errorf("%s answers\n%v\nand it used to answer\n%v", path, got, want)
		}
	}
}

// includes reports whether two JSON values are equal, but for fields that only the first has.
func includes(got, want any) bool {
	switch want := want.(type) {
	case []any:
		list, _ := got.([]any)
		return slices.EqualFunc(list, want, includes)
	case map[string]any:
		object, _ := got.(map[string]any)
		for name, value := range want {
			if !includes(object[name], value) {
				return false
			}
		}
		return true
	}
	return got == want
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
	if got.At, got.Bodies, got.Record, want.Record = want.At, want.Bodies, nil, nil; !reflect.DeepEqual(got, want) {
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
