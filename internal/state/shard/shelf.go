package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

const (
	// leap is more than the time between two saves of an owner that runs.
	leap = protocol.Hour
	// shelvedFor is how long a save from before a leap is kept.
	shelvedFor = 7 * 24 * protocol.Hour
	// shelfRoom bounds the saves that are kept so.
	shelfRoom = 4
)

// Shelved is a section's models and totals from before the time leapt. If the leap was a
// wrong clock's, what has been learned since is dated wrongly, and these take its place.
type Shelved struct {
	Models []byte           `wire:"1"`
	Totals []byte           `wire:"2"`
	At     protocol.Instant `wire:"3"`
	Until  protocol.Instant `wire:"4"`
	Kept   record.Chain     `wire:"1020,since5"`
	Seen   Experience       `wire:"1200,since6"`
}

// Experience is how much time the owners that led to a save have measured, leaving out leaps.
type Experience struct {
	All protocol.Millis `wire:"1"`
	// Proven is the part of it in which the time was.
	Proven protocol.Millis `wire:"2"`
	// Ran also counts the owners whose saves were left behind. At least so much time has passed.
	Ran protocol.Millis `wire:"3"`
	// Cuts is the part of it in which homes earned pay.
	Cuts protocol.Millis `wire:"4"`
}

// Leapt reports whether a save at a moment would not follow on from the last. Such a save must have models.
func (s *Section) Leapt(at protocol.Instant) bool {
	return s.SavedAt != 0 && max(at.Sub(s.SavedAt), s.SavedAt.Sub(at)) > leap
}

// Shelf returns the saves from before leaps, in the order of the log.
func (s *Section) Shelf() []Shelved {
	if s.Shelved == nil {
		return nil
	}
	return append(slices.Clip(s.ShelvedEarlier), *s.Shelved)
}

func (s *Section) setShelf(shelf []Shelved) {
	s.ShelvedEarlier, s.Shelved = nil, nil
	if last := len(shelf) - 1; last >= 0 {
		s.ShelvedEarlier, s.Shelved = append(s.ShelvedEarlier, shelf[:last]...), new(shelf[last])
	}
}

func (s *Section) lastSave(until protocol.Instant) Shelved {
	return Shelved{s.Models, s.Totals, s.SavedAt, until, s.Kept, s.Seen}
}

// shelve keeps the last save if either it or the next may be on a wrong clock. Cutting says that a cut has run between them.
func (s *Section) shelve(next *Learn, level wire.Level, cutting bool) {
	if s.Seen.All == 0 && level.Has(wire.Format6) {
		// Format 5 did not count, so its save stands for more than a wrong time can see while that is shelved.
		if s.Seen.All = 1; s.SavedAt != 0 {
			s.Seen.All, s.Seen.Cuts = shelvedFor, shelvedFor
		}
	}
	passed, last := next.At.Add(-next.Unproven), s.lastSave(next.At.Add(shelvedFor))
	switch {
	case !s.Leapt(next.At):
		s.setShelf(slices.DeleteFunc(s.Shelf(), func(old Shelved) bool { return passed > old.Until }))
		if ran := next.At.Sub(s.SavedAt); s.SavedAt != 0 && ran > 0 && level.Has(wire.Format6) {
			if s.Seen.All, s.Seen.Ran = s.Seen.All+ran, s.Seen.Ran+ran; next.Unproven <= leap {
				s.Seen.Proven += ran
			}
			if cutting {
				s.Seen.Cuts += ran
			}
		}
	case level.Has(wire.Format6):
		from := s.Saved(next.At).Seen
		s.Seen.All, s.Seen.Proven, s.Seen.Cuts = max(from.All, 1), from.Proven, from.Cuts
		s.setShelf(append(makeRoom(s.Shelf()), last))
	case next.At < s.SavedAt, next.Unproven > leap && (s.Shelved == nil || s.SavedAt <= passed.Add(leap)):
		s.Shelved = &last
	}
}

// makeRoom drops the oldest save of a full shelf, unless that is the last one made on a proven time.
func makeRoom(shelf []Shelved) []Shelved {
	if len(shelf) < shelfRoom {
		return shelf
	}
	if slices.ContainsFunc(shelf, func(later Shelved) bool { return later.Seen.Proven > shelf[0].Seen.Proven }) {
		return shelf[1:]
	}
	return slices.Delete(shelf, 1, 2)
}

// Saved returns the save that an owner goes on from, or the zero value. That is the last in the log that is not from
// the future. But a leap to where the clock of a save that was stepped back from would be by now is a return to that
// save, unless more has been seen without it. An outage can look just the same, so the totals that have seen more of cuts are kept.
func (s *Section) Saved(now protocol.Instant) (best Shelved) {
	if !s.Leapt(now) {
		return s.lastSave(0)
	}
	for _, save := range slices.Backward(append(s.Shelf(), s.lastSave(0))) {
		reached := save.At > best.At && save.At.Add(s.Seen.Ran-save.Seen.Ran) < now.Add(leap/2)
		if save.At > now.Add(leap) || best.At != 0 && !reached {
			continue
		}
		if best.At == 0 || save.Seen.All >= best.Seen.All {
			best, save = save, best
		}
		if save.Seen.Cuts > best.Seen.Cuts {
			best.Totals, best.Seen.Cuts = save.Totals, save.Seen.Cuts
		}
	}
	return best
}

// MayReturn reports whether a leap forward could bring back a save that was stepped back from.
func (s *State) MayReturn(now protocol.Instant) bool {
	return slices.ContainsFunc(s.Sections, func(section *Section) bool {
		return slices.ContainsFunc(append(section.Shelf(), section.lastSave(0)), func(save Shelved) bool {
			return save.At.Add(section.Seen.Ran-save.Seen.Ran) > now.Add(leap/2) && save.Seen.All >= section.Seen.All
		})
	})
}

// ShelvedTotals returns those of the saves from before leaps, counting the last if the present is such a leap.
func (s *Section) ShelvedTotals(now protocol.Instant) (totals [][]byte) {
	for _, save := range s.Shelf() {
		totals = append(totals, save.Totals)
	}
	if s.Leapt(now) {
		totals = append(totals, s.Totals)
	}
	return totals
}

// Chains lists, once each, those whose rows an owner may read.
func (s *Section) Chains() (chains []record.Chain) {
	for _, save := range append(s.Shelf(), s.lastSave(0)) {
		if save.Kept.Links > 0 && !slices.Contains(chains, save.Kept) {
			chains = append(chains, save.Kept)
		}
	}
	return chains
}
