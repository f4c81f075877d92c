package control_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestTheFirstRulingOnARowStands(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first", "f0")).ID
	for _, step := range []struct {
		rule  control.Rule
		taken bool
	}{
		{control.Rule{Answer: schema.AnswerTwoMeters, Homes: []string{"a", "b"}, Share: 1}, true},
		{control.Rule{Answer: schema.AnswerOneMeter, Homes: []string{"b", "c"}}, false},
		{control.Rule{Answer: schema.AnswerOneMeter}, true},
		{control.Rule{Answer: schema.AnswerTwoMeters, Homes: []string{"c"}, Share: 1}, false},
		{control.Rule{Answer: "perhaps"}, false},
		{control.Rule{Answer: schema.AnswerCancelled}, true},
		{control.Rule{Answer: schema.AnswerMade, Share: 1}, false},
	} {
		step.rule.Event = id
		if _, err := c.state.Apply(&control.Command{At: c.now, By: "ann", Change: &step.rule}); (err == nil) != step.taken {
			t.Errorf("%s on %v gave %v", step.rule.Answer, step.rule.Homes, err)
		}
	}
	for home, want := range map[string]schema.Answer{"b": schema.AnswerTwoMeters, "c": schema.AnswerOneMeter} {
		if got := c.state.Rulings(id).On(schema.DoubtTwinMeters, home).Answer; got != want {
			t.Errorf("the ruling on %s is %s", home, got)
		}
	}
}

func TestACountOfHeldRowsFromBeforeARulingRaisesNoAlarm(t *testing.T) {
	c := loaded(t)
	id := c.call(smallCall("first", "f0")).ID
	await := control.Await{Event: id, Held: []control.Held{{Doubt: schema.DoubtLostPlans, Rows: 3, KWh: 7}}}
	if c.do(&await); len(c.state.HeldAlarms()) != 1 {
		t.Fatal("there is no alarm")
	}
	c.do(&control.Rule{Event: id, Answer: schema.AnswerCancelled})
	if c.do(&await); len(c.state.HeldAlarms()) > 0 {
		t.Error("the event waits for a ruling that it has had")
	}
}

// Whether that took its pay away depended on rows that the control group cannot see.
func TestACutThatIsOverIsNeverSaidToBeCancelled(t *testing.T) {
	c := loaded(t)
	event := c.call(smallCall("first", "f0"))
	c.restoreAt(c.now)
	c.startAt((protocol.InstantOf(event.Call.Start).Minute() + 70).Start())
	command := &control.Command{At: c.now, Change: &control.Revise{Event: event.ID, ByMin: -60}}
	_, _, dryRun := c.state.Consider(command)
	_, applied := c.state.Apply(command)
	for _, err := range []error{dryRun, applied} {
		if err == nil || !strings.Contains(err.Error(), "rebound event rule 1 cancelled") || c.event(event.ID).Cancelled {
			t.Errorf("the answer is %v", err)
		}
	}
}
