package migrate

import (
	"fmt"
	"slices"

	frozenshard "northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// withReleases adds to a state's pieces an episode for each running release, which is how settlement learns of one.
// Format 3 kept only when a release ends. The result depends on the state alone, so replicas agree however they came by it.
func (s thirdShard) withReleases(pieces replica.Pieces) (replica.Pieces, error) {
	now := s.Clock.Minute()
	if !slices.ContainsFunc(s.Devices, func(d frozenshard.Device) bool { return d.ReleasedUntil > now }) {
		return pieces, nil
	}
	state := new(shard.State)
	if err := store.Join(pieces, state); err != nil {
		return nil, fmt.Errorf("reading the state of an earlier release: %w", err)
	}
	for i := range state.Devices {
		if d := &state.Devices[i]; d.ReleasedUntil > now {
			d.Episodes = []grid.Episode{{Kind: grid.Released, From: now, By: now, Until: d.ReleasedUntil, Presumed: true}}
		}
	}
	return func(put func([]byte) error) error { return store.Split(state, put) }, nil
}
