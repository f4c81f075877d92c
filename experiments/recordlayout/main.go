// Command recordlayout compares two layouts of the record on Pebble: the
// product's block for each transformer and log entry, and a row for each fact,
// keyed by home, with a second row to find it by event. journal/record-layout.md has the results.
//
//	go run -C experiments ./recordlayout DIR
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// One shard of a full-size fleet, over five days with an event on each.
const (
	transformers, homesEach = 1000, 20
	days, plansEach         = 5, 6
	firstDay                = 20_800
	acksInBatch             = 200
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: recordlayout DIR")
	}
	for _, name := range []string{"blocks", "rows"} {
		db, err := pebble.Open(filepath.Join(os.Args[1], name), &pebble.Options{ErrorIfExists: true, MemTableSize: 64 << 20})
		check(err)
		s := store{db: db, blocks: name == "blocks"}
		writing := s.fill()
		check(db.Flush())
		check(db.Compact(context.Background(), []byte{0}, []byte{255}, true))
		const homeEvents = transformers * homesEach * days
		fmt.Printf("%-6s for each home and event: %.1f rows, %.1f us to write, %d B on disk; one home: %v; one event: %v\n",
			name, float64(s.rows)/homeEvents, float64(writing.Microseconds())/homeEvents, db.Metrics().Total().TablesSize/homeEvents,
			timed(100, s.readHome), timed(1, s.readEvent))
		check(db.Close())
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func timed(repeats int, do func(i int)) time.Duration {
	start := time.Now()
	for i := range repeats {
		do(i)
	}
	return (time.Since(start) / time.Duration(repeats)).Round(time.Microsecond)
}

func homeID(home int) string { return fmt.Sprintf("valley-%05d-%02d", home/homesEach, home%homesEach) }

// traffic passes each log entry's blocks to write. Plans come a section at a time, and acknowledgements in random order.
func traffic(write func([]record.Block)) {
	random, index := rand.New(rand.NewPCG(1, 1)), uint64(0)
	for round := range days * plansEach {
		events := []protocol.EventID{protocol.EventID(round/plansEach + 1)}
		now := protocol.Minute(firstDay+round/plansEach)*protocol.Horizon + protocol.Minute(60*(round%plansEach))
		entry := func(homes []int, fill func(*record.Entry)) {
			var blocks []record.Block
			index++
			for _, home := range slices.Sorted(slices.Values(homes)) {
				if number := uint32(home / homesEach); len(blocks) == 0 || blocks[len(blocks)-1].Number != number {
					blocks = append(blocks, record.Block{Number: number, Index: index, At: now.Start(), Transformer: homeID(home)[:12]})
				}
				e := record.Entry{Home: homeID(home), Device: homeID(home) + "-heat", Events: events}
				fill(&e)
				blocks[len(blocks)-1].Entries = append(blocks[len(blocks)-1].Entries, e)
			}
			write(blocks)
		}
		homes := random.Perm(transformers * homesEach)
		for section := range slices.Chunk(slices.Sorted(slices.Values(homes)), 2500) {
			entry(section, func(e *record.Entry) {
				e.Kind, e.Plan = record.Issued, &protocol.Plan{Version: protocol.Version(round + 1), Events: events, AdoptBy: now + 2}
				for step := range protocol.Minute(12) {
					e.Plan.Caps = e.Plan.Caps.Then(now+40*step+protocol.Minute(random.IntN(30)), protocol.Watts(step%2*3000))
				}
				e.Plan.Caps = e.Plan.Caps.Then(now+500, protocol.Free)
			})
		}
		for batch := range slices.Chunk(homes, acksInBatch) {
			entry(batch, func(e *record.Entry) { e.Kind, e.Version = record.Acknowledged, protocol.Version(round+1) })
		}
	}
}

type store struct {
	db     *pebble.DB
	batch  *pebble.Batch
	blocks bool
	rows   int
}

func (s *store) Put(key, value []byte) {
	s.rows++
	check(s.batch.Set(key, value, nil))
}

func (s *store) DeleteRange(start, end []byte) { check(s.batch.DeleteRange(start, end, nil)) }

func (s *store) fill() (writing time.Duration) {
	traffic(func(blocks []record.Block) {
		writing += timed(1, func(int) {
			s.batch = s.db.NewBatch()
			if s.blocks {
				(&record.Writes{Blocks: blocks}).WriteTo(s)
			} else {
				s.writeRows(blocks)
			}
			check(errors.Join(s.batch.Commit(pebble.NoSync), s.batch.Close()))
		})
	})
	return writing
}

func (s *store) writeRows(blocks []record.Block) {
	var key, value, pointer []byte
	for _, block := range blocks {
		entries := block.Entries
		for i := range entries {
			block.Entries = entries[i : i+1]
			key = binary.BigEndian.AppendUint64(append(append(key[:0], 'h'), entries[i].Home...), block.Index)
			value, pointer = wire.Append(value[:0], &block), append(append(pointer[:0], 'e', byte(entries[i].Events[0])), key...)
			s.Put(key, value)
			s.Put(pointer, nil)
		}
	}
}

func (s *store) scan(start, end []byte, visit func(key, value []byte) error) error {
	rows, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	check(err)
	for rows.First(); rows.Valid(); rows.Next() {
		check(visit(rows.Key(), rows.Value()))
	}
	return rows.Close()
}

// read counts the entries that a query finds, so that both layouts are known to give the whole answer.
func read(want int, query func(yield func(schema.Entry) error) error) {
	check(query(func(schema.Entry) error { want--; return nil }))
	if want != 0 {
		log.Fatalf("the answer is %d entries short", want)
	}
}

func expand(value []byte, yield func(schema.Entry) error) error {
	var block record.Block
	check(wire.Decode(value, &block))
	return new(record.Selection).Expand(&block, yield)
}

func (s *store) readHome(i int) {
	home := i * 197
	read(2*days*plansEach, func(yield func(schema.Entry) error) error {
		if s.blocks {
			selection := record.Selection{First: firstDay, Last: firstDay + days, Home: homeID(home), Transformers: []uint32{uint32(home / homesEach)}}
			return selection.Read(s.scan, yield)
		}
		return s.scan([]byte("h"+homeID(home)), []byte("h"+homeID(home)+"\xff"), func(_, value []byte) error { return expand(value, yield) })
	})
}

func (s *store) readEvent(int) {
	read(2*plansEach*transformers*homesEach, func(yield func(schema.Entry) error) error {
		if s.blocks {
			return (&record.Selection{First: firstDay + 2, Last: firstDay + 2, Event: 3}).Read(s.scan, yield)
		}
		return s.scan([]byte{'e', 3}, []byte{'e', 4}, func(pointer, _ []byte) error {
			value, closer, err := s.db.Get(pointer[2:])
			check(err)
			return errors.Join(expand(value, yield), closer.Close())
		})
	})
}
