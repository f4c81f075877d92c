package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const readersAtOnce = 16

// observe has a viewer at every server, so that one that is stale or cut off is always being asked.
func (r *run) observe(ctx context.Context) {
	pause := time.Second
	if r.winter {
		pause *= 5 // its records are far longer
	}
	var viewers sync.WaitGroup
	for i, server := range r.each {
		random := r.random(fmt.Sprint("viewer", i))
		viewers.Go(func() {
			for sleep(ctx, pause) {
				r.look(ctx, server, random)
			}
		})
	}
	viewers.Wait()
}

// look keeps whatever one server answers. A server may decline to answer, but may not answer wrongly.
func (r *run) look(ctx context.Context, server *client.Client, random *rand.Rand) {
	var newest protocol.EventID
	r.note(func(h *audit.History) {
		for _, attempt := range h.Exchanges[len(h.Exchanges)-1].Acknowledged() {
			newest = attempt.Event.ID
		}
	})
	if newest != 0 {
		r.read(ctx, server, newest)
	}
	if view, err := server.Cluster(ctx); err == nil {
		r.note(func(h *audit.History) {
			for _, shard := range view.Shards {
				if shard.Owner != "" {
					h.Owners = append(h.Owners, schema.Shard{ID: shard.ID, Owner: shard.Owner, Epoch: shard.Epoch})
				}
			}
		})
	}
	sent := r.clock.now()
	if report, err := server.Reduction(ctx, r.history.Steady, schema.ReductionQuery{}); err == nil && sent.After(report.Start) && sent.Before(report.End.Add(12*time.Hour)) {
		poll := audit.Poll{Event: report.Event, Sent: sent, AsOf: report.AsOf, MissingShards: report.MissingShards}
		if poll.AsOf.Before(report.Start) {
			poll.AsOf = report.Start
		}
		r.note(func(h *audit.History) { h.Polls = append(h.Polls, poll) })
	}
	r.pollLive(ctx, server)
	r.askOutstanding(ctx, server, random)
	t := pick(random, r.history.Transformers).ID
	switch random.IntN(4) {
	case 0:
		if ledger, err := server.Ledger(ctx, t, schema.Span{}); err == nil {
			ledger.Devices = nil
			r.note(func(h *audit.History) { h.Ledgers = append(h.Ledgers, ledger) })
		}
	case 1:
		if record, err := readRecord(ctx, server, schema.RecordQuery{Transformer: t}); err == nil {
			excerpt := audit.Excerpt{Transformer: t, Server: server.Server(), At: sent, Record: record}
			r.note(func(h *audit.History) { h.Excerpts = append(h.Excerpts, excerpt) })
		}
	case 2:
		r.readStory(ctx, server, pick(random, r.storied()).Homes[random.IntN(firstOrdinaryHome+1)].ID)
	}
}

// storied returns the transformers whose homes' records are worth reading during the run.
func (r *run) storied() []*audit.Transformer {
	if r.winter {
		return r.history.Transformers
	}
	return r.busy()
}

func (r *run) readStory(ctx context.Context, server *client.Client, home string) {
	story := audit.Story{Home: home, Server: server.Server(), Sent: r.clock.now()}
	var err error
	if story.Record, err = readRecord(ctx, server, schema.RecordQuery{Home: home}); err == nil {
		r.note(func(h *audit.History) { h.Stories = append(h.Stories, story) })
	}
}

func (r *run) read(ctx context.Context, server *client.Client, event protocol.EventID) {
	read := audit.Read{Server: server.Server(), Sent: r.clock.now(), Event: event}
	status, err := server.EventStatus(ctx, event)
	if err == nil || schema.CodeOf(err) == schema.NotFound {
		read.Revision = status.Event.Revision
		r.note(func(h *audit.History) { h.Reads = append(h.Reads, read) })
	}
}

func readRecord(ctx context.Context, server *client.Client, query schema.RecordQuery) (record []schema.Entry, err error) {
	err = server.Record(ctx, query, func(entry schema.Entry) error {
		record = append(record, entry)
		return nil
	})
	return record, err
}

// collect takes the cluster's final account, once the devices have stopped.
func (r *run) collect(ctx context.Context) (err error) {
	h := &r.history
	if h.Report, err = r.admin.Reduction(ctx, h.Steady, schema.ReductionQuery{}); err != nil {
		return fmt.Errorf("read the steady event's report: %w", err)
	}
	if h.Events, err = r.admin.Events(ctx); err != nil {
		return fmt.Errorf("list the events: %w", err)
	}
	h.Events = slices.DeleteFunc(h.Events, func(e schema.Event) bool {
		return !strings.HasPrefix(e.CalledBy, r.prefix) && !strings.HasPrefix(e.Call.RequestID, r.prefix)
	})
	if h.Actions, err = readRecord(ctx, r.admin, schema.RecordQuery{}); err != nil {
		return fmt.Errorf("read operators' actions: %w", err)
	}
	if r.plain {
		if err := r.collectRows(ctx); err != nil {
			return err
		}
	}
	return r.eachTransformer(func(i int, t *audit.Transformer) error {
		r.admin.Prefer(r.config.Servers[i%len(r.each)])
		return r.collectTransformer(ctx, t)
	})
}

func (r *run) collectTransformer(ctx context.Context, t *audit.Transformer) (err error) {
	if t.Record, err = readRecord(ctx, r.admin, schema.RecordQuery{Transformer: t.ID}); err != nil {
		return fmt.Errorf("read the record of %s: %w", t.ID, err)
	}
	ledger, err := r.admin.Ledger(ctx, t.ID, schema.Span{})
	if err != nil {
		return fmt.Errorf("read the ledger of %s: %w", t.ID, err)
	}
	t.FinalLimitKW = ledger.Transformer.LimitKW
	for _, home := range t.Homes[:firstOrdinaryHome] {
		if home.Final, err = r.admin.Home(ctx, home.ID); err != nil && schema.CodeOf(err) != schema.NotFound {
			return fmt.Errorf("read %s: %w", home.ID, err)
		}
	}
	return nil
}

// eachTransformer reads several at once, since each read takes some round trips between servers.
func (r *run) eachTransformer(read func(i int, t *audit.Transformer) error) error {
	var readers errgroup.Group
	readers.SetLimit(readersAtOnce)
	for i, t := range r.history.Transformers {
		readers.Go(func() error { return read(i, t) })
	}
	return readers.Wait()
}
