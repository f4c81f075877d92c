package story

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// describePlan words what a plan does from the minute of its issue. It may repeat earlier minutes, and a restart slot that has passed.
func (t Teller) describePlan(plan *protocol.Plan, issued protocol.Minute) string {
	if plan.End() <= issued {
		return "run normally"
	}
	var parts []string
	if plan.Boost > 0 && plan.BoostUntil > issued {
		parts = append(parts, fmt.Sprintf("preheat by %.1f °C until %s", plan.Boost.C(), t.minute(plan.BoostUntil)))
	}
	if peak := plan.Discharge.Peak(); peak > 0 && plan.CutEnd > issued {
		parts = append(parts, fmt.Sprintf("supply the home with up to %.1f kW until %s", peak.KW(), t.minute(plan.CutEnd)))
	}
	caps := plan.Caps[max(0, plan.Caps.Index(issued)):]
	from := func(step protocol.Step, begun, ahead string) string {
		if step.From <= issued {
			return begun
		}
		return ahead + " from " + t.minute(step.From)
	}
	held := slices.IndexFunc(caps, func(step protocol.Step) bool { return step.Watts == 0 })
	before, after := caps, protocol.Schedule(nil)
	if held >= 0 {
		before, after = caps[:held], caps[held:]
	}
	if peak := before.Peak(); peak > 0 && max(before[0].From, issued) >= plan.CutEnd {
		parts = append(parts, fmt.Sprintf("%s at up to %.1f kW", from(before[0], "go on recovering", "recover"), peak.KW()))
	} else if peak > 0 {
		parts = append(parts, fmt.Sprintf("%s at up to %.1f kW", from(before[0], "go on running", "run"), peak.KW()))
	}
	if held >= 0 {
		parts = append(parts, from(after[0], "go on holding back", "hold back"))
	}
	if i := slices.IndexFunc(after, func(step protocol.Step) bool { return step.Watts > 0 }); i >= 0 {
		verb := "recover"
		if after[i].From < plan.CutEnd {
			verb = "take turns"
		}
		parts = append(parts, fmt.Sprintf("%s at up to %.1f kW", from(after[i], "", verb), after.Peak().KW()))
	}
	return strings.Join(append(parts, "run normally from "+t.minute(plan.End())), ", ")
}

// planKey names one plan of one device.
type planKey struct {
	device  string
	version protocol.Version
}

// planOf names the plan that an entry issues, answers or brings into effect. For any other entry it is zero.
func planOf(entry schema.Entry) planKey {
	switch {
	case entry.Plan != nil:
		return planKey{entry.Device, entry.Plan.Version}
	case entry.Kind == schema.EntryAck || entry.Kind == schema.EntryDecline:
		return planKey{entry.Device, entry.Version}
	}
	return planKey{}
}

// replacedPlans finds the plans in the middle of a run: each followed one still in force, and gave way to one that was acknowledged.
// The first is kept, and so are the last, the one that took effect, and the one that first held the device back.
func replacedPlans(entries []schema.Entry) map[planKey]bool {
	replaced, engaged := map[planKey]bool{}, map[planKey]bool{}
	runs := map[string][]*protocol.Plan{}
	// Of each device's run: the last acknowledgement, and whether a plan has held it back yet.
	acks, heldBack := map[string]schema.Entry{}, map[string]bool{}
	for _, entry := range entries {
		run := runs[entry.Device]
		switch {
		case entry.Plan != nil:
			if len(run) > 0 && run[len(run)-1].End() <= protocol.InstantOf(entry.At).Minute() {
				run, heldBack[entry.Device] = nil, false
			}
			runs[entry.Device] = append(run, entry.Plan)
		case entry.Kind == schema.EntryAck:
			last := acks[entry.Device]
			acks[entry.Device] = entry
			for i, plan := range run {
				if !heldBack[entry.Device] && plan.Version == last.Version && holdsBack(plan, last.At, entry.At) {
					heldBack[entry.Device], engaged[planOf(last)] = true, true
				}
				replaced[planKey{entry.Device, plan.Version}] = i > 0 && plan.Version < entry.Version
			}
		case entry.Note != nil && entry.Note.Kind == protocol.NoteHeld:
			engaged[planKey{entry.Device, entry.Note.Plan}] = true
		}
	}
	maps.DeleteFunc(replaced, func(plan planKey, _ bool) bool { return engaged[plan] })
	return replaced
}

// holdsBack reports whether a plan allows no draw in some minute between two times.
func holdsBack(plan *protocol.Plan, from, until time.Time) bool {
	for m := protocol.InstantOf(from).Minute(); m < min(protocol.InstantOf(until).Minute(), plan.End()); m++ {
		if plan.Caps.At(m) == 0 {
			return true
		}
	}
	return false
}

// describeEvents names the events that a device's acknowledged plan serves, while it runs.
func describeEvents(d schema.DeviceState) []string {
	i := slices.IndexFunc(d.Plans, func(plan protocol.Plan) bool { return plan.Version == d.Held })
	if i < 0 || len(d.Plans[i].Events) == 0 || d.Course == (schema.Course{}) {
		return nil
	}
	var names []string
	for _, id := range d.Plans[i].Events {
		names = append(names, fmt.Sprintf("event %d", id))
	}
	return []string{fmt.Sprintf("It holds plan %s, for %s.", version(d.Held), strings.Join(names, " and "))}
}

// tookPart reports whether anything of an event reached the home whose entries these are.
func tookPart(entries []schema.Entry, event protocol.EventID) bool {
	return slices.ContainsFunc(entries, func(e schema.Entry) bool { return e.Home+e.Device != "" && slices.Contains(e.Events, event) })
}

// Absence says why a home has no story in an event, or is empty if it has one.
// scope lists the feeders that the event's transformers are on, and is empty for the whole fleet.
func Absence(entries []schema.Entry, event schema.Event, home schema.Home, scope []string) string {
	switch {
	case tookPart(entries, event.ID):
		return ""
	case event.Decision == schema.Refused:
		return "It was not in this event, which was refused."
	case event.Phase == schema.Recovering || event.Phase == schema.Ended:
		return "It was not in this event: it was given no plan for it." + obstacle(event, home, scope)
	}
	return "It is not in this event: it has been given no plan for it so far." + obstacle(event, home, scope)
}

// obstacle names what keeps a home out of an event, if anything does. It speaks in the present, since the home may have changed.
func obstacle(event schema.Event, home schema.Home, scope []string) string {
	inCut := func(o schema.OptOut) bool {
		return o.From.Before(event.End) && (o.Until.IsZero() || o.Until.After(event.Call.Start))
	}
	var found string
	for _, o := range []struct {
		applies bool
		words   string
	}{
		{event.Shed != "" && event.Shed != home.Transformer, fmt.Sprintf("The event sheds only transformer %s, and the home is on %s.", event.Shed, home.Transformer)},
		{event.Shed == "" && len(scope) > 0 && !slices.Contains(scope, home.Feeder), fmt.Sprintf("It is now on feeder %s, which was outside the scope.", home.Feeder)},
		{home.Unenrolled, "It is unenrolled."},
		{home.Medical, "It is excluded as a medical home."},
		{slices.ContainsFunc(home.OptOuts, inCut), "It is opted out for the time of the cut."},
		{len(home.Devices) == 0, "It has no device."},
	} {
		if o.applies {
			found += " " + o.words
		}
	}
	return found
}

// Summary says whether a device is held at a moment and when that ends, by the plan that it has acknowledged, and what has yet to reach it.
func (t Teller) Summary(d schema.DeviceState, now time.Time) string {
	t.told = now
	name := t.device(d.ID)
	name = strings.ToUpper(name[:1]) + name[1:]
	if d.PlanUnknown {
		return name + " has not said which plan it holds since the restore."
	}
	sentences := append([]string{name + t.describeCourse(d)}, describeEvents(d)...)
	switch {
	case d.Silent && d.LastReport.IsZero():
		sentences = append(sentences, "It has not been heard from.")
	case d.Silent:
		sentences = append(sentences, fmt.Sprintf("It was last heard at %s.", t.clock(d.LastReport)))
	}
	minute := protocol.InstantOf(now).Minute()
	if n := len(d.Plans); n > 0 && d.Plans[n-1].Version > d.Held && (d.Plans[n-1].End() > minute || d.Course != schema.Course{}) {
		newest := &d.Plans[n-1]
		sentences = append(sentences, fmt.Sprintf("It has not acknowledged plan %s, which may not have reached it: %s.", version(newest.Version), t.describePlan(newest, minute)))
	}
	return strings.Join(sentences, " ")
}

func (t Teller) describeCourse(d schema.DeviceState) string {
	c := d.Course
	held := "held"
	if d.Kind == "battery" {
		held = "kept from charging"
	}
	var text string
	switch {
	case d.Mode == protocol.ModeFallback:
		return " has lost its clock, and follows its fallback cycle rather than any times."
	case c == schema.Course{} && d.Mode == protocol.ModeOverride:
		return " is overridden by its resident, and runs normally."
	case c == schema.Course{}:
		return " is under no plan, and runs normally."
	case !c.OverriddenUntil.IsZero():
		text = fmt.Sprintf(" is overridden by its resident until %s.", t.clock(c.OverriddenUntil))
	case c.Held && d.Mode == protocol.ModeFloor:
		text = " is held now, but runs to keep the comfort floor."
	case c.Held:
		text = " is " + held + " now."
	default:
		text = " is not " + held + " now."
	}
	if !c.NextHold.IsZero() {
		text += fmt.Sprintf(" It is %s from %s.", held, t.clock(c.NextHold))
	}
	if !c.NextTurn.IsZero() {
		text += fmt.Sprintf(" Its next turn is from %s to %s.", t.clock(c.NextTurn), t.clock(c.TurnUntil))
	}
	return text + fmt.Sprintf(" It runs normally from %s.", t.clock(c.FreeFrom))
}
