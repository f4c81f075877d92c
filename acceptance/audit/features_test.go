package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func judgeSample(s sample) []Finding { return Judge(s.History).Findings }

// request adds an acknowledged request, and its action.
func (s sample) request(x *Exchange, recordedAs schema.Verb, answer schema.Event) {
	x.Operator, x.RequestID, x.Attempts = "ana", fmt.Sprint(x.Verb), []Attempt{{Sent: at(20), Heard: at(20), Event: answer}}
	s.Exchanges = append(s.Exchanges, x)
	s.Actions = append(s.Actions, schema.Entry{Kind: schema.EntryAction, Action: &schema.Action{Operator: "ana", Verb: recordedAs, RequestID: x.RequestID}})
}

func (s sample) last() *Exchange { return s.Exchanges[len(s.Exchanges)-1] }

func (s sample) target() *schema.Target { return s.event.Changes[len(s.event.Changes)-1].Target }

// retargeted has the sample's cut as called, and lowered to 2 kW from minute 23.
func retargeted() sample {
	s := newSample()
	s.Copies, s.Reads, s.Exchanges = nil, nil, slices.Delete(s.Exchanges, 1, 2)
	s.event.End = at(60)
	s.event.Promises = []schema.Promise{{From: at(10), Until: at(23), AdmittedKW: 4}, {From: at(23), Until: at(60), AdmittedKW: 2}}
	changes := func() []schema.Change {
		target := &schema.Target{From: at(23), AskedKW: 2, AdmittedKW: 2, Decision: schema.Admitted}
		return []schema.Change{{RequestID: "retarget", By: "ana", At: at(20), End: at(60), Target: target}}
	}
	answer := *s.event
	s.event.Changes, answer.Changes = changes(), changes()
	s.request(&Exchange{Verb: schema.VerbRetarget, Event: 1, Call: schema.Call{AskKWPerHome: 2}}, schema.VerbRetarget, answer)
	return s
}

func TestANewTargetStandsAsItWasAnswered(t *testing.T) {
	tryAll(t, retargeted, judgeSample, []doctoring[sample]{
		{"a lost target", Durability, "0 times in its event's", func(s sample) { s.event.Changes = nil }},
		{"a change with no target", Targets, "has none", func(s sample) { s.event.Changes[0].Target = nil }},
		{"one that was decided again", Targets, "another answer", func(s sample) { s.target().AdmittedKW = 1.9 }},
		{"more than was asked", Targets, "with a minimum", func(s sample) { s.last().Call.AskKWPerHome = 1 }},
		{"less than its minimum", Targets, "with a minimum of 3", func(s sample) {
			s.last().Call, s.target().AskedKW, s.target().Decision = schema.Call{AskKWPerHome: 5, MinKWPerHome: 3}, 5, schema.ScaledDown
		}},
		{"a lowering that is refused", Targets, "lowered event", func(s sample) { s.target().Decision, s.target().AdmittedKW = schema.Refused, 0 }},
		{"one that holds late", Targets, "holds from", func(s sample) { s.event.Changes[0].At = at(18) }},
		{"a promise that did not follow", Targets, "promises 4 kW at 12:23", func(s sample) { s.event.Promises[0].Until = at(24) }},
	})
}

func TestOnlyAnAnswerThatSaysSoLeavesSomeMinutesLess(t *testing.T) {
	// The call had a shape, and its last ten minutes keep 1 kW.
	uneven := func() sample {
		s := retargeted()
		s.event.Call.Shape = []schema.AskStep{{ForMin: 40}, {ForMin: 10}}
		s.event.Promises = []schema.Promise{s.event.Promises[0], {From: at(23), Until: at(50), AdmittedKW: 2}, {From: at(50), Until: at(60), AdmittedKW: 1}}
		s.last().Attempts[0].Event.Promises, s.target().Reason = slices.Clone(s.event.Promises), "Some later minutes have only 1 kW."
		called := schema.Event{ID: 1, Promises: []schema.Promise{{From: at(10), Until: at(50), AdmittedKW: 4}, s.event.Promises[2]}}
		s.Exchanges = []*Exchange{{Verb: schema.VerbCall, Attempts: []Attempt{{Event: called}}}, s.last()}
		return s
	}
	answering := func(edit func([]schema.Promise)) func(sample) {
		return func(s sample) { edit(s.event.Promises); edit(s.last().Attempts[0].Event.Promises) }
	}
	judge := func(s sample) []Finding {
		return findingsOf(func(v *Verdict) { v.checkTarget(s.History, s.last(), *s.event) })
	}
	tryAll(t, uneven, judge, []doctoring[sample]{
		{"scaled down for them", "", "", func(s sample) {
			s.target().Decision, s.last().Attempts[0].Event.Changes[0].Target.Decision = schema.ScaledDown, schema.ScaledDown
		}},
		{"unsaid", Targets, "promises 1 kW", func(s sample) { s.target().Reason = "" }},
		{"where all had one figure", Targets, "promises 1 kW", func(s sample) { s.event.Call.Shape = nil }},
		{"less than was answered", Targets, "promises 0.5 kW", func(s sample) { s.event.Promises[2].AdmittedKW = 0.5 }},
		{"nothing in any minute", Targets, "in no minute", func(s sample) {
			s.event.Promises, s.last().Attempts[0].Event.Promises = s.event.Promises[:1], s.event.Promises[:1]
		}},
		{"one minute kept, and the rest wiped", Targets, "promises 0 kW at 12:24", answering(func(p []schema.Promise) { p[1].Until, p[2].AdmittedKW = at(24), 0 })},
		{"less than those minutes had", Targets, "promises 0.9 kW", answering(func(p []schema.Promise) { p[2].AdmittedKW = 0.9 })},
		{"more than the target", Targets, "promises 3 kW", func(s sample) { s.event.Promises[2].AdmittedKW = 3 }},
	})
}

func TestCompetingEventsMustFitInWhatHomesDraw(t *testing.T) {
	contested := func() *History {
		h := followed()
		h.Events = append(h.Events, h.Events[0])
		h.Events[1].ID, h.Events[1].Promises = 2, []schema.Promise{{From: at(30), Until: at(40), AdmittedKW: 547}}
		h.Ended, h.Contested = at(60), []protocol.EventID{1, 2}
		return h
	}
	tryAll(t, contested, func(h *History) []Finding { return findingsOf(func(v *Verdict) { v.checkContested(h) }) }, []doctoring[*History]{
		{"too much together", Targets, "551 kW together", func(h *History) { h.Events[1].Promises[0].AdmittedKW = 549 }},
		{"one that is lost", Targets, "only 1", func(h *History) { h.Events = h.Events[:1] }},
	})
}

// followed has 400 homes, which would draw 500 kW, give a target of 300 from the calm on.
func followed() *History {
	h := &History{Calm: at(20), Transformers: []*Transformer{{Feeder: "f"}}, Events: []schema.Event{*retargeted().event}}
	h.Events[0].Changes[0].Target.AdmittedKW = 300
	for range 400 {
		h.Transformers[0].Homes = append(h.Transformers[0].Homes, &Home{})
	}
	h.give(300)
	return h
}

// give has the first home stand for all.
func (h *History) give(kw float64) {
	home := h.Transformers[0].Homes[0]
	home.DrawnWh, home.TwinWh = map[protocol.Minute]float64{}, map[protocol.Minute]float64{}
	for m := minute(10); m < minute(60); m++ {
		home.DrawnWh[m], home.TwinWh[m] = (500-kw)*1000/60, 500*1000.0/60
	}
}

func findingsOf(check func(v *Verdict)) []Finding {
	v := &Verdict{Checked: map[Promise]int{}}
	check(v)
	return v.Findings
}

func TestACutMustFollowItsLastTarget(t *testing.T) {
	judge := func(h *History) []Finding { return findingsOf(func(v *Verdict) { v.checkFollowed(h, h.Events[0]) }) }
	tryAll(t, followed, judge, []doctoring[*History]{
		{"short by luck", "", "", func(h *History) { h.give(181) }},
		{"short", Targets, "gave 179 kW", func(h *History) { h.give(179) }},
		{"over", Targets, "gave 436 kW", func(h *History) { h.give(436) }},
		{"no target in the calm", Targets, "took no new target", func(h *History) { h.Events[0].Changes[0].Target.Decision = schema.Refused }},
	})
}

// amended has a refused amendment of the sample's event.
func amended() sample {
	s := newSample()
	s.Copies = nil
	next := schema.Event{
		ID: 2, Replaces: 1, CalledBy: "ana", Decision: schema.Refused, Homes: 1, Revision: 1,
		Call: schema.Call{RequestID: "amend", Scope: schema.Scope{"f"}, Start: at(10), DurationMin: 60, AskKWPerHome: 9},
	}
	s.Events = append(s.Events, next)
	s.event = &s.Events[0]
	s.request(&Exchange{Verb: VerbAmend, Event: 1, Call: schema.Call{AskKWPerHome: 9}}, schema.VerbCall, next)
	return s
}

// shape makes the sample's call one of two steps, which are admitted some kW.
func (s sample) shape(first, second float64) {
	steps := []schema.AskStep{{ForMin: 25, AskKWPerHome: 2}, {ForMin: 25, AskKWPerHome: 6}}
	s.call.Call.Shape, s.event.Call.Shape, s.event.Steps = steps, steps, []schema.AnsweredStep{{AdmittedKW: first}, {AdmittedKW: second}}
}

func TestAmendmentsShapesAndRepeats(t *testing.T) {
	tryAll(t, amended, judgeSample, []doctoring[sample]{
		{"a lost amendment", Durability, "0 times in the list", func(s sample) { s.Events = s.Events[:1] }},
		{"one with another start", Durability, "amended event 1", func(s sample) { s.Events[1].Call.Start = at(11) }},
		{"a refused one that took over", Durability, "goes on as 2", func(s sample) { s.event.ContinuedAs = 2 }},
		{"two that stand", Durability, "goes on as 0", func(s sample) { s.Events[1].Decision = schema.Admitted }},
		{"a shape", "", "", func(s sample) { s.shape(2, 6) }},
		{"a step over its ask", Admission, "in step 1", func(s sample) { s.shape(3, 5) }},
		{"a mean over its steps", Admission, "mean of its steps is 3.5", func(s sample) { s.shape(2, 5) }},
		{"a step with no answer", Admission, "no answer to step 2", func(s sample) { s.shape(2, 6); s.event.Steps = s.event.Steps[:1] }},
		{"the revision that was expected", "", "", func(s sample) { s.extend.Expected = 1 }},
		{"another", Durability, "expected revision 2", func(s sample) { s.extend.Expected = 2 }},
		{"a repeat with another answer", Durability, "and again with 3", func(s sample) {
			s.extend.Attempts = append(s.extend.Attempts, s.extend.Attempts[0])
			s.extend.Attempts[1].Event.Revision++
		}},
		{"a refusal that a repeat undid", Durability, "both taken and refused", func(s sample) { s.call.Attempts[0].Code = schema.Conflict }},
	})
}

// sampled has 1,100 homes draw 1,000 kWh for 1,100. The first was cut, and the last 110 were left out.
func sampled() *History {
	s := newSample()
	h, t := s.History, s.transformer
	h.Sampled, h.Copies = &Sampled{Event: 1, Glimpses: []Glimpse{{Heard: at(69)}, {Heard: at(70), Evidence: true, Named: 9}}}, nil
	h.Sampled.Report.Holdout = &schema.Holdout{AloneKWh: 110, AloneErrorKWh: 10}
	h.Sampled.Evidence = []schema.Evidence{{Home: "home", Group: schema.GroupHeld, CutKWh: 1000}}
	h.Rows = []schema.Settlement{{Event: 1, Home: "home", BaselineKWh: 3, ActualKWh: 1, ReductionKWh: 2}}
	t.Homes[0].DrawnWh[minute(10)], t.Homes[0].TwinWh[minute(10)] = 1000e3, 1100e3
	s.first.Draws = append(s.first.Draws, Draw{At: at(20), Mode: protocol.ModePlan, Following: 2})
	for i := 1; i < 1100; i++ {
		row := schema.Evidence{Home: fmt.Sprint("h", i), Group: schema.GroupFree}
		if i >= 990 {
			row.Group, h.Rows = schema.GroupHoldout, append(h.Rows, schema.Settlement{Event: 1, Home: row.Home, HoldoutKWh: 1, ReductionKWh: 1})
		}
		t.Homes, h.Sampled.Evidence = append(t.Homes, &Home{ID: row.Home}), append(h.Sampled.Evidence, row)
	}
	return h
}

func TestHoldoutsAndRolls(t *testing.T) {
	judge := func(h *History) []Finding {
		return findingsOf(func(v *Verdict) {
			for _, held := range h.Copies {
				v.checkCopy(h, held)
			}
			v.checkHoldout(h, h.Events[0], h.recordsByDevice())
			v.checkRolls(h, h.recordsByDevice(), map[protocol.EventID]schema.Event{1: h.Events[0]})
		})
	}
	regroup := func(h *History, from, until int, group schema.Group) {
		for i := from; i < until; i++ {
			h.Sampled.Evidence[i].Group = group
		}
	}
	tryAll(t, sampled, judge, []doctoring[*History]{
		{"too few left out", Holdout, "left out 102", func(h *History) { regroup(h, 990, 998, schema.GroupFree) }},
		{"too many", Holdout, "left out 116", func(h *History) { regroup(h, 1, 7, schema.GroupHoldout) }},
		{"evidence in the cut", Holdout, "a viewer", func(h *History) { h.Sampled.Glimpses[0].Evidence = true }},
		{"names in the cut", Holdout, "a viewer", func(h *History) { h.Sampled.Glimpses[0].Named = 1 }},
		{"a page that tells", Holdout, "a viewer", func(h *History) { h.Sampled.Glimpses[0].Marked = 1 }},
		{"a home with no evidence", Holdout, "home has 0 rows", func(h *History) { h.Sampled.Evidence = h.Sampled.Evidence[1:] }},
		{"evidence of a stranger", Holdout, "has 1101 homes", func(h *History) { h.Sampled.Evidence = append(h.Sampled.Evidence, schema.Evidence{}) }},
		{"a holdout that was booked", Holdout, "was booked", func(h *History) { regroup(h, 0, 1, schema.GroupHoldout) }},
		{"a medical one", Holdout, "is medical", func(h *History) { h.Transformers[0].Homes[999].Medical = true }},
		{"a free home called held", Holdout, "counts as held", func(h *History) { regroup(h, 1, 2, schema.GroupHeld) }},
		{"a held home called free", Holdout, "counts as free", func(h *History) { regroup(h, 0, 1, schema.GroupFree) }},
		{"a wrong draw", Holdout, "a draw of 1034", func(h *History) { h.Sampled.Evidence[1].CutKWh = 34 }},
		{"a holdout that is not used", Holdout, "does not use", func(h *History) { h.Sampled.Report.Holdout = nil }},
		{"the same with a row held", "", "", func(h *History) { h.Sampled.Report.Holdout, h.Rows[0].HeldFor = nil, "lost_plans" }},
		{"a wrong total", Holdout, "shows 121", func(h *History) { h.Sampled.Report.Holdout.AloneKWh = 121 }},
		{"a replica that drew again", Holdout, "another holdout", func(h *History) { h.Copies = []Copy{{LeftOut: LeftOut(h.Sampled.Evidence)[1:]}} }},

		{"a home paid twice", Rolls, "second row", func(h *History) { h.Rows = append(h.Rows, h.Rows[0]) }},
		{"pay for a cut that never began", Rolls, "before its start", func(h *History) { h.Events[0].End = at(10) }},
		{"pay with no plan", Rolls, "neither had a plan", func(h *History) { h.Rows[0].Home = "h1" }},
		{"a cut home with no row", Rolls, "was cut for", func(h *History) { h.Rows = h.Rows[1:] }},
		{"a holdout with no row", Rolls, "was left out of", func(h *History) { h.Rows = h.Rows[:110] }},
		{"a row that does not add up", Rolls, "does not add up", func(h *History) { h.Rows[0].PooledKWh = 0.1 }},
		{"a negative credit", Rolls, "is negative", func(h *History) { h.Rows[0].ActualKWh, h.Rows[0].ReductionKWh = 4, -1 }},
	})
}

func TestAChangeThatIsInForceHoldsNobody(t *testing.T) {
	hold := func(s sample, minutes int) {
		s.first.Draws = append(s.first.Draws, Draw{At: at(minutes), Mode: protocol.ModePlan, Following: 2})
	}
	exclude := func(s sample) { s.add("", 30); s.last().InForce = at(30) }
	// shorten turns the extension into a change that gives up minutes 50 to 60.
	shorten := func(s sample) {
		s.Copies, s.event.End, s.extend.ByMin, s.extend.InForce, s.extend.Attempts[0].Sent = nil, at(50), -10, at(50), at(40)
		s.event.Changes[0].ByMin, s.event.Changes[0].End = -10, at(50)
	}
	tryAll(t, newSample, judgeSample, []doctoring[sample]{
		{"a hold that is beyond change", "", "", func(s sample) { exclude(s); hold(s, 34) }},
		{"one after that", Permits, "was held after", func(s sample) { exclude(s); hold(s, 35) }},
		{"one after the longest lead", Permits, "was held after", func(s sample) { exclude(s); s.first.Sent[1].AdoptBy = minute(100); hold(s, 42) }},
		{"a given-up minute that is beyond change", "", "", func(s sample) { shorten(s); hold(s, 54) }},
		{"one that is not", Permits, "still cut by an older plan", func(s sample) { shorten(s); hold(s, 55) }},
		{"a hold too soon", Permits, "outside the permits", func(s sample) { s.event.Call.Start = at(10).Add(8*time.Hour + time.Minute) }},
		{"a hold too late", Permits, "outside the permits", func(s sample) { s.transformer.Record[otherPlan].Plan.Caps[2].From = minute(70+24*60) + 1 }},
	})
}

// watched has the live feed tell of the sample's cut, and of a moment in the calm.
func watched() sample {
	s := retargeted()
	good := func(minutes int, targetKW float64) schema.LiveSample {
		figures := schema.LiveFigures{AsOf: at(minutes), Quality: schema.LiveGood, LoadKW: 5, LiveCut: schema.LiveCut{TargetKW: targetKW}}
		return schema.LiveSample{At: at(minutes), Fleet: figures, Feeders: []schema.LiveFeeder{{LiveFigures: figures}}, Events: []schema.LiveEvent{{Event: 1, LiveCut: figures.LiveCut}}}
	}
	s.Followed, s.Stream = 1, []schema.LiveSample{good(15, 4), good(30, 2), good(80, 0)}
	return s
}

func TestTheLiveFeedTellsTheTruthInOrder(t *testing.T) {
	judge := func(s sample) []Finding {
		return findingsOf(func(v *Verdict) { v.checkLive(s.History, map[protocol.EventID]schema.Event{1: *s.event}) })
	}
	tryAll(t, watched, judge, []doctoring[sample]{
		{"a repeat", Live, "after that of", func(s sample) { s.Stream[1] = s.Stream[0] }},
		{"an odd second", Live, "the sample of", func(s sample) { s.Stream[0].At = at(15).Add(time.Second) }},
		{"old figures called good", Live, "is good as of", func(s sample) { s.Stream[0].Fleet.AsOf = at(15).Add(-16 * time.Second) }},
		{"the old target", Live, "was promised 2 kW", func(s sample) { s.Stream[1].Events[0].TargetKW = 4 }},
		{"a target from nowhere", Live, "events' add up to 2", func(s sample) { s.Stream[1].Fleet.TargetKW = 3 }},
		{"a feeder left out", Live, "do not add up", func(s sample) { s.Stream[1].Feeders[0].LoadKW = 0 }},
		{"a wrong load", Live, "the truth was", func(s sample) { s.transformer.Other = 4500 }},
		{"a stream that never came back", Live, "no good sample", func(s sample) { s.Stream = s.Stream[:2] }},
	})
}

// notified ends the sample in its cut, and has its home told of the call and of the extension.
func notified() sample {
	s := newSample()
	s.Calm, s.Ended = at(10), at(21)
	s.first.Draws = []Draw{{At: at(20), Mode: protocol.ModePlan, Following: 2}}
	post := func(id string, kind schema.NoticeType, end int) Post {
		return Post{id, true, schema.Notice{Type: kind, Data: schema.NoticeData{Event: 1, End: at(end), Homes: []schema.Resident{{Home: "home"}}}}}
	}
	s.Posts = []Post{post("a", schema.NoticeBooked, 60), post("a", schema.NoticeBooked, 60), post("b", schema.NoticeChanged, 70)}
	return s
}

func TestResidentsAreToldWhatHoldsThem(t *testing.T) {
	judge := func(s sample) []Finding {
		return findingsOf(func(v *Verdict) { v.checkNotices(s.History, map[protocol.EventID]schema.Event{1: *s.event}) })
	}
	tryAll(t, notified, judge, []doctoring[sample]{
		{"a wrong signature", Notices, "is unsigned", func(s sample) { s.Posts[0].Sound = false }},
		{"a refused event", Notices, "no admitted event", func(s sample) { s.event.Decision = schema.Refused }},
		{"news under an old id", Notices, "two different posts", func(s sample) { s.Posts[2].ID = "a" }},
		{"an extension that was not told", Notices, "was last told that", func(s sample) { s.Posts = s.Posts[:2] }},
		{"a cancel that was not told", Notices, "was last told that", func(s sample) { s.event.Cancelled = true }},
		{"a home that was never told", Notices, `last told ""`, func(s sample) { s.Posts = nil }},
		{"one that was told it is free", Notices, `last told "event.free"`, func(s sample) { s.Posts[2].Notice.Type = schema.NoticeFree }},
	})
}
