package replica_test

import (
	"crypto/rand"
	"crypto/sha512"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica"
)

// production starts five servers of 33 groups in this process, on the real disk.
func production(b *testing.B) *cluster {
	dir := b.TempDir()
	c := newCluster(b, 5, 33)
	c.adjust = func(config *replica.Config) {
		config.FS, config.Dir, config.CheckpointBytes = vfs.Default, filepath.Join(dir, config.Name), 0
	}
	c.start(c.servers...)
	c.awaitReady()
	c.write(1)
	return c
}

// measure reports the median and the worst of a benchmark's trials.
func measure(b *testing.B, trial func() time.Duration) {
	var times []time.Duration
	for b.Loop() {
		times = append(times, trial())
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
}

func (s *server) leads(group int) bool {
	_, term := s.lists[group].read()
	return term != 0
}

// BenchmarkFailover times from a server's death until others lead all of its groups.
func BenchmarkFailover(b *testing.B) {
	for _, death := range []string{"kill", "silence"} {
		b.Run(death, func(b *testing.B) {
			measure(b, func() time.Duration {
				c := production(b)
				defer func() { c.stop(c.running()...) }()
				victim, began := c.leader(0), time.Now()
				if death == "kill" {
					c.stop(victim)
				} else {
					c.isolate(victim)
				}
				for group := range c.groups {
					c.await("a new leader", func() bool {
						return slices.ContainsFunc(c.running(), func(s *server) bool { return s != victim && s.leads(group) })
					})
				}
				return time.Since(began)
			})
		})
	}
}

// BenchmarkTransfer times a planned move, from the request until the new leader can take proposals.
func BenchmarkTransfer(b *testing.B) {
	c := production(b)
	measure(b, func() time.Duration {
		from, began := c.leader(0), time.Now()
		to := c.servers[(slices.Index(c.servers, from)+1)%len(c.servers)]
		check(b, from.Transfer(c.ctx, 0, to.ID()))
		c.await("the new leader", func() bool { return to.leads(0) })
		return time.Since(began)
	})
}

// BenchmarkBurst times the commit of a fleet-wide event: 50 MB that do not compress, four entries a group.
func BenchmarkBurst(b *testing.B) {
	c := production(b)
	entry := make([]byte, 50_000_000/c.groups/4)
	rand.Read(entry)
	measure(b, func() time.Duration {
		time.Sleep(time.Second)
		var pending sync.WaitGroup
		began := time.Now()
		for group := range replica.GroupID(c.groups) {
			for range 4 {
				pending.Add(1)
				c.leader(group).Submit(group, 0, entry, func(_ any, err error) {
					if err != nil {
						b.Error(err)
					}
					pending.Done()
				})
			}
		}
		pending.Wait()
		return time.Since(began)
	})
}

// BenchmarkOrder gives each of 128 groups an entry that takes 50 ms of a processor to apply, as a large call's decision does. It times
// their leaders, and the slowest small commit meanwhile. The servers have a fifth of the processors each, or do not take turns.
func BenchmarkOrder(b *testing.B) {
	for name, cores := range map[string]int{"in turns": max(runtime.GOMAXPROCS(0)/5, 1), "all at once": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 5, 129)
			c.adjust = func(config *replica.Config) { config.Cores, config.CheckpointBytes = cores, 0 }
			c.start(c.servers...)
			c.awaitReady()
			c.write(1)
			work := make([]byte, 1<<20)
			for _, s := range c.servers {
				for _, l := range s.lists[1:] {
					l.mu.Lock()
					l.onApply = func() {
						for range 25 {
							sha512.Sum512(work)
						}
					}
					l.mu.Unlock()
				}
			}
			var slowest time.Duration
			measure(b, func() time.Duration {
				var left atomic.Int32
				began := time.Now()
				for group := replica.GroupID(1); int(group) < c.groups; group++ {
					left.Add(1)
					c.leader(group).Submit(group, 0, []byte("order"), func(any, error) { left.Add(-1) })
				}
				for left.Load() > 0 {
					asked := time.Now()
					c.writeTo(0)
					slowest = max(slowest, time.Since(asked))
				}
				defer c.verify()
				return time.Since(began)
			})
			b.ReportMetric(slowest.Seconds()*1000, "commit-ms")
		})
	}
}

// BenchmarkStarved counts elections in 20 s, while 64 goroutines that never rest share the cores. Use -cpu 2.
func BenchmarkStarved(b *testing.B) {
	for b.Loop() {
		c := production(b)
		terms := func() (sum uint64) {
			for _, g := range c.servers[0].Status().Groups {
				sum += g.Term
			}
			return sum
		}
		before := terms()
		var done atomic.Bool
		var hogs sync.WaitGroup
		for range 64 {
			hogs.Go(func() {
				for !done.Load() {
				}
			})
		}
		time.Sleep(20 * time.Second)
		b.ReportMetric(float64(terms()-before), "elections")
		done.Store(true)
		hogs.Wait()
		c.stop(c.running()...)
	}
}
