package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// closeTheDay checks the first day's peaks against house meters, and pays for its events.
func (c *cluster) closeTheDay(ctx context.Context, peaks []schema.Event) {
	if err := c.checkPeaks(ctx, peaks); err != nil {
		c.run.incident(audit.Meters, "cannot check the peaks: %v", err)
	}
	if err := c.run.pay(ctx); err != nil {
		c.run.incident(audit.Programmes, "cannot pay for the first day: %v", err)
	}
}

func (c *cluster) checkPeaks(ctx context.Context, peaks []schema.Event) (err error) {
	r, w := c.run, c.run.history.Winter
	r.await(ctx, hour(26))
	if w.Unread, err = c.checkEvent(ctx, peaks[0].ID); err != nil {
		return err
	}
	if err := r.sendHouseMeters(ctx, hour(24)); err != nil {
		return err
	}
	r.await(ctx, hour(30)) // so that the readings must outlive some faults
	for _, peak := range peaks {
		check, err := c.checkEvent(ctx, peak.ID)
		if err != nil {
			return err
		}
		w.Checks = append(w.Checks, check)
	}
	return nil
}

// pay issues a statement as soon as the day is final, asks for it again, and then changes the rate.
func (r *run) pay(ctx context.Context) error {
	w, lastCutEnd := r.history.Winter, hour(19)
	issue := schema.Issue{Programme: w.Programme.Name, From: firstDay, Until: hour(24)}
	r.await(ctx, lastCutEnd.Add(12*time.Hour))
	err := eventually(ctx, r.clock.real(12*time.Hour), func(ctx context.Context) error {
		_, refusal := r.admin.IssueStatement(ctx, issue, false)
		books, err := r.readBooks(ctx)
		if w.Issued = books; err == nil && len(books.Statements) == 0 {
			if refusal == nil {
				r.incident(audit.Programmes, "a statement was issued, and is not listed")
			}
			return errors.Join(errors.New("there is no statement"), refusal)
		}
		return err
	})
	if err != nil {
		return err
	}
	definitely(ctx, func(ctx context.Context) error { // the copies show whether it made a second
		_, err := r.admin.IssueStatement(ctx, issue, false)
		return err
	})
	dearer := w.Programme
	dearer.RatePerKWh = "0.80"
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error { return r.admin.SetProgramme(ctx, dearer) })
}

func (r *run) readBooks(ctx context.Context) (books audit.Books, err error) {
	if books.Orders, err = r.admin.Protections(ctx); err != nil {
		return books, err
	}
	if books.Statements, err = r.admin.Statements(ctx); err != nil {
		return books, err
	}
	for _, statement := range books.Statements {
		if err := r.admin.StatementLines(ctx, statement.ID, appendTo(&books.Lines)); err != nil {
			return books, fmt.Errorf("read statement %s: %w", statement.ID, err)
		}
		for _, event := range statement.Events {
			if err := r.admin.Settlement(ctx, event, appendTo(&books.Rows)); err != nil {
				return books, fmt.Errorf("read the settlement of event %d: %w", event, err)
			}
		}
	}
	return books, nil
}

func appendTo[T any](list *[]T) func(T) error {
	return func(item T) error {
		*list = append(*list, item)
		return nil
	}
}
