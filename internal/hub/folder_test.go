package hub

import (
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// released is releasedAt for the first format that had hubs.
func released(t *testing.T) Dir { return releasedAt(t, "format5") }

// releasedAt returns a copy of the folder of a released hub, which died with a thermostat held at 19 °C for its resident's 21.
func releasedAt(t *testing.T, format string) Dir {
	dir, _ := os.MkdirTemp("", "hub") // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err := os.CopyFS(dir, os.DirFS("testdata/"+format)); err != nil {
		t.Fatal(err)
	}
	return Dir(dir)
}

func TestAReleasedFolderOpensInMidCutAndOutlastsDamage(t *testing.T) {
	for _, format := range []string{"format5", "format6", "format7"} {
		t.Run(format, func(t *testing.T) { opensAndOutlastsDamage(t, releasedAt(t, format)) })
	}
}

func opensAndOutlastsDamage(t *testing.T, dir Dir) {
	config, _ := dir.Load()
	kept, _ := dir.kept("d0")
	machine := &Machine{Boot: kept.Boot, Started: time.Now().Add(-kept.Timer.Duration() - time.Minute), Synchronised: func() (time.Duration, bool) { return 0, false }}
	for range 2 {
		u, err := newUnit(dir, config.Devices[0], machine, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		s, timer := u.steward, machine.timer()
		held := driver.Reading{Temperature: driver.Just[protocol.CentiC](2080), Setpoint: driver.Just[protocol.CentiC](1900)}
		_, ordered := s.Observe(timer, held)
		if r := s.Report(timer); ordered || r.Mode != protocol.ModePlan || r.Setpoint != 2100 || r.Held != 1 || r.Fault != 0 || r.At != kept.At.Add(timer-kept.Timer) {
			t.Fatalf("it reports %+v", r)
		}
		next, err := newShift(dir, config, []*unit{u}, machine, u.log)
		if err != nil || next.units[0].steward != s {
			t.Fatal("new settings lose what the steward knows", err)
		}
		next.close()
		file, _ := os.ReadFile(dir.devicePath("d0", ".kept"))
		file[1] = 0
		if err := os.WriteFile(dir.devicePath("d0", ".kept"), file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoEditUndoesAnother(t *testing.T) {
	dir := released(t)
	var edits sync.WaitGroup
	for range 8 {
		edits.Go(func() {
			config, done, _ := dir.Edit()
			defer done()
			config.Gateways = append(config.Gateways, "another")
			_ = dir.Save(&config)
		})
	}
	edits.Wait()
	if config, err := dir.Load(); len(config.Gateways) != 9 {
		t.Error(config.Gateways, err)
	}
}
