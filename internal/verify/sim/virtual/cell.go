package virtual

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// cell is a part of the run that needs nothing from any other.
type cell struct {
	transformers []int
	service      service
	partition    *world.Partition
	judge        *judge.Judge
	history      *judge.PartFile // nil if none is kept

	tally *judge.Tally
	err   error
}

// service is the dispatcher's side of a cell.
type service interface {
	world.Network
	// open is called once the cell has its partition, and before anything happens in it.
	open(*cell)
	// log takes an entry from the homes' logs.
	log(judge.Entry)
	// work does what is due after the homes have had their turn at now, and next says when there is more.
	work(now protocol.Instant)
	next() protocol.Instant
}

func newCell(transformers []int, service service) *cell {
	return &cell{transformers: transformers, service: service, judge: judge.NewJudge(nil)}
}

// addCell adds a cell that openCells will start, with a history if the run keeps one.
func (s *simulation) addCell(transformers []int, service service) (err error) {
	c := newCell(transformers, service)
	if s.options.History != "" {
		if c.history, err = judge.CreatePart(s.options.History, fmt.Sprintf("cell-%d", len(s.cells)+1)); err != nil {
			return err
		}
		c.judge = judge.NewJudge(c.history)
	}
	s.cells = append(s.cells, c)
	return nil
}

func (s *simulation) openCells() {
	inParallel(s.cells, func(c *cell) {
		c.partition = s.world.NewPartition(c.transformers, world.Host{Network: c.service, Log: c.service.log, Grain: protocol.Second})
		c.service.open(c)
	})
}

// advance runs the cell up to and including the moment to.
func (c *cell) advance(to protocol.Instant) {
	for {
		now := min(c.partition.Next(), c.service.next())
		if now > to {
			return
		}
		c.partition.Advance(now)
		c.service.work(now)
	}
}

func (c *cell) finish() {
	c.partition.Finish()
	c.tally, c.err = c.judge.Finish()
}

func (c *cell) closeHistory() error {
	if c.history == nil {
		return nil
	}
	return c.history.Close()
}

// inParallel calls f for every item, on as many goroutines as there are cores.
func inParallel[T any](items []T, f func(T)) {
	var group sync.WaitGroup
	var taken atomic.Int64
	work := func() {
		for i := taken.Add(1); i <= int64(len(items)); i = taken.Add(1) {
			f(items[i-1])
		}
	}
	for range min(len(items), runtime.GOMAXPROCS(0)) - 1 {
		group.Go(work)
	}
	work()
	group.Wait()
}
