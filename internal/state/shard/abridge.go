package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
)

// Every change of a setting brings all budgets again, and each may have a week of steps. So the log has only those that are new.

// Abridged returns an update without the limits that the shard has already.
func (s *State) Abridged(whole *Update) *Update {
	if whole.Settings == nil || !s.Level.Has(wire.Format6) {
		return whole
	}
	update, settings := *whole, *whole.Settings
	settings.Budgets, update.Settings = slices.Clone(settings.Budgets), &settings
	for i, b := range settings.Budgets {
		if slices.Equal(b.Limit, s.limitOf(b.Key)) {
			settings.Budgets[i].Limit = nil
		}
	}
	return &update
}

// unabridged puts them back. It fails if one has gone meanwhile, and the update is then sent again.
func (s *State) unabridged(budgets []budget.Budget) ([]budget.Budget, error) {
	budgets = slices.Clone(budgets)
	for i := range budgets {
		if b := &budgets[i]; b.Limit == nil && s.Level.Has(wire.Format6) {
			if b.Limit = s.limitOf(b.Key); b.Limit == nil {
				return nil, ErrStale
			}
		}
	}
	return budgets, nil
}

func (s *State) limitOf(key budget.Key) protection.Steps {
	if i := slices.IndexFunc(s.Budgets, func(b budget.Budget) bool { return b.Key == key }); i >= 0 {
		return s.Budgets[i].Limit
	}
	return nil
}
