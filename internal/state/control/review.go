package control

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Review is a server's check of an import before any of it enters the log.
type Review struct {
	Result schema.ImportResult
	Listed Listing
	// Rows are those that change anything, if they fit one entry. Otherwise there are Slices, with the restrictions first.
	Rows   grid.Rows
	Slices []Slice
	// undated counts the homes whose account it replaces as of now.
	undated int
}

// ReviewImport checks an import, and finds what needs confirming. It reads the directory only through look, a few milliseconds
// at a time, so the log goes on meanwhile. Operators' corrections cannot make a sound import unsound, but another import can:
// the review holds only while ImportBasis is as it was before. It points into the rows.
func ReviewImport(rows grid.Rows, level wire.Level, look func(step func(*Directory))) (*Review, error) {
	c := comparison{look: look, level: level, reviewing: true}
	var shards int
	var known []transformerRow
	if len(rows.Transformers) > 0 {
		shards, known = copyTransformers(look)
		rows.Transformers = c.withRegions(known, rows.Transformers)
	}
	items, err := c.compare(rows)
	if err != nil {
		return nil, err
	}
	if len(items) > 0 && items[0].Transformer != nil {
		if c.checkSpellings(known, items); c.faulty > 0 {
			return nil, c.refusal()
		}
		var ratings []rating
		look(func(d *Directory) { ratings = slices.Clone(d.feeders.rows) })
		c.doubtEmptiedFeeders(ratings, known, items)
		place(shards, known, items)
	}
	c.doubtIDs()
	look(func(d *Directory) { c.result.NeedsConfirming = c.unconfirmed(d.enrolledHomes(c.changedHomes)) })

	review := &Review{Result: c.result, Listed: ListingOf(rows, look), undated: c.undated}
	review.Listed.Skipped, review.Listed.TooMany = c.skippedIDs()
	if review.Slices = sliceUp(items); len(review.Slices) > 1 {
		restrictionsFirst(items)
		review.Slices = sliceUp(items)
	} else {
		review.Slices, review.Rows = nil, rowsOf(items)
	}
	return review, nil
}

// enrolledHomes counts them, but stops once some number is no more than a quarter of them.
func (d *Directory) enrolledHomes(some int) (n int) {
	for i := 0; i < len(d.transformers.rows) && n < 4*some; i++ {
		n += int(d.transformers.rows[i].homes)
	}
	return n
}

func copyTransformers(look func(step func(*Directory))) (shards int, known []transformerRow) {
	for more := true; more; {
		known = slices.Grow(known, SliceRows)
		look(func(d *Directory) {
			rest := d.transformers.rows[len(known):]
			shards, more, known = d.shards, len(rest) > SliceRows, append(known, rest[:min(len(rest), SliceRows)]...)
		})
	}
	return shards, known
}

func (c *comparison) doubtIDs() {
	for table, added := range c.added {
		for ids := range slices.Chunk(added, SliceRows) {
			c.look(func(d *Directory) {
				for _, id := range ids {
					if original := d.original(table, id); original != "" {
						c.doubts.add(damagedID, tableNames[table], id, "it would be added as new, but looks like a damaged copy of the enrolled %q", original)
					}
				}
			})
		}
	}
}

func rowsOf(items []Item) (rows grid.Rows) {
	for _, item := range items {
		if item.Transformer != nil {
			rows.Transformers = append(rows.Transformers, *item.Transformer)
		}
		if item.Home != nil {
			rows.Homes = append(rows.Homes, *item.Home)
		}
		for _, device := range item.Devices {
			rows.Devices = append(rows.Devices, *device)
		}
	}
	return rows
}

// DoubtDates has an import confirmed that may repeat a change of account which a restore lost. With no date, it would pay the former account for the events since.
func (s *State) DoubtDates(review *Review, now protocol.Instant) {
	from := s.books.restoredFrom
	if from == 0 || review.undated == 0 || !slices.ContainsFunc(s.Entries(grid.Span{From: from, Until: now.Minute()}, now), func(e Entry) bool { return e.Cuts }) {
		return
	}
	needs := cmp.Or(review.Result.NeedsConfirming, new(schema.NeedsConfirming))
	needs.Reasons = append(needs.Reasons, fmt.Sprintf("it changes %s with no account_from, so the former ones would be paid for the events since the restored backup was taken",
		schema.Count(review.undated, "account")))
	review.Result.NeedsConfirming = needs
}
