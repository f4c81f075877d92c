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
	lost := map[*Transformer][]lostPlan{}
	for _, t := range h.Transformers {
		v.checkTrueLoad(t, planned[t.ID])
		for _, home := range t.Homes {
			enrolledOn := h.places(t, home)[0]
			for _, device := range home.Devices {
				v.checkConduct(device)
				for _, plan := range device.Sent {
					v.checkVersion(device, plan)
					if bookedOn(records[device.ID], plan.Version) == "" {
						lost[enrolledOn] = append(lost[enrolledOn], lostPlan{device, plan})
					}
				}
			}
		}
	}
	plans, beside := 0, 0
	for _, t := range h.Transformers {
		plans, beside = plans+len(lost[t]), beside+v.checkBesideLost(h, t, lost[t])
	}
	v.expect(plans > 0, Progress, "the restore lost no plan, so the run shows nothing")
	v.figure("the restore lost %d plans; %d were booked beside one that a device still held", plans, beside)
	v.checkLast(h, events[h.Last])
}

// lostPlan is one that a device was sent, and that the restored cluster never learnt of.
type lostPlan struct {
	device *Device
	plan   protocol.Plan
}

// restrains reports whether the device follows the plan at some moment, or has yet to adopt it.
func (l lostPlan) restrains(moment time.Time) bool {
	adopted := slices.ContainsFunc(l.device.Answers, func(a Answer) bool { return !a.Declined && a.Version == l.plan.Version })
	return adopted && l.device.heldAt(moment).Version <= l.plan.Version && endOf(l.plan.Caps) > minuteOf(moment)
}

// checkBesideLost judges what the restored cluster booked on a transformer while plans that it never saw still restrained devices.
// It may start no cut, and any turn that it adds must fit with those devices at full power. It returns how many such plans there were.
func (v *Verdict) checkBesideLost(h *History, t *Transformer, lost []lostPlan) (booked int) {
	for i, e := range t.Record {
		if e.Kind != schema.EntryPlan || len(e.Plan.Caps) == 0 {
			continue
		}
		unknown := slices.DeleteFunc(slices.Clone(lost), func(l lostPlan) bool {
			return generation(e.Plan.Version) <= generation(l.plan.Version) || !l.restrains(e.At.Add(h.clockTolerance()))
		})
		if len(unknown) == 0 {
			continue
		}
		booked++
		held := h.storedBefore(e)
		v.expect(!startsCut(e, held) && h.turnsFit(t, i, held, unknown), Headroom,
			"%s: load was granted to %s at %s, while %s held the lost plan %d", t.ID, e.Device, e.At, unknown[0].device.ID, unknown[0].plan.Version)
	}
	return booked
}

// storedBefore returns the plan that a device had last stored before one was issued.
func (h *History) storedBefore(issued schema.Entry) (held protocol.Plan) {
	for _, d := range h.home(issued.Home).Devices {
		for _, answer := range d.Answers {
			if d.ID == issued.Device && !answer.Declined && answer.Version < issued.Plan.Version {
				held = d.plan(answer.Version)
			}
		}
	}
	return held
}

// startsCut reports whether a plan holds a device that was free, begins sooner than the one held, or has another event or a later cut.
func startsCut(issued schema.Entry, held protocol.Plan) bool {
	plan := issued.Plan
	return held.End() <= minuteOf(issued.At) || plan.Start() < held.Start() || plan.CutEnd > max(held.CutEnd, plan.AdoptBy) ||
		slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return !slices.Contains(held.Events, id) })
}

// turnsFit reports whether the transformer can bear each minute in which an entry's plan raises a cap, or frees a device that was held.
func (h *History) turnsFit(t *Transformer, entry int, held protocol.Plan, unknown []lostPlan) bool {
	l, plan, now := newLedger(), t.Record[entry].Plan, minuteOf(t.Record[entry].At)
	for _, e := range t.Record[:entry+1] {
		l.apply(e)
	}
	room, device, rated := t.Limit-t.Other, t.Record[entry].Device, h.ratingsOn(t)
	start := rated[device]
	for _, u := range unknown {
		delete(l.mayHold, u.device.ID)
		if room -= max(u.device.Rated, peakOf(u.plan.Caps)); u.device.ID == device {
			start = 0
		}
	}
	rest := make([]protocol.Watts, max(0, plan.End()+1-now))
	own := append(charge(l.mayHold[device], now), rest...)
	for offset, granted := range append(l.granted(now), rest...) {
		m := now + protocol.Minute(offset)
		had, has := valueAt(held.Caps, m), valueAt(plan.Caps, m)
		// One that is let go after a hold starts at once.
		freed := had == 0 && has == protocol.Free && valueAt(plan.Caps, m-1) == 0
		if had != protocol.Free && has > had && granted > room || freed && granted-own[offset]+start > room {
			return false
		}
	}
	return true
}

// generation rises with each restore.
func generation(version protocol.Version) uint32 { return uint32(version >> 32) }
