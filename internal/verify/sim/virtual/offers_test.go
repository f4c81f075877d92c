package virtual

import (
	"fmt"
	"hash/crc32"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// BenchmarkOffers previews a three-hour cut on feeders of full size, with learned models.
// The checksum covers the predicted load, so it shows whether a change has altered any offer.
func BenchmarkOffers(b *testing.B) {
	for _, name := range []string{"northmere", "deep-cold"} {
		b.Run(name, func(b *testing.B) {
			p := playUntil(b, load(b, name, scenario.Options{Scale: 0.025, Until: "d1 16:49"}))
			start := p.now.Add(11 * protocol.OneMinute).Time()
			for _, ask := range []float64{0.3, 0.8, 1.5} {
				b.Run(fmt.Sprint(ask), func(b *testing.B) {
					request := schema.PreviewRequest{Start: start, DurationsMin: []int{180}, AskKWPerHome: ask}
					var preview schema.Preview
					b.ReportAllocs()
					began := processorTime(b)
					for b.Loop() {
						err := p.whileStopped(b.Context(), func() (err error) {
							preview, err = p.backend.Preview(b.Context(), request)
							return err
						})
						if err != nil {
							b.Fatal(err)
						}
					}
					offer := preview.Offers[0]
					b.ReportMetric(float64((processorTime(b)-began).Microseconds())/float64(b.N*preview.Homes), "cpu-µs/home")
					b.ReportMetric(1000*offer.FirmKWPerHome, "W/home")
					b.ReportMetric(float64(crc32.ChecksumIEEE(fmt.Append(nil, offer.Load, offer.PlannedHomes, offer.RecoveredBy))%100_000), "checksum")
				})
			}
		})
	}
}

// playUntil plays a scenario to its end, and leaves the dispatcher running.
func playUntil(b *testing.B, file *scenario.Scenario) *product {
	w := world.New(file)
	s := &simulation{now: w.Start, world: w, options: ledger, agenda: scenario.NewAgenda(file)}
	s.tasks.Timer = func() time.Duration { return s.now.Sub(w.Start).Duration() + s.stood }
	s.operator = operator.New(w, s)
	p := newProduct(s)
	s.strategy = p
	b.Cleanup(s.tasks.Stop)
	if err := p.start(b.Context()); err != nil {
		b.Fatal(err)
	}
	if err := s.play(b.Context(), s.world.End); err != nil {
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
