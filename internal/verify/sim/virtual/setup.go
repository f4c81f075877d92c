package virtual

import (
	"context"
	"errors"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/schema"
)

const (
	// historyBatch is how many transformers' histories each shard is sent at a time.
	historyBatch = 256
	// mostRounds bounds the exchanges between the control group and the shards while time stands still.
	mostRounds = 100_000
)

// start gives the dispatcher what a utility has before the run. Only then is it
// known which shard serves which homes, so until then each shard is a cell with no homes.
func (p *product) start(ctx context.Context) error {
	for _, h := range p.shards {
		p.cells = append(p.cells, newCell(nil, &gateway{shards: []*shardSeat{h}}))
	}
	p.openCells()
	p.Go(func() { p.host.Run(ctx) })
	if err := p.whileStopped(ctx, func() error { return p.load(ctx) }); err != nil {
		return err
	}
	p.cells = nil
	for _, shards := range p.linkedShards() {
		var transformers []int
		for t, number := range p.shardOf {
			if slices.Contains(shards, p.shards[number-1]) {
				transformers = append(transformers, t)
			}
		}
		if err := p.addCell(transformers, &gateway{shards: shards}); err != nil {
			return err
		}
	}
	p.openCells()
	return nil
}

// whileStopped runs a task to its end with the clock standing still, as it does before and after a live run.
func (p *product) whileStopped(ctx context.Context, task func() error) error {
	err, done := errors.New("the dispatcher does not answer"), false
	p.stopped = true
	defer func() { p.stopped = false }()
	p.Go(func() { err, done = task(), true })
	for round := 0; !done && round < mostRounds; round++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		p.stride(p.now)
		p.stood += time.Millisecond
	}
	return err
}

func (p *product) load(ctx context.Context) error {
	if err := p.host.AwaitReady(ctx); err != nil {
		return err
	}
	all := p.world.TransformersIn(nil)
	if _, err := p.backend.ImportFleet(ctx, operator.Name, p.world.Fleet(all).Rows(), schema.ImportOptions{Confirm: true}); err != nil {
		return err
	}
	if err := p.backend.SetWeather(ctx, operator.Name, p.world.Forecast()); err != nil {
		return err
	}
	if err := p.backend.SetPastOverrides(ctx, operator.Name, operator.PastOverrides(p.world)); err != nil {
		return err
	}
	byShard := make([][]int, shardCount)
	p.host.PeekControl(func(s *control.State) {
		for _, t := range all {
			_, number, _ := s.Directory.Transformer(world.TransformerID(t))
			p.shardOf, byShard[number-1] = append(p.shardOf, number), append(byShard[number-1], t)
		}
	})
	return p.loadHistory(ctx, byShard)
}

func (p *product) loadHistory(ctx context.Context, byShard [][]int) error {
	for {
		var batch []int
		for i, left := range byShard {
			count := min(len(left), historyBatch)
			batch, byShard[i] = append(batch, left[:count]...), left[count:]
		}
		if len(batch) == 0 {
			return nil
		}
		slices.Sort(batch)
		histories, houses := make([]grid.History, len(batch)), make([][]grid.HouseReadings, len(batch))
		inParallel(batch, func(t int) {
			at, _ := slices.BinarySearch(batch, t)
			histories[at], houses[at] = p.world.History(t), p.world.HouseHistory(t)
		})
		if _, err := p.backend.ImportHistory(ctx, operator.Name, grid.HistoriesOf(histories), false); err != nil {
			return err
		}
		if readings := slices.Concat(houses...); len(readings) > 0 {
			if _, err := p.backend.TakeHouses(ctx, readings, api.Imported); err != nil {
				return err
			}
		}
	}
}

// linkedShards divides the shards into the smallest sets that can each be a cell. A home that the map puts on
// the wrong transformer links two shards: one talks to its devices, and the other's meter measures them.
func (p *product) linkedShards() [][]*shardSeat {
	sets := make([][]*shardSeat, shardCount)
	setOf := make([]int, shardCount+1)
	for i, h := range p.shards {
		sets[i], setOf[h.number] = []*shardSeat{h}, i
	}
	for t := range p.world.Transformers {
		for _, home := range p.world.Strays(t) {
			if into, from := setOf[p.shardOf[t]], setOf[p.shardOf[p.world.TransformerOf(home)]]; into != from {
				for _, h := range sets[from] {
					setOf[h.number] = into
				}
				sets[into], sets[from] = append(sets[into], sets[from]...), nil
			}
		}
	}
	return slices.DeleteFunc(sets, func(set []*shardSeat) bool { return set == nil })
}
