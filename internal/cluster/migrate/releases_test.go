package migrate

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestARunningReleaseOrOverrideEntersTheDiaryAtAnUpgrade(t *testing.T) {
	logs := releasedLogs(t)
	log := logs[slices.IndexFunc(logs, func(l releasedLog) bool { return l.Group != 0 })]
	replayed, fromLog := log.newMachine()
	for _, e := range log.Entries {
		replayed.Apply(e, rowMap{})
	}
	before := replayed.frozen.(thirdShard).State
	now := before.Clock.Minute()
	before.Devices[1].OverriddenUntil = now
	before.Devices[0].ReleasedUntil, before.Devices[1].ReleasedUntil = now+30, now
	before.Devices[2].OverriddenUntil, before.Devices[2].Latest = now+40, (now - 3).Start()
	before.Devices[3].OverriddenUntil, before.Devices[3].Latest = now+40, 0
	check(t, errOf(replayed.BeginTerm()))
	restored, fromSnapshot := log.newMachine()
	check(t, restored.Restore(replayed.Snapshot))

	fromBackup := new(shard.State)
	config := replica.Config{Machines: make([]replica.StateMachine, 2), Rebase: func(_ replica.GroupID, pieces replica.Pieces, _ func([]byte) error) error {
		return replica.Join(pieces, fromBackup)
	}}
	Equip(&config)
	check(t, config.Rebase(1, replayed.Snapshot, nil))

	for source, state := range map[string]*shard.State{"log": fromLog.state.(*shard.State), "snapshot": fromSnapshot.state.(*shard.State), "backup": fromBackup} {
		for slot, want := range [][]grid.Episode{
			{{Kind: grid.Released, From: now, By: now, Until: now + 30, Presumed: true}},
			nil,
			{{Kind: grid.Overridden, From: now - 3, By: now - 3, Until: now + 40}},
			{{Kind: grid.Overridden, From: now, By: now, Until: now + 40, Presumed: true}},
		} {
			if got := state.Devices[slot].Episodes(); !slices.Equal(got, want) {
				t.Errorf("from a %s, device %d has the episodes %+v, want %+v", source, slot, got, want)
			}
		}
	}
}

func TestAnEarlyReleasesRestoreIsStillAllowedForAfterAnUpgrade(t *testing.T) {
	logs := releasedLogs(t)
	log := logs[slices.IndexFunc(logs, func(l releasedLog) bool { return l.Group != 0 })]
	generationAt := func(m protocol.Minute) uint32 { return uint32(m.Start().Time().Sub(core.HistoryBegins) / time.Second) }
	for name, c := range map[string]struct{ restoredAgo, unsureFor, want protocol.Minute }{
		"a device is in doubt":   {restoredAgo: 5000, unsureFor: 100, want: 100},
		"all have reported":      {restoredAgo: 60, want: ledger.Reach - 60},
		"it was two days ago":    {restoredAgo: ledger.Reach},
		"its clock was far away": {restoredAgo: -5000},
	} {
		replayed, today := log.newMachine()
		for _, e := range log.Entries {
			replayed.Apply(e, rowMap{})
		}
		before := replayed.frozen.(thirdShard).State
		now := before.Clock.Minute()
		if before.Generation, before.LostPlansEnd = generationAt(now-c.restoredAgo), 0; c.unsureFor != 0 {
			before.Devices[0].UnsureUntil = now + c.unsureFor
		}
		check(t, errOf(replayed.BeginTerm()))
		if got := max(0, today.state.(*shard.State).LostPlansEnd-now); got != c.want {
			t.Errorf("%s: lost plans end in %d minutes, want %d", name, got, c.want)
		}
	}
}
