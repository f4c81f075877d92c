package server_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// releasesDir names the setting that gives a directory of released programs, each named after its commit.
const releasesDir = "REBOUND_TEST_RELEASES"

// releases says of each whether its log formats are older than this one's.
var releases = map[string]bool{"f10456f": true, "4558ad1": false}

// upgrade is a cluster in the middle of an event, and what its record must hold.
type upgrade struct {
	*utility
	event     schema.Event
	devices   map[string]*thermostat
	steps     int
	overrides map[string]int // by device
}

// TestRollingUpgradeDuringAnEvent follows docs/operations.md, with a change of mind and a new server on the way.
func TestRollingUpgradeDuringAnEvent(t *testing.T) {
	dir := os.Getenv(releasesDir)
	if dir == "" {
		t.Skipf("set %s to a directory of the released programs", releasesDir)
	}
	t.Parallel()
	for commit, olderFormat := range releases {
		t.Run(commit, func(t *testing.T) { upgradeFrom(t, filepath.Join(dir, commit), olderFormat) })
	}
}

func upgradeFrom(t *testing.T, released string, olderFormat bool) {
	t.Parallel()
	u, current := beginUpgrade(t, released), must(os.Executable())(t)
	servers, gateway := u.Servers(), u.Nodes()[3]

	u.restart(servers[0], current)
	u.eventually("the upgrade shows as unfinished if formats differ", func() bool { return u.alarmed("upgrade_unfinished") == olderFormat })
	u.restart(servers[0], released)
	for _, server := range servers[:2] {
		u.restart(server, current)
	}
	// The released program must be able to read the snapshots and the log of owners that run this one.
	u.check(u.admin.DrainMember(u.ctx, servers[2].Name, true))
	joiner := must(u.Add(u.ctx, "server4", identity.Server))(t)
	u.awaitHealthy(4)
	u.work()
	for _, node := range []*local.Process{servers[2], joiner, gateway} {
		u.restart(node, current)
	}
	u.eventually("the upgrade shows as finished", func() bool { return !u.alarmed("upgrade_unfinished") })
	// A device numbers its notes from 1 again, hours later, which only format 2 tells from a repeat.
	u.override("f0-t0-h0-hp", protocol.Note{Number: 1, At: u.now().Add(2 * protocol.Hour)})
	u.checkRecord()
}

func beginUpgrade(t *testing.T, released string) *upgrade {
	running := clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 10}
	u := &upgrade{utility: start(t, local.Options{Servers: 3, Gateways: 1, Binary: released, Clock: running}), overrides: map[string]int{}}
	u.load()
	u.devices = u.connect(u.Nodes()...)
	go keepReporting(u.ctx, u.devices)
	call := smallCall("through the upgrade")
	call.Start = u.now().Time().Truncate(time.Minute).Add(5 * time.Minute)
	u.event = u.call(u.admin, call)
	u.work()
	return u
}

func (u *upgrade) restart(node *local.Process, binary string) {
	if node.Role == identity.Server {
		u.eventually(node.Name+" is safe to stop", func() bool { return must(u.admin.SafeToStop(u.ctx, node.Name))(u).Safe })
	}
	node.Stop()
	node.Binary = binary
	u.check(node.Start())
	u.check(node.WaitReady(u.ctx))
	u.work()
}

// work has each server in turn extend the event and report on it, and a device of each shard override.
func (u *upgrade) work() {
	for _, server := range u.Servers() {
		u.steps++
		via := u.via(server)
		u.event = must(via.Change(u.ctx, u.event.ID, schema.ChangeRequest{RequestID: fmt.Sprint("step ", u.steps), ByMin: 1}))(u).Event
		must(via.Reduction(u.ctx, u.event.ID, schema.ReductionQuery{}))(u)
	}
	u.awaitArmed(u.event.ID)
	for feeder := range 3 {
		id := fmt.Sprintf("f%d-t0-h0-hp", feeder)
		u.override(id, protocol.Note{Number: uint32(u.overrides[id] + 1), At: u.now(), Plan: u.devices[id].held()})
	}
	if u.alarmed("models_lost") {
		u.Fatal("one release cannot read the models or totals that the other saved")
	}
}

// override has a device repeat a note with every report, until the record holds one more.
func (u *upgrade) override(id string, note protocol.Note) {
	u.overrides[id]++
	note.Kind, note.Until = protocol.NoteOverride, note.At.Minute()+1
	d := u.devices[id]
	d.send(func() { d.report.Notes = []protocol.Note{note} })
	u.eventually("the override of "+id+" is recorded", func() bool { return u.recordedOverrides()[id] >= u.overrides[id] })
}

func (u *upgrade) recordedOverrides() map[string]int {
	counts := map[string]int{}
	for id := range u.overrides {
		for _, entry := range u.record(schema.RecordQuery{Home: strings.TrimSuffix(id, "-hp")})[schema.EntryNote] {
			counts[entry.Device]++
		}
	}
	return counts
}

func (u *upgrade) now() protocol.Instant {
	return protocol.InstantOf(must(u.admin.Status(u.ctx))(u).Now)
}

func (u *upgrade) checkRecord() {
	if got := u.recordedOverrides(); !maps.Equal(got, u.overrides) {
		u.Errorf("the record has the overrides %v, want %v", got, u.overrides)
	}
	for _, server := range u.Servers() {
		if got := must(u.via(server).Events(u.ctx))(u); len(got) != 1 || !got[0].End.Equal(u.event.End) {
			u.Errorf("%s has the events %+v, want one that ends at %v", server.Name, got, u.event.End)
		}
	}
}
