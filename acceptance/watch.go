package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// followLive reads the live feed as a control room would, resuming on another server whenever one fails.
func (r *run) followLive(ctx context.Context) {
	reader, err := client.New(r.config)
	if err == nil {
		defer reader.Close()
		err = reader.FollowLive(ctx, schema.LiveQuery{FleetOnly: true}, time.Time{}, func(sample schema.LiveSample) error {
			r.note(func(h *audit.History) { h.Stream = append(h.Stream, sample) })
			return nil
		}, nil)
	}
	if ctx.Err() == nil {
		r.incident(audit.Live, "the live feed ended: %v", err)
	}
}

func (r *run) pollLive(ctx context.Context, server *client.Client) {
	if sample, err := server.Live(ctx, schema.LiveQuery{}); err == nil {
		r.note(func(h *audit.History) { h.Samples = append(h.Samples, sample) })
	}
}

// askOutstanding asks whether a change that has been confirmed is in force, and keeps the first yes for each.
func (r *run) askOutstanding(ctx context.Context, server *client.Client, random *rand.Rand) {
	var open []*audit.Exchange
	r.note(func(h *audit.History) {
		for _, x := range h.Exchanges {
			restricts := slices.Contains([]schema.Verb{schema.VerbCancel, schema.VerbShorten, schema.VerbOptOut, schema.VerbUnenrol}, x.Verb)
			if restricts && x.InForce.IsZero() && len(x.Acknowledged()) > 0 {
				open = append(open, x)
			}
		}
	})
	if len(open) == 0 {
		return
	}
	x := pick(random, open[max(0, len(open)-6):])
	if left, err := server.Outstanding(ctx, schema.OutstandingQuery{Event: x.Event, Home: x.Home}); err == nil && left.InForce() {
		r.note(func(*audit.History) {
			if x.InForce.IsZero() {
				x.InForce = r.clock.now()
			}
		})
	}
}

// pry looks for the names of the sampled event's homes with a viewer's token.
func (s *specialists) pry(ctx context.Context, until time.Time) {
	o, r := s.viewer, s.viewer.run
	for s.sampled != 0 && o.pause(ctx, time.Minute, 4*time.Minute, until) {
		server, glimpse := pick(o.random, o.servers), audit.Glimpse{}
		glimpse.Evidence = server.ExportEvidence(ctx, s.sampled, client.JSONLines, new(bytes.Buffer)) == nil
		var rows []schema.Settlement
		_ = server.Settlement(ctx, s.sampled, appendTo(&rows)) // whatever came before a failure counts too
		record, _ := readRecord(ctx, server, schema.RecordQuery{Event: s.sampled})
		glimpse.Named = len(slices.DeleteFunc(rows, func(row schema.Settlement) bool { return row.Home == "" }))
		for _, e := range record {
			if (e.Kind == schema.EntryPlan || e.Kind == schema.EntryAck) && e.Home+e.Device != "" {
				glimpse.Named++
			}
		}
		for _, home := range pick(o.random, o.busy).Homes {
			if page, err := server.Home(ctx, home.ID); err == nil && len(page.InHoldoutOf) > 0 {
				glimpse.Marked++
			}
		}
		glimpse.Heard = r.clock.now()
		r.note(func(h *audit.History) { h.Sampled.Glimpses = append(h.Sampled.Glimpses, glimpse) })
	}
}

// collectRows reads every event's settlement as it stands, and all that an evaluator would of the sampled event.
func (r *run) collectRows(ctx context.Context) (err error) {
	h, f := &r.history, r.history.Sampled
	for _, event := range h.Events {
		if err := r.admin.Settlement(ctx, event.ID, appendTo(&h.Rows)); err != nil {
			return fmt.Errorf("read the settlement of event %d: %w", event.ID, err)
		}
	}
	if f == nil {
		return nil
	}
	if f.Evidence, err = r.readEvidence(ctx, f.Event); err != nil {
		return fmt.Errorf("read the sampled event's evidence: %w", err)
	}
	if f.Report, err = r.admin.Reduction(ctx, f.Event, schema.ReductionQuery{}); err != nil {
		return fmt.Errorf("read the sampled event's report: %w", err)
	}
	return nil
}

func (r *run) readEvidence(ctx context.Context, event protocol.EventID) (rows []schema.Evidence, err error) {
	var export bytes.Buffer
	err = eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		export.Reset()
		return r.admin.ExportEvidence(ctx, event, client.JSONLines, &export)
	})
	for lines := json.NewDecoder(&export); err == nil && lines.More(); {
		var row schema.Evidence
		err = lines.Decode(&row)
		row.DevicesKWh, row.MeterKWh = nil, nil
		rows = append(rows, row)
	}
	return rows, err
}
