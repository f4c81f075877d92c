package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAnOfflineOverrideIsToldWhenItHappened(t *testing.T) {
	zone := time.FixedZone("EST", -5*3600)
	start := protocol.InstantOf(time.Date(2027, 1, 18, 17, 30, 0, 0, zone)).Minute()
	at := func(offset protocol.Minute) time.Time { return (start + offset).Start().Time() }
	plan := &protocol.Plan{
		Version: protocol.FirstVersion(0), CutEnd: start + 120, Restart: start + 135,
		Caps: protocol.Schedule{}.Then(start, 0).Then(start+135, 3000).Then(start+420, protocol.Free),
	}
	inEvent := []protocol.EventID{1}
	entries := []schema.Entry{
		{Kind: schema.EntryAction, At: at(-10), Events: inEvent, Action: &schema.Action{Operator: "ana", Verb: schema.VerbCall}},
		{Kind: schema.EntryPlan, At: at(-10), Events: inEvent, Device: "d", Plan: plan},
		{Kind: schema.EntryAck, At: at(-9), Events: inEvent, Device: "d", Version: plan.Version},
		{Kind: schema.EntryNote, At: at(90), Device: "d", Note: &protocol.Note{Kind: protocol.NoteOverride, At: (start + 20).Start(), Until: start + 300}},
		{Kind: schema.EntryNote, At: at(95), Device: "d", Note: &protocol.Note{Kind: protocol.NoteFallback}},
	}
	events := []schema.Event{
		{ID: 2, CalledBy: "elsewhere"},
		{
			ID: 1, CalledBy: "ana", CalledAt: at(-10), Call: schema.Call{Name: "E1", Start: at(0), DurationMin: 120},
			Changes: []schema.Change{{By: "ben", At: at(60), ByMin: 30, End: at(150)}},
		},
	}
	var got strings.Builder
	teller := story.Teller{Zone: zone, Devices: []schema.DeviceState{{ID: "d", Kind: "heat_pump"}}}
	for _, line := range teller.Tell(entries, events) {
		got.WriteString(line.At.In(zone).Format("15:04 ") + line.Text + "\n")
	}
	const want = `17:20 ana called event 1 (E1), from 17:30 EST to 19:30 EST.
17:20 Plan 1 was issued to the heat pump: hold back from 17:30 EST, recover from 19:45 EST at up to 3.0 kW, run normally from Tue 00:30 EST.
17:21 Plan 1 was stored and acknowledged by the heat pump.
17:50 The resident overrode the plan, which freed the heat pump until 22:30 EST.
18:30 ben extended event 1 (E1) by 30 minutes, to 20:00 EST.
19:05 With its clock or its power lost, the heat pump went over to its fallback cycle. The device had no clock; this is when it was recorded.
`
	if got.String() != want {
		t.Fatalf("got\n%swant\n%s", got.String(), want)
	}
}

// Such a time cannot even be written as JSON, so it would have spoilt the home's whole story.
func TestANoteDatedFarAheadIsToldWhenItWasRecorded(t *testing.T) {
	recorded := time.Date(2027, 1, 18, 17, 30, 0, 0, time.UTC)
	note := &protocol.Note{Kind: protocol.NoteOverride, At: protocol.Instant(recorded.UnixMicro())}
	if line := (story.Teller{Zone: time.UTC}).Line(schema.Entry{Kind: schema.EntryNote, At: recorded, Note: note}); !line.At.Equal(recorded) {
		t.Errorf("it is told at %v", line.At)
	}
}

var (
	eastern = time.FixedZone("EST", -5*3600)
	// midnight begins Tuesday.
	midnight = protocol.InstantOf(time.Date(2027, 1, 19, 0, 0, 0, 0, eastern)).Minute()
)

func timeAt(offset protocol.Minute) time.Time { return (midnight + offset).Start().Time() }

// caps takes minutes from midnight and watts, in turn.
func caps(steps ...int) (s protocol.Schedule) {
	for step := range slices.Chunk(steps, 2) {
		s = s.Then(midnight+protocol.Minute(step[0]), protocol.Watts(step[1]))
	}
	return s
}

const free = int(protocol.Free)

func TestAPlanIsToldFromWhenItWasIssued(t *testing.T) {
	for want, plan := range map[string]protocol.Plan{
		// A shed's plan keeps the slot of Monday's, and has no turn.
		"hold back from 00:12 EST, run normally from 01:12 EST":                                                                        {Restart: midnight - 42, Caps: caps(12, 0, 72, free)},
		"go on holding back, recover from 00:40 EST at up to 3.0 kW, run normally from 01:12 EST":                                      {Restart: midnight - 42, Caps: caps(-42, 5000, -5, 0, 40, 3000, 72, free)},
		"go on recovering at up to 3.0 kW, hold back from 00:20 EST, run normally from 01:12 EST":                                      {Restart: midnight, Caps: caps(0, 3000, 20, 0, 72, free)},
		"go on running at up to 4.0 kW, hold back from 00:30 EST, recover from 01:00 EST at up to 3.0 kW, run normally from 01:12 EST": {CutEnd: midnight + 50, Caps: caps(0, 4000, 30, 0, 60, 3000, 72, free)},
		"hold back from 00:12 EST, take turns from 00:30 EST at up to 3.0 kW, run normally from 01:12 EST":                             {CutEnd: midnight + 50, Caps: caps(12, 0, 30, 3000, 40, 0, 72, free)},
		"hold back from 00:12 EST, take turns from 00:30 EST, run normally from 01:12 EST":                                             {CutEnd: midnight + 50, Caps: caps(12, 0, 30, free, 40, 0, 72, free)},
		"supply the home with up to 3.0 kW until 01:00 EST and with up to 1.0 kW from 07:00 EST until 08:00 EST, run normally from 08:00 EST": {
			CutEnd: midnight + 480, Discharge: caps(-90, 5000, -60, free, 0, 2000, 30, 3000, 60, free, 420, 1000, 480, free),
		},
		"keep its charge until 01:00 EST, supply the home with up to 2.0 kW from 01:00 EST until 02:00 EST, run normally from 02:00 EST": {
			CutEnd: midnight + 120, Discharge: caps(15, 0, 60, 2000, 120, free),
		},
		"run normally": {Caps: caps(-60, 0, 5, free)},
	} {
		plan.Version = 7
		line := story.Teller{Zone: eastern}.Line(schema.Entry{Kind: schema.EntryPlan, At: timeAt(10), Device: "d", Plan: &plan})
		if line.Text != "Plan 7 was issued to device d: "+want+"." {
			t.Errorf("got %q, want %q", line.Text, want)
		}
	}
}

func TestOnlyTheFirstAndLastPlansOfANightStandOut(t *testing.T) {
	var entries []schema.Entry
	for i, issued := range []int{0, 10, 20, 30, 40, 1440, 1450} {
		plan := &protocol.Plan{Version: protocol.Version(i + 1), Events: []protocol.EventID{1}, Caps: caps(issued+5, 0, issued+300, free)}
		entries = append(entries, schema.Entry{Kind: schema.EntryPlan, At: timeAt(protocol.Minute(issued)), Device: "d", Plan: plan})
		if plan.Version != 5 {
			entries = append(entries, schema.Entry{Kind: schema.EntryAck, At: timeAt(protocol.Minute(issued)), Device: "d", Version: plan.Version})
		}
	}
	var kept []string
	for _, line := range (story.Teller{Zone: eastern}).Tell(entries, nil) {
		if !line.Replaced {
			kept = append(kept, strings.Fields(line.Text)[1])
		}
	}
	// The device never took plan 5, so plan 4 is the one that it followed.
	if got := strings.Join(kept, " "); got != "1 1 4 4 5 6 6 7 7" {
		t.Errorf("the lines that stand out are about plans %s", got)
	}
}

func TestAnOfflineDeviceIsToldByThePlanThatItHolds(t *testing.T) {
	holds := protocol.Plan{Version: 1, Caps: caps(0, 0, 120, 3000, 140, 0, 300, free)}
	d := schema.DeviceState{
		ID: "d", Kind: "heat_pump", Mode: protocol.ModePlan, Silent: true, LastReport: timeAt(5), Held: 1,
		Course: schema.Course{Held: true, NextTurn: timeAt(120), TurnUntil: timeAt(140), FreeFrom: timeAt(300)},
	}
	const held = "The heat pump is held now. Its next turn is from 02:00 EST to 02:20 EST. It runs normally from 05:00 EST. It was last heard at 00:05 EST."
	for change, newer := range map[string]protocol.Plan{
		"run normally": {Version: 2},
		"go on holding back, recover from 01:00 EST at up to 3.0 kW, run normally from 04:00 EST": {Version: 2, Restart: protocol.InstantOf(timeAt(60)).Minute(), Caps: caps(0, 0, 60, 3000, 240, free)},
		"take turns from 00:30 EST to keep its transformer under its limit, waiting for 45 minutes in all and at most 30 at a time, run normally from 04:00 EST": {
			Version: 2, Caps: caps(0, 0, 60, 3000, 120, 0, 135, 3000, 240, free),
		},
	} {
		d.Plans = []protocol.Plan{holds, newer}
		got := story.Teller{Zone: eastern, Devices: []schema.DeviceState{d}}.Summary(d, timeAt(30))
		if want := held + " It has not acknowledged plan 2, which may not have reached it: " + change + "."; got != want {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
	}
}

func TestAHomeIsInAnEventOnlyIfAPlanReachesItsCut(t *testing.T) {
	morning := schema.Event{ID: 2, CalledBy: "ana", Call: schema.Call{Start: timeAt(420), DurationMin: 60}, End: timeAt(480), Phase: schema.Ended}
	for name, c := range map[string]struct {
		issued, adoptBy protocol.Minute
		caps            protocol.Schedule
		in              bool
	}{
		"it ends the night before":         {-300, -295, caps(-360, 0, -30, free), false},
		"it was made after the cut":        {500, 505, caps(400, 0, 600, free), false},
		"it holds the home in the cut":     {-300, -295, caps(420, 0, 600, free), true},
		"it was sent back after a restore": {500, 400, caps(420, 0, 600, free), true},
	} {
		plan, teller := &protocol.Plan{Version: 1, AdoptBy: midnight + c.adoptBy, Caps: c.caps}, story.Teller{Zone: eastern}
		entries := []schema.Entry{{Kind: schema.EntryPlan, At: timeAt(c.issued), Events: []protocol.EventID{1, 2}, Device: "d", Plan: plan}}
		named := len(teller.Tell(entries, []schema.Event{morning})) > 1
		if absence := teller.Absence(entries, morning, schema.Home{}, nil); named != c.in || (absence == "") != c.in {
			t.Errorf("%s: the event is named: %v, and the absence is %q", name, named, absence)
		}
	}
}

func TestALongerOptOutIsNotToldAsTheEndOfOne(t *testing.T) {
	change := schema.FieldChange{Field: "opt_outs", Old: "2027-01-25T05:00:00Z/2027-01-26T05:00:00Z", New: "2027-01-25T05:00:00Z/2027-01-28T05:00:00Z"}
	line := story.Teller{Zone: eastern}.Line(schema.Entry{Action: &schema.Action{Operator: "ana", Verb: schema.VerbOptOut, Changes: []schema.FieldChange{change}}})
	if line.Text != "ana changed the home's opt-outs: opted out from 25 Jan 2027 00:00 EST until 28 Jan 2027 00:00 EST." {
		t.Error(line.Text)
	}
}
