package bridge

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/vtn"
	"northmere.example/rebound/protocol"
)

func opened(t *testing.T, dir string) *store {
	t.Helper()
	s, err := openStore(vfs.Default, dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAStoreKnowsWhetherItIsTheOneThatWasLastUsed(t *testing.T) {
	dir, copied := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "store")
	expect := func(dir string, want bool, what string) {
		t.Helper()
		s := opened(t, dir)
		if err := s.commit(); err != nil || s.copied != want || s.close() != nil {
			t.Errorf("%s counts as a copy: %t, with %v", what, s.copied, err)
		}
	}
	expect(dir, true, "a new store")
	expect(dir, false, "the same again")
	time.Sleep(20 * time.Millisecond) // files' times move in steps
	if out, err := exec.Command("cp", "-a", dir, copied).CombinedOutput(); err != nil {
		t.Fatalf("%s", out)
	}
	expect(copied, true, "a copy")
	expect(copied, false, "a copy that has been used")
}

func TestADamagedStoreOrMemoryStopsNothing(t *testing.T) {
	dir := t.TempDir()
	s := opened(t, dir)
	s.set("sound", device.Memory{Held: 3})
	s.set("damaged", "nonsense")
	if err := s.commit(); err != nil {
		t.Fatal(err)
	}
	_, foundDamaged := s.load("damaged")
	if m, found := s.load("sound"); !found || m.Held != 3 || foundDamaged || s.close() != nil {
		t.Errorf("it has %+v, and finds the damaged one: %t", m, foundDamaged)
	}
	manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
	for _, path := range manifests {
		if err := os.WriteFile(path, []byte(strings.Repeat("x", 40)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s = opened(t, dir)
	if _, found := s.load("sound"); found || !s.copied || (memoryOf{s, "sound"}).Save(new(device.Memory)) != nil || s.commit() == nil || s.close() != nil {
		t.Errorf("a damaged store finds a memory (%t), or does not say that it has failed: %v", found, s.commit())
	}
}

// fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestAStoreOnAFullDiskIsGivenUpAtTheStart(t *testing.T) {
	dir := t.TempDir()
	s := opened(t, dir)
	if err := errors.Join(s.commit(), s.close()); err != nil {
		t.Fatal(err)
	}
	s, err := openStore(fullDisk{vfs.Default}, dir, slog.New(slog.DiscardHandler))
	if err != nil || !s.copied || !errors.Is(s.commit(), syscall.ENOSPC) || s.close() != nil {
		t.Errorf("it opens as %+v, with %v", s, err)
	}
}

// The archive has the folders of two accounts of twelve thermostats, without their secrets. Each bridge was killed ten minutes into a cut,
// three minutes after a cancel, while it was bringing the ends of six holds forward and taking the rest back.
func TestFoldersFromVersion08OpenWhole(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.Command("tar", "-xzf", "testdata/accounts-b74b1ce9.tar.gz", "-C", dir).CombinedOutput(); err != nil {
		t.Fatalf("%s", out)
	}
	now := protocol.InstantOf(time.Date(2027, 1, 18, 15, 33, 0, 0, time.UTC))
	for _, name := range []string{"ecobee", "openadr"} {
		folder := Folder(filepath.Join(dir, name))
		settings, err := folder.Load()
		if err != nil || len(settings.Thermostats) != 12 {
			t.Fatalf("%s: %+v, %v", name, settings, err)
		}
		s, moving := opened(t, folder.path("store")), 0
		words := make([]protocol.Acknowledged, len(settings.Thermostats))
		for i, thermostat := range settings.Thermostats {
			m, found := s.load(thermostat.Device)
			if !found || m.Plan == nil || !m.Plan.Hold.Any() || m.Writing.Plan == nil {
				t.Fatalf("%s: %s has %+v", name, thermostat.Device, m)
			}
			words[i] = protocol.Acknowledged{Version: m.Held, Hold: m.Plan.Hold.Sets()} // as servers of that version say
			timed, _ := device.NewTimed(false, device.Boot{Tick: protocol.Second, Store: memoryOf{s, thermostat.Device}, Memory: m})
			timed.Copied()
			var report protocol.Report
			timed.FillReport(0, &report)
			timed.Receive(1, &protocol.Downlink{Time: now, TimeEcho: report.AskTime, Acknowledged: words[i], Plan: m.Writing.Plan})
			view := device.View{Online: protocol.Hour, Adds: true}
			if plan := m.Writing.Plan; plan.Hold.Any() {
				moving, view.Entries = moving+1, []device.Entry{{Version: plan.Version, Hold: plan.Hold.Sets(), Ref: "r"}}
			}
			view.Asked = 6 * protocol.OneMinute
			timed.See(view.Asked, view)
			if timed.Step(view.Asked); timed.Held() != m.Writing.Plan.Version || timed.Mode() == protocol.ModeOverride {
				t.Errorf("%s: %s holds plan %d, in mode %d", name, thermostat.Device, timed.Held(), timed.Mode())
			}
		}
		if err := s.commit(); err != nil || moving != 6 || !s.unsealed || s.close() != nil {
			t.Errorf("%s: %d ends were being moved; %v", name, moving, err)
		}
		if name == "openadr" {
			expectSameEvents(t, folder, settings, words, now)
		}
	}
}

func expectSameEvents(t *testing.T, folder Folder, settings Settings, words []protocol.Acknowledged, now protocol.Instant) {
	stored, _ := os.ReadFile(folder.path("events.json"))
	server, err := vtn.New(vtn.Config{Resources: settings.ids(), StatePath: folder.path("events.json"), Now: func() protocol.Instant { return now }, Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	for i, word := range words {
		server.Vouch(i, word)
	}
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader("<p><oadrSignedObject><oadrRequestEvent/></oadrSignedObject></p>")))
	events := strings.Split(answer.Body.String(), "<ei:eventID>")[1:]
	for _, event := range events {
		if id, _, _ := strings.Cut(event, "<"); !strings.Contains(string(stored), id) || !strings.Contains(event, "modificationNumber>1<") {
			t.Errorf("the client is sent an event that it does not have: %.100s", event)
		}
	}
	if len(events) != 6 {
		t.Errorf("the client is sent %d events: %.200s", len(events), answer.Body)
	}
}

func TestWithNoServerADriverGoesByTheHostsClockAsLastCorrected(t *testing.T) {
	r := &running{started: time.Now(), epoch: 1 << 40, ahead: protocol.Hour, aheadKnown: true}
	if r.now() != 0 {
		t.Error("it does not wait for the servers")
	}
	r.started = r.started.Add(-aloneAfter.Duration())
	if late := r.now().Sub(r.epoch.Add(aloneAfter + protocol.Hour)); late < 0 || late > protocol.OneMinute {
		t.Errorf("it is %d ms off", late)
	}
}
