package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// readReplicas reads each server's own copy. Only an owner answers, so each in turn is made to own everything.
func (r *run) readReplicas(ctx context.Context) error {
	view, err := r.admin.Cluster(ctx)
	if err != nil {
		return err
	}
	log.Print("reading every server's copy")
	for _, member := range view.Members {
		if err := r.drainAllBut(ctx, view.Members, member.Name); err != nil {
			return err
		}
		if err := r.awaitSoleOwner(ctx, member.Name); err != nil {
			return err
		}
		if err := r.readCopy(ctx, "server "+member.Name); err != nil {
			return err
		}
	}
	for _, member := range view.Members {
		err = errors.Join(err, r.admin.DrainMember(ctx, member.Name, false))
	}
	return err
}

func (r *run) drainAllBut(ctx context.Context, members []schema.Member, kept string) error {
	err := r.admin.DrainMember(ctx, kept, false)
	for _, member := range members {
		if member.Name != kept {
			err = errors.Join(err, r.admin.DrainMember(ctx, member.Name, true))
		}
	}
	return err
}

func (r *run) awaitSoleOwner(ctx context.Context, name string) error {
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		view, err := r.admin.Cluster(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(view.Members, func(m schema.Member) bool { return m.Name == name && m.Control && m.Shards == len(view.Shards) }) {
			return fmt.Errorf("all others are drained, and %s does not own everything: %+v", name, view.Members)
		}
		return nil
	})
}

func (r *run) readCopy(ctx context.Context, holder string) (err error) {
	held := audit.Copy{Holder: holder, Records: map[string][]schema.Entry{}}
	if held.Events, err = r.admin.Events(ctx); err != nil {
		return fmt.Errorf("list the events of %s: %w", holder, err)
	}
	if held.Actions, err = readRecord(ctx, r.admin, schema.RecordQuery{}); err != nil {
		return fmt.Errorf("read operators' actions from %s: %w", holder, err)
	}
	err = r.eachTransformer(func(_ int, t *audit.Transformer) error {
		record, err := readRecord(ctx, r.admin, schema.RecordQuery{Transformer: t.ID})
		if t.Agrees(record) { // six copies of a winter's record would take gigabytes
			r.note(func(*audit.History) { held.Agreed = append(held.Agreed, t.ID) })
		} else {
			r.note(func(*audit.History) { held.Records[t.ID] = record })
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the record from %s: %w", holder, err)
	}
	if f := r.history.Sampled; f != nil {
		evidence, err := r.readEvidence(ctx, f.Event)
		if held.LeftOut = audit.LeftOut(evidence); err != nil {
			return fmt.Errorf("read the evidence from %s: %w", holder, err)
		}
	}
	if r.winter {
		if held.Books, err = r.readBooks(ctx); err != nil {
			return fmt.Errorf("read the orders and statements of %s: %w", holder, err)
		}
	}
	r.history.Copies = append(r.history.Copies, held)
	return nil
}
