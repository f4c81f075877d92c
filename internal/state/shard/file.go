package shard

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// File moves minutes that have passed into the record, since a ledger forgets them. Only an owner makes one.
//
//wire:kind 45
type File struct {
	// Filed is how far the record reaches with these pages.
	Filed Filed         `wire:"1"`
	Pages []record.Page `wire:"2"`
	// Recent replaces the state's. With RecentFrom it only adds to them, or corrects them, and those before that minute are dropped.
	Recent     []MeterMinute   `wire:"180,columns,delta"`
	RecentFrom protocol.Minute `wire:"1020,needs5"`
}

// MeterMinute is a meter's reading, kept for the next owner until the saved models have it.
type MeterMinute struct {
	Transformer int32           `wire:"1"`
	Minute      protocol.Minute `wire:"2"`
	Load        protocol.Watts  `wire:"3"`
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

// FileWear adds to the record the wear that imported histories give. Only an owner makes one.
//
//wire:kind 1380 needs5
type FileWear struct {
	Pages []record.Page `wire:"1"`
}

func (f *FileWear) apply(a *applier) error {
	a.file(f.Pages)
	return nil
}

func (a *applier) file(pages []record.Page) {
	for _, page := range pages {
		if page.Index = a.index; a.FirstDay == 0 || page.Day() < a.FirstDay {
			a.FirstDay = page.Day()
		}
		a.result.Record.Pages = append(a.result.Record.Pages, page)
	}
}

func (f *File) apply(a *applier) error {
	a.file(f.Pages)
	if f.Filed.Meters != a.Filed.Meters {
		for _, t := range a.Transformers {
			// One that is dated ahead was changed under a wrong clock.
			t.FormerLimits = slices.DeleteFunc(t.FormerLimits, func(l FormerLimit) bool { return l.Until <= f.Filed.Meters || l.Until > a.now+60 })
		}
	}
	a.Filed, a.Recent = f.Filed, f.merged(a.Recent, a.now)
	return nil
}

// merged returns the recent readings after the file, given those before it.
func (f *File) merged(before []MeterMinute, now protocol.Minute) []MeterMinute {
	if f.RecentFrom == 0 {
		return f.Recent
	}
	all := slices.Concat(f.Recent, before)
	// One that is dated ahead was read under a wrong clock.
	all = slices.DeleteFunc(all, func(r MeterMinute) bool { return r.Minute < f.RecentFrom || r.Minute > now+60 })
	slices.SortStableFunc(all, MeterMinute.Compare)
	return slices.CompactFunc(all, func(a, b MeterMinute) bool { return a.Compare(b) == 0 })
}

// Compare orders readings by transformer, and then by minute.
func (r MeterMinute) Compare(other MeterMinute) int {
	return cmp.Or(cmp.Compare(r.Transformer, other.Transformer), cmp.Compare(r.Minute, other.Minute))
}

// AppendLimits appends the limits that a transformer, with the given number, has had in minutes whose meters are not yet filed.
func (t *Transformer) AppendLimits(limits []record.Stretch, number int32, from, until protocol.Minute) []record.Stretch {
	for _, l := range append(slices.Clip(t.FormerLimits), FormerLimit{until, t.Limit}) {
		if end := min(l.Until, until); end > from {
			limits, from = append(limits, record.Stretch{Transformer: number, From: from, Until: end, Watts: l.Limit}), end
		}
	}
	return limits
}
