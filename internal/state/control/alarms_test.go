package control_test

import (
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARefusedAlarmIsOfferedAgainAfterItHasEnded(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.SetSettings{Settings: schema.Settings{AlarmWebhook: "https://pager.example"}})
	c.track([]schema.Alarm{{ID: "brief"}})
	for _, wait := range []protocol.Millis{protocol.Hour, protocol.Hour, 24 * protocol.Hour} {
		queue, _ := c.state.Notices(10)
		if len(queue) != 1 || queue[0].Alarm != "brief" {
			t.Fatalf("the queue is %v", queue)
		}
		c.must(&control.Command{Change: &control.Posted{Through: queue[0].Number, Refused: true}})
		c.state, c.now = recode(t, c.state), c.now.Add(wait)
		if !c.state.OffersDue(c.now) {
			t.Fatal("no offer is due")
		}
		c.track(nil)
	}
	if queue, _ := c.state.Notices(10); len(queue) != 0 || c.state.OffersDue(c.now) {
		t.Errorf("a day later the queue is %v", queue)
	}
}

func TestAnAcknowledgedAlarmAsksAgainWhenItGetsWorse(t *testing.T) {
	seen := schema.Alarm{ID: "short", Severity: schema.Warning, KW: 20}
	for grade, asks := range map[control.Grade]bool{
		{Severity: schema.Warning, KW: 22}: false, {Severity: schema.Warning, KW: 5}: false,
		{Severity: schema.Warning, KW: 30}: true, {Severity: schema.Critical, KW: 20}: true,
	} {
		c := newCluster(t, 1)
		c.do(&control.AcknowledgeAlarms{IDs: []string{seen.ID}, Grades: []control.Grade{control.GradeOf(seen)}})
		c.do(&control.SetSettings{Settings: schema.Settings{AlarmWebhook: "https://pager.example"}})
		c.state = recode(t, c.state)
		for _, present := range []schema.Alarm{{ID: seen.ID, Severity: grade.Severity, KW: grade.KW}, seen} {
			alarms := []schema.Alarm{present}
			if c.track(alarms); (alarms[0].AcknowledgedBy == "") != asks {
				t.Errorf("after %+v it is %+v", grade, alarms[0])
			}
		}
		if queue, _ := c.state.Notices(10); (len(queue) == 1) != asks {
			t.Errorf("after %+v the queue is %v", grade, queue)
		}
	}
}
