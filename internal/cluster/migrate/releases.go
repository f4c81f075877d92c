package migrate

import (
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// completed returns a shard's state with what earlier releases did not keep, if it is of format 3.
// The result depends on the state alone, so replicas agree however they came by it.
func completed(pieces replica.Pieces) replica.Pieces {
	return func(put func([]byte) error) error {
		state, first, third := new(shard.State), true, false
		if err := store.Join(func(add func([]byte) error) error {
			return pieces(func(piece []byte) error {
				third, first = third || first && wire.FormatOf(piece) == thirdFormat, false
				return add(piece)
			})
		}, state); err != nil {
			return fmt.Errorf("reading a shard's state: %w", err)
		}
		if third {
			state.LostPlansEnd = lostPlansEnd(state)
			tallyEmigrants(state)
			for i := range state.Devices {
				state.Devices[i].Diary.Change(func(d *shard.Diary) { d.Episodes = runningEpisodes(&state.Devices[i], state.Clock.Minute()) })
			}
		}
		return store.Split(state, put)
	}
}

// runningEpisodes tells settlement of a device's release or override. Format 3 kept when each ends, and the time of the device's last note.
func runningEpisodes(d *shard.Device, now protocol.Minute) (episodes []grid.Episode) {
	if d.ReleasedUntil > now {
		episodes = append(episodes, grid.Episode{Kind: grid.Released, From: now, By: now, Until: d.ReleasedUntil, Presumed: true})
	}
	if d.OverriddenUntil <= max(now, d.ReleasedUntil) {
		return episodes
	}
	override := grid.Episode{Kind: grid.Overridden, From: now, By: now, Until: d.OverriddenUntil, Presumed: true}
	if noted := d.NoteMarks.Get().Latest.Minute(); noted > d.OverriddenUntil-ledger.Reach && noted <= now {
		override.From, override.By, override.Presumed = noted, noted, false
	}
	return append(episodes, override)
}

// lostPlansEnd is zero in a state that began before format 3. Its doubted devices tell it, or else its generation, which counts the time of the restore.
func lostPlansEnd(s *shard.State) protocol.Minute {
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
