// Package story puts the record into plain words, for an operator who has a resident on the telephone.
package story

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Teller words entries, with times in Zone. It calls Devices by their kind, with the id where two share one, and any other by its id.
type Teller struct {
	Zone    *time.Location
	Devices []schema.DeviceState
	// Booked has the events that have the home in scope, and have yet to start.
	Booked []schema.Event

	// told is the time of the line being worded. A time on another day is given with its day.
	told time.Time
}

// Tell returns one home's entries in the order in which things happened, with
// the calls and changes of the events that it had a part in.
func (t Teller) Tell(entries []schema.Entry, events []schema.Event) []schema.StoryLine {
	lines := []schema.StoryLine{}
	for _, event := range events {
		if tookPart(entries, event) {
			lines = append(lines, t.eventLines(event)...)
		}
	}
	replaced := replacedPlans(entries)
	for _, entry := range entries {
		// An action on no home in particular is a call or a change, and is told already.
		if entry.Kind != schema.EntryHeadroom && (entry.Kind != schema.EntryAction || entry.Home != "" || protects(entry.Action)) {
			line := t.Line(entry)
			line.Replaced = replaced[planOf(entry)]
			if a := entry.Action; a != nil && len(a.Changes) == 0 && (a.Verb == schema.VerbOptOut || a.Verb == schema.VerbMedical) {
				line.Text += " That was so already, and nothing changed."
			}
			// A release is recorded for each device that it frees, and told once.
			if entry.Action == nil || entry.Action.Verb != schema.VerbRelease || !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	slices.SortStableFunc(lines, func(a, b schema.StoryLine) int { return a.At.Compare(b.At) })
	return lines
}

func (t Teller) eventLines(event schema.Event) []schema.StoryLine {
	name := title(event)
	t.told = event.CalledAt
	end := event.Call.Start.Add(time.Duration(event.Call.DurationMin) * time.Minute)
	lines := []schema.StoryLine{{
		At: event.CalledAt, Kind: schema.EntryAction,
		Text: fmt.Sprintf("%s called %s, from %s to %s.", event.CalledBy, name, t.clock(event.Call.Start), t.clock(end)),
	}}
	if event.Shed != "" {
		lines[0].Text = fmt.Sprintf("%s called an emergency cut on transformer %s, as event %d, from %s to %s.", event.CalledBy, event.Shed, event.ID, t.clock(event.Call.Start), t.clock(end))
	}
	for i, change := range event.Changes {
		t.told = change.At
		text := fmt.Sprintf("%s extended %s by %s, to %s.", change.By, name, schema.Count(change.ByMin, "minute"), t.clock(change.End))
		switch {
		case change.Cancel:
			text = fmt.Sprintf("%s cancelled %s.", change.By, name)
		case change.Target != nil && change.Target.Decision == schema.Refused:
			text = fmt.Sprintf("%s asked %s for %.0f kW, which was refused.", change.By, name, change.Target.AskedKW)
		case change.Target != nil:
			text = fmt.Sprintf("%s moved the target of %s to %.0f kW, from %s.", change.By, name, change.Target.AdmittedKW, t.clock(change.Target.From))
		case change.ByMin < 0:
			text = fmt.Sprintf("%s shortened %s by %s, to %s.", change.By, name, schema.Count(-event.MovedMin(i), "minute"), t.clock(change.End))
		}
		lines = append(lines, schema.StoryLine{At: change.At, Kind: schema.EntryAction, Text: text})
	}
	return lines
}

// Line words one entry. A note is dated when it happened, if its device knew.
func (t Teller) Line(entry schema.Entry) schema.StoryLine {
	line := schema.StoryLine{At: entry.At, Kind: entry.Kind, Override: KindOf(entry) == kindOverride}
	device := t.device(entry.Device)
	t.told = entry.At
	switch {
	case entry.Action != nil:
		action := *entry.Action
		action.Detail = localtime.Reword(action.Detail, t.Zone)
		if len(action.Changes) > 0 {
			action.Detail = t.Changes(entry)
		}
		line.Text = describeAction(action)
	case entry.Plan != nil:
		line.Text = fmt.Sprintf("Plan %s was issued to %s: %s.", version(entry.Plan.Version), device, t.describePlan(entry.Plan, protocol.InstantOf(entry.At).Minute()))
	case entry.Echo:
		line.At, line.Text = entry.HappenedAt(), fmt.Sprintf("The same override freed %s.", device)
	case entry.Note != nil && (entry.Note.At <= 0 || entry.Note.At > protocol.InstantOf(entry.At).Add(24*protocol.Hour)):
		line.Text = t.describeNote(*entry.Note, entry.Device) + " The device had no clock; this is when it was recorded."
	case entry.Note != nil:
		t.told = entry.Note.At.Time()
		line.At, line.Text = t.told, t.describeNote(*entry.Note, entry.Device)
	case entry.Kind == schema.EntryAck:
		line.Text = fmt.Sprintf("Plan %s was stored and acknowledged by %s.", version(entry.Version), device)
	case entry.Kind == schema.EntryDecline:
		line.Text = fmt.Sprintf("Plan %s reached %s too late, and was declined.", version(entry.Version), device)
	case entry.Kind == schema.EntryHeadroom:
		line.Text = fmt.Sprintf("Headroom of up to %.1f kW was committed.", entry.Headroom.Peak().KW())
	}
	return line
}

const kindOverride = "override"

var noteKinds = map[protocol.NoteKind]string{
	protocol.NoteOverride: kindOverride, protocol.NoteFloorRun: "floor_run", protocol.NoteFallback: "fallback",
	protocol.NoteHeld: "held", protocol.NoteRestart: "restart", protocol.NotePowerCut: "power_cut",
}

// KindOf names an entry more closely than its kind does: by its note's kind or its action's verb.
func KindOf(entry schema.Entry) string {
	switch {
	case entry.Echo:
		return "also_freed"
	case entry.Action != nil && entry.Action.Verb == schema.VerbRelease:
		return kindOverride
	case entry.Action != nil:
		return string(entry.Action.Verb)
	case entry.Note != nil && noteKinds[entry.Note.Kind] != "":
		return noteKinds[entry.Note.Kind]
	}
	return string(entry.Kind)
}

var deeds = map[schema.Verb]string{
	schema.VerbReassess: "reassessed the event",
	schema.VerbCall:     "called an event",
	schema.VerbExtend:   "extended an event",
	schema.VerbRetarget: "moved an event's target",
	schema.VerbShorten:  "shortened an event",
	schema.VerbCancel:   "cancelled an event",
	schema.VerbShed:     "called an emergency cut",
	schema.VerbDerate:   "changed a transformer's limit",
	schema.VerbRelease:  "released the home from its plans, as an override",
	schema.VerbMove:     "moved the home to another transformer",
	schema.VerbUnenrol:  "unenrolled the home",
	schema.VerbOptOut:   "changed the home's opt-outs",
	schema.VerbMedical:  "changed the home's medical exclusion",
	schema.VerbEnrol:    "enrolled the home again",
	schema.VerbRevoke:   "revoked a device's password",
	schema.VerbReset:    "reset a device",
	schema.VerbFreeze:   "froze new plans",
	schema.VerbUnfreeze: "allowed new plans again",
	schema.VerbImport:   "imported data",

	schema.VerbProtect:   "gave an order to keep transformers under their limits",
	schema.VerbUnprotect: "ended protection",

	schema.VerbReleaseRefused: "tried to release the home, which changed nothing",
}

func protects(action *schema.Action) bool {
	return action.Verb == schema.VerbProtect || action.Verb == schema.VerbUnprotect
}

func describeAction(action schema.Action) string {
	deed, known := deeds[action.Verb]
	if !known {
		deed = "made a change"
	}
	switch {
	case action.Verb == schema.VerbOptOut && strings.HasPrefix(action.Detail, "from "):
		deed = "opted the home out " + action.Detail // which is what was added, and not all that it has
	case action.Detail != "":
		deed += ": " + strings.TrimSuffix(action.Detail, ".")
	}
	return action.Operator + " " + deed + "."
}

func (t Teller) describeNote(note protocol.Note, id string) string {
	device := t.device(id)
	switch note.Kind {
	case protocol.NoteOverride:
		if note.Until == 0 {
			return fmt.Sprintf("The resident overrode the plan, which freed %s.", device)
		}
		return fmt.Sprintf("The resident overrode the plan, which freed %s until %s.", device, t.minute(note.Until))
	case protocol.NoteFloorRun:
		return fmt.Sprintf(t.wordsFor(id).ranAnyway, device)
	case protocol.NoteFallback:
		return fmt.Sprintf("With its clock or its power lost, %s went over to its fallback cycle.", device)
	case protocol.NoteHeld:
		return fmt.Sprintf("Plan %s took effect on %s.", version(note.Plan), device)
	case protocol.NoteRestart:
		return fmt.Sprintf("Recovery began on %s.", device)
	case protocol.NotePowerCut:
		if note.Until == 0 {
			return fmt.Sprintf("A power cut stopped %s.", device)
		}
		return fmt.Sprintf("A power cut stopped %s until %s.", device, t.minute(note.Until))
	}
	return fmt.Sprintf("A note of kind %d came from %s.", note.Kind, device)
}

// version counts plans as people do, and names the generation only after a restore.
func version(v protocol.Version) string {
	if v.Generation() > 0 {
		return fmt.Sprintf("%d.%d", v.Generation(), uint32(v))
	}
	return fmt.Sprint(uint32(v))
}

func (t Teller) clock(at time.Time) string {
	if at = at.In(t.Zone); at.YearDay() != t.told.In(t.Zone).YearDay() {
		return at.Format("Mon 15:04 MST")
	}
	return at.Format("15:04 MST")
}

func (t Teller) minute(m protocol.Minute) string { return t.clock(m.Start().Time()) }
