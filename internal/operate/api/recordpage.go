package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/schema"
)

type recordPageInput struct {
	schema.RecordQuery
	After string `query:"after" doc:"The next of the page before."`
	Limit int    `query:"limit" minimum:"1" maximum:"1000" default:"200"`
}

// place orders entries: by time, and within one millisecond as they are stored, which is the same on every server.
type place struct {
	milli int64
	rank  int
}

const placeLayout = "%d.%d"

// recordPage reads all that a query selects, since it is stored by transformer, and keeps only the earliest after a place.
func (s *service) recordPage(ctx context.Context, in *recordPageInput) (page schema.RecordPage, err error) {
	var after place
	if _, err := fmt.Sscanf(in.After, placeLayout, &after.milli, &after.rank); err != nil && in.After != "" {
		return page, schema.Errorf(schema.Invalid, "after must be the next that an earlier page gave")
	}
	page.Entries = []schema.Entry{}
	trim := func() {
		slices.SortStableFunc(page.Entries, func(a, b schema.Entry) int { return cmp.Compare(milliOf(&a), milliOf(&b)) })
		page.Entries = page.Entries[:min(len(page.Entries), in.Limit)]
	}
	tied, full := 0, false
	err = s.selectInWords(ctx, in.RecordQuery, func(entry schema.Entry) error {
		milli := milliOf(&entry)
		if page.Total++; milli == after.milli {
			tied++
		}
		switch {
		case milli < after.milli || milli == after.milli && tied <= after.rank:
			page.Before++
		case !full || milli < milliOf(&page.Entries[in.Limit-1]):
			if page.Entries = append(page.Entries, entry); len(page.Entries) >= 2*in.Limit {
				trim()
				full = true
			}
		}
		return nil
	})
	if trim(); err != nil || page.Before+len(page.Entries) == page.Total {
		return page, err
	}
	for i := range page.Entries {
		if milli := milliOf(&page.Entries[i]); milli != after.milli {
			after = place{milli: milli}
		}
		after.rank++
	}
	page.Next = fmt.Sprintf(placeLayout, after.milli, after.rank)
	return page, nil
}

func milliOf(entry *schema.Entry) int64 { return entry.HappenedAt().UnixMilli() }

// selectInWords is readRecord for people. The times in actions' details are local.
func (s *service) selectInWords(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
	zone, err := s.zone(ctx)
	if err != nil {
		return err
	}
	return s.readRecord(ctx, s.backend.Record, query, func(entry schema.Entry) error {
		if entry.Action != nil {
			entry.Action = new(*entry.Action)
			entry.Action.Detail = cmp.Or(localtime.Reword(entry.Action.Detail, zone), story.Teller{Zone: zone}.Changes(entry))
		}
		return yield(entry)
	})
}
