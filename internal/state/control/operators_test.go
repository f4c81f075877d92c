package control_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (c *cluster) refuses(code schema.Code, command *control.Command) {
	c.Helper()
	if _, err := c.apply(command); schema.CodeOf(err) != code {
		c.Errorf("%T gave %v, want %s", command.Change, err, code)
	}
}

func admin(name, hash string, until protocol.Instant) *control.PutOperator {
	return &control.PutOperator{Operator: schema.Operator{Name: name, Role: schema.RoleAdmin}, TokenHash: []byte(hash), Until: until}
}

func TestACommandNeedsItsTokenWhenItIsApplied(t *testing.T) {
	for how, end := range map[string]func(*cluster){
		"removed":  func(c *cluster) { c.do(&control.RemoveOperator{Name: "eve"}) },
		"replaced": func(c *cluster) { c.do(admin("eve", "newer", 0)) },
		"expired":  func(c *cluster) { c.now = c.now.Add(protocol.Hour) },
	} {
		t.Run(how, func(t *testing.T) {
			c := newCluster(t, 1)
			c.do(&control.Found{TokenHash: []byte("first")})
			c.do(admin("eve", "hers", c.now.Add(protocol.Hour)))
			c.must(&control.Command{By: "eve", Authority: []byte("hers"), Change: &control.Note{}})
			end(c)
			c.refuses(schema.Unauthenticated, &control.Command{By: "eve", Authority: []byte("hers"), Change: admin("spare", "spare", 0)})
			if c.state.IsOperator("spare") {
				t.Error("the command took effect")
			}
		})
	}
}

func TestOneAdminsTokenNeverExpires(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.Found{TokenHash: []byte("first")})
	c.do(admin("temp", "theirs", c.now.Add(protocol.Hour)))
	c.refuses(schema.Conflict, &control.Command{Change: &control.RemoveOperator{Name: control.FirstAdmin}})
	c.refuses(schema.Conflict, &control.Command{Change: admin(control.FirstAdmin, "second", c.now.Add(protocol.Hour))})
}

func TestANodeKeepsItsRoleUntilItIsRemoved(t *testing.T) {
	for _, gateway := range []bool{true, false} {
		c := newCluster(t, 1)
		c.do(&control.InviteNode{Name: "n", Gateway: gateway})
		c.do(&control.InviteNode{Name: "n", Gateway: gateway})
		c.refuses(schema.Conflict, &control.Command{Change: &control.InviteNode{Name: "n", Gateway: !gateway}})
		c.do(&control.RevokeNode{Name: "n"})
		c.do(&control.InviteNode{Name: "n", Gateway: !gateway})
	}
}

// track does what the leader does with the present alarms.
func (c *cluster) track(alarms []schema.Alarm) {
	news := c.state.Annotate(alarms, c.now)
	news.Notices = c.state.Unposted(alarms, c.now)
	c.must(&control.Command{Change: &news})
}

func TestMoreAlarmsThanTheQueueHoldsArePostedOnceAndInOrder(t *testing.T) {
	short.Skip(t)
	c := newCluster(t, 1)
	c.do(&control.SetSettings{Settings: schema.Settings{AlarmWebhook: "https://pager.example"}})
	c.track([]schema.Alarm{{ID: "0"}}) // it ends before it can be posted
	var alarms []schema.Alarm
	for i := range 25_000 {
		alarms = append(alarms, schema.Alarm{ID: fmt.Sprint(i + 1)})
	}
	posted := 0
	for range 4 {
		c.track(alarms)
		c.state = recode(t, c.state)
		queue, _ := c.state.Notices(len(alarms))
		for _, notice := range queue {
			if notice.Alarm != fmt.Sprint(posted) {
				t.Fatalf("alarm %s came in place %d", notice.Alarm, posted)
			}
			posted++
			c.must(&control.Command{Change: &control.Posted{Through: notice.Number}})
		}
	}
	if posted != len(alarms)+1 {
		t.Errorf("%d alarms were posted", posted)
	}
}

func TestARefusedAlarmIsAnAlarmAndIsOfferedAgain(t *testing.T) {
	c, alarms := newCluster(t, 1), []schema.Alarm{{ID: "odd"}}
	c.do(&control.SetSettings{Settings: schema.Settings{AlarmWebhook: "https://pager.example"}})
	expect := func(queued, failing int) {
		t.Helper()
		c.track(alarms)
		if queue, _ := c.state.Notices(10); len(queue) != queued || len(c.state.WebhookAlarms()) != failing {
			t.Fatalf("the queue is %v, and the alarms are %v", queue, c.state.WebhookAlarms())
		}
	}
	expect(1, 0)
	c.must(&control.Command{Change: &control.Posted{Through: 1, Refused: true}})
	expect(0, 1)
	c.now = c.now.Add(protocol.Hour)
	expect(1, 1)
	c.must(&control.Command{Change: &control.Posted{Through: 2}})
	expect(0, 0)
}

func TestAddingANameAgainEndsItsSessions(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.Found{TokenHash: []byte("first")})
	session := &control.SignIn{PutOperator: *admin("ann", "session", c.now.Add(protocol.Hour)), Settings: c.state.SignOn().Version}
	session.Likeness = "ann"
	c.do(session)
	c.do(&control.PutOperator{Operator: schema.Operator{Name: "ann", Role: schema.RoleViewer}, TokenHash: []byte("lesser")})
	c.refuses(schema.Unauthenticated, &control.Command{By: "ann", Authority: []byte("session"), Change: admin("friend", "friend", 0)})
}

func TestASessionThatBeganOnClocksAheadLastsItsLengthOnceTheTimeIsFound(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.Found{TokenHash: []byte("first")})
	session := &control.SignIn{PutOperator: *admin("ann", "session", c.now.Add(100*protocol.Hour)), Settings: c.state.SignOn().Version, Length: protocol.Hour}
	session.Likeness = "ann"
	c.do(session)
	c.do(&control.Sweep{})
	for after, lasts := range map[protocol.Millis]bool{protocol.Hour - 1: true, protocol.Hour + protocol.OneMinute: false} {
		if _, err := c.state.Authenticate([]byte("session"), c.now.Add(after)); (err == nil) != lasts {
			t.Errorf("after %v: %v", after.Duration(), err)
		}
	}
}
