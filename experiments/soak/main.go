// Command soak runs a long scenario in virtual time. Each day, and at the end, it prints the live heap
// that the dispatcher's packages allocated, and the size of the record in a real Pebble store.
//
//	go run -C experiments ./soak ../scenarios/month.yaml DIR
//	go run -C experiments ./soak -scale 0.005 soak/steered-night.yaml DIR
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/report"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

var dispatcher = []string{"control", "shard", "ledger", "owner", "planner", "forecast", "settle", "record"}

func main() {
	scale := flag.Float64("scale", 1, "multiply the size of the grid")
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("usage: soak [-scale X] SCENARIO DIR")
	}
	runtime.MemProfileRate = 16 << 10
	w := world.New(must(scenario.Load(flag.Arg(0), scenario.Options{Scale: *scale})))
	options := &pebble.Options{ErrorIfExists: true, FormatMajorVersion: pebble.FormatValueSeparation}
	store.SetLayout(options)
	db := must(pebble.Open(flag.Arg(1), options))
	defer db.Close()
	fmt.Println("bytes a home:\nday\trecord\theap\t" + strings.Join(dispatcher, "\t"))
	day := 1
	_, result, err := virtual.Run(context.Background(), w, virtual.Options{
		Strategy: judge.StrategyLedger,
		Record:   func(shard grid.Shard, writes *record.Writes) { writes.WriteTo(rows{db, shard}) },
		Progress: func(now protocol.Instant) {
			if now >= w.Start.Add(protocol.Millis(day)*24*protocol.Hour) {
				printDay(day, db, int64(w.Homes))
				day++
			}
		},
	})
	result = must(result, err)
	printDay(day, db, int64(w.Homes))
	result.Events = nil
	report.Summary(os.Stdout, result)
}

func printDay(day int, db *pebble.DB, homes int64) {
	must(0, db.Flush())
	must(0, db.Compact(context.Background(), []byte{0}, []byte{255}, false))
	heap, total, line := heapByPackage(), int64(0), ""
	for _, name := range dispatcher {
		total, line = total+heap[name], fmt.Sprint(line, "\t", heap[name]/homes)
	}
	fmt.Printf("%d\t%d\t%d%s\n", day, (db.Metrics().Total().TablesSize+int64(db.Metrics().BlobFiles.LiveSize))/homes, total/homes, line)
}

// heapByPackage sums the live samples of the heap profile.
func heapByPackage() map[string]int64 {
	runtime.GC()
	runtime.GC() // the first only demotes what pools hold
	n, _ := runtime.MemProfile(nil, false)
	samples := make([]runtime.MemProfileRecord, 2*n)
	n, _ = runtime.MemProfile(samples, false)
	heap := map[string]int64{}
	for _, sample := range samples[:n] {
		// An object smaller than the sampling rate stands for that many bytes.
		heap[packageOf(sample.Stack())] += max(sample.InUseBytes(), sample.InUseObjects()*int64(runtime.MemProfileRate))
	}
	return heap
}

// packageOf returns the innermost of the dispatcher's packages on a stack, or nothing.
func packageOf(stack []uintptr) (innermost string) {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		switch name := path.Base(path.Dir(frame.File)); {
		case strings.HasSuffix(frame.Function, "(*Book).Archive"):
			return "" // a server writes final settlements to disk, but the simulator keeps them
		case name == "virtual" || name == "world":
			return innermost
		case innermost == "" && slices.Contains(dispatcher, name):
			innermost = name
		}
	}
	return innermost
}

// rows puts a shard's record under a prefix as long as a server's.
type rows struct {
	db    *pebble.DB
	shard grid.Shard
}

func (r rows) key(key []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32([]byte{'r'}, uint32(r.shard)), make([]byte, 8), key)
}

func (r rows) Put(key, value []byte) { must(0, r.db.Set(r.key(key), value, pebble.NoSync)) }

func (r rows) DeleteRange(start, end []byte) {
	must(0, r.db.DeleteRange(r.key(start), r.key(end), pebble.NoSync))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
