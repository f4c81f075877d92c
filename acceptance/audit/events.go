package audit

import (
	"math"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// roundingKW allows for figures that the API rounds.
const roundingKW = 0.01

func (v *Verdict) checkExchanges(h *History, events map[protocol.EventID]schema.Event) {
	requests := map[string]bool{}
	for _, x := range h.Exchanges {
		requests[x.RequestID] = true
		for _, attempt := range x.Attempts {
			v.expect(attempt.Code != schema.Internal, Interface, "%s %s got an internal error: %s", x.Verb, x.RequestID, attempt.Message)
		}
		v.expect(len(x.Acknowledged()) > 0 || x.Rejected(), Progress, "%s %s never got a definite answer", x.Verb, x.RequestID)
		switch x.Verb {
		case schema.VerbCall, schema.VerbShed:
			v.checkCall(h, x)
		case schema.VerbExtend, schema.VerbShorten, schema.VerbCancel:
			v.checkChange(x, events[x.Event])
		case schema.VerbRetarget:
			v.checkChange(x, events[x.Event])
			v.checkTarget(h, x, events[x.Event])
		case VerbAmend:
			if h.Winter == nil { // or else checkPeaks judges it
				v.checkAmendment(h, x, events[x.Event])
			}
		case schema.VerbDerate:
			v.checkDerate(h, x)
		case schema.VerbMove, schema.VerbOptOut, schema.VerbUnenrol:
			v.checkEnrolment(h, x, events)
		}
		if x.RequestID != "" {
			v.checkAction(h, x)
			v.checkRepeats(x)
		}
		v.checkReads(h, x)
	}
	for _, event := range h.Events {
		if h.Winter != nil && slices.ContainsFunc(h.Winter.Peaks, func(peak schema.Event) bool { return peak.ID == event.ID }) {
			continue // checkPeaks judges it
		}
		v.expect(requests[event.Call.RequestID], Durability, "nobody called event %d", event.ID)
		for _, change := range event.Changes {
			v.expect(requests[change.RequestID], Durability, "nobody asked for change %s of event %d", change.RequestID, event.ID)
		}
		v.checkEvent(h, event)
	}
}

// checkOnce requires a request to have taken effect once if it was acknowledged,
// never if it was rejected, and at most once otherwise.
func (v *Verdict) checkOnce(x *Exchange, promise Promise, where string, count int) {
	least, most := min(1, len(x.Acknowledged())), 1
	if x.Rejected() {
		most = 0
	}
	last := x.Attempts[len(x.Attempts)-1]
	v.expect(least <= count && count <= most, promise, "%s %s is %d times in %s, after %d attempts and %d acknowledgements (last answer: %q %s)",
		x.Verb, x.RequestID, count, where, len(x.Attempts), len(x.Acknowledged()), last.Code, last.Message)
}

// checkRepeats requires every repeat of a request to get the first answer, and a change that expects a revision to follow it.
func (v *Verdict) checkRepeats(x *Exchange) {
	answers := x.Acknowledged()
	for _, a := range x.Attempts {
		switch a.Code {
		case "":
			first := answers[0].Event
			v.expect(a.Event.ID == first.ID && a.Event.Revision == first.Revision, Durability,
				"%s was answered with revision %d of event %d, and again with %d of %d", x.RequestID, first.Revision, first.ID, a.Event.Revision, a.Event.ID)
			v.expect(x.Expected == 0 || a.Event.Revision == x.Expected+1, Durability, "%s expected revision %d, and made %d", x.RequestID, x.Expected, a.Event.Revision)
		case schema.Conflict, schema.NotFound, schema.Invalid:
			v.expect(len(answers) == 0, Durability, "%s was both taken and refused: %s", x.RequestID, a.Message)
		}
	}
}

func (v *Verdict) checkCall(h *History, x *Exchange) {
	count := 0
	for _, event := range h.Events {
		if event.Call.RequestID != x.RequestID {
			continue
		}
		count++
		v.expect(event.CalledBy == x.Operator, Record, "event %d was called by %s, not %s", event.ID, x.Operator, event.CalledBy)
		if x.Verb == schema.VerbCall {
			v.expect(event.Call.Start.Equal(x.Call.Start) && event.Call.Length() == x.Call.Length() && slices.Equal(event.Call.Shape, x.Call.Shape) &&
				event.Call.AskKWPerHome == x.Call.AskKWPerHome, Durability, "event %d was called as %+v, not %+v", event.ID, x.Call, event.Call)
		}
		for _, attempt := range x.Acknowledged() {
			told := attempt.Event
			v.expect(told.ID == event.ID && told.Decision == event.Decision && told.AdmittedKW == event.AdmittedKW, Durability,
				"%s was answered as event %d, %s for %g kW, and is now event %d, %s for %g kW",
				x.RequestID, told.ID, told.Decision, told.AdmittedKW, event.ID, event.Decision, event.AdmittedKW)
		}
	}
	v.checkOnce(x, Durability, "the list of events", count)
}

func (v *Verdict) checkChange(x *Exchange, event schema.Event) {
	count := 0
	for _, change := range event.Changes {
		if change.RequestID == x.RequestID {
			count++
			v.expect(change.By == x.Operator && change.ByMin == x.ByMin && change.Cancel == (x.Verb == schema.VerbCancel), Durability,
				"%s by %s of %d minutes became %+v", x.Verb, x.Operator, x.ByMin, change)
		}
	}
	// Cancelling an event that is cancelled, or whose cut is over, changes nothing, and shows only among operators' actions.
	if answers := x.Acknowledged(); count == 0 && x.Verb == schema.VerbCancel && len(answers) > 0 {
		for _, answer := range answers {
			already := slices.ContainsFunc(answer.Event.Changes, func(c schema.Change) bool {
				return c.RequestID != x.RequestID && (c.Cancel || !c.End.After(event.Call.Start))
			})
			over := answer.Event.Phase == schema.Recovering || answer.Event.Phase == schema.Ended
			v.expect((already && event.Cancelled || !already && over) && event.End.Equal(answer.Event.End), Durability,
				"event %d is no longer cancelled, or over, as %s was told", event.ID, x.RequestID)
		}
	} else {
		v.checkOnce(x, Durability, "its event's changes", count)
	}
	for _, attempt := range x.Acknowledged() {
		told := attempt.Event.Changes
		same := func(a, b schema.Change) bool { return a.RequestID == b.RequestID && a.End.Equal(b.End) }
		v.expect(len(told) <= len(event.Changes) && slices.EqualFunc(told, event.Changes[:len(told)], same), Durability,
			"the changes in the answer to %s do not begin the final changes of event %d", x.RequestID, event.ID)
	}
}

// checkDerate relies on each transformer being derated at most once, by a percentage, so that a repeat would show.
func (v *Verdict) checkDerate(h *History, x *Exchange) {
	for _, t := range h.Transformers {
		if t.ID == x.Transformer {
			times := math.Log(t.FinalLimitKW/t.Limit.KW()) / math.Log(x.Pct/100)
			v.checkOnce(x, Durability, "the limit of "+t.ID, int(math.Round(times)))
		}
	}
}

func (v *Verdict) checkAction(h *History, x *Exchange) {
	count := 0
	for _, entry := range h.Actions {
		if action := entry.Action; action != nil && action.RequestID == x.RequestID {
			if x.Verb == VerbAmend && action.Verb == schema.VerbCancel {
				continue // of the event that it replaces
			}
			count++
			// Releases are forced, so one is refused only for want of a plan.
			planless := x.Verb == schema.VerbRelease && action.Verb == schema.VerbReleaseRefused && strings.HasSuffix(action.Detail, "is under no plan")
			v.expect(action.Operator == x.Operator && (action.Verb == x.Verb || planless || x.Verb == VerbAmend && action.Verb == schema.VerbCall), Record, "%s by %s is recorded as %+v", x.Verb, x.Operator, *action)
		}
	}
	v.checkOnce(x, Record, "the record of operators' actions", count)
}

func (v *Verdict) checkReads(h *History, x *Exchange) {
	for _, attempt := range x.Acknowledged() {
		for _, read := range h.Reads {
			if read.Event == attempt.Event.ID && read.Sent.After(attempt.Heard) {
				v.expect(read.Revision >= attempt.Event.Revision, Durability, "%s gave revision %d of event %d at %s, after revision %d was acknowledged",
					read.Server, read.Revision, read.Event, read.Sent, attempt.Event.Revision)
			}
		}
	}
}

func (v *Verdict) checkEvent(h *History, event schema.Event) {
	v.expect(event.Decision != schema.Pending, Progress, "event %d was never decided", event.ID)
	v.expect(event.Revision == 1+len(event.Changes), Durability, "event %d has revision %d and %d changes", event.ID, event.Revision, len(event.Changes))
	end := event.Call.Start.Add(time.Duration(event.Call.Length()) * time.Minute)
	for _, change := range event.Changes {
		// A cut cannot end in the past, so shortening may stop short.
		wanted := end.Add(time.Duration(change.ByMin) * time.Minute)
		clipped := change.ByMin <= 0 && !change.End.After(end) && (change.Cancel || change.End.After(wanted))
		v.expect(change.End.Equal(wanted) || clipped, Durability, "event %d: %+v follows an end of %s", event.ID, change, end)
		end = change.End
	}
	v.expect(event.Decision == schema.Refused || event.End.Equal(end), Durability, "event %d ends at %s, not %s", event.ID, event.End, end)
	if event.Shed != "" {
		return
	}
	v.checkHomeCount(h, event)
	homes := float64(event.Homes)
	asked, least := event.Call.AskKWPerHome*homes, event.Call.MinKWPerHome*homes
	if len(event.Call.Shape) > 0 {
		asked = v.checkSteps(event)
	}
	v.expect(decided(event.Decision, event.AdmittedKW, asked, least, homes), Admission, "event %d is %s for %g kW, of %g asked with a minimum of %g", event.ID, event.Decision, event.AdmittedKW, asked, least)
}

// decided reports whether what was admitted lies where the decision says.
func decided(decision schema.Decision, admittedKW, asked, least, homes float64) bool {
	switch decision {
	case schema.Admitted:
		return math.Abs(admittedKW-asked) <= roundingKW*homes
	case schema.ScaledDown:
		return admittedKW > 0 && admittedKW >= least-roundingKW && admittedKW < asked
	default:
		return admittedKW == 0
	}
}

func (h *History) homesIn(event schema.Event) []*Home {
	var homes []*Home
	for _, t := range h.Transformers {
		if t.inScope(event) {
			homes = append(homes, t.Homes...)
		}
	}
	return homes
}
