package migrate

import (
	"fmt"
	"slices"
	"time"

	frozenshard "northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// completed adds to a state's pieces what earlier releases did not keep: when the plans that a restore lost must
// have ended, and an episode for each running release, which is how settlement learns of one.
// The result depends on the state alone, so replicas agree however they came by it.
func (s thirdShard) completed(pieces replica.Pieces) (replica.Pieces, error) {
	now, lostPlansEnd := s.Clock.Minute(), s.lostPlansEnd()
	if lostPlansEnd == s.LostPlansEnd && !slices.ContainsFunc(s.Devices, func(d frozenshard.Device) bool { return d.ReleasedUntil > now }) {
		return pieces, nil
	}
	state := new(shard.State)
	if err := store.Join(pieces, state); err != nil {
		return nil, fmt.Errorf("reading the state of an earlier release: %w", err)
	}
	state.LostPlansEnd = lostPlansEnd
	for i := range state.Devices {
		if d := &state.Devices[i]; d.ReleasedUntil > now {
			d.Episodes = []grid.Episode{{Kind: grid.Released, From: now, By: now, Until: d.ReleasedUntil, Presumed: true}}
		}
	}
	return func(put func([]byte) error) error { return store.Split(state, put) }, nil
}

// lostPlansEnd is zero in a state that began before format 3. Its doubted devices tell it, or else its generation, which counts the time of the restore.
func (s thirdShard) lostPlansEnd() protocol.Minute {
	if s.LostPlansEnd != 0 || s.Generation == 0 {
		return s.LostPlansEnd
	}
	var end protocol.Minute
	for i := range s.Devices {
		end = max(end, s.Devices[i].UnsureUntil)
	}
	now := s.Clock.Minute()
	if restored := protocol.InstantOf(core.HistoryBegins.Add(time.Duration(s.Generation) * time.Second)).Minute(); restored <= now && now < restored+ledger.Reach {
		end = max(end, restored+ledger.Reach)
	}
	return end
}
