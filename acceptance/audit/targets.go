package audit

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// targetLead is how long after its answer a target holds, and settling how long after that a cut may take to reach it.
	targetLead, settling = 3 * time.Minute, 5 * time.Minute
	// A settled cut gives between these shares of its target.
	leastTracked, mostTracked = 0.9, 1.15
	// swingKW is the standard deviation of one home's draw at any moment.
	swingKW = 1.5
)

// checkTarget judges the answer to a new target, and requires the event to keep it.
func (v *Verdict) checkTarget(h *History, x *Exchange, event schema.Event) {
	i := slices.IndexFunc(event.Changes, func(c schema.Change) bool { return c.RequestID == x.RequestID })
	if i < 0 || !v.expect(event.Changes[i].Target != nil, Targets, "%s asked for a target, and event %d has none for it", x.RequestID, event.ID) {
		return
	}
	change, target, homes := event.Changes[i], *event.Changes[i].Target, float64(event.Homes)
	answered := event
	for _, answer := range x.Acknowledged() {
		answered = answer.Event
		told := answer.Event.Changes
		same := len(told) > i && told[i].Target != nil && told[i].Target.From.Equal(target.From) && told[i].Target.Decision == target.Decision && told[i].Target.AdmittedKW == target.AdmittedKW
		v.expect(same, Targets, "%s was given another answer than the %+v that event %d now has", x.RequestID, target, event.ID)
	}
	asked := x.Call.AskKWPerHome * homes
	former, flat := promiseBefore(event, i)
	// Where the promise was not one figure, some minutes may keep a lower one. The answer must say so, and a raise is judged by those.
	uneven, judgedKW := !flat && target.Reason != "", target.AdmittedKW
	for m := minuteOf(target.From); uneven && target.Decision == schema.ScaledDown && m < minuteOf(change.End); m++ {
		judgedKW = min(judgedKW, max(promiseAt(answered, m), roundingKW))
	}
	v.expect(math.Abs(target.AskedKW-asked) <= roundingKW*homes && decided(target.Decision, judgedKW, asked, x.Call.MinKWPerHome*homes, homes), Targets,
		"%s asked event %d for %g kW with a minimum of %g, and got %+v", x.RequestID, event.ID, asked, x.Call.MinKWPerHome*homes, target)
	if flat {
		v.expect(asked > former || target.Decision == schema.Admitted, Targets, "%s lowered event %d from %g kW, and got %+v", x.RequestID, event.ID, former, target)
	}
	if target.Decision == schema.Refused {
		return
	}
	lead := target.From.Sub(change.At)
	v.expect(lead.Abs() <= targetLead+time.Minute || target.From.Equal(event.Call.Start), Targets, "%s was answered at %s, and holds from %s", x.RequestID, change.At, target.From)
	// A late answer may show later changes in place of the minutes that had the whole target.
	if uneven && len(answered.Changes) == i+1 {
		reached := !target.From.Before(change.End)
		for m := minuteOf(target.From); m < minuteOf(change.End); m++ {
			reached = reached || promiseAt(answered, m) >= target.AdmittedKW-roundingKW
		}
		v.expect(reached, Targets, "%s was admitted %g kW, which event %d promises in no minute", x.RequestID, target.AdmittedKW, event.ID)
	}
	// Whatever the answer says, each minute keeps its earlier promise, up to the ask. In an upgrade a target may have to be one lower figure.
	earlier, keptKW := h.answersAt(event.ID, i), target.AskedKW
	if h.Upgrade != nil {
		keptKW = target.AdmittedKW
	}
	for m, until := minuteOf(target.From), minuteOf(standsUntil(event, i)); m < until; m++ {
		least := target.AdmittedKW
		if uneven {
			least = min(least, promiseAt(answered, m))
		}
		if earlier != nil {
			due := keptKW
			for _, before := range earlier {
				due = min(due, promiseAt(before, m))
			}
			least = max(least, due)
		}
		if !v.expect(least-roundingKW <= promiseAt(event, m) && promiseAt(event, m) <= target.AdmittedKW+roundingKW, Targets,
			"event %d promises %g kW at %s, where %s was admitted %g", event.ID, promiseAt(event, m), clockFace(m), x.RequestID, target.AdmittedKW) {
			break
		}
	}
}

// answersAt returns an event as each answer showed it while it had so many changes, all planned.
func (h *History) answersAt(id protocol.EventID, changes int) (shown []schema.Event) {
	pending := func(c schema.Change) bool { return c.Pending }
	for _, x := range h.Exchanges {
		for _, answer := range x.Acknowledged() {
			if answer.Event.ID == id && len(answer.Event.Changes) == changes && !slices.ContainsFunc(answer.Event.Changes, pending) {
				shown = append(shown, answer.Event)
			}
		}
	}
	return shown
}

func accepted(c schema.Change) bool { return c.Target != nil && c.Target.Decision != schema.Refused }

// promiseBefore returns what the rest of a cut was promised before a change, if that is one figure.
func promiseBefore(event schema.Event, change int) (kw float64, known bool) {
	kw, known = event.AdmittedKW, len(event.Call.Shape) == 0 && (promiseAt(event, minuteOf(event.Call.Start)) > 0 || event.Changes[change].Target.From.Sub(event.CalledAt) > targetLead+2*time.Minute)
	for _, c := range event.Changes[:change] {
		if accepted(c) {
			kw, known = c.Target.AdmittedKW, known || c.Target.Reason == ""
		}
		known = known && c.ByMin <= 0
	}
	return kw, known
}

// standsUntil returns when a target gives way to another, or to an end that the cut has had since.
func standsUntil(event schema.Event, change int) time.Time {
	until := event.Changes[change].End
	for _, c := range event.Changes[change+1:] {
		if until = minTime(until, c.End); accepted(c) {
			until = minTime(until, c.Target.From)
		}
	}
	return until
}

func promiseAt(event schema.Event, m protocol.Minute) float64 {
	for _, p := range event.Promises {
		if minuteOf(p.From) <= m && m < minuteOf(p.Until) {
			return p.AdmittedKW
		}
	}
	return 0
}

// checkFollowed compares each target with what homes truly gave once it had settled. Only the last was moved with no faults, so only that must be met closely.
func (v *Verdict) checkFollowed(h *History, event schema.Event) {
	homes, cut := h.homesIn(event), Span{event.Call.Start, event.End}
	// The weather stands still, so the twins' mean over the whole cut is the baseline of any part, and is less noisy.
	_, twinKWh := energyKWh(homes, minuteOf(cut.From), minuteOf(cut.Until))
	baselineKW, judged := twinKWh/cut.Until.Sub(cut.From).Hours(), false
	for i, c := range event.Changes {
		if !accepted(c) {
			continue
		}
		from, until, targetKW := minuteOf(c.Target.From.Add(settling)), minuteOf(standsUntil(event, i)), c.Target.AdmittedKW
		if until <= from {
			continue
		}
		drawnKWh, _ := energyKWh(homes, from, until)
		gaveKW, luck := baselineKW-drawnKWh*60/float64(until-from), 3*swingKW*math.Sqrt(float64(len(homes)))
		v.figure("followed event on %d homes: from %s to %s its target was %.0f kW, and it gave %.0f", len(homes), clockFace(from), clockFace(until), targetKW, gaveKW)
		if c.Target.From.Add(settling).After(h.Calm) && !slices.ContainsFunc(event.Changes[i+1:], accepted) {
			judged = true
			v.expect(leastTracked*targetKW-luck <= gaveKW && gaveKW <= mostTracked*targetKW+luck, Targets, "after the faults, event %d gave %.0f kW for a target of %.0f", event.ID, gaveKW, targetKW)
		}
	}
	v.expect(judged, Targets, "after the faults, event %d took no new target", event.ID)
}

// checkContested requires the events that have competed for a region's homes to be promised, together, no more than those draw with no event.
func (v *Verdict) checkContested(h *History) {
	const modelError = 1.1
	var rivals []schema.Event
	for _, event := range h.Events {
		if slices.Contains(h.Contested, event.ID) {
			rivals = append(rivals, event)
		}
	}
	if !v.expect(len(rivals) == len(h.Contested), Targets, "of the competing events %v, only %d are in the final account", h.Contested, len(rivals)) {
		return
	}
	// The weather stands still, and none of these homes has a battery.
	homes, from, until := h.homesIn(rivals[0]), minuteOf(h.Ended)-20, minuteOf(h.Ended)
	for m := range homes[0].TwinWh {
		from = min(from, m+1)
	}
	_, twinKWh := energyKWh(homes, from, until)
	drawKW, mostKW := twinKWh*60/float64(until-from), 0.0
	for m := minuteOf(minTime(rivals[0].Call.Start, rivals[1].Call.Start)); m < minuteOf(rivals[0].End); m++ {
		var kw float64
		for _, event := range rivals {
			kw += promiseAt(event, m)
		}
		mostKW = max(mostKW, kw)
	}
	v.figure("competing events on %d homes that draw %.0f kW: together they were promised up to %.0f", len(homes), drawKW, mostKW)
	v.expect(mostKW <= modelError*drawKW, Targets, "events %v are promised %.0f kW together, of homes that draw %.0f", h.Contested, mostKW, drawKW)
}
