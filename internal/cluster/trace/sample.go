package trace

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"northmere.example/rebound/internal/base/clock"
)

const (
	sampleEvery  = time.Second
	profileEvery = 30 * time.Second
	sectorBytes  = 512
)

// Sample is a node's figures at one time. Those that need /proc are zero without it.
type Sample struct {
	At       Millis `json:"at"`
	Counters `json:"counters"`
	// These are in bytes. Used is the whole machine's memory, less what the kernel could take back.
	Resident uint64 `json:"resident"`
	LiveHeap uint64 `json:"live_heap"`
	Used     uint64 `json:"used"`
	// Held has the seconds for which shards' locks were held since the last sample, by the work that held them.
	Held   map[string]float64  `json:"held,omitempty"`
	Shards map[int]ShardSample `json:"shards,omitempty"`
}

// ShardSample is one shard's part of a sample, on the node that owns it.
type ShardSample struct {
	Owned      bool   `json:"-"`
	HeldMicros int64  `json:"held_us"`
	Sent       uint64 `json:"sent"`
	Unanswered int    `json:"unanswered"`
}

// Counters has totals that only rise.
type Counters map[Counter]float64

// Counter names one. It is of the whole machine unless it says otherwise.
type Counter string

// The counters. Those from User to Idle divide the processors' seconds.
const (
	User      Counter = "user"
	Kernel    Counter = "kernel" // system calls and interrupts, which for a node are nearly all for the network
	DiskWait  Counter = "disk_wait"
	Stolen    Counter = "stolen"
	Idle      Counter = "idle"
	Process   Counter = "process"   // this process's seconds of User and Kernel
	Collector Counter = "collector" // those of them that collected garbage and had no idle processor for it
	Allocated Counter = "allocated" // bytes, by this process
	Sent      Counter = "sent"      // bytes, on the busiest interface but loopback
	Received  Counter = "received"
	Written   Counter = "written"   // bytes, on the busiest disk
	DiskBusy  Counter = "disk_busy" // seconds, of that disk
)

func (r *Recorder) keepSampling(ctx context.Context) {
	for clock.Sleep(ctx, time.Until(time.Now().Truncate(sampleEvery).Add(sampleEvery))) {
		s := &Sample{At: now(), Counters: Counters{}}
		s.readRuntime()
		s.readMachine()
		s.readDisks()
		r.takeHolds(s)
		r.write(Line{Sample: s})
		if err := r.flush(); err != nil {
			slog.Warn("stopped tracing", "error", err)
			return
		}
	}
}

func (s *Sample) readRuntime() {
	read := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"},
	}
	metrics.Read(read)
	s.LiveHeap, s.Counters[Allocated] = read[0].Value.Uint64(), float64(read[1].Value.Uint64())
	s.Counters[Collector] = read[2].Value.Float64() - read[3].Value.Float64()
}

func (s *Sample) readMachine() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	c := s.Counters
	if stat, err := proc.Stat(); err == nil {
		t := stat.CPUTotal
		c[User], c[Kernel], c[DiskWait], c[Stolen], c[Idle] = t.User+t.Nice, t.System+t.IRQ+t.SoftIRQ, t.Iowait, t.Steal, t.Idle
	}
	if self, err := proc.Self(); err == nil {
		stat, _ := self.Stat()
		c[Process], s.Resident = stat.CPUTime(), uint64(stat.ResidentMemory())
	}
	if m, err := proc.Meminfo(); err == nil && m.MemTotalBytes != nil && m.MemAvailableBytes != nil {
		s.Used = *m.MemTotalBytes - *m.MemAvailableBytes
	}
	// A sum would count a tunnel's bytes twice.
	interfaces, _ := proc.NetDev()
	for name, i := range interfaces {
		if name != "lo" {
			c[Sent], c[Received] = max(c[Sent], float64(i.TxBytes)), max(c[Received], float64(i.RxBytes))
		}
	}
}

func (s *Sample) readDisks() {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	disks, _ := devices.ProcDiskstats()
	for _, d := range disks {
		if written := float64(d.WriteSectors * sectorBytes); written > s.Counters[Written] {
			s.Counters[Written], s.Counters[DiskBusy] = written, float64(d.IOsTotalTicks)/1000
		}
	}
}

// keepProfiling writes a CPU profile of each half minute of the clock, and a heap profile at its end. A worker serves none over HTTP.
func (r *Recorder) keepProfiling(ctx context.Context) {
	for running := true; running; {
		began := time.Now().UTC()
		create := func(kind string) (*os.File, error) {
			return os.Create(filepath.Join(r.dir, fmt.Sprintf("%s-%s.pprof", kind, began.Format("20060102-150405"))))
		}
		cpu, err := create("cpu")
		if err != nil {
			slog.Warn("stopped profiling", "error", err)
			return
		}
		profiling := pprof.StartCPUProfile(cpu) == nil // or else an administrator is taking one
		if running = clock.Sleep(ctx, time.Until(began.Truncate(profileEvery).Add(profileEvery))); profiling {
			pprof.StopCPUProfile()
		}
		cpu.Close()
		if heap, err := create("heap"); err == nil {
			_ = pprof.WriteHeapProfile(heap) // the lines' own flush tells of a full disk
			heap.Close()
		}
	}
}
