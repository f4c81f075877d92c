package migrate

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

var homes = flag.Int("homes", 600_000, "the size of the benchmark's fleet")

// BenchmarkLargeControlState converts a fleet's control state, and then checkpoints, digests, restores and ships it. It needs Linux.
func BenchmarkLargeControlState(b *testing.B) {
	for b.Loop() {
		old, machine := largeControlState(b), new(controlMachine)
		measure(b, "convert", func() error {
			pieces, err := piecesOf(old)
			check(b, err)
			old = nil
			return machine.Restore(pieces)
		})
		dir := b.TempDir()
		kv, err := store.OpenPebble(vfs.Default, dir, quiet, func(err error) { b.Error(err) })
		check(b, err)
		disk := store.New(kv)
		disk.NewSpool = func() (store.Spool, error) { return os.CreateTemp(dir, "spool") }
		var state store.State
		measure(b, "checkpoint", func() (err error) {
			state, err = disk.SaveState(0, machine.Snapshot)
			check(b, err)
			return disk.Write([]store.Change{{Checkpoint: &store.Checkpoint{State: state}}}, true)
		})
		b.ReportMetric(float64(state.Bytes>>20), "MiB/state")
		measure(b, "digest", func() error { return errOf(core.Sum(machine.Snapshot)) })
		file, err := os.Create(filepath.Join(dir, "image"))
		check(b, err)
		measure(b, "send", func() error {
			image, err := disk.Capture(store.Heading{}, machine.Snapshot, disk.Table(0, 0))
			check(b, err)
			defer image.Close()
			return image.Stream(file)
		})
		machine.state = nil
		measure(b, "receive", func() error {
			check(b, errOf(file.Seek(0, 0)))
			k, err := disk.Stage(1, bufio.NewReader(file))
			check(b, err)
			return disk.Write([]store.Change{store.Install(1, k)}, true)
		})
		measure(b, "restore", func() error { return machine.Restore(disk.ReadState(0, state)) })
		check(b, file.Close())
		check(b, kv.Close())
	}
}

func largeControlState(b *testing.B) oldState {
	var fleet oldgrid.Fleet
	for i := range *homes {
		transformer, home := fmt.Sprintf("transformer-%06d", i/20), fmt.Sprintf("home-%07d", i)
		if i%20 == 0 {
			fleet.Transformers = append(fleet.Transformers, oldgrid.Transformer{
				ID: transformer, Feeder: fmt.Sprint("feeder-", i/3000), WeatherZone: "town", Nameplate: 75_000, Limit: 75_000,
			})
		}
		fleet.Homes = append(fleet.Homes, oldgrid.Home{ID: home, Transformer: transformer, FloorBelow: 250})
		fleet.Devices = append(fleet.Devices, oldgrid.Device{ID: home + "-hp", Home: home, Kind: oldgrid.HeatPump, Rated: 3000})
	}
	state := oldcontrol.New(32)
	check(b, errOf(state.Apply(&oldcontrol.Command{Change: &oldcontrol.Import{Fleet: fleet}})))
	clear(state.Outboxes.Queues)
	return oldControl{state}
}

// measure reports how long a step takes, and how far it raises the process's resident memory at its peak.
func measure(b *testing.B, name string, step func() error) {
	runtime.GC()
	debug.FreeOSMemory()
	check(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
	before, began := peakMiB(b), time.Now()
	check(b, step())
	b.ReportMetric(time.Since(began).Seconds(), "s/"+name)
	b.ReportMetric(peakMiB(b)-before, "MiB/"+name)
}

func peakMiB(b *testing.B) (peak float64) {
	status, err := os.ReadFile("/proc/self/status")
	check(b, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	check(b, errOf(fmt.Sscan(line, &peak)))
	return peak / 1024
}
