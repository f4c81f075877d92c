package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/protocol"
)

// File moves minutes that have passed into the record, since a ledger forgets them. Only an owner makes one.
type File struct {
	// Filed is how far the record reaches with these pages.
	Filed Filed         `wire:"1"`
	Pages []record.Page `wire:"2"`
}

// Filed has the minutes before which the record has transformers' bookings, and their limits and meters.
type Filed struct {
	Bookings protocol.Minute `wire:"1"`
	Meters   protocol.Minute `wire:"2"`
}

// FormerLimit is a limit that a transformer had until some minute.
type FormerLimit struct {
	Until protocol.Minute `wire:"1"`
	Limit protocol.Watts  `wire:"2"`
}

func (f *File) apply(a *applier) error {
	for _, page := range f.Pages {
		if page.Index = a.index; a.FirstDay == 0 || page.Day() < a.FirstDay {
			a.FirstDay = page.Day()
		}
		a.result.Record.Pages = append(a.result.Record.Pages, page)
	}
	if f.Filed.Meters != a.Filed.Meters {
		for _, t := range a.Transformers {
			// One that is dated ahead was changed under a wrong clock.
			t.FormerLimits = slices.DeleteFunc(t.FormerLimits, func(l FormerLimit) bool { return l.Until <= f.Filed.Meters || l.Until > a.now+60 })
		}
	}
	a.Filed = f.Filed
	return nil
}
