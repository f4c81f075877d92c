package story_test

import (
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
19:05 With its clock lost, the heat pump went over to its fallback cycle. The device had no clock; this is when it was recorded.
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
