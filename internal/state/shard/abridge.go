package shard

import (
	"encoding/binary"
	"hash/crc64"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
)

// Every change of a setting brings all budgets again, and each may have a week of steps. So the log has only those that are new.

// Abridged returns an update without the limits that the shard has already.
func (s *State) Abridged(whole *Update) *Update {
	if whole.Settings == nil {
		return whole
	}
	update, settings := *whole, *whole.Settings
	settings.Budgets, update.Settings = slices.Clone(settings.Budgets), &settings
	for i, b := range settings.Budgets {
		if slices.Equal(b.Limit, s.limitOf(b.Key)) {
			settings.Budgets[i].Limit, settings.LeftOut = nil, checksum(settings.LeftOut, b.Limit)
		}
	}
	return &update
}

// unabridged puts them back. It fails if one has changed or gone meanwhile, and the update is then sent again.
func (s *State) unabridged(settings *Settings) ([]budget.Budget, error) {
	var sum uint64
	budgets := slices.Clone(settings.Budgets)
	for i := range budgets {
		if b := &budgets[i]; b.Limit == nil && s.Level.Has(wire.Format6) {
			b.Limit = s.limitOf(b.Key)
			sum = checksum(sum, b.Limit)
		}
	}
	if sum != settings.LeftOut {
		return nil, ErrStale
	}
	return budgets, nil
}

func checksum(sum uint64, limit protection.Steps) uint64 {
	encoded := binary.AppendVarint(nil, int64(len(limit)))
	for _, step := range limit {
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, int64(step.From)), int64(step.Watts))
	}
	return crc64.Update(sum, crc64.MakeTable(crc64.ECMA), encoded)
}

func (s *State) limitOf(key budget.Key) protection.Steps {
	if i := slices.IndexFunc(s.Budgets, func(b budget.Budget) bool { return b.Key == key }); i >= 0 {
		return s.Budgets[i].Limit
	}
	return nil
}
