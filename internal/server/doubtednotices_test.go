package server_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// toldOfACut returns a server that has told twenty homes of an event.
func toldOfACut(t *testing.T) (*utility, *messaging) {
	u := start(t, local.Options{Servers: 1, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 6}})
	m := &messaging{key: strings.Repeat("a", 32), last: map[string]string{}}
	receiver := httptest.NewServer(m)
	t.Cleanup(receiver.Close)
	hook := schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(m.key)}
	u.load()
	u.connect(u.Servers()...)
	u.check(u.admin.SetNoticeWebhook(u.ctx, hook))
	u.awaitArmed(u.call(u.admin, smallCall("first", "f0")).ID)
	u.eventually("the homes are told", m.knows(map[string]int{"event.booked 1h0m0s": 20}))
	return u, m
}

func TestNoHomeIsFreedNorPeriodPaidByATimeThatIsNotKnown(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u, m := toldOfACut(t)
	night := schema.Issue{Programme: "winter", From: evening.Add(6 * time.Hour), Until: evening.Add(12 * time.Hour)}
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "winter", From: night.From, Until: night.Until, Currency: "JPY", RatePerKWh: "80"}))
	status := func() schema.TimeStatus { return must(u.admin.Cluster(u.ctx))(t).Time }
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{ClockSynchronised: new(true)}))
	u.eventually("only synchronised clocks count", func() bool { return status().Trust == schema.TrustSynchronised })
	u.Servers()[0].Kill()
	u.check(u.Servers()[0].Start())
	u.eventually("it waits for its time service", func() bool { return strings.Contains(status().Doubt, "synchronised") })
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{ClockStepS: 24 * 3600}))
	u.eventually("it guesses by its clock", func() bool { return must(u.admin.Status(u.ctx))(t).Now.After(night.Until) })
	if time.Sleep(3 * time.Second); !m.knows(map[string]int{"event.booked 1h0m0s": 20})() {
		t.Error("homes were told more")
	}
	_, err := u.once(u.Servers()[0], u.Profile.Token).IssueStatement(u.ctx, night, false)
	u.expect(schema.Unavailable, err)
}

func TestAHomeThatMayHoldALostPlanIsNotToldThatItIsFree(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old, m := simulated(t, 1), &messaging{key: strings.Repeat("a", 32), last: map[string]string{}}
	receiver := httptest.NewServer(m)
	defer receiver.Close()
	hook := schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(m.key)}
	old.load()
	old.connect(old.Servers()...)
	old.check(old.admin.SetNoticeWebhook(old.ctx, hook))
	call := smallCall("first", "f0")
	call.Start = call.Start.Add(72 * time.Hour) // so that the backup has no plans
	event := old.call(old.admin, call)
	old.eventually("the homes are told", m.knows(map[string]int{"event.booked 1h0m0s": 20}))
	path := old.saveBackup()
	old.Servers()[0].Kill()

	u, _ := old.restoreAt(path, vacantAddress(t))
	u.check(u.admin.SetTime(u.ctx, schema.TimeWord{Now: must(u.admin.Status(u.ctx))(t).Now}))
	must(u.admin.Change(u.ctx, event.ID, schema.ChangeRequest{Cancel: true}))(t)
	u.check(u.admin.SetNoticeWebhook(u.ctx, hook))
	cancelled := m.knows(map[string]int{"event.changed 0s": 20})
	u.eventually("they hear of the cancel", cancelled)
	if time.Sleep(time.Second); !cancelled() {
		t.Error("they are told that they are free before their devices have spoken")
	}
}
