package migrate

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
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
