package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A doctoring changes a sound history. It must then have a finding that says some words, or none at all if there are no words.
type doctoring[S any] struct {
	name    string
	promise Promise
	says    string
	doctor  func(s S)
}

func tryAll[S any](t *testing.T, sound func() S, judge func(S) []Finding, cases []doctoring[S]) {
	t.Helper()
	for _, c := range append(cases, doctoring[S]{name: "as it is", doctor: func(S) {}}) {
		t.Run(c.name, func(t *testing.T) {
			s := sound()
			c.doctor(s)
			findings := judge(s)
			if c.says == "" && len(findings) > 0 {
				t.Errorf("findings: %v", findings)
			}
			if c.says != "" && !slices.ContainsFunc(findings, func(f Finding) bool { return f.Promise == c.promise && strings.Contains(f.Detail, c.says) }) {
				t.Errorf("no %s finding says %q: %v", c.promise, c.says, findings)
			}
		})
	}
}

// timedSample adds a thermostat that stores a hold until minute 200, and then one until 150 in its place.
type timedSample struct {
	sample
	street     *Transformer
	thermostat *Device
	long, cut  *protocol.Plan
}

func holdPlan(version protocol.Version, until int) *protocol.Plan {
	hold := protocol.Hold{From: minute(10), Until: minute(until), Offset: 190}
	return &protocol.Plan{
		Version: version, Events: []protocol.EventID{1}, AdoptBy: minute(until), CutEnd: minute(70), Restart: hold.Until, Hold: hold,
		Caps: protocol.Schedule{{From: hold.From}, {From: hold.Until, Watts: 3000}, {From: hold.Until + 15, Watts: protocol.Free}},
	}
}

func newTimedSample() timedSample {
	s := timedSample{sample: newSample(), long: holdPlan(1, 200), cut: holdPlan(2, 150)}
	first, second := s.long.Hold, protocol.Hold{From: minute(30), Until: minute(150), Offset: 188}
	s.thermostat = &Device{ID: "timed", Kind: Ecobee, Rated: 3000, Shown: []Shown{
		{At: at(2), Holds: []protocol.Hold{first}}, {At: at(31), Holds: []protocol.Hold{first, second}}, {At: at(33), Holds: []protocol.Hold{second}},
	}}
	s.street = &Transformer{ID: "u", Feeder: "f", Limit: 10000, Homes: []*Home{{ID: "cottage", Devices: []*Device{s.thermostat}}}, Record: []schema.Entry{
		{Kind: schema.EntryHeadroom, At: at(0), Headroom: protocol.Schedule{{From: minute(0), Watts: 3000}, {From: minute(300), Watts: protocol.Free}}},
		{Kind: schema.EntryPlan, At: at(0), Device: "timed", Plan: s.long},
		{Kind: schema.EntryAck, At: at(4), Device: "timed", Version: 1},
		{Kind: schema.EntryPlan, At: at(30), Device: "timed", Plan: s.cut},
		{Kind: schema.EntryAck, At: at(35), Device: "timed", Version: 2},
	}}
	s.Transformers, s.Copies = append(s.Transformers, s.street), nil
	s.event.Homes, s.event.Decision = 2, schema.ScaledDown
	s.call.Attempts[1].Event.Decision = schema.ScaledDown
	return s
}

// show has the thermostat store some holds from minute 40.
func (s timedSample) show(dismissed bool, holds ...protocol.Hold) {
	s.thermostat.Show(Shown{At: at(40), Holds: holds, Dismissed: dismissed})
}

func (s timedSample) record(minutes int, entry schema.Entry) {
	entry.At, entry.Device = at(minutes), "timed"
	s.street.Record = append(s.street.Record, entry)
}

func (s timedSample) override(minutes int, number uint32) {
	s.record(minutes, schema.Entry{Kind: schema.EntryNote, Note: &protocol.Note{Number: number, Kind: protocol.NoteOverride, Until: minute(100)}})
}

// cross has the hold dismissed, stored again, and removed at some minute.
func (s timedSample) cross(removed int) {
	s.show(true)
	s.override(43, 1)
	s.thermostat.Show(Shown{At: at(44), Holds: s.thermostat.Shown[2].Holds})
	s.thermostat.Show(Shown{At: at(removed)})
}

func TestTimedHoldsAreJudgedByWhatThermostatsStored(t *testing.T) {
	free := schema.Entry{Kind: schema.EntryPlan, Plan: &protocol.Plan{Version: 3}}
	tryAll(t, newTimedSample, func(s timedSample) []Finding { return Judge(s.History).Findings }, []doctoring[timedSample]{
		{"a cloud's OK taken for an answer", Holds, "had never stored", func(s timedSample) { s.street.Record[2].At = at(1) }},
		{"an answer that is dated before a power cut", "", "", func(s timedSample) {
			s.street.Record[2].At, s.Faults = at(1), []Fault{{At: at(1), What: PowerCycle}}
		}},
		{"the same, beside a date that another server last knew", "", "", func(s timedSample) {
			s.street.Record[2].At, s.Faults = at(1), []Fault{{At: at(1), What: PowerCycle}}
			again := s.street.Record[0]
			again.At = at(1).Add(time.Second / 10)
			s.street.Record = slices.Insert(s.street.Record, 3, again)
		}},
		{"a false answer long before a power cut", Holds, "had never stored", func(s timedSample) {
			s.street.Record[2].At, s.Faults = at(1), []Fault{{At: at(10), What: PowerCycle}}
			again := s.street.Record[0]
			again.At = at(1).Add(time.Second / 10)
			s.street.Record = slices.Insert(s.street.Record, 3, again)
		}},
		{"an answer while the old hold remains", Holds, "did not count", func(s timedSample) { s.street.Record[4].At = at(32) }},
		{"an old hold that comes back", Holds, "did not count", func(s timedSample) { s.show(false, s.long.Hold, s.thermostat.Shown[2].Holds[0]) }},
		{"a declined hold", Holds, "did not count", func(s timedSample) { s.street.Record[4].Kind = schema.EntryDecline }},
		{"a hold written before its booking", Holds, "did not count", func(s timedSample) { s.street.Record[1].At = at(3) }},
		{"a deeper hold than was booked", Holds, "did not count", func(s timedSample) { s.long.Hold.Offset-- }},
		{"a hold that begins late", Holds, "did not count", func(s timedSample) { s.thermostat.Shown[0].Holds[0].From++ }},
		{"a later plan with the same hold", "", "", func(s timedSample) {
			s.record(40, schema.Entry{Kind: schema.EntryPlan, Plan: holdPlan(3, 150)})
			s.record(41, schema.Entry{Kind: schema.EntryAck, Version: 3})
		}},
		{"a hold that is removed", Holds, "no restart booked", func(s timedSample) { s.show(false) }},
		{"one that is removed before its successor is stored", Holds, "no restart booked", func(s timedSample) { s.thermostat.Shown[1].Holds = nil }},
		{"one that is removed for a plan with no hold", "", "", func(s timedSample) { s.record(39, free); s.show(false) }},
		{"the same before that plan", Holds, "no restart booked", func(s timedSample) { s.record(41, free); s.show(false) }},
		{"a restart booked too low", Holds, "books only 2999 W", func(s timedSample) { s.cut.Caps[1].Watts-- }},
		{"a restart booked too short", Holds, "books only", func(s timedSample) { s.cut.Caps[2].From-- }},
		{"caps with no hold", Holds, "caps and no hold", func(s timedSample) { s.cut.Hold = protocol.Hold{} }},
		{"a restart with no room", Headroom, "is granted", func(s timedSample) { s.street.Record[0].Headroom[0].Watts-- }},
		{"a hold near the floor", Residents, "too deep", func(s timedSample) { s.cut.Hold.Offset = 201 }},
		{"a hold in a medical home", Residents, "medical", func(s timedSample) { s.street.Homes[0].Medical = true }},
		{"a hold out of scope", Admission, "outside its scope", func(s timedSample) { s.street.Feeder = "other" }},
		{"a dismissal", "", "", func(s timedSample) { s.show(true); s.override(43, 1) }},
		{"a write that crosses it", "", "", func(s timedSample) { s.cross(99) }},
		{"the same, removed after the override's end", Holds, "no restart booked", func(s timedSample) { s.cross(100) }},
		{"one that is not recorded", Record, "has no override", func(s timedSample) { s.show(true) }},
		{"one that is recorded twice", Record, "nobody made", func(s timedSample) { s.show(true); s.override(43, 1); s.override(50, 2) }},
		{"an override from nowhere", Record, "nobody made", func(s timedSample) { s.override(43, 1) }},
		{"a bridge that does nothing", Holds, "none of the 2 holds", func(s timedSample) {
			s.thermostat.Shown, s.street.Record = nil, slices.DeleteFunc(s.street.Record, func(e schema.Entry) bool { return e.Kind == schema.EntryAck })
		}},
		{"a hold after an opt-out is in force", Permits, "was held after", func(s timedSample) {
			s.Exchanges = append(s.Exchanges, &Exchange{Home: "cottage", Attempts: []Attempt{{}}, InForce: at(50)})
		}},
	})
}
