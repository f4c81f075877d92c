package control_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func shapedCall(requestID string, kwPerHome ...float64) schema.Call {
	call := smallCall(requestID)
	call.DurationMin, call.AskKWPerHome = 0, 0
	for i, ask := range kwPerHome {
		call.Shape = append(call.Shape, schema.AskStep{ForMin: 30 * (i + 1), AskKWPerHome: ask})
	}
	return call
}

func near(a, b float64) bool { return math.Abs(a-b) < 0.01 }

func TestAShapeIsAnsweredStepByStepAndExtendedByItsLast(t *testing.T) {
	c := loaded(t)
	event := c.call(shapedCall("shape", 0.2, 0.1))
	if event.Decision != schema.Admitted || len(event.Steps) != 2 || !near(event.Steps[0].AdmittedKW, 6) || !near(event.Steps[1].AdmittedKW, 3) ||
		!near(event.AskedKW, 4) || !near(event.AdmittedKW, 4) || event.Call.DurationMin != 90 {
		t.Fatalf("got %+v", event)
	}
	c.do(&control.Revise{Event: event.ID, ByMin: 30})
	if event = c.event(event.ID); !near(event.AdmittedAt(event.End.Add(-time.Minute)), 3) || !near(event.AdmittedAt(event.Call.Start), 6) {
		t.Errorf("once extended, it has %+v", event.Promises)
	}
}

func TestAStepThatCannotBeMetCostsTheOthersNothing(t *testing.T) {
	c, call := loaded(t), shapedCall("deep", 0.1, 20)
	event := c.call(call)
	if event.Decision != schema.ScaledDown || !near(event.Steps[0].AdmittedKW, 3) || event.Steps[1].AdmittedKW < 6 ||
		!near(event.AdmittedKW, (event.Steps[0].AdmittedKW+2*event.Steps[1].AdmittedKW)/3) {
		t.Fatalf("got %+v", event)
	}
	call.MinKW = (event.AdmittedKW + event.Steps[1].AdmittedKW) / 2
	if event = loaded(t).call(call); event.Decision != schema.Refused {
		t.Errorf("with a minimum above its mean, and under its deepest step, it is %s", event.Decision)
	}
}

func TestAShapeIsAdmittedTheMeanOfItsSteps(t *testing.T) {
	c, call := loaded(t), shapedCall("uneven", 20, 20)
	start := protocol.InstantOf(schema.NextMinute(call.Start)).Minute()
	order, reach, err := c.state.OrderFor(control.Call{Call: call}, c.now, protocol.Horizon)
	if err != nil {
		t.Fatal(err)
	}
	// Plans miss the first two minutes, and homes that catch up take most of a quarter hour in the second step.
	offered := commitment.Flat(commitment.Span{From: start + 2, Until: start + 30}, 30_000).Plus(commitment.Flat(commitment.Span{From: start + 30, Until: start + 90}, 12_000)).
		Over(commitment.Flat(commitment.Span{From: start + 45, Until: start + 60}, 9000))
	round, offer := control.Round{Call: call, Homes: reach.Homes}, commitment.Offer{Firm: 30_000, Shaped: offered, From: start + 2}
	offer.Shaped = c.state.Answer(round, &order, &control.Decide{Offer: offer}, c.now.Minute()).Shaped
	if _, mean := round.Flattened(offer); mean.Firm != (30_000+2*3000)/3 || offer.Shaped.At(start+80) != 3000 {
		t.Errorf("it is admitted %d W, and its steps %v", mean.Firm, offer.Shaped)
	}
}

func TestAnAmendmentKeepsTheMinimumAsFarAsItsAskReaches(t *testing.T) {
	for askKW, want := range map[float64]float64{9: 4, 3: 3} {
		c, call := loaded(t), smallCall("first")
		call.AskKWPerHome, call.AskKW, call.MinKW = 0, 6, 4
		c.do(&control.Amend{Event: c.call(call).ID, To: schema.Amendment{AskKW: askKW}})
		if amended := c.event(2); amended.Call.MinKW != want || amended.Decision != schema.Admitted {
			t.Errorf("asked for %v kW, it has %+v", askKW, amended)
		}
	}
}

func TestAFaultyShapeIsRefused(t *testing.T) {
	for says, spoil := range map[string]func(*schema.Call){
		"not both":         func(c *schema.Call) { c.AskKW = 1 },
		"step 2":           func(c *schema.Call) { c.Shape[1].AskKWPerHome = 0 },
		"lasts 90 minutes": func(c *schema.Call) { c.DurationMin = 60 },
		"from 1 to 720":    func(c *schema.Call) { c.Shape[0].ForMin = 700 },
		"above the ask":    func(c *schema.Call) { c.MinKWPerHome = 0.15 },
	} {
		call := shapedCall("faulty", 0.2, 0.1)
		spoil(&call)
		if _, err := loaded(t).apply(control.CallCommand("ann", call)); schema.CodeOf(err) != schema.Invalid || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want an error with %q", err, says)
		}
	}
}

func TestACallDaysAheadIsPromisedWithNoPlansAndStaysRefusedInAFormat4Log(t *testing.T) {
	c, call := loaded(t), smallCall("far")
	call.Start = call.Start.AddDate(0, 0, 6)
	if event := c.call(call); event.Decision != schema.Admitted || c.shards[0].released != 0 {
		t.Errorf("it is %s, with %d plans: %s", event.Decision, c.shards[0].released, event.Reason)
	}
	old := loaded(t).state
	old.Level = wire.Format4
	command := control.CallCommand("ann", call)
	command.Level, command.At = wire.Format4, evening
	if _, err := old.Apply(command); err == nil || !strings.Contains(err.Error(), "over 24 hours") {
		t.Errorf("at format 4 it got %v", err)
	}
}

func seriesOn(days ...int) schema.Series {
	series := schema.Series{RequestID: "week"}
	for _, day := range days {
		peak := smallCall("").Peak()
		peak.Start = peak.Start.AddDate(0, 0, day)
		series.Peaks = append(series.Peaks, peak)
	}
	return series
}

func TestASeriesIsDecidedInOrderOfTimeAndLetsACallIn(t *testing.T) {
	c, series := loaded(t), seriesOn(3, 1, 2)
	first := c.must(control.SeriesCommand("ann", series)).Event
	urgent := c.must(control.CallCommand("bob", smallCall("urgent"))).Event
	c.failOver()
	c.settle()
	ids, decided := c.state.SeriesEvents(c.must(control.SeriesCommand("ann", series)).Event)
	if !decided || urgent != first+1 || len(ids) != 3 || len(c.state.Events(c.now)) != 4 {
		t.Fatalf("the series made %v, beside event %d", ids, urgent)
	}
	for i, want := range []protocol.EventID{4, 1, 3} {
		if e := c.event(ids[i]); e.ID != want || e.Decision != schema.Admitted || e.Series != first || e.CalledBy != "ann" || !e.Call.Start.Equal(series.Peaks[i].Start) {
			t.Errorf("peak %d is %+v", i+1, e)
		}
	}
}

func TestOneFaultyPeakCallsNone(t *testing.T) {
	c := loaded(t)
	if _, err := c.apply(control.SeriesCommand("ann", seriesOn(1, 8))); err == nil || !strings.Contains(err.Error(), "peak 2: the start is over 7 days") || len(c.state.Events(c.now)) > 0 {
		t.Errorf("got %v", err)
	}
}

func (c *cluster) amend(id protocol.EventID, to schema.Amendment) (protocol.EventID, error) {
	outcome, err := c.apply(control.AmendCommand("bob", id, schema.ChangeRequest{Amend: &to}))
	return outcome.Event, err
}

func TestAnAmendedEventHasTheHeatOfTheOneThatItReplaces(t *testing.T) {
	c, call := loaded(t), smallCall("all")
	call.AskKWPerHome, call.Start = 20, call.Start.AddDate(0, 0, 1)
	old := c.call(call)
	id, _ := c.amend(old.ID, schema.Amendment{Start: call.Start.Add(15 * time.Minute)})
	c.settle()
	if was, is := c.event(old.ID), c.event(id); !was.Cancelled || was.ContinuedAs != id || is.Replaces != old.ID || is.AdmittedKW < 0.9*old.AdmittedKW || is.End.Sub(old.End) != 15*time.Minute {
		t.Errorf("%+v\nbecame %+v", was, is)
	}
	if _, err := c.amend(old.ID, schema.Amendment{AskKW: 1}); err == nil || !strings.Contains(err.Error(), "goes on as event 2") {
		t.Errorf("amending it again gave %v", err)
	}
}

func TestAnAmendmentThatFailsChangesNothing(t *testing.T) {
	c := loaded(t)
	old := c.call(smallCall("old"))
	deep, _ := c.amend(old.ID, schema.Amendment{AskKWPerHome: 20, MinKWPerHome: 19})
	c.settle()
	overtaken, _ := c.amend(old.ID, schema.Amendment{AskKWPerHome: 0.2})
	c.do(&control.Revise{Event: old.ID, ByMin: -10})
	for _, id := range []protocol.EventID{deep, overtaken} {
		if e := c.event(id); e.Decision != schema.Refused {
			t.Errorf("event %d is %s", id, e.Decision)
		}
	}
	if e := c.event(old.ID); e.Cancelled || e.ContinuedAs != 0 || e.AdmittedAt(e.Call.Start) != old.AdmittedKW {
		t.Errorf("the old event is %+v", e)
	}
	c.now = protocol.InstantOf(old.Call.Start.Add(-time.Minute))
	if _, err := c.amend(old.ID, schema.Amendment{AskKW: 1}); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("a minute before its start it got %v", err)
	}
}

func TestASeriesAndAnAmendmentAreWholeAfterACrashAtAnyStep(t *testing.T) {
	short.Skip(t)
	expect := func(c *cluster, want ...commitment.Watts) {
		for i := range want {
			e, promised := c.event(protocol.EventID(i+1)), commitment.Watts(0)
			for _, s := range c.shards {
				promised += s.state.Event(e.ID).Promised(0).At(protocol.InstantOf(e.Call.Start).Minute())
			}
			if e.Decision != schema.Admitted || promised != want[i] || e.AdmittedAt(e.Call.Start) != want[i].KW() {
				c.Errorf("the shards promise %d W, and not %d W, to %+v", promised, want[i], e)
			}
		}
	}
	atEveryStep(t, func(c *cluster) { c.must(control.SeriesCommand("ann", seriesOn(1, 0))) }, func(c *cluster) { expect(c, 3000, 3000) })
	atEveryStep(t, func(c *cluster) {
		_, _ = c.amend(c.call(smallCall("old")).ID, schema.Amendment{AskKWPerHome: 0.2})
	}, func(c *cluster) { expect(c, 0, 6000) })
}

func TestAConfirmedShapeKeepsEachStepInItsMinutes(t *testing.T) {
	c := loaded(t)
	old := c.call(shapedCall("shape", 0.2, 0.1))
	c.restoreAt(c.now)
	c.startAt(protocol.InstantOf(old.Call.Start.Add(9 * time.Minute)))
	shape := c.event(c.must(&control.Command{Change: &control.Confirm{Event: old.ID}}).Event).Call.Shape
	if want := []schema.AskStep{{ForMin: 20, AskKWPerHome: 0.2}, {ForMin: 60, AskKWPerHome: 0.1}}; !slices.Equal(shape, want) {
		t.Errorf("what is left is %+v", shape)
	}
}

func TestARestoreInTheMiddleOfASeriesLeavesNoPeakWaiting(t *testing.T) {
	c := loaded(t)
	first := c.must(control.SeriesCommand("ann", seriesOn(1, 2, 3))).Event
	c.restoreAt(c.now)
	c.startAt(c.now)
	c.settle()
	ids, decided := c.state.SeriesEvents(first)
	if !decided || len(ids) != 3 {
		t.Fatalf("the series made %v", ids)
	}
	for _, id := range ids {
		if e := c.event(id); e.Decision != schema.Refused {
			t.Errorf("event %d is %s, though nobody has asked for it since the restore", id, e.Decision)
		}
	}
}

func TestAStepShowsNoMoreThanItsWorstMinuteThatPlansCanReach(t *testing.T) {
	round := control.Round{Call: shapedCall("late", 0.2, 0.2), Homes: 30}
	start := protocol.InstantOf(round.Call.Start).Minute()
	promised := commitment.Flat(commitment.Span{From: start + 3, Until: start + 30}, 6000).Plus(commitment.Flat(commitment.Span{From: start + 42, Until: start + 90}, 6000))
	if steps := round.Steps(promised, start+3); steps[0].AdmittedKW != 6 || steps[1].AdmittedKW != 0 {
		t.Errorf("got %+v", steps)
	}
}
