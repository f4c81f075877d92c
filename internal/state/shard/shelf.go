package shard

import (
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

const (
	// leap is more than the time between two saves of an owner that runs.
	leap = protocol.Hour
	// shelvedFor is how long a save from before a leap is kept.
	shelvedFor = 7 * 24 * protocol.Hour
)

// Shelved is a section's models and totals from before the time leapt. If the leap was a
// wrong clock's, what has been learned since is dated wrongly, and these take its place.
type Shelved struct {
	Models []byte           `wire:"1"`
	Totals []byte           `wire:"2"`
	At     protocol.Instant `wire:"3"`
	Until  protocol.Instant `wire:"4"`
	Kept   record.Chain     `wire:"1020,since5"`
}

// Leapt reports whether a save at a moment would not follow on from the last. Such a save must have models.
func (s *Section) Leapt(at protocol.Instant) bool {
	return s.SavedAt != 0 && max(at.Sub(s.SavedAt), s.SavedAt.Sub(at)) > leap
}

// shelve keeps the last save if the next may be on a wrong clock.
func (s *Section) shelve(next *Learn) {
	passed := next.At.Add(-next.Unproven)
	switch {
	case !s.Leapt(next.At):
		if s.Shelved != nil && passed > s.Shelved.Until {
			s.Shelved = nil
		}
	case next.At < s.SavedAt, next.Unproven > leap && (s.Shelved == nil || s.SavedAt <= passed.Add(leap)):
		s.Shelved = &Shelved{s.Models, s.Totals, s.SavedAt, next.At.Add(shelvedFor), s.Kept}
	}
}

// Save is a section's totals, and its models or the rows that have them.
type Save struct {
	Models, Totals []byte
	Kept           record.Chain
}

// Saved returns the latest save that is not from the future, or the zero value.
func (s *Section) Saved(now protocol.Instant) Save {
	usable := s.SavedAt <= now.Add(leap)
	if old := s.Shelved; old != nil && (!usable && old.At <= now.Add(leap) || s.SavedAt < old.At && old.At <= now) {
		return Save{old.Models, old.Totals, old.Kept}
	}
	if !usable {
		return Save{}
	}
	return Save{s.Models, s.Totals, s.Kept}
}
