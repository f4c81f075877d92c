package control_test

import (
	"encoding/json"
	"math"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// cutting has event 1 under way, with two hours to go.
func cutting(t *testing.T) (*cluster, schema.Event) {
	c := loaded(t)
	call := smallCall("first")
	call.Start, call.DurationMin = (evening.Minute() + 5).Start().Time(), 120
	called := c.call(call)
	c.pass(6)
	return c, called
}

// answerTarget does a server's part in moving the target of event 1.
func (c *cluster) answerTarget(id string, to schema.Retarget, shownKW *float64) (*control.Command, error) {
	command := control.RetargetCommand("ann", 1, schema.ChangeRequest{RequestID: id, Retarget: &to, ShownKW: shownKW})
	command.At, command.Checked = c.now, c.state.Schedule().Mark
	move, err := c.state.ConsiderTarget(command)
	if err != nil {
		return nil, err
	}
	var sections []owner.SectionRest
	shards, _ := c.state.EventShards(1)
	waiting := len(shards)
	for i, to := range shards {
		query := coordinator.AskRests(command.Change.(*control.Retarget), &move)
		c.request(coordinator.Request{Shard: to, Request: &owner.Request{ID: 1<<40 + uint64(i), Query: query}}, func(reply owner.Reply) {
			sections, waiting = append(sections, reply.View.Rests...), waiting-1
		})
	}
	for waiting > 0 {
		c.step()
	}
	retarget := command.Change.(*control.Retarget)
	retarget.Answer, retarget.Parts = coordinator.Divide(&move, sections)
	return command, nil
}

func (c *cluster) retarget(id string, to schema.Retarget) schema.Target {
	c.Helper()
	command, err := c.answerTarget(id, to, nil)
	if err != nil {
		c.Fatal(err)
	}
	result, _ := c.state.ChangeResult(c.must(command), c.now)
	c.settle()
	return *result.Target
}

// requireTarget checks what the operator is told of the cut's last minute, and what the sections have promised for it.
func (c *cluster) requireTarget(kW float64) {
	c.Helper()
	e := c.event(1)
	var promised commitment.Watts
	for _, s := range c.shards {
		for _, made := range s.state.Event(1).Commitments {
			promised += made.Promised.At(protocol.InstantOf(e.End).Minute() - 1)
		}
	}
	if admittedAtEnd(e) != kW || math.Abs(promised.KW()-kW) > 0.001 {
		c.Fatalf("sections promise %g kW and the event lists %+v, for a target of %g", promised.KW(), e.Promises, kW)
	}
}

func TestATargetMovesBothWaysInOneEvent(t *testing.T) {
	c, called := cutting(t)
	for i, times := range []float64{2, 0.5, 1.5} {
		kW := times * called.AdmittedKW
		if target := c.retarget(string(rune('a'+i)), schema.Retarget{AskKW: kW}); target.Decision != schema.Admitted || target.AdmittedKW != kW {
			t.Fatalf("%g kW got %+v", kW, target)
		}
		c.requireTarget(kW)
		c.electAll()
		c.pass(5)
		c.requireTarget(kW)
	}
	e := c.event(1)
	if len(c.state.Events(c.now)) != 1 || len(e.Promises) != 4 || e.Promises[0].AdmittedKW != called.AdmittedKW || e.AdmittedKW != called.AdmittedKW {
		t.Errorf("it now lists %+v", e)
	}
	if rows := c.actionsOf(schema.VerbRetarget); len(rows) != 3 {
		t.Errorf("the record has %+v", rows)
	}
}

func TestALowerTargetIsTakenBeforeAnUpgradeIsFinished(t *testing.T) {
	for _, later := range []commitment.Watts{300, 0} {
		c, _ := cutting(t)
		c.state.Level = wire.Format7
		command := control.RetargetCommand("ann", 1, schema.ChangeRequest{RequestID: "lower", Retarget: &schema.Retarget{AskKW: 0.5}})
		command.At, command.Checked = c.now, c.state.Schedule().Mark
		move, _ := c.state.ConsiderTarget(command)
		early := commitment.Span{From: move.Rest.From, Until: move.Rest.From + 30}
		r := command.Change.(*control.Retarget)
		r.Answer, r.Parts = coordinator.Divide(&move, []owner.SectionRest{{Transformer: "t0", Steps: commitment.Flat(move.Rest, later).Plus(commitment.Flat(early, 1000))}})
		result, err := c.state.ChangeResult(c.must(command), c.now)
		if err != nil || result.Target.Decision != schema.ScaledDown || admittedAtEnd(result.Event) != later.KW() {
			t.Fatalf("with %d W in later minutes it got %+v, %v", later, result.Target, err)
		}
		c.settle()
		c.pass(5)
		if _, err := json.Marshal(c.event(1)); err != nil {
			t.Error(err)
		}
		if target := c.retarget("again", schema.Retarget{AskKW: 0.5}); target.Decision != schema.Admitted {
			t.Errorf("sent again, it got %+v", target)
		}
		c.requireTarget(0.5)
	}
}

func TestARaiseIsScaledDownOrRefusedLikeACall(t *testing.T) {
	c, called := cutting(t)
	if target := c.retarget("least", schema.Retarget{AskKWPerHome: 50, MinKWPerHome: 40}); target.Decision != schema.Refused || target.Reason == "" {
		t.Errorf("below its minimum it got %+v", target)
	}
	c.requireTarget(called.AdmittedKW)

	trial, _ := c.answerTarget("all", schema.Retarget{AskKWPerHome: 50}, nil)
	most := trial.Change.(*control.Retarget).Answer.Admitted.KW()
	for shown, want := range map[float64]float64{most: most, most - 0.1: most - 0.1, 1.05 * most: 0} {
		command, _ := c.answerTarget("shown", schema.Retarget{AskKWPerHome: 50}, &shown)
		if got := command.Change.(*control.Retarget).Answer; math.Abs(got.Admitted.KW()-want) > 0.001 {
			t.Errorf("confirmed on %g of %g kW, it got %+v", shown, most, got)
		}
	}
	if target := c.retarget("all", schema.Retarget{AskKWPerHome: 50}); target.Decision != schema.ScaledDown || target.AdmittedKW != most || most <= called.AdmittedKW {
		t.Errorf("a dry run gave %g kW, and it got %+v", most, target)
	}
	if target := c.retarget("more", schema.Retarget{AskKWPerHome: 60}); target.Decision != schema.Refused {
		t.Errorf("with nothing left it got %+v", target)
	}
	c.requireTarget(most)
}

func TestNoKWIsPromisedToATargetAndToACall(t *testing.T) {
	c, _ := cutting(t)
	stale, _ := c.answerTarget("stale", schema.Retarget{AskKWPerHome: 50}, nil)
	alone := stale.Change.(*control.Retarget).Answer.Admitted.KW()
	rival := smallCall("rival")
	rival.Start, rival.DurationMin, rival.AskKWPerHome = (c.now.Minute() + 5).Start().Time(), 100, 50
	taken := c.call(rival).AdmittedKW
	if _, err := c.apply(stale); schema.CodeOf(err) != schema.Unavailable {
		t.Fatalf("an answer from before the call gave %v", err)
	}
	if target := c.retarget("fresh", schema.Retarget{AskKWPerHome: 50}); taken == 0 || target.AdmittedKW > alone-taken/2 {
		t.Errorf("of %g kW a call took %g, and the target got %+v", alone, taken, target)
	}
}

func TestAnExtensionKeepsTheTarget(t *testing.T) {
	c, called := cutting(t)
	for _, times := range []float64{1.5, 0.5} {
		c.retarget("to "+c.now.Time().String(), schema.Retarget{AskKW: times * called.AdmittedKW})
		c.do(&control.Revise{Event: 1, ByMin: 15})
		c.pass(3)
		c.requireTarget(times * called.AdmittedKW)
	}
}

func TestARepeatedTargetIsKnownWhateverItsAnswer(t *testing.T) {
	c, called := cutting(t)
	to := schema.Retarget{AskKW: called.AdmittedKW / 2}
	c.retarget("once", to)
	c.pass(2)
	again, _ := c.answerTarget("once", to, nil)
	if outcome := c.must(again); outcome.Revision != 2 || len(c.event(1).Changes) != 1 {
		t.Errorf("a repeat gave %+v", outcome)
	}
}

func TestOnlyARunningCutHasATargetToMove(t *testing.T) {
	some := schema.Retarget{AskKWPerHome: 0.1}
	for name, test := range map[string]struct {
		prepare func(*cluster)
		to      schema.Retarget
		want    schema.Code
	}{
		"frozen":            {func(c *cluster) { c.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}}) }, some, schema.Conflict},
		"cancelled":         {func(c *cluster) { c.do(&control.Revise{Event: 1, Cancel: true}) }, some, schema.Conflict},
		"nearly over":       {func(c *cluster) { c.do(&control.Revise{Event: 1, ByMin: -117}) }, some, schema.Conflict},
		"before an upgrade": {func(c *cluster) { c.state.Level = wire.Format6 }, some, schema.Conflict},
		"no ask":            {func(*cluster) {}, schema.Retarget{}, schema.Invalid},
		"two asks":          {func(*cluster) {}, schema.Retarget{AskKW: 1, AskKWPerHome: 1}, schema.Invalid},
		"a higher minimum":  {func(*cluster) {}, schema.Retarget{AskKW: 1, MinKW: 2}, schema.Invalid},
	} {
		c, _ := cutting(t)
		test.prepare(c)
		if _, err := c.answerTarget("a", test.to, nil); schema.CodeOf(err) != test.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	c := loaded(t)
	c.callAt(60, 60, 0.1)
	if _, err := c.answerTarget("early", some, nil); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("an hour ahead: %v", err)
	}
}
