package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

func TestAnOldBackupIsAnAlarmUntilTheNext(t *testing.T) {
	s, taken := control.New(1), protocol.Instant(1_800_000_000_000)
	for _, c := range []struct {
		backedUp, now protocol.Millis
		alarms        int
	}{{0, 30 * protocol.Hour, 0}, {0, 37 * protocol.Hour, 1}, {37 * protocol.Hour, 38 * protocol.Hour, 0}} {
		if _, err := s.Apply(&control.Command{Change: &control.BackedUp{Taken: taken.Add(c.backedUp)}}); err != nil {
			t.Fatal(err)
		}
		if got := s.BackupAlarms(taken.Add(c.now)); len(got) != c.alarms {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestRetentionDoesNotEndTheAlarmOfAClusterWithNoBackup(t *testing.T) {
	c := loaded(t)
	c.do(retain(3))
	for days := 2; days <= 10; days += 2 {
		if c.keepsEventAfter(2*day, 0); len(c.state.BackupAlarms(c.now)) != 1 {
			t.Errorf("there is no alarm after %d days", days)
		}
	}
}
