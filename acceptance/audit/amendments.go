package audit

import (
	"math"
	"slices"

	"northmere.example/rebound/schema"
)

// checkAmendment requires one new event, which has the new ask and otherwise the old terms, and which takes the old one's place unless it is refused.
func (v *Verdict) checkAmendment(h *History, x *Exchange, old schema.Event) {
	v.checkCall(h, x)
	i := slices.IndexFunc(h.Events, func(e schema.Event) bool { return e.Call.RequestID == x.RequestID })
	if i < 0 {
		return
	}
	next := h.Events[i]
	v.expect(next.Replaces == old.ID && next.Call.Start.Equal(old.Call.Start) && next.Call.AskKWPerHome == x.Call.AskKWPerHome, Durability,
		"%s amended event %d to %g kW a home, and made %+v", x.RequestID, old.ID, x.Call.AskKWPerHome, next.Call)
	stands := next.Decision != schema.Refused
	v.expect(stands == (old.ContinuedAs == next.ID) && (old.Cancelled || !stands), Durability,
		"event %d was amended as %d, which is %s, and goes on as %d", old.ID, next.ID, next.Decision, old.ContinuedAs)
}

// checkSteps requires a shape to be answered step by step, and returns its mean ask.
func (v *Verdict) checkSteps(event schema.Event) (askedKW float64) {
	homes, length := float64(event.Homes), float64(event.Call.Length())
	var admittedKW float64
	for i, step := range event.Call.Shape {
		askedKW += step.AskKWPerHome * homes * float64(step.ForMin) / length
		if event.Decision != schema.Refused && v.expect(i < len(event.Steps), Admission, "event %d has no answer to step %d", event.ID, i+1) {
			admittedKW += event.Steps[i].AdmittedKW * float64(step.ForMin) / length
			v.expect(event.Steps[i].AdmittedKW <= (step.AskKWPerHome+roundingKW)*homes, Admission, "event %d is admitted more than it asked in step %d", event.ID, i+1)
		}
	}
	v.expect(math.Abs(admittedKW-event.AdmittedKW) <= roundingKW*homes, Admission, "event %d is admitted %g kW, and the mean of its steps is %g", event.ID, event.AdmittedKW, admittedKW)
	return askedKW
}
