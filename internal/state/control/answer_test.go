package control_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// loadedInOne returns a cluster whose one shard has four feeders.
func loadedInOne(t *testing.T) *cluster {
	c := newCluster(t, 1)
	c.do(&control.Import{Rows: town(4, 1).Rows()})
	c.do(&control.SetWeather{Zones: []grid.Weather{{Zone: "town", Points: []grid.Temperature{{At: evening.Minute(), Outdoor: -800}}}}})
	return c
}

func (c *cluster) runErrand(e *owner.Errand) (simulations int) {
	e.Begin(c.now)
	e.Work(func(int) bool {
		simulations++
		return true
	})
	e.End(c.now)
	return simulations
}

// callSlowly has the first shard take so long over each section, on a clock that runs so many times as fast as the timer.
func (c *cluster) callSlowly(call schema.Call, each, speed protocol.Millis) schema.Event {
	s, began, timer := c.shards[0], c.now, c.timer
	var waiting []*owner.Errand
	s.owner.SetAside(func(e *owner.Errand) { waiting = append(waiting, e) })
	id := c.must(control.CallCommand("ann", call)).Event
	for next := timer + each; c.event(id).Decision == schema.Pending; c.step() {
		if c.now = began.Add(speed * (c.timer - timer)); c.timer >= next && len(waiting) > 0 {
			c.hear(s)
			c.runErrand(waiting[0])
			next, waiting = next+each, waiting[1:]
			c.serve(s)
		}
	}
	return c.event(id)
}

func TestASlowShardMakesACallSlowerAndNotSmaller(t *testing.T) {
	for _, notice := range []protocol.Minute{20, 4} {
		call := smallCall("slow")
		call.Start = (evening.Minute() + notice).Start().Time()
		if e := loadedInOne(t).callSlowly(call, 12*protocol.Second, 1); e.Decision != schema.Admitted {
			t.Errorf("with %d minutes' notice it was %s: %s", notice, e.Decision, e.Reason)
		}
	}
}

func TestAShardThatRunsOutOfTimeOffersWhatItHas(t *testing.T) {
	e := loadedInOne(t).callSlowly(smallCall("slower"), 35*protocol.Second, 1)
	if e.AdmittedKW != 3 || !strings.Contains(e.Reason, "on 1 transformer, the servers were still planning") {
		t.Errorf("three of four feeders were planned, and it got %v of 4 kW: %s", e.AdmittedKW, e.Reason)
	}
}

func TestACallIsNotRefusedBecauseItsFirstOfferIsSlow(t *testing.T) {
	c := loadedInOne(t)
	s, first := c.shards[0], c.timer+2*protocol.OneMinute
	var waiting []*owner.Errand
	s.owner.SetAside(func(e *owner.Errand) { waiting = append(waiting, e) })
	id := c.must(control.CallCommand("ann", smallCall("slowest"))).Event
	for ; c.event(id).Decision == schema.Pending; c.step() {
		if c.timer >= first && len(waiting) > 0 {
			c.hear(s)
			c.runErrand(waiting[0])
			waiting = waiting[1:]
			c.serve(s)
		}
	}
	if e := c.event(id); e.Decision != schema.Admitted {
		t.Errorf("it was %s: %s", e.Decision, e.Reason)
	}
}

func TestALateAnswerPromisesNoMinuteThatPlansCannotReach(t *testing.T) {
	c, call := loaded(t), smallCall("late")
	c.shardOf("f1-t0").owner = nil
	began, timer := c.now, c.timer
	for c.must(control.CallCommand("ann", call)); c.event(1).Decision == schema.Pending; c.step() {
		c.now = began.Add(240 * (c.timer - timer))
	}
	e, reached := c.event(1), (c.now.Minute() + shard.Notice).Start().Time()
	if !reached.After(call.Start) || e.AdmittedAt(reached.Add(-time.Minute)) > 0 || e.AdmittedAt(reached.Add(time.Minute)) == 0 || !strings.Contains(e.Reason, "Nothing is promised for the first") {
		t.Errorf("plans can be in force from %v, and it promises %+v: %s", reached, e.Promises, e.Reason)
	}
}

func allAvailable() schema.Call {
	call := smallCall("all")
	call.AskKWPerHome, call.AllAvailable = 0, true
	return call
}

// preview returns the firm kW of a call's first round.
func (c *cluster) preview(call schema.Call) (kw float64) {
	order, reach, err := c.state.OrderFor(control.Call{Call: call}, c.now, protocol.Horizon)
	if err != nil {
		c.Fatal(err)
	}
	var replies []*owner.Reply
	for _, to := range reach.Shards {
		request := &owner.Request{Preview: &order, NextEvent: c.state.NextEvent()}
		c.request(coordinator.Request{Shard: to, Request: request}, func(reply owner.Reply) { replies = append(replies, &reply) })
	}
	c.settle()
	return coordinator.Sum(replies...).Firm.KW()
}

func TestAConfirmedCallBooksItsPreviewUnlessSomethingHasChanged(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"nothing":  func(c *cluster) { c.now = c.now.Add(40 * protocol.Second) },
		"a minute": func(c *cluster) { c.now = c.now.Add(protocol.OneMinute) },
		"a limit":  func(c *cluster) { c.do(&control.Derate{Transformer: "f0-t0", PctOfBefore: 95}) },
		"a call":   func(c *cluster) { c.call(smallCall("rival", "f0")) },
		"the weather": func(c *cluster) {
			c.do(&control.SetWeather{Zones: []grid.Weather{{Zone: "town", Points: []grid.Temperature{{At: evening.Minute(), Outdoor: -700}}}}})
		},
	} {
		c, call, simulations := loadedInOne(t), allAvailable(), 0
		call.ShownKW = new(c.preview(call))
		meanwhile(c)
		c.shards[0].owner.SetAside(func(e *owner.Errand) { simulations += c.runErrand(e) })
		e := c.call(call)
		if booked := simulations == 0; booked != (name == "nothing") || booked && (e.AdmittedKW != *call.ShownKW || c.shards[0].released == 0) {
			t.Errorf("after %s, %v kW were shown and %v admitted, with %d simulations", name, *call.ShownKW, e.AdmittedKW, simulations)
		}
	}
}

func TestACallGetsTheFigureThatWasShownOrSaysWhyNot(t *testing.T) {
	available := loadedInOne(t).call(allAvailable())
	if kw := available.AdmittedKW; available.Decision != schema.Admitted || kw < 15 || available.AskedKW != kw {
		t.Fatalf("a call for all that is available got %+v", available)
	}
	for _, ask := range []float64{0, 500} {
		for _, tc := range []struct {
			shown, admitted float64 // against what is available
			says            string
		}{{-2, -2, ""}, {0.3, 0, "a little less than"}, {1.5, -available.AdmittedKW, "that was shown"}, {-9, -available.AdmittedKW, "that was shown"}} {
			c, call := loadedInOne(t), allAvailable()
			call.AskKW, call.AllAvailable, call.ShownKW = ask, ask == 0, new(available.AdmittedKW+tc.shown)
			c.call(call)
			c.now = c.now.Add(protocol.OneMinute) // sections have promised more, and the event must not take that up
			c.step()
			c.settle()
			e, want := c.event(1), available.AdmittedKW+tc.admitted
			if math.Abs(e.AdmittedKW-want)+math.Abs(e.AdmittedAt(call.Start)-want) > 1e-6 || !strings.Contains(e.Reason, tc.says) {
				t.Errorf("asked for %v and shown %v kW, it got %v, want %v: %s", ask, *call.ShownKW, e.Promises, want, e.Reason)
			}
		}
	}
}

// A shard's owner may be a new one, or find another figure, by the time that it plans an extension.
func TestAnExtensionIsPromisedWhatItsSectionsShowed(t *testing.T) {
	c := loadedInOne(t)
	event := c.call(smallCall("first", "f0"))
	end := protocol.InstantOf(event.End).Minute()
	added := commitment.Span{From: end, Until: end + 30}
	c.do(&control.Revise{Event: event.ID, ByMin: 30, Shown: []shard.Shown{{Transformer: "f0-t0", Promised: commitment.Flat(added, 432)}}})
	if kW := c.event(event.ID).AdmittedAt(event.End); kW != 0.432 {
		t.Errorf("it is promised %v kW", kW)
	}
}

func TestARefusalByAFewWattsShowsThem(t *testing.T) {
	c, call := loadedInOne(t), allAvailable()
	firm := c.preview(call)
	call.MinKW = firm + 0.004
	if e := c.call(call); e.Decision != schema.Refused || !strings.Contains(e.Reason, fmt.Sprintf("Only %v kW can be promised, just below", firm)) {
		t.Errorf("it was %s: %s", e.Decision, e.Reason)
	}
}

func TestARaisePlansAgainOnlyWhereThereIsRoom(t *testing.T) {
	c, call, planned := loadedInOne(t), smallCall("raised"), 0
	c.do(&control.Derate{Transformer: "f0-t0", PctOfBefore: 35})
	c.shards[0].owner.SetAside(func(e *owner.Errand) { planned += min(1, c.runErrand(e)) })
	call.AskKWPerHome = 0.3
	if e := c.call(call); e.Decision != schema.Admitted || planned != 4+3 {
		t.Errorf("it was %s after %d sections were planned, want all four and then three: %s", e.Decision, planned, e.Reason)
	}
}

func TestNothingIsReservedUntilTheAskOfEachHomeIsKnown(t *testing.T) {
	c, call := loadedInOne(t), smallCall("raised")
	c.do(&control.Derate{Transformer: "f0-t0", PctOfBefore: 35})
	call.AskKWPerHome = 0.3
	id := c.must(control.CallCommand("ann", call)).Event
	for ; c.event(id).Decision == schema.Pending; c.step() {
		if e := c.shards[0].state.Event(id); e != nil && e.AskPerHome == 300 && len(e.Commitments) > 0 {
			t.Fatal("plans were booked for an ask that had to be raised")
		}
	}
	if e := c.event(id); e.Decision != schema.Admitted || c.shards[0].state.Event(id).AskPerHome <= 300 {
		t.Errorf("it was %s, with no raise: %s", e.Decision, e.Reason)
	}
}

func TestASecondShedOfATransformerTakesNothingFromTheFirst(t *testing.T) {
	c := loaded(t)
	shed := func(id string, minutes int) error {
		_, err := c.apply(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: id, DurationMin: minutes}))
		c.settle()
		return err
	}
	if err := errors.Join(shed("first", 30), shed("longer", 45)); err != nil {
		t.Fatal(err)
	}
	if first, longer := c.event(1), c.event(2); !longer.Call.Start.Equal(first.End) || longer.End.Sub(first.End) != 15*time.Minute || longer.AdmittedKW == 0 {
		t.Errorf("after a shed until %v, the longer one is %+v", first.End, longer)
	}
	if err := shed("within", 40); schema.CodeOf(err) != schema.Conflict || !strings.Contains(err.Error(), "by event 2") {
		t.Errorf("a shed within those got %v", err)
	}
}

func TestAShedIsTheLimitOnlyOfItsOwnTransformer(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.Import{Rows: town(1, 8).Rows()})
	c.do(&control.SetWeather{Zones: []grid.Weather{{Zone: "town", Points: []grid.Temperature{{At: evening.Minute(), Outdoor: -800}}}}})
	c.must(control.ShedCommand("ann", "f0-t0", schema.Shed{RequestID: "shed", DurationMin: 120}))
	c.settle()
	call := smallCall("wide")
	call.AskKWPerHome = 3
	e := c.call(call)
	if c.event(1).AdmittedKW == 0 || strings.Contains(e.Reason, "transformers, the rest is promised") || !strings.Contains(e.Reason, "on 1 transformer, the rest is promised") {
		t.Errorf("beside a shed of %v kW, the call was %s: %s", c.event(1).AdmittedKW, e.Decision, e.Reason)
	}
}

func TestACallThatWasShownAsRefusedIsNotAdmitted(t *testing.T) {
	for _, ask := range []float64{3, 15} {
		call := allAvailable()
		call.AskKW, call.AllAvailable, call.ShownKW = ask, false, new(0.0)
		if e := loadedInOne(t).call(call); e.Decision != schema.Refused {
			t.Errorf("an ask of %v kW was admitted with %v", ask, e.AdmittedKW)
		}
	}
}
