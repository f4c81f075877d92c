package migrate

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestARunningReleaseEntersTheDiaryAtAnUpgrade(t *testing.T) {
	logs := releasedLogs(t)
	log := logs[slices.IndexFunc(logs, func(l releasedLog) bool { return l.Group != 0 })]
	replayed, fromLog := log.newMachine()
	for _, e := range log.Entries {
		replayed.Apply(e, rowMap{})
	}
	before := replayed.frozen.(thirdShard).State
	now := before.Clock.Minute()
	before.Devices[0].ReleasedUntil, before.Devices[1].ReleasedUntil = now+30, now
	check(t, errOf(replayed.BeginTerm()))
	restored, fromSnapshot := log.newMachine()
	check(t, restored.Restore(replayed.Snapshot))

	want := []grid.Episode{{Kind: grid.Released, From: now, By: now, Until: now + 30, Presumed: true}}
	for source, inner := range map[string]*todays{"log": fromLog, "snapshot": fromSnapshot} {
		devices := inner.state.(*shard.State).Devices
		if !slices.Equal(devices[0].Episodes, want) || len(devices[1].Episodes) > 0 {
			t.Errorf("from a %s, a running release has the episodes %+v, and an ended one %+v", source, devices[0].Episodes, devices[1].Episodes)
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
