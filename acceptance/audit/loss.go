package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Loss is the time from the start of a backup until a cluster restored from it was whole.
// What happened in it may be lost. In a run with a loss, no home moves and no limit changes.
type Loss struct{ From, Until time.Time }

// checkLoss stands in for the checks that need a whole record.
func (v *Verdict) checkLoss(h *History, events map[protocol.EventID]schema.Event) {
	for _, x := range h.Exchanges {
		before := x.Attempts[len(x.Attempts)-1].Heard.Before(h.Loss.From)
		if x.Verb == schema.VerbCall && (before || x.Attempts[0].Sent.After(h.Loss.Until)) {
			v.checkCall(h, x)
		}
	}
	records := h.recordsByDevice()
	planned := h.drawsUnderPlans(records)
	lost, grantedAgain := 0, 0
	for _, t := range h.Transformers {
		v.checkTrueLoad(t, planned[t.ID])
		for _, home := range t.Homes {
			enrolledOn := h.places(t, home)[0]
			for _, device := range home.Devices {
				v.checkConduct(device)
				for _, plan := range device.Sent {
					v.checkVersion(device, plan)
					if bookedOn(records[device.ID], plan.Version) == "" {
						lost++
						grantedAgain += v.checkLostPlan(h, enrolledOn, device, plan)
					}
				}
			}
		}
	}
	v.expect(lost > 0, Progress, "the restore lost no plan, so the run shows nothing")
	v.figure("the restore lost %d plans; %d of them were on transformers that granted again", lost, grantedAgain)
	v.checkLast(h, events[h.Last])
}

// checkLostPlan requires the restored cluster to grant nothing on a transformer while a plan
// that it never saw can still restrain a device. It returns 1 if there was a grant to check.
func (v *Verdict) checkLostPlan(h *History, t *Transformer, d *Device, plan protocol.Plan) int {
	first := slices.IndexFunc(t.Record, func(e schema.Entry) bool {
		return e.Kind == schema.EntryPlan && len(e.Plan.Caps) > 0 && generation(e.Plan.Version) > generation(plan.Version) && h.grants(e)
	})
	if first < 0 {
		return 0
	}
	granted := t.Record[first].At.Add(h.clockTolerance())
	adopted := slices.ContainsFunc(d.Answers, func(a Answer) bool { return !a.Declined && a.Version == plan.Version })
	replaced := slices.ContainsFunc(d.Answers, func(a Answer) bool { return !a.Declined && a.Version > plan.Version && a.At.Before(granted) })
	v.expect(!adopted || replaced || endOf(plan.Caps) <= minuteOf(granted), Headroom,
		"%s: load was granted at %s, while %s held the lost plan %d until %s", t.ID, t.Record[first].At, d.ID, plan.Version, clockFace(endOf(plan.Caps)))
	return 1
}

// grants reports whether a plan does more than withdraw from one in force: it raises a cap, begins sooner, or has another event or a later cut.
func (h *History) grants(issued schema.Entry) bool {
	var held protocol.Plan
	for _, d := range h.home(issued.Home).Devices {
		for _, answer := range d.Answers {
			if d.ID == issued.Device && !answer.Declined && answer.Version < issued.Plan.Version {
				held = d.plan(answer.Version)
			}
		}
	}
	plan := issued.Plan
	for m := minuteOf(issued.At); m < plan.End(); m++ {
		if had := valueAt(held.Caps, m); had != protocol.Free && valueAt(plan.Caps, m) > had {
			return true
		}
	}
	return held.End() <= minuteOf(issued.At) || plan.Start() < held.Start() || plan.CutEnd > max(held.CutEnd, plan.AdoptBy) ||
		slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return !slices.Contains(held.Events, id) })
}

// generation rises with each restore.
func generation(version protocol.Version) uint32 { return uint32(version >> 32) }
