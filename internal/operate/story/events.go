package story

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// serves reports whether a plan, which was issued by some time, has a part in an event's cut. To name the event is not
// enough: every plan on a transformer names all the events there, even if it ends the night before or is made in the recovery.
func serves(plan *protocol.Plan, issuedBy time.Time, event schema.Event) bool {
	cut := cutOf(event)
	until := max(cut.Until, cut.From+1) // one that was cancelled beforehand had plans for its start
	return min(protocol.InstantOf(issuedBy).Minute(), plan.AdoptBy) < until && plan.End() > cut.From && (plan.Start() < until || event.Cancelled)
}

func cutOf(event schema.Event) commitment.Span {
	return commitment.Span{From: protocol.InstantOf(schema.NextMinute(event.Call.Start)).Minute(), Until: protocol.InstantOf(cmp.Or(event.UnconfirmedEnd, event.End)).Minute()}
}

// describeEvents names the events that a device's acknowledged plan serves, while it runs.
func (t Teller) describeEvents(d schema.DeviceState) []string {
	i := slices.IndexFunc(d.Plans, func(plan protocol.Plan) bool { return plan.Version == d.Held })
	if i < 0 || d.Course == (schema.Course{}) {
		return nil
	}
	var names []string
	for _, id := range d.Plans[i].Events {
		if !slices.ContainsFunc(t.Booked, func(e schema.Event) bool { return e.ID == id && d.Plans[i].End() <= cutOf(e).From }) {
			names = append(names, fmt.Sprintf("event %d", id))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("It holds plan %s, for %s.", version(d.Held), strings.Join(names, " and "))}
}

// tookPart reports whether the home whose entries these are was given a plan for an event's cut.
func tookPart(entries []schema.Entry, event schema.Event) bool {
	return slices.ContainsFunc(entries, func(e schema.Entry) bool {
		return e.Plan != nil && slices.Contains(e.Events, event.ID) && serves(e.Plan, e.At, event)
	})
}

func title(event schema.Event) string {
	if event.Call.Name == "" {
		return fmt.Sprintf("event %d", event.ID)
	}
	return fmt.Sprintf("event %d (%s)", event.ID, event.Call.Name)
}

// Ahead says what each of the Booked events means for a home.
func (t Teller) Ahead(home schema.Home, now time.Time) (ahead []schema.EventAhead) {
	if t.told = now; home.Unenrolled && len(home.Devices) == 0 {
		return nil // no event has it in scope
	}
	for _, event := range t.Booked {
		planned := func(d schema.DeviceState) bool {
			n := len(d.Plans)
			return n > 0 && slices.Contains(d.Plans[n-1].Events, event.ID) && serves(&d.Plans[n-1], now, event)
		}
		part := " It has a plan for it."
		if !slices.ContainsFunc(home.Devices, planned) {
			part = " It has no plan for it so far." + cmp.Or(t.obstacle(event, home, nil), " It may be given one nearer the time.")
		}
		text := fmt.Sprintf("The home is in the scope of %s, from %s to %s.%s The event was called by %s.", title(event), t.clock(event.Call.Start), t.clock(event.End), part, event.CalledBy)
		ahead = append(ahead, schema.EventAhead{Event: event.ID, Summary: text})
	}
	return ahead
}

// Absence says why a home has no story in an event, or is empty if it has one.
// scope lists the feeders that the event's transformers are on, and is empty for the whole fleet.
func (t Teller) Absence(entries []schema.Entry, event schema.Event, home schema.Home, scope []string) string {
	switch {
	case tookPart(entries, event):
		return ""
	case slices.Contains(home.InHoldoutOf, event.ID):
		return "It was in this event's holdout: it was left out at random, to show what the others would have drawn. Unless it was excluded anyway, it is credited with what like homes gave."
	case event.Decision == schema.Refused:
		return "It was not in this event, which was refused."
	case event.Phase == schema.Recovering || event.Phase == schema.Ended:
		return "It was not in this event: it was given no plan for it." + t.obstacle(event, home, scope)
	}
	return "It is not in this event: it has been given no plan for it so far." + t.obstacle(event, home, scope)
}

// obstacle names what keeps a home out of an event, if anything does. It speaks in the present, since the home may have changed.
func (t Teller) obstacle(event schema.Event, home schema.Home, scope []string) string {
	optOut := t.optOutNear(event, home.OptOuts)
	var found string
	for _, o := range []struct {
		applies bool
		words   string
	}{
		{event.Shed != "" && event.Shed != home.Transformer, fmt.Sprintf("The event is an emergency cut on transformer %s alone, and the home is on %s.", event.Shed, home.Transformer)},
		{event.Shed == "" && len(scope) > 0 && !slices.Contains(scope, home.Feeder), fmt.Sprintf("It is now on feeder %s, which was outside the scope.", home.Feeder)},
		{home.Unenrolled, "It is unenrolled."},
		{home.Medical, "It is excluded as a medical home."},
		{optOut != "", optOut},
		{slices.Contains(home.SparedFrom, event.ID), "The event would take it past its programme's limit on events or hours."},
		{len(home.Devices) == 0, "It has no device."},
	} {
		if o.applies {
			found += " " + o.words
		}
	}
	return found
}

// optOutNear words the first opt-out that keeps a home out of an event, if any does.
func (t Teller) optOutNear(event schema.Event, optOuts []schema.OptOut) string {
	needed := commitment.Needed(cutOf(event)).Until.Start().Time()
	for _, o := range optOuts {
		switch {
		case !o.Until.IsZero() && !o.Until.After(event.Call.Start):
		case o.From.Before(event.End):
			return "It is opted out for the time of the cut."
		case o.From.Before(needed):
			return fmt.Sprintf("It is opted out from %s, and a home in this cut must be free to recover in turns until %s.", t.clock(o.From), t.clock(needed))
		case o.From.Before(commitment.FreeBy(cutOf(event)).Start().Time()):
			return fmt.Sprintf("It is opted out from %s, when the recovery may not be over, and only a few of a transformer's homes can leave one early.", t.clock(o.From))
		}
	}
	return ""
}
