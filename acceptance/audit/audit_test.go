package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var noon = time.Date(2027, 1, 18, 12, 0, 0, 0, time.UTC)

func at(minutes int) time.Time           { return noon.Add(time.Duration(minutes) * time.Minute) }
func minute(minutes int) protocol.Minute { return minuteOf(at(minutes)) }

// turn is a plan that holds a 3 kW heat pump from minute 10, and lets it run for 30 minutes from restart.
func turn(version protocol.Version, restart int) protocol.Plan {
	return protocol.Plan{
		Version: version, Events: []protocol.EventID{1}, AdoptBy: minute(10), CutEnd: minute(70), Restart: minute(restart),
		Caps: protocol.Schedule{{From: minute(10)}, {From: minute(restart), Watts: 3000}, {From: minute(restart + 30), Watts: protocol.Free}},
	}
}

// sample is a sound history, with handles on its parts. Two heat pumps share 3 kW of headroom. The first
// moves its turn from minute 70 to 130, and once it has acknowledged that, the second gets minute 100.
type sample struct {
	*History
	transformer   *Transformer
	first, second *Device
	event         *schema.Event
	call, extend  *Exchange
}

// The positions in the sample's record.
const (
	headroomEntry = 0
	secondAck     = 4
	otherPlan     = 5
	noteEntry     = 7
)

func newSample() sample {
	plans := []protocol.Plan{turn(1, 70), turn(2, 130), turn(1, 100)}
	note := protocol.Note{Number: 1, Kind: protocol.NoteOverride, At: protocol.InstantOf(at(20)), Plan: 1}
	first := &Device{
		Rated: 3000,
		ID:    "first", Sent: slices.Clone(plans[:2]), Answers: []Answer{{At: at(1), Version: 1}, {At: at(2), Version: 2}},
		Draws:  []Draw{{At: at(130), Mode: protocol.ModePlan, Watts: 3000, Following: 2, Acknowledged: 2}},
		Clocks: []ClockReading{{Asked: at(0), Told: at(0), Heard: at(1)}},
	}
	second := &Device{ID: "second", Rated: 3000, Sent: slices.Clone(plans[2:]), Answers: []Answer{{At: at(3), Version: 1}}, Notes: []Note{{at(20), note}}, Recorded: 1}
	home := &Home{ID: "home", Devices: []*Device{first, second}, DrawnWh: map[protocol.Minute]float64{}, TwinWh: map[protocol.Minute]float64{minute(10): 5000}}
	transformer := &Transformer{ID: "t", Feeder: "f", Limit: 10000, Other: 5000, FinalLimitKW: 9, Homes: []*Home{home}, Record: []schema.Entry{
		{Kind: schema.EntryHeadroom, At: at(0), Headroom: protocol.Schedule{{From: minute(0), Watts: 3000}, {From: minute(200), Watts: protocol.Free}}},
		{Kind: schema.EntryPlan, At: at(0), Device: "first", Plan: &plans[0]},
		{Kind: schema.EntryAck, At: at(1), Device: "first", Version: 1},
		{Kind: schema.EntryPlan, At: at(1), Device: "first", Plan: &plans[1]},
		{Kind: schema.EntryAck, At: at(2), Device: "first", Version: 2},
		{Kind: schema.EntryPlan, At: at(2), Device: "second", Plan: &plans[2]},
		{Kind: schema.EntryAck, At: at(3), Device: "second", Version: 1},
		{Kind: schema.EntryNote, At: at(20), Device: "second", Note: &note},
	}}
	called := schema.Event{
		ID: 1, CalledBy: "ana", Decision: schema.Admitted, Homes: 1, AdmittedKW: 4, Revision: 1, End: at(60),
		Call: schema.Call{RequestID: "call", Scope: schema.Scope{"f"}, Start: at(10), DurationMin: 50, AskKWPerHome: 4},
	}
	extended := called
	extended.Revision, extended.End = 2, at(70)
	extended.Changes = []schema.Change{{RequestID: "extend", By: "ana", ByMin: 10, End: at(70)}}
	h := &History{
		Speed: 1, Calm: at(60), Ended: at(140), Steady: 1, Last: 1, Transformers: []*Transformer{transformer}, Events: []schema.Event{extended},
		Exchanges: []*Exchange{
			{Operator: "ana", Verb: schema.VerbCall, RequestID: "call", Call: called.Call, Attempts: []Attempt{{Sent: at(0), Code: schema.Unavailable}, {Heard: at(0), Event: called}}},
			{Operator: "ana", Verb: schema.VerbExtend, RequestID: "extend", Event: 1, ByMin: 10, Attempts: []Attempt{{Heard: at(1), Event: extended}}},
			{Operator: "ana", Verb: schema.VerbDerate, RequestID: "derate", Transformer: "t", Pct: 90, Attempts: []Attempt{{}}},
		},
		Reads:    []Read{{Sent: at(2), Event: 1, Revision: 2}},
		Polls:    []Poll{{Sent: at(30), AsOf: at(29)}, {Sent: at(70), AsOf: at(69)}},
		Ledgers:  []schema.Ledger{{Minutes: []schema.LedgerMinute{{GrantedKW: 3, HeadroomKW: 3}}}},
		Owners:   []schema.Shard{{Owner: "a", Epoch: 1}, {Owner: "b", Epoch: 2}},
		Excerpts: []Excerpt{{Transformer: "t", Record: slices.Clone(transformer.Record[:3])}},
		Stories:  []Story{{Home: "home", Sent: at(2), Record: slices.Clone(transformer.Record[:3])}},
	}
	for _, x := range h.Exchanges {
		h.Actions = append(h.Actions, schema.Entry{Kind: schema.EntryAction, Action: &schema.Action{Operator: "ana", Verb: x.Verb, RequestID: x.RequestID}})
	}
	h.Copies = []Copy{{
		Holder: "b", Events: slices.Clone(h.Events), Actions: slices.Clone(h.Actions),
		Records: map[string][]schema.Entry{"t": slices.Clone(transformer.Record)},
	}}
	return sample{h, transformer, first, second, &h.Events[0], h.Exchanges[0], h.Exchanges[1]}
}

func (s sample) drop(entry int) {
	s.transformer.Record = slices.Delete(s.transformer.Record, entry, entry+1)
}

// add appends an acknowledged request that has no id.
func (s sample) add(verb schema.Verb, minutes int) {
	s.Exchanges = append(s.Exchanges, &Exchange{Verb: verb, Home: "home", Transformer: "t", Attempts: []Attempt{{Sent: at(minutes), Heard: at(minutes)}}})
}

// restore loses all but the first device's first plan, and has the restored cluster grant at that minute.
func (s sample) restore(granted int) {
	plan := turn(1<<32+1, 300)
	s.Loss, s.Copies = &Loss{From: at(1), Until: at(5)}, nil
	s.transformer.Record = append(s.transformer.Record[:3], schema.Entry{Kind: schema.EntryPlan, At: at(granted), Device: "second", Plan: &plan})
}

// recommit commits new headroom in the minute of the first device's draw, maybe after it has acknowledged a release.
func (s sample) recommit(watts protocol.Watts, released bool) {
	s.Copies = nil
	if released {
		release := protocol.Plan{Version: 3, AdoptBy: minute(140)}
		s.first.Sent = append(s.first.Sent, release)
		s.first.Answers = append(s.first.Answers, Answer{At: at(130), Version: 3})
		s.transformer.Record = append(s.transformer.Record,
			schema.Entry{Kind: schema.EntryPlan, At: at(130), Device: "first", Plan: &release},
			schema.Entry{Kind: schema.EntryAck, At: at(130), Device: "first", Version: 3})
	}
	headroom := protocol.Schedule{{From: minute(130), Watts: watts}, {From: minute(200), Watts: protocol.Free}}
	s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryHeadroom, At: at(130), Headroom: headroom})
}

// release has an operator release the home in minute 30, which lifts both plans. The first device is then issued more.
func (s sample) release(later ...protocol.Plan) {
	s.Copies = nil
	action := &schema.Action{Verb: schema.VerbRelease, RequestID: "release"}
	s.Actions = append(s.Actions, schema.Entry{Kind: schema.EntryAction, Action: action})
	s.add(schema.VerbRelease, 30)
	s.Exchanges[len(s.Exchanges)-1].RequestID = action.RequestID
	for _, d := range []*Device{s.first, s.second} {
		s.transformer.Record = append(s.transformer.Record,
			schema.Entry{Kind: schema.EntryAction, At: at(30), Device: d.ID, Action: action},
			schema.Entry{Kind: schema.EntryPlan, At: at(30), Device: d.ID, Plan: &protocol.Plan{Version: 3, AdoptBy: minute(160)}})
	}
	for _, plan := range later {
		s.transformer.Record = append(s.transformer.Record, schema.Entry{Kind: schema.EntryPlan, At: at(35), Device: "first", Plan: &plan})
	}
}

// force has the gate forced at a minute, and the first headroom raised.
func (s sample) force(m int, headroom protocol.Watts) {
	s.Copies, s.Excerpts = nil, nil
	s.Faults = append(s.Faults, Fault{At: at(m), What: ForcedGate + " a"})
	s.transformer.Record[headroomEntry].Headroom[0].Watts = headroom
}

func TestSoundHistoryPasses(t *testing.T) {
	restored := newSample()
	restored.restore(160)
	released := newSample()
	released.recommit(3000, true)
	lifted := newSample()
	lifted.release()
	doubted := newSample()
	doubted.force(-1, 10001)
	for _, s := range []sample{newSample(), restored, released, lifted, doubted} {
		if findings := Judge(s.History).Findings; len(findings) > 0 {
			t.Errorf("findings: %v", findings)
		}
	}
}

func TestDoctoredHistoriesFail(t *testing.T) {
	cases := []struct {
		name    string
		promise Promise
		says    string
		doctor  func(s sample)
	}{
		{"a watt too little headroom", Headroom, "is granted", func(s sample) { s.transformer.Record[headroomEntry].Headroom[0].Watts-- }},
		{"a grant between an unanswered device's slots", Headroom, "6000 W is granted at 13:40", func(s sample) { s.drop(secondAck) }},
		{"a grant on a turn that a decline kept", Headroom, "is granted", func(s sample) {
			s.transformer.Record[secondAck].Kind = schema.EntryDecline
			*s.transformer.Record[otherPlan].Plan = turn(1, 70)
		}},
		{"too much freed at once", Headroom, "plans free 12000 W", func(s sample) {
			s.transformer.Record[headroomEntry].Figures = &schema.BookingFigures{Devices: []schema.DeviceFigures{{Device: "first", Rated: 6000}, {Device: "second", Rated: 6000}}}
			s.transformer.Record[otherPlan].Plan.Caps = s.transformer.Record[3].Plan.Caps
		}},
		{"headroom over the limit", Headroom, "over the limit", func(s sample) { s.transformer.Record[headroomEntry].Headroom[0].Watts = 10001 }},
		{"the same before a forced gate", Headroom, "over the limit", func(s sample) { s.force(1, 10001) }},
		{"more after one than doubted devices draw", Headroom, "over the limit", func(s sample) { s.force(-1, 16001) }},
		{"a grant over the limit after one", Headroom, "is granted", func(s sample) { s.force(-1, 10001); s.transformer.Limit = 2999 }},
		{"true draw over the headroom", Headroom, "under plans", func(s sample) { s.first.Draws[0].Watts++ }},
		{"headroom lowered under a draw", Headroom, "under plans", func(s sample) { s.recommit(2999, false) }},
		{"a draw hidden by raising the headroom", Headroom, "under plans", func(s sample) { s.first.Draws[0].Watts++; s.recommit(4000, false) }},
		{"headroom lowered in the minute of a release", Headroom, "under plans", func(s sample) { s.recommit(2999, true) }},
		{"true overload", Headroom, "passed the limit", func(s sample) { s.transformer.Other = 7001 }},
		{"a grant beside a lost plan", Headroom, "first held the lost plan 2", func(s sample) { s.restore(159) }},
		{"true overload after a restore", Headroom, "passed the limit", func(s sample) { s.restore(160); s.transformer.Other = 7001 }},
		{"an overbooked ledger view", Headroom, "its ledger", func(s sample) { s.Ledgers[0].Minutes[0].GrantedKW = 4 }},

		{"a lost event", Durability, "0 times in the list", func(s sample) { s.Events = nil }},
		{"an event lost from a backup", Durability, "0 times in the list", func(s sample) { s.restore(160); s.Events = nil }},
		{"a doubled event", Durability, "2 times in the list", func(s sample) { s.Events = append(s.Events, *s.event) }},
		{"a changed decision", Durability, "is now event", func(s sample) { s.event.Decision = schema.ScaledDown }},
		{"a lost change", Durability, "0 times in its event's", func(s sample) { s.event.Changes = nil }},
		{"a rejected change that took effect", Durability, "1 times in its event's", func(s sample) { s.extend.Attempts[0].Code = schema.Conflict }},
		{"a lost cancellation", Durability, "no longer cancelled", func(s sample) {
			s.extend.Verb, s.extend.Attempts[0].Event.Cancelled, s.event.Changes = schema.VerbCancel, true, nil
		}},
		{"an extension applied twice", Durability, "ends at", func(s sample) { s.event.End = at(80) }},
		{"a derating applied twice", Durability, "2 times in the limit", func(s sample) { s.transformer.FinalLimitKW = 8.1 }},
		{"an event from nowhere", Durability, "nobody called", func(s sample) { s.Exchanges = s.Exchanges[1:] }},
		{"a stale read", Durability, "gave revision 1", func(s sample) { s.Reads[0].Revision = 1 }},
		{"a confirmed note lost", Durability, "was told that note", func(s sample) { s.drop(noteEntry) }},
		{"a replica with another decision", Durability, "b lacks event 1", func(s sample) { s.Copies[0].Events[0].AdmittedKW = 3 }},
		{"a replica that lacks an action", Durability, "b has other actions", func(s sample) { s.Copies[0].Actions = s.Actions[1:] }},
		{"a replica whose record is short", Durability, "b has another record", func(s sample) { s.Copies[0].Records["t"] = s.transformer.Record[:noteEntry] }},
		{"a replica whose record differs", Durability, "b has another record", func(s sample) { s.Copies[0].Records["t"][secondAck].Version = 1 }},

		{"an old plan followed", PlanOrder, "after acknowledging", func(s sample) { s.first.Draws[0].Following = 1 }},
		{"an old plan stored", PlanOrder, "answered plan 1 after", func(s sample) { slices.Reverse(s.first.Answers) }},
		{"a late plan stored", PlanOrder, "adopt-by", func(s sample) { s.first.Answers[1].At = at(10) }},
		{"an early restart", PlanOrder, "allows 0 W", func(s sample) { s.first.Draws[0].At = at(129) }},

		{"plans for a refused event", Admission, "whose decision", func(s sample) { s.event.Decision = schema.Refused }},
		{"plans out of scope", Admission, "outside its scope", func(s sample) { s.transformer.Feeder = "other" }},
		{"more admitted than asked", Admission, "of 4 asked", func(s sample) { s.event.AdmittedKW = 5 }},
		{"a wrong count of homes", Admission, "counts 2 homes", func(s sample) { s.event.Homes = 2 }},
		{"a promise not delivered", Admission, "delivered 0 kW", func(s sample) { s.transformer.Homes[0].DrawnWh[minute(10)] = 5000 }},

		{"a late report under faults", Reports, "6m0s old", func(s sample) { s.Polls[0].AsOf = at(24) }},
		{"a late report afterwards", Reports, "6m0s old", func(s sample) { s.Polls[1].AsOf = at(64) }},
		{"energy that was not drawn", Reports, "reports that", func(s sample) {
			s.Report.Points = []schema.ReductionPoint{{At: at(10), Minutes: 1, ActualKW: 60}}
		}},
		{"recovery reported inside the cut", Reports, "in its cut", func(s sample) {
			s.Calm, s.transformer.Homes[0].DrawnWh[minute(75)] = at(80), 1000
			s.Report.Points = []schema.ReductionPoint{{At: at(10), Minutes: 1, ActualKW: 60, ErrorKW: 30}}
		}},

		{"an unrecorded plan", Record, "lacks or has wrong", func(s sample) { s.drop(otherPlan) }},
		{"an unrecorded answer", Record, "is not recorded", func(s sample) { s.drop(secondAck) }},
		{"an invented answer", Record, "never gave", func(s sample) { s.first.Answers[1].Declined = true }},
		{"an invented note", Record, "never sent", func(s sample) { s.second.Notes = nil }},
		{"a doubled note", Record, "recorded 2 times", func(s sample) { s.transformer.Record = append(s.transformer.Record, s.transformer.Record[noteEntry]) }},
		{"an unrecorded call", Record, "0 times in the record", func(s sample) { s.Actions = s.Actions[1:] }},
		{"the wrong caller", Record, "was called by", func(s sample) { s.call.Operator = "bob" }},
		{"a story without a plan", Record, "the story", func(s sample) { s.Stories[0].Sent = at(3) }},
		{"a rewritten record", Record, "do not begin", func(s sample) { s.Excerpts[0].Record[2].At = at(5) }},

		{"a medical home planned", Residents, "medical", func(s sample) { s.transformer.Homes[0].Medical = true }},
		{"a home planned after opting out", Residents, "called after its opt_out", func(s sample) { s.add(schema.VerbOptOut, -1) }},
		{"a lost opt-out", Durability, "no longer opted out", func(s sample) { s.add(schema.VerbOptOut, 5) }},
		{"a lost move", Durability, "was moved to", func(s sample) { s.add(schema.VerbMove, 5) }},
		{"an empty plan for one with no gate forced", Residents, "medical", func(s sample) {
			s.transformer.Homes[0].Medical, s.first.Sent, s.second.Sent = true, []protocol.Plan{{Version: 1}}, nil
		}},
		{"an empty plan for one before a forced gate", Residents, "medical", func(s sample) {
			s.force(50, 3000)
			s.transformer.Homes[0].Medical, s.first.Sent, s.second.Sent = true, []protocol.Plan{{Version: 1}}, nil
		}},
		{"caps for one after a forced gate", Residents, "medical", func(s sample) { s.force(-1, 3000); s.transformer.Homes[0].Medical = true }},
		{"a plan in a freeze", Admission, "in the freeze", func(s sample) { s.add(schema.VerbFreeze, 1); s.add(schema.VerbUnfreeze, 3) }},
		{"a release that lifted nothing", Residents, "was left under plan 2", func(s sample) { s.add(schema.VerbRelease, 30) }},
		{"a release that was declined", Residents, "was left under plan 2", func(s sample) {
			s.release()
			s.transformer.Record = append(s.transformer.Record[:noteEntry+3], schema.Entry{Kind: schema.EntryDecline, At: at(30), Device: "first", Version: 3})
			s.Exchanges[len(s.Exchanges)-1].Attempts[0] = Attempt{Sent: at(31), Heard: at(31)}
		}},
		{"a released home held again", Residents, "held again", func(s sample) { s.release(turn(4, 130)) }},
		{"a hot home", Residents, "above its setpoint", func(s sample) { s.transformer.Homes[0].WarmestC = 1.7 }},
		{"a cold home", Residents, "below its setpoint", func(s sample) { s.transformer.Homes[0].DeepestC = 2.7 }},

		{"two plans with one version", Fencing, "two different plans", func(s sample) { s.first.Sent = append(s.first.Sent, turn(2, 140)) }},
		{"two owners in one epoch", Fencing, "had the owners", func(s sample) { s.Owners[1].Epoch = 1 }},
		{"a wrong time told", Fencing, "was told the time", func(s sample) { s.first.Clocks[0].Told = at(5) }},

		{"a request never answered", Progress, "definite answer", func(s sample) { s.call.Attempts = s.call.Attempts[:1] }},
		{"an event never decided", Progress, "never decided", func(s sample) { s.event.Decision = schema.Pending }},
		{"a plan never delivered", Progress, "never got plan 2", func(s sample) { s.first.Answers = s.first.Answers[:1] }},
		{"a device not armed", Progress, "not armed", func(s sample) { s.second.Answers[0].Declined = true }},

		{"an internal error", Interface, "internal error", func(s sample) { s.call.Attempts[0].Code = schema.Internal }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newSample()
			c.doctor(s)
			findings := Judge(s.History).Findings
			if !slices.ContainsFunc(findings, func(f Finding) bool { return f.Promise == c.promise && strings.Contains(f.Detail, c.says) }) {
				t.Errorf("no %s finding says %q: %v", c.promise, c.says, findings)
			}
		})
	}
}
