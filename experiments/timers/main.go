// Timers shows how late a timer can be while a large heap is collected and every processor has work.
//
//	taskset -c 0-7 go run -C experiments ./timers -processors 8
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
)

type node struct{ next, other *node }

func main() {
	processors := flag.Int("processors", 8, "GOMAXPROCS")
	busy := flag.Int("busy", 9, "goroutines that never wait")
	flag.Parse()
	runtime.GOMAXPROCS(*processors)
	heap := make([]*node, 30<<20)
	for i := range heap {
		heap[i] = &node{heap[rand.IntN(i+1)], heap[rand.IntN(i+1)]}
	}
	var done atomic.Bool
	for range *busy {
		go func() {
			for !done.Load() {
				rand.Uint64()
			}
		}()
	}
	const sleepers, collections = 8, 5
	worst := make(chan time.Duration)
	for range sleepers {
		go func() {
			var longest time.Duration
			for !done.Load() {
				began := time.Now()
				time.Sleep(100 * time.Millisecond)
				longest = max(longest, time.Since(began)-100*time.Millisecond)
			}
			worst <- longest
		}()
	}
	began := time.Now()
	for range collections {
		runtime.GC()
	}
	took := time.Since(began) / collections
	done.Store(true)
	var latest time.Duration
	for range sleepers {
		latest = max(latest, <-worst)
	}
	fmt.Printf("a collection of %d objects took %v, and the latest timer was %v late\n", len(heap), took.Round(time.Millisecond), latest.Round(time.Millisecond))
	runtime.KeepAlive(heap)
}
