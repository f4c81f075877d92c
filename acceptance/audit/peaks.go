package audit

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// These are the guards of docs/simulator.md.
const (
	confidentHomes = 1000 // a smaller event states no confidence
	keptShare      = 0.9
	overloadShare  = 1.05
)

func (v *Verdict) checkPeaks(h *History, events map[protocol.EventID]schema.Event) {
	ids := map[time.Time]protocol.EventID{}
	for _, told := range h.Winter.Peaks {
		now, start := events[told.ID], told.Call.Start.UTC()
		v.expect(now.Decision == told.Decision && now.AdmittedKW == told.AdmittedKW && now.Call.Start.Equal(start), Durability,
			"peak %d was answered as %s for %g kW, and is now %q for %g kW", told.ID, told.Decision, told.AdmittedKW, now.Decision, now.AdmittedKW)
		v.expect(ids[start] == 0 || ids[start] == told.ID, Durability, "the peak of %s became both event %d and event %d", dayAndTime(start), ids[start], told.ID)
		ids[start] = told.ID
		v.expect(told.AdmittedKW > 0, Peaks, "peak %d got nothing: %s", told.ID, told.Reason)
		if old := events[told.Replaces]; told.Replaces != 0 && told.AdmittedKW > 0 {
			v.expect(old.Cancelled && old.ContinuedAs == told.ID, Peaks, "event %d was amended as %d, and still stands", old.ID, told.ID)
		}
	}
	var regions []string
	for _, event := range h.cuts() {
		v.checkCut(h, event)
		if region := h.under(event)[0].Region; !slices.Contains(regions, region) {
			regions = append(regions, region)
			v.checkRebound(h, region)
		}
	}
}

// cuts returns the events that were promised something, and were not cancelled.
func (h *History) cuts() []schema.Event {
	return slices.DeleteFunc(slices.Clone(h.Events), func(e schema.Event) bool { return e.AdmittedKW == 0 || e.Cancelled })
}

// nextCut returns when the next event on the same homes starts, or else the end of the run.
func (h *History) nextCut(event schema.Event) time.Time {
	next := h.Ended
	for _, other := range h.cuts() {
		if start := other.Call.Start; slices.Equal(other.Call.Scope, event.Call.Scope) && start.After(event.Call.Start) && start.Before(next) {
			next = start
		}
	}
	return next
}

// promiseOf files what is found of events on homes behind hubs apart.
func promiseOf(transformers []*Transformer) Promise {
	if transformers[0].Homes[0].Has(HubHeater) {
		return Hubs
	}
	return Peaks
}

// checkCut compares the true reduction with the answer to the call, and requires homes to be warm again in time.
func (v *Verdict) checkCut(h *History, event schema.Event) {
	l, promise, steps := h.loadOf(h.under(event)...), promiseOf(h.under(event)), event.Steps
	if len(steps) == 0 {
		steps = []schema.AnsweredStep{{From: event.Call.Start, Until: event.Call.Start.Add(time.Duration(event.Call.DurationMin) * time.Minute), AdmittedKW: event.AdmittedKW}}
	}
	for _, step := range steps {
		span, firm := Span{step.From, step.Until}, math.Inf(1)
		for _, w := range l.windows(span, quarter, time.Minute) {
			firm = min(firm, w.reduction())
		}
		mean := l.mean(span).reduction()
		kept := mean >= step.AdmittedKW-2*cyclingKW*math.Sqrt(l.homes) && (l.homes < confidentHomes || firm >= keptShare*step.AdmittedKW)
		v.expect(kept, promise, "event %d promised %.0f kW from %s, and delivered %.0f, or %.0f in its worst 15 minutes", event.ID, step.AdmittedKW, dayAndTime(step.From), mean, firm)
		v.figure("event %d on %s from %s: admitted %.0f kW, delivered %.0f, firm %.0f", event.ID, event.Call.Scope[0], dayAndTime(step.From), step.AdmittedKW, mean, firm)
	}
	worst := l.coldest(Span{event.End.Add(recovery), h.nextCut(event)})
	v.expect(worst.Cold <= coldShare*l.homes, promise, "%.0f of %.0f homes were still cold at %s, after event %d", worst.Cold, l.homes, dayAndTime(worst.from), event.ID)
}

// checkRebound requires that a region's events make no new peak, on its transformers or in all.
func (v *Verdict) checkRebound(h *History, region string) {
	transformers, run := h.In(region), Span{h.Winter.Start, h.Ended}
	var overloaded []string
	for _, t := range transformers {
		if kw, twinKW := h.loadOf(t).peaks(run); kw > max(t.Limit.KW(), overloadShare*twinKW) {
			overloaded = append(overloaded, t.ID)
		}
	}
	v.expect(len(overloaded) <= max(1, len(transformers)/100), promiseOf(transformers), "events added overloads on %v", overloaded)
	l := h.loadOf(transformers...)
	kw, twinKW := l.peaks(run)
	v.expect(l.homes < confidentHomes || kw <= limitTolerance*twinKW, Peaks, "%s made a new peak of %.0f kW, against %.0f with no events", region, kw, twinKW)
	v.figure("%s: peak %.0f kW, against %.0f with no events; overloads added on %d transformers", region, kw, twinKW, len(overloaded))
}
