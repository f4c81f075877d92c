package virtual

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// BenchmarkOffers previews cuts on feeders of full size. Their starts, lengths and asks are drawn as `sim bench` draws them.
// The first two scenarios have new models, and the rest learned ones. The checksum covers the predicted load, so it shows whether a change has altered any offer.
func BenchmarkOffers(b *testing.B) {
	const draws = 6
	for _, c := range []struct {
		name  string
		scale float64
		until string
	}{
		{"speed", 0.025, "d1 16:45:35"}, {"speed-cold", 0.025, "d1 16:45:35"}, {"northmere", 0.025, "d1 16:49"}, {"deep-cold", 0.025, "d1 16:49"},
		{"real-homes", 2.5, "d1 14:30"}, {"six-million", 0.006, "d1 16:38:50"},
	} {
		b.Run(c.name, func(b *testing.B) {
			var simulated atomic.Int64
			options := ledger
			options.Simulated = func(_ owner.Rank, devices int) { simulated.Add(int64(devices)) }
			file := load(b, c.name, scenario.Options{Scale: c.scale, Until: c.until})
			file.Timeline = nil // a run ends on a whole minute, by when its own call would be under way
			p := playUntil(b, file, options)
			var homes, firm float64
			var checksum uint32
			simulated.Store(0)
			began, allocated := processorTime(b), allocatedBytes()
			for b.Loop() {
				random := rand.New(rand.NewPCG(1, 2))
				checksum = 0
				for range draws {
					request := schema.PreviewRequest{
						Start:        (p.now.Minute() + protocol.Minute(10+random.IntN(60))).Start().Time(),
						DurationsMin: []int{60 + random.IntN(181)}, AskKWPerHome: float64(30+random.IntN(121)) / 100,
					}
					var preview schema.Preview
					err := p.whileStopped(b.Context(), func() (err error) {
						preview, err = p.backend.Preview(b.Context(), request)
						return err
					})
					if err != nil {
						b.Fatal(err)
					}
					offer := preview.Offers[0]
					homes, firm = homes+float64(preview.Homes), firm+offer.FirmKW
					checksum = crc32.Update(checksum, crc32.IEEETable, fmt.Append(nil, offer.Load, offer.PlannedHomes, offer.RecoveredBy))
				}
			}
			b.ReportMetric(float64((processorTime(b)-began).Microseconds())/homes, "cpu-µs/home")
			b.ReportMetric(float64(simulated.Load())/homes, "simulated/home")
			b.ReportMetric(float64(allocatedBytes()-allocated)/homes, "B/home")
			b.ReportMetric(1000*firm/homes, "W/home")
			b.ReportMetric(float64(checksum%100_000), "checksum")
		})
	}
}

func allocatedBytes() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

// playUntil plays a scenario to its end, and leaves the dispatcher running.
func playUntil(b *testing.B, file *scenario.Scenario, options Options) *product {
	p := startProduct(b, file, options)
	if err := p.play(b.Context(), p.world.End); err != nil {
		b.Fatal(err)
	}
	return p
}

func startProduct(b *testing.B, file *scenario.Scenario, options Options) *product {
	w := world.New(file)
	s := &simulation{now: w.Start, world: w, options: options, agenda: scenario.NewAgenda(file)}
	s.tasks.Timer = func() time.Duration { return s.now.Sub(w.Start).Duration() + s.stood }
	s.operator = operator.New(w, s)
	p := newProduct(s)
	s.strategy = p
	b.Cleanup(s.tasks.Stop)
	if err := p.start(b.Context()); err != nil {
		b.Fatal(err)
	}
	return p
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
