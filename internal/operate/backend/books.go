package backend

import (
	"context"
	"errors"
	"math"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	booksCheck = 2 * time.Second
	// filingBytes keeps an entry from holding up a cancel.
	filingBytes = 1 << 20
)

var always = grid.Span{From: math.MinInt32, Until: math.MaxInt32}

// whileLeading does a chore at intervals, whenever this server leads the control group, until ctx ends.
func (b *Backend) whileLeading(ctx context.Context, every time.Duration, what string, chore func(context.Context) error) {
	for clock.Sleep(ctx, every) {
		if !b.leadsControl() {
			continue
		}
		if err := chore(ctx); err != nil && ctx.Err() == nil {
			b.Log.Warn("could not "+what+"; will try again", "error", err)
		}
	}
}

// KeepBooks runs CloseEvents and GiveBackHoldouts on the control group's leader, until ctx ends.
func (b *Backend) KeepBooks(ctx context.Context) {
	b.whileLeading(ctx, booksCheck, "keep an event's books", func(ctx context.Context) error {
		return errors.Join(b.GiveBackHoldouts(ctx), b.CloseEvents(ctx))
	})
}

// CloseEvents stores the scaling of each event whose sections have all been concluded, and makes a book for each of a programme whose rows are final.
func (b *Backend) CloseEvents(ctx context.Context) error {
	err, now := b.storeScales(ctx), b.Host.Clock.Now()
	entries, _ := peek(b, surely(func(s *control.State) []control.Entry { return s.Entries(always, now) }))
	for _, e := range entries {
		if !e.Final() && !e.Held && now.Minute() >= minuteOf(e.End)+commitment.Rebound && b.allSettled(e.ID) && !b.holdoutSecret(e.ID) {
			err = errors.Join(err, b.closeEvent(ctx, e.ID))
		}
	}
	return err
}

func (b *Backend) allSettled(id protocol.EventID) bool {
	shards, err := peek(b, func(s *control.State) ([]grid.Shard, error) { return s.EventShards(id) })
	settled := err == nil
	for _, holder := range shards {
		b.Host.PeekShard(holder, func(s *shard.State) {
			e := s.Event(id)
			settled = settled && (e == nil || !e.Undated && e.AllSettled())
		})
	}
	return settled
}

func (b *Backend) closeEvent(ctx context.Context, id protocol.EventID) error {
	_, shards, err := b.event(ctx, id)
	if err == nil {
		err = b.syncEvent(ctx, id, shards)
	}
	if err != nil || !b.allSettled(id) { // the first look may have been at a replica that had yet to hear of it
		return err
	}
	var rows []season.Row
	var held heldRows
	await := control.Await{Event: id, Rulings: len(b.rulings(id))}
	err = b.settlement(ctx, id, true, func(settled schema.Settlement) error {
		if held.add(&settled); settled.HeldFor != "" {
			return nil
		}
		row, known := season.Row{Wh: int32(math.Round(1000 * settled.ReductionKWh)), Overrode: settled.Overrode, LeftOut: settled.RestsOn == schema.RestsOnStratumMean}, false
		if b.Host.PeekControl(func(s *control.State) { _, row.Home, known = s.Directory.Payee(settled.Home) }); !settled.Final || !known {
			return schema.Errorf(schema.Unavailable, "the row of home %s in event %d is not final yet", settled.Home, id)
		}
		rows = append(rows, row)
		return nil
	})
	if err != nil {
		return err
	}
	for _, h := range held {
		await.Held = append(await.Held, control.Held{Doubt: h.Doubt, Rows: h.Rows, KWh: h.KWh})
	}
	if len(held) > 0 {
		return b.change(ctx, "", &await)
	}
	report, err := b.Reduction(ctx, id, schema.ReductionQuery{})
	if err != nil || report.MissingShards > 0 {
		return err
	}
	return b.FileBook(ctx, control.Close{Event: id, MeanKW: report.MeanKW, FirmKW: report.FirmKW, CutKWh: report.CutKWh, ReboundKWh: report.ReboundKWh}, rows)
}

// FileBook closes an event with its final rows.
func (b *Backend) FileBook(ctx context.Context, closing control.Close, rows []season.Row) (err error) {
	var pages [][]byte
	pages, closing.Sum = season.Bind(rows)
	if closing.Book, err = b.file(ctx, "", pages); err != nil {
		return err
	}
	return b.change(ctx, "", &closing)
}

// file stores a paper on a majority of the servers.
func (b *Backend) file(ctx context.Context, heading string, pages [][]byte) (control.Paper, error) {
	paper := control.Paper{Digest: season.DigestOf(heading, pages), Pages: len(pages)}
	for from, until := 0, 0; ; from = until {
		for size := 0; until < len(pages) && size < filingBytes; until++ {
			size += len(pages[until])
		}
		_, err := b.Host.Submit(ctx, control.Command{Change: &control.FilePages{Digest: paper.Digest, From: from, Pages: pages[from:until]}})
		if err != nil || until == len(pages) {
			return paper, err
		}
	}
}

// eachPage decodes some pages of a paper, from this server's replica.
func eachPage[Page any, P interface {
	*Page
	wire.Message
}](b *Backend, paper control.Paper, from, until int, visit func(P) error) error {
	return paper.Read(b.Host.Record(grid.Shard(host.ControlGroup)), from, min(until, paper.Pages), func(stored []byte) error {
		page := P(new(Page))
		if err := wire.Decode(stored, page); err != nil {
			return err
		}
		return visit(page)
	})
}
