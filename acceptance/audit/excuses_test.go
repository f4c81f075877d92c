package audit

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Some checks excuse what the manual allows. Each test here walks the edge of one excuse.

// edge is a doctored history, and whether the manual allows it.
type edge struct {
	name    string
	allowed bool
	doctor  func(s sample)
}

// walk requires a finding with those words for just the histories that are not allowed.
func walk(t *testing.T, says string, edges []edge) {
	for _, e := range edges {
		t.Run(e.name, func(t *testing.T) {
			s := newSample()
			e.doctor(s)
			findings := Judge(s.History).Findings
			if slices.ContainsFunc(findings, func(f Finding) bool { return strings.Contains(f.Detail, says) }) == e.allowed {
				t.Errorf("allowed is %v, and the findings are %v", e.allowed, findings)
			}
		})
	}
}

// issue records a plan for the first device, and sends it.
func (s sample) issue(m int, plan protocol.Plan) {
	s.first.Sent = append(s.first.Sent, plan)
	s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryPlan, At: at(m), Device: "first", Plan: &plan})
}

func (s sample) answer(m int, kind schema.EntryKind, device string, version protocol.Version) {
	s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: kind, At: at(m), Device: device, Version: version})
}

const nextGeneration = 1 << 32

func TestHeadroomPassesTheLimitOnlyByDevicesInDoubt(t *testing.T) {
	// The gate is forced in minute 25, and some devices answer a later plan in minute 26.
	commit := func(m int, watts protocol.Watts, answered ...string) func(sample) {
		return func(s sample) {
			s.force(25, 3000)
			for _, device := range answered {
				s.answer(26, schema.EntryAck, device, nextGeneration+1)
			}
			headroom := protocol.Schedule{{From: minute(m), Watts: watts}, {From: minute(200), Watts: protocol.Free}}
			s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryHeadroom, At: at(m), Headroom: headroom})
		}
	}
	// A charger of 7,200 W has had plans on another transformer.
	charger := func(mappedTo string, watts protocol.Watts) func(sample) {
		return func(s sample) {
			commit(30, watts)(s)
			home := &Home{ID: "far", MappedTo: mappedTo, Devices: []*Device{{ID: "car", Rated: 7200}}}
			booked := schema.Entry{Kind: schema.EntryHeadroom, Figures: &schema.BookingFigures{Devices: []schema.DeviceFigures{{Device: "car", Rated: 7200}}}}
			s.Transformers = append(s.Transformers, &Transformer{ID: "u", Limit: 10000, Homes: []*Home{home}, Record: []schema.Entry{booked}})
		}
	}
	small := func(watts protocol.Watts) func(sample) {
		return func(s sample) { commit(30, watts)(s); s.second.Rated = 1000 }
	}
	walk(t, "of headroom, over the limit", []edge{
		{"a large and a small one", true, small(14000)},
		{"a watt more than those", false, small(14001)},
		{"a larger one elsewhere", false, charger("", 16001)},
		{"one that was enrolled here by mistake", true, charger("t", 23200)},
		{"a watt more than with it", false, charger("t", 23201)},
		{"two in doubt", true, commit(30, 16000)},
		{"a watt more", false, commit(30, 16001)},
		{"one in doubt", true, commit(30, 13000, "first")},
		{"a watt more than one", false, commit(30, 13001, "first")},
		{"none in doubt", false, commit(30, 10001, "first", "second")},
		{"just after the links were mended", true, commit(61, 16000)},
		{"long after every device could report", false, commit(70, 10001)},
	})
}

func TestOnlyTheRunningMinuteKeepsTheHeadroomOfDevicesThatWereInDoubt(t *testing.T) {
	// Both devices are charged in minute 30, and answer. Then some watts are committed between two minutes.
	kept := func(from, until int, watts protocol.Watts) func(sample) {
		return func(s sample) {
			s.force(25, 3000)
			commit := func(headroom protocol.Schedule) {
				s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryHeadroom, At: at(30), Headroom: headroom.Then(minute(200), protocol.Free)})
			}
			commit(protocol.Schedule{{From: minute(30), Watts: 15000}})
			s.answer(30, schema.EntryAck, "first", nextGeneration+1)
			s.answer(30, schema.EntryAck, "second", nextGeneration+1)
			commit(protocol.Schedule{{From: minute(from), Watts: watts}, {From: minute(until), Watts: 3000}})
		}
	}
	walk(t, "of headroom, over the limit", []edge{
		{"the running minute", true, kept(30, 31, 15000)},
		{"a watt more", false, kept(30, 31, 15001)},
		{"the next minute too", false, kept(30, 32, 15000)},
		{"only the next minute", false, kept(31, 32, 15000)},
		{"a running minute that had none", false, func(s sample) {
			s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryHeadroom, At: at(2000), Headroom: protocol.Schedule{{From: minute(2000), Watts: 10001}, {From: minute(2001), Watts: protocol.Free}}})
		}},
	})
}

func TestTrueLoadIsThatOfTheHomesTrulyBehindATransformer(t *testing.T) {
	// The home is enrolled on t, and draws a watt more than t has room for.
	behind := func(truly string) func(sample) {
		return func(s sample) {
			if s.transformer.Other = 7001; truly != "t" {
				s.transformer.Homes[0].MappedTo = "t"
				s.Transformers = append(s.Transformers, &Transformer{ID: truly, Limit: 10000, Homes: s.transformer.Homes})
				s.transformer.Homes = nil
			}
		}
	}
	walk(t, "passed the limit", []edge{{"behind it", false, behind("t")}, {"behind another", true, behind("u")}})
	walk(t, "under plans", []edge{{"its booking binds it all the same", false, func(s sample) { behind("u")(s); s.first.Draws[0].Watts++ }}})
}

func TestAMedicalHomeGetsOnlyAnEmptyPlanAfterAForcedGate(t *testing.T) {
	sent := func(m int, change func(*protocol.Plan)) func(sample) {
		return func(s sample) {
			s.force(25, 3000)
			s.transformer.Homes[0].Medical, s.first.Sent, s.second.Sent = true, nil, nil
			plan := protocol.Plan{Version: nextGeneration + 1, AdoptBy: minute(60)}
			change(&plan)
			s.issue(m, plan)
		}
	}
	walk(t, "medical", []edge{
		{"an empty plan", true, sent(30, func(*protocol.Plan) {})},
		{"before the gate", false, sent(21, func(*protocol.Plan) {})},
		{"of the first generation", false, sent(30, func(p *protocol.Plan) { p.Version = 3 })},
		{"with caps", false, sent(30, func(p *protocol.Plan) { p.Caps = turn(0, 70).Caps })},
		{"with a discharge", false, sent(30, func(p *protocol.Plan) { p.Discharge = turn(0, 70).Caps })},
		{"for an event", false, sent(30, func(p *protocol.Plan) { p.Events = []protocol.EventID{1} })},
		{"with a boost", false, sent(30, func(p *protocol.Plan) { p.Boost, p.BoostUntil = 100, minute(70) })},
		{"with a reserve", false, sent(30, func(p *protocol.Plan) { p.Reserve = 5000 })},
	})
}

func TestAPlanInAFreezeKeepsWithinOneThatTheDeviceMayHold(t *testing.T) {
	// The first device holds a turn at minute 130. It is issued another plan, which it may answer, and in the freeze a third.
	frozen := func(second, third protocol.Plan, answers func(sample)) func(sample) {
		return func(s sample) {
			third.Events = []protocol.EventID{9} // so that it cannot pass as a later recovery
			s.issue(21, second)
			answers(s)
			s.add(schema.VerbFreeze, 25)
			s.issue(30, third)
			s.add(schema.VerbUnfreeze, 35)
		}
	}
	answered := func(m int, kind schema.EntryKind, device string) func(sample) {
		return func(s sample) { s.answer(m, kind, device, 3) }
	}
	silent, declined := func(sample) {}, answered(22, schema.EntryDecline, "first")
	longerCut, discharging, onlyDischarging := turn(4, 130), turn(4, 130), protocol.Plan{Version: 4, CutEnd: minute(70)}
	longerCut.CutEnd++
	discharging.Discharge = protocol.Schedule{{From: minute(40), Watts: 3000}, {From: minute(70), Watts: protocol.Free}}
	onlyDischarging.Discharge = discharging.Discharge
	dischargedBefore := discharging
	dischargedBefore.Version = 3
	battery := func(third protocol.Plan) func(sample) {
		return func(s sample) {
			s.transformer.Record[headroomEntry].Figures = &schema.BookingFigures{Devices: []schema.DeviceFigures{{Device: "first", Battery: true}}}
			frozen(turn(3, 130), third, silent)(s)
		}
	}
	// The freeze lasts, and the refill is put off in minute m. The plan before ended in minute 160.
	putOffIn := func(m int) func(sample) {
		return func(s sample) {
			s.transformer.Record[headroomEntry].Figures = &schema.BookingFigures{Devices: []schema.DeviceFigures{{Device: "first", Battery: true}}}
			s.add(schema.VerbFreeze, 25)
			s.issue(m, turn(3, 300))
			s.add(schema.VerbUnfreeze, 200)
		}
	}
	sooner := turn(4, 130)
	sooner.Caps[0].From--
	walk(t, "in the freeze", []edge{
		{"a battery's refill put off", true, battery(turn(4, 40+24*60))},
		{"by over a day after its cut", false, battery(turn(4, 41+24*60))},
		{"as the plan before ends", true, putOffIn(164)},
		{"a battery held anew, once its plan has ended", false, putOffIn(165)},
		{"a battery held sooner", false, battery(sooner)},
		{"a battery's longer cut", false, battery(longerCut)},
		{"a battery's new discharge", false, battery(discharging)},
		{"within the last", true, frozen(turn(3, 100), turn(4, 90), silent)},
		{"within the one that a decline kept", true, frozen(turn(3, 100), turn(4, 130), declined)},
		{"a minute past that one", false, frozen(turn(3, 100), turn(4, 131), declined)},
		{"with a longer cut than that one", false, frozen(turn(3, 100), longerCut, declined)},
		{"a declined extension again", false, frozen(turn(3, 160), turn(4, 160), declined)},
		{"past one that is unanswered", false, frozen(turn(3, 100), turn(4, 130), silent)},
		{"past one that was acknowledged", false, frozen(turn(3, 100), turn(4, 130), answered(22, schema.EntryAck, "first"))},
		{"past one that is declined only later", false, frozen(turn(3, 100), turn(4, 130), answered(31, schema.EntryDecline, "first"))},
		{"past one that a neighbour declined", false, frozen(turn(3, 100), turn(4, 130), answered(22, schema.EntryDecline, "second"))},
		{"the same discharge", true, frozen(dischargedBefore, discharging, silent)},
		{"a new discharge", false, frozen(turn(3, 130), discharging, silent)},
		{"a new discharge with no caps", false, frozen(turn(3, 130), onlyDischarging, silent)},
	})
}

// state puts a limit, and the devices' rating, into the record.
func (s sample) state(limit protocol.Watts) {
	s.transformer.Record[0].Figures = &schema.BookingFigures{Limit: limit, Devices: []schema.DeviceFigures{{Device: "first", Rated: 3000}}}
}

func TestAHubsHeaterMayOnlyFinishItsMinimumRun(t *testing.T) {
	runs := func(kind Kind, minutes int) func(sample) {
		return func(s sample) {
			s.first.Kind, s.first.Draws = kind, nil
			for m := range minutes + 1 {
				s.first.Draws = append(s.first.Draws, Draw{At: at(80 + m), Mode: protocol.ModeNormal, Watts: 3000, Following: 2, Acknowledged: 2})
			}
		}
	}
	walk(t, "drew 3000 W", []edge{{"for five minutes", true, runs(HubHeater, 5)}, {"for six", false, runs(HubHeater, 6)}, {"with no hub", false, runs(Heater, 0)}})
}

func TestAFreezeAllowsOnlyRecovery(t *testing.T) {
	frozen := func(m int, second protocol.Plan, change func(third *protocol.Plan)) func(sample) {
		return func(s sample) {
			s.Exchanges[2].Attempts[0].Sent = at(200) // the derating
			third := turn(4, 200)
			change(&third)
			s.issue(21, second)
			s.add(schema.VerbFreeze, 25)
			s.issue(m, third)
			s.add(schema.VerbUnfreeze, 250)
		}
	}
	held, spared, later := turn(3, 100), turn(3, 100), func(*protocol.Plan) {}
	spared.Caps = slices.Insert(spared.Caps, 1, protocol.Step{From: minute(69), Watts: protocol.Free}, protocol.Step{From: minute(70)})
	deratedTo := func(limit protocol.Watts) func(sample) {
		return func(s sample) {
			frozen(30, spared, later)(s)
			s.Exchanges[2].Attempts[0].Sent = at(29)
			s.state(limit)
		}
	}
	walk(t, "in the freeze", []edge{
		{"a later recovery", true, frozen(30, held, later)},
		{"by over a day", false, frozen(30, held, func(p *protocol.Plan) { *p = turn(4, 41+24*60) })},
		{"once the plan has ended", false, frozen(130, held, later)},
		{"a hold in a minute of the cut that was free", false, frozen(30, spared, later)},
		{"the same on a derated transformer", true, deratedTo(7999)},
		{"that can still bear it", false, deratedTo(8000)},
		{"the same, with its event left out", false, frozen(30, spared, func(p *protocol.Plan) { p.Events = nil })},
		{"a hold before the cut, where it was free", false, func(s sample) { s.event.Call.Start = at(70); frozen(30, spared, later)(s) }},
		{"once it has been lifted", false, frozen(30, protocol.Plan{Version: 3}, later)},
		{"held sooner", false, frozen(30, held, func(p *protocol.Plan) { p.Caps[0].From-- })},
		{"a longer cut", false, frozen(30, held, func(p *protocol.Plan) { p.CutEnd++ })},
		{"that it is too late to change", true, frozen(68, held, func(p *protocol.Plan) { p.CutEnd, p.AdoptBy = minute(71), minute(71) })},
		{"that only claims to be", false, frozen(58, held, func(p *protocol.Plan) { p.CutEnd, p.AdoptBy = minute(71), minute(71) })},
		{"another event", false, frozen(30, held, func(p *protocol.Plan) { p.Events = append(p.Events, 2) })},
		{"a new discharge", false, frozen(30, held, func(p *protocol.Plan) { p.Discharge = p.Caps[1:] })},
	})
}

func TestAfterARestoreOnlyRecoveryThatFitsIsBookedBesideALostPlan(t *testing.T) {
	// The second device holds a turn at minute 100.
	rebook := func(change func(*protocol.Plan)) func(sample) {
		return func(s sample) {
			s.restore(20)
			booked := &s.transformer.Record[len(s.transformer.Record)-1]
			booked.Home, *booked.Plan = "home", turn(nextGeneration+1, 100)
			change(booked.Plan)
		}
	}
	earlierTurn := func(limit protocol.Watts) func(sample) {
		return func(s sample) {
			s.transformer.Limit = limit
			rebook(func(p *protocol.Plan) { p.Caps[1].From-- })(s)
		}
	}
	freed := func(limit protocol.Watts) func(sample) {
		return func(s sample) {
			s.transformer.Limit = limit
			rebook(func(p *protocol.Plan) {
				p.Caps = protocol.Schedule{p.Caps[0], {From: minute(90), Watts: protocol.Free}}
			})(s)
			s.state(limit)
		}
	}
	walk(t, "held the lost plan", []edge{
		{"a home that is let go", false, freed(10999)},
		{"with room to start", true, freed(11000)},
		{"a shorter cut", true, rebook(func(p *protocol.Plan) { p.CutEnd = minute(23) })},
		{"a longer one", false, rebook(func(p *protocol.Plan) { p.CutEnd++ })},
		{"a minute more of turn", false, earlierTurn(10999)},
		{"that fits beside the lost plan's full power", true, earlierTurn(11000)},
		{"for a device with no plan", false, func(s sample) {
			rebook(func(p *protocol.Plan) { p.Events, p.CutEnd = nil, 0 })(s)
			s.second.Answers = nil
		}},
		{"a sooner start", false, rebook(func(p *protocol.Plan) { p.Caps[0].From-- })},
		{"a higher cap", false, rebook(func(p *protocol.Plan) { p.Caps[1].Watts++ })},
		{"another event", false, rebook(func(p *protocol.Plan) { p.Events[0]++ })},
	})
}

func TestACopysShortfallMovesOnlyWithALaterReassessment(t *testing.T) {
	reassess := func(m int, event protocol.EventID, admittedKW float64) func(sample) {
		return func(s sample) {
			held := &s.Copies[0]
			held.Events[0].Shortfall, held.Events[0].AdmittedKW = &schema.Shortfall{}, admittedKW
			held.Actions = append(held.Actions, schema.Entry{At: at(m), Events: []protocol.EventID{event}, Action: &schema.Action{Verb: schema.VerbReassess}})
		}
	}
	walk(t, "has it wrong", []edge{
		{"after the run", true, reassess(141, 1, 4)},
		{"in the run", false, reassess(140, 1, 4)},
		{"of another event", false, reassess(141, 2, 4)},
		{"that lowers what was admitted", false, reassess(141, 1, 3)},
	})
}

func TestACopysExpectedKWMovesOnlyWithTheClock(t *testing.T) {
	// The event promises 5, 4 and 3 kW, in parts that end in minutes 30, 50 and 70.
	read := func(ended int, final, copied float64, phase schema.Phase, short *schema.Shortfall) func(sample) {
		return func(s sample) {
			s.Ended, s.event.Phase, s.event.ExpectedKW, s.event.Shortfall = at(ended), schema.Cutting, final, short
			if ended >= 70 {
				s.event.Phase = schema.Recovering
			}
			for i, kW := range []float64{5, 4, 3} {
				s.event.Promises = append(s.event.Promises, schema.Promise{From: at(10 + 20*i), Until: at(30 + 20*i), AdmittedKW: kW})
			}
			other := *s.event
			other.Phase, other.ExpectedKW = phase, copied
			s.Copies[0].Events[0] = other
		}
	}
	walk(t, "lacks event 1", []edge{
		{"the same part", true, read(40, 4, 4, schema.Cutting, nil)},
		{"a later part", true, read(40, 4, 3, schema.Cutting, nil)},
		{"the last part, after the cut", true, read(20, 5, 3, schema.Recovering, nil)},
		{"no part", false, read(40, 4, 3.5, schema.Cutting, nil)},
		{"an earlier part", false, read(40, 4, 5, schema.Cutting, nil)},
		{"a middle part, after the cut", false, read(20, 5, 4, schema.Recovering, nil)},
		{"another part of a cut that was over", false, read(140, 3, 4, schema.Recovering, nil)},
		{"a promise in place of a shortfall", false, read(40, 1, 3, schema.Cutting, &schema.Shortfall{ExpectedKW: 1})},
	})
}
