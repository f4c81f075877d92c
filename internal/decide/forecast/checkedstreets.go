package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

// A check keeps the transformers that it was first made of, whatever feeder they are on later. So each counts once, and beside its own report.

// roster is the transformers of some checks, in order of id. Most of a section's checks share one.
type roster struct {
	ids []string `wire:"1"`
}

// streetsOf returns a check's transformers, or nil if it was saved without them.
func (s *section) streetsOf(check *HouseCheck) []string {
	if check.roster < 1 || int(check.roster) > len(s.rosters) {
		return nil
	}
	return s.rosters[check.roster-1].ids
}

// toCheck returns the transformers that are a section's part in the check of a cut.
func (s *section) toCheck(cut Cut) []string {
	own, _ := s.models.HouseCheck(s.feeder, cut.Event, cut.Generation)
	var added []string
	for _, t := range s.transformers {
		if _, has := slices.BinarySearch(own.Transformers, t.id); !has && (cut.Only == nil || slices.Contains(cut.Only, t.id)) {
			added = append(added, t.id)
		}
	}
	for _, other := range s.models.sections {
		if check, made := s.models.HouseCheck(other.feeder, cut.Event, cut.Generation); made {
			added = slices.DeleteFunc(added, func(id string) bool { _, has := slices.BinarySearch(check.Transformers, id); return has })
		}
	}
	return slices.Sorted(slices.Values(append(added, own.Transformers...)))
}

// keepCheck replaces an event's check.
func (s *section) keepCheck(check HouseCheck) {
	checks := []HouseCheck{check}
	for _, c := range s.checks {
		if c.Transformers = s.streetsOf(&c); c.Event != check.Event {
			checks = append(checks, c)
		}
	}
	slices.SortFunc(checks, func(a, b HouseCheck) int { return cmp.Compare(a.Event, b.Event) })
	s.checks, s.rosters = checks[max(len(checks)-checksKept, 0):], nil
	for i := range s.checks {
		c := &s.checks[i]
		at := slices.IndexFunc(s.rosters, func(r roster) bool { return slices.Equal(r.ids, c.Transformers) })
		if at < 0 {
			at, s.rosters = len(s.rosters), append(s.rosters, roster{c.Transformers})
		}
		c.roster, c.Transformers = int32(at+1), nil
	}
}

// ChecksOthers reports whether any check of a feeder has one of some transformers that are now on another.
func (m *Models) ChecksOthers(feeder string, streets []grid.Street) bool {
	s := m.section(feeder)
	return s != nil && slices.ContainsFunc(streets, func(street grid.Street) bool {
		t := m.transformers[street.Transformer]
		return t != nil && t.section != s && slices.ContainsFunc(s.rosters, func(r roster) bool { _, has := slices.BinarySearch(r.ids, t.id); return has })
	})
}
