package server_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestUnsynchronisedServersTakeACancelAndWaitForAWord(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 6}})
	u.load()
	devices := u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	u.awaitArmed(event.ID)
	late := schema.TimeWord{Now: event.Call.Start.Add(20 * time.Minute)}
	if err := u.admin.SetTime(u.ctx, late); schema.CodeOf(err) != schema.Conflict {
		t.Fatalf("a word that moves a known time in an event got %v", err)
	}
	status := func() schema.TimeStatus { return must(u.admin.Cluster(u.ctx))(t).Time }
	for _, m := range u.Servers() {
		u.check(u.via(m).InjectFault(u.ctx, schema.Fault{ClockSynchronised: new(true)}))
	}
	u.eventually("only synchronised clocks count", func() bool { return status().Trust == schema.TrustSynchronised })

	for _, server := range u.Servers() {
		server.Kill()
	}
	for _, server := range u.Servers() {
		u.check(server.Start())
	}
	u.eventually("they wait for their time service", func() bool { return strings.Contains(status().Doubt, "synchronised") })
	for _, d := range devices {
		d.send(func() { d.report.AskTime = 1 })
	}
	released := u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan][0]
	must(u.admin.Release(u.ctx, released.Home, schema.Release{RequestID: "release", Force: true}))(t)
	u.eventually("a released home with no clock can adopt its lift", func() bool {
		for _, d := range devices {
			d.repeat()
		}
		return devices[released.Device].told.Load()
	})
	for id, d := range devices {
		if d.told.Load() && id != released.Device {
			t.Errorf("%s is told a time that is not known", id)
		}
	}
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "cancel", Cancel: true}))(t)
	u.check(u.admin.SetTime(u.ctx, late))
	u.eventually("the cancel is dated in the cut", func() bool {
		return must(u.admin.Events(u.ctx))(t)[0].End.Sub(late.Now).Abs() <= 2*time.Minute
	})
	for _, m := range u.Servers() {
		u.eventually(m.Name+" goes by the word", func() bool {
			got := must(u.via(m).Status(u.ctx))(t)
			return !got.TimeUnsure && got.Now.After(late.Now)
		})
	}
}

func TestACancelKeepsItsDateWhenAllServersRestartAgain(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	running := clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 30}
	u := start(t, local.Options{Servers: 1, Clock: running})
	u.load()
	u.connect(u.Servers()...)
	now := func() time.Time { return running.At(time.Now()).Time() }
	call := smallCall("first")
	call.Start, call.DurationMin, call.AskKWPerHome = now().Truncate(time.Minute).Add(8*time.Minute), 180, 0.3
	event := u.call(u.admin, call)
	status := func() schema.TimeStatus { return must(u.admin.Cluster(u.ctx))(t).Time }
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{ClockSynchronised: new(true)}))
	u.eventually("only synchronised clocks count", func() bool { return status().Trust == schema.TrustSynchronised })
	restartAt := func(at time.Time) {
		u.Servers()[0].Kill()
		time.Sleep(running.Real(protocol.InstantOf(at).Sub(protocol.InstantOf(now()))))
		u.check(u.Servers()[0].Start())
		u.eventually("it waits for its time service", func() bool { return strings.Contains(status().Doubt, "synchronised") })
	}
	restartAt(call.Start.Add(time.Minute))
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{RequestID: "cancel", Cancel: true}))(t)
	confirmed := now()
	restartAt(confirmed.Add(5 * time.Minute))
	u.check(u.admin.SetTime(u.ctx, schema.TimeWord{Now: now()}))
	found := now()
	u.eventually("the cancel has been dated", func() bool { return now().After(found.Add(2 * time.Minute)) })
	if end := must(u.admin.Events(u.ctx))(t)[0].End; end.After(confirmed.Add(2 * time.Minute)) {
		t.Errorf("a cancel that was confirmed at %v ends the cut at %v", confirmed, end)
	}
}

// restartOnADoubtedClock leaves a lone server waiting for its time service, and guessing by a clock that is hours ahead.
func (u *utility) restartOnADoubtedClock(ahead time.Duration) {
	status := func() schema.TimeStatus { return must(u.admin.Cluster(u.ctx))(u).Time }
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{ClockSynchronised: new(true)}))
	u.eventually("only synchronised clocks count", func() bool { return status().Trust == schema.TrustSynchronised })
	u.Servers()[0].Kill()
	u.check(u.Servers()[0].Start())
	u.eventually("it waits for its time service", func() bool { return strings.Contains(status().Doubt, "synchronised") })
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{ClockStepS: ahead.Seconds()}))
	u.eventually("it guesses by its clock", func() bool { return must(u.admin.Status(u.ctx))(u).Now.After(evening.Add(ahead - time.Hour)) })
}

func TestABackupIsNotDatedByATimeThatIsNotKnown(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 6}})
	u.load()
	u.restartOnADoubtedClock(5 * time.Hour)
	header, data, err := setup.OpenBackup(u.saveBackup())
	u.check(err)
	if u.check(data.Close()); header.Taken.After(time.Now().Add(time.Minute)) {
		t.Errorf("it is dated %v ahead", time.Until(header.Taken))
	}

	key := must(age.GenerateX25519Identity())(t)
	last := func() *schema.ScheduledBackup { return must(u.admin.BackupPolicy(u.ctx))(t).Last }
	u.check(u.admin.SetBackupPolicy(u.ctx, schema.BackupPolicy{Recipients: []string{key.Recipient().String()}, EveryHours: 4}))
	u.eventually("the schedule takes one", func() bool { return last() != nil })
	first := last()
	named := must(time.Parse("rebound-20060102T150405Z.backup.age", filepath.Base(first.Path)))(t)
	verified := must(backup.Verify(first.Path, key))(t).Taken
	if soon := evening.Add(time.Hour); named.After(time.Now().Add(time.Minute)) || first.Taken.After(soon) || verified.After(soon) {
		t.Errorf("it is named for %v, recorded at %v and verified as of %v", named, first.Taken, verified)
	}
	time.Sleep(5 * time.Second) // the schedule is looked at every two
	if again := last(); again.Path != first.Path || !again.Taken.Equal(first.Taken) {
		t.Errorf("the guess made another due: %+v", again)
	}
}
