package control_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAShedTakesOverTheMinutesThatTheOneBeforeItGivesUp(t *testing.T) {
	for name, change := range map[string]schema.ChangeRequest{"cancelled": {Cancel: true}, "shortened": {ByMin: -15}} {
		for revised := protocol.EventID(1); revised <= 2; revised++ {
			t.Run(fmt.Sprint(revised, name), func(t *testing.T) {
				c := loaded(t)
				for _, minutes := range []int{30, 60, 90} {
					c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
					c.settle()
				}
				end := protocol.InstantOf(c.event(3).End).Minute()
				c.pass(5)
				dry := control.ReviseCommand("ann", revised, change)
				dry.At = c.now
				if _, result, err := c.state.Consider(dry); err != nil || result(commitment.Offer{}).TakenOverBy != revised+1 {
					t.Errorf("the dry run does not name the next shed: %v", err)
				}
				c.revise(revised, change)
				c.settle()
				if old, moved := c.event(revised+1), c.event(4); old.ContinuedAs != 4 || moved.Replaces != old.ID {
					t.Errorf("the next shed is %+v, and goes on as %+v", old, moved)
				}
				c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: "last", DurationMin: 100}))
				c.settle()
				for m := c.now.Minute() + shard.Notice; m < end+15; m++ {
					var cutting []protocol.EventID
					for id := protocol.EventID(1); id <= 5; id++ {
						if c.admittedAt(id, m) > 0 {
							cutting = append(cutting, id)
						}
					}
					if len(cutting) != 1 {
						t.Fatalf("%d minutes on, the sheds are %v", m-c.now.Minute(), cutting)
					}
				}
			})
		}
	}
}

func TestAShedThatHasTakenOverIsCancelledByItsOldID(t *testing.T) {
	c := loaded(t)
	for _, minutes := range []int{30, 60} {
		c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
		c.settle()
	}
	for id := protocol.EventID(1); id <= 2; id++ {
		c.pass(5)
		c.must(control.ReviseCommand("ann", id, schema.ChangeRequest{RequestID: fmt.Sprint("cancel", id), Cancel: true}))
		c.settle()
	}
	if e := c.event(3); !e.Cancelled || e.End.After(c.now.Time()) {
		t.Errorf("it goes on as %+v", e)
	}
}

func TestAShedThatIsCancelledAsItTakesOverLeavesThatToTheNext(t *testing.T) {
	c := loaded(t)
	for _, minutes := range []int{30, 60, 90} {
		c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
		c.settle()
	}
	c.pass(5)
	for id := protocol.EventID(1); id <= 2; id++ {
		c.must(control.ReviseCommand("ann", id, schema.ChangeRequest{RequestID: fmt.Sprint("cancel", id), Cancel: true}))
	}
	c.settle()
	if e := c.event(4); e.Decision != schema.Refused {
		t.Errorf("a cancelled shed goes on as %+v", e)
	}
	if e := c.event(5); e.Replaces != 3 || c.admittedAt(5, c.now.Minute()+shard.Notice) == 0 {
		t.Errorf("the last shed goes on as %+v", e)
	}
}

func TestAnAmendmentOnOneTransformerHasWhatTheOldEventHad(t *testing.T) {
	c, call := loaded(t), smallCall("old")
	call.Scope, call.AskKWPerHome = schema.Scope{"f0-t0"}, 3
	old := c.call(call)
	c.pass(1)
	id, err := c.amend(old.ID, schema.Amendment{AskKWPerHome: 2})
	c.settle()
	if err != nil || old.AdmittedKW == 0 || c.event(id).AdmittedKW < 0.9*old.AdmittedKW {
		t.Errorf("an event of %.1f kW became %+v: %v", old.AdmittedKW, c.event(id), err)
	}
}

func TestAShedThatTakesOverIsNamedAndCheckedByItsOldNumber(t *testing.T) {
	c := loaded(t)
	for _, minutes := range []int{30, 60} {
		c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
		c.settle()
	}
	c.pass(5)
	outcome := c.must(control.ReviseCommand("ann", 1, schema.ChangeRequest{RequestID: "first", Cancel: true}))
	c.settle()
	if answer, err := c.state.ChangeResult(outcome, c.now); err != nil || answer.TakenOverBy != 2 {
		t.Errorf("the answer names event %d: %v", answer.TakenOverBy, err)
	}

	extend := func(request string, expected int) error {
		command := control.ReviseCommand("ann", 2, schema.ChangeRequest{RequestID: request, ByMin: 10})
		command.At, command.Expected = c.now, schema.Version(expected)
		_, dryRun, foreseen := c.state.Consider(command)
		if foreseen == nil && dryRun(commitment.Offer{}).FormerRevision != expected {
			t.Errorf("%s: the dry run shows another revision than %d", request, expected)
		}
		_, err := c.apply(command)
		if schema.CodeOf(err) != schema.CodeOf(foreseen) {
			t.Errorf("%s: the dry run gets %v, and the change %v", request, foreseen, err)
		}
		return err
	}
	read := c.event(3).Revision
	if first, second := extend("one", read), extend("two", read); first != nil || second == nil {
		t.Errorf("by the old number, two changes on one reading get %v and %v", first, second)
	}
}

func TestAShedBeginsSoonerOnceWhatKeptItFromThatHasPassed(t *testing.T) {
	for _, obstacle := range []string{"freeze", "change"} {
		c := loaded(t)
		for _, minutes := range []int{30, 60} {
			c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
			c.settle()
		}
		c.pass(5)
		c.must(&control.Command{By: "ann", Change: &control.SetFreeze{Freeze: schema.Freeze{Frozen: obstacle == "freeze"}}})
		c.must(control.ReviseCommand("ann", 1, schema.ChangeRequest{RequestID: "first", Cancel: true}))
		if obstacle == "freeze" {
			c.settle()
			c.must(&control.Command{By: "ann", Change: &control.SetFreeze{}})
		} else {
			c.must(control.ReviseCommand("ann", 2, schema.ChangeRequest{RequestID: "second", ByMin: 10}))
		}
		c.settle()
		if id := c.event(2).ContinuedAs; id == 0 || c.admittedAt(id, c.now.Minute()+shard.Notice) == 0 {
			t.Errorf("after a %s, the second is %+v", obstacle, c.event(2))
		}
	}
}

func TestAShedBeginsSoonerIfTheOneBeforeItIsRefused(t *testing.T) {
	c := loaded(t)
	for _, minutes := range []int{30, 60} {
		shed := control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes})
		c.must(shed)
	}
	c.must(&control.Command{Change: &control.Decide{Event: 1}})
	c.settle()
	var cutting int
	for _, e := range c.state.ScopedEvents(c.now) {
		if c.admittedAt(e.ID, c.now.Minute()+10) > 0 {
			cutting++
		}
	}
	if cutting != 1 {
		t.Errorf("%d sheds cut after ten minutes", cutting)
	}
}

func TestARestoreMakesNoShedOfThoseThatItRefuses(t *testing.T) {
	c := loaded(t)
	for _, minutes := range []int{30, 60} {
		c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
	}
	if c.state.Restore(1, c.now); len(c.state.ScopedEvents(c.now)) != 2 {
		t.Errorf("two were called, and %d are listed", len(c.state.ScopedEvents(c.now)))
	}
}

func TestALateChangeIsRefusedThoughItsShedGoesOnUnderANewNumber(t *testing.T) {
	for _, guard := range []string{"version", "stamp"} {
		for _, steps := range []string{"read extend takeover", "extend read takeover extend", "read takeover extend", "takeover read extend", "read takeover"} {
			c := loaded(t)
			for _, minutes := range []int{30, 60} {
				c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: fmt.Sprint(minutes), DurationMin: minutes}))
				c.settle()
			}
			c.pass(5)
			late := control.ReviseCommand("ann", 2, schema.ChangeRequest{RequestID: "late", ByMin: -20})
			for i, step := range strings.Fields(steps) {
				switch request := fmt.Sprint(step, i); {
				case step == "extend":
					c.must(control.ReviseCommand("bob", 2, schema.ChangeRequest{RequestID: request, ByMin: 20}))
				case step == "takeover":
					c.must(control.ReviseCommand("bob", 1, schema.ChangeRequest{RequestID: request, Cancel: true}))
				case guard == "version":
					late.Expected = schema.Version(c.event(2).Revision)
				default:
					late.Stamp = c.state.Index()
				}
				c.settle()
			}
			late.At = c.now
			_, _, foreseen := c.state.Consider(late)
			_, err := c.apply(late)
			if stale := strings.Contains(steps, "extend"); c.event(2).ContinuedAs == 0 || stale != (err != nil) || stale != (foreseen != nil) {
				t.Errorf("%s, by %s: the dry run gets %v, and the change %v", steps, guard, foreseen, err)
			}
		}
	}
}
