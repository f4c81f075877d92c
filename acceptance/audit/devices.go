package audit

import (
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// floorC is the default comfort floor, and the 0.1 °C that a house may cool past it.
const floorC = 2.5 + 0.1

// ceilingC is the most that a boost may warm a house, with the same allowance.
const ceilingC = 1.5 + 0.1

// plan returns the plan of that version that was sent to the device, or an empty one.
func (d *Device) plan(version protocol.Version) protocol.Plan {
	for _, plan := range d.Sent {
		if plan.Version == version {
			return plan
		}
	}
	return protocol.Plan{}
}

func (v *Verdict) checkDevices(h *History, t *Transformer, records map[string][]schema.Entry, events map[protocol.EventID]schema.Event) {
	tolerance := h.clockTolerance()
	for _, home := range t.Homes {
		places := h.places(t, home)
		v.expect(home.DeepestC <= floorC, Residents, "%s fell %.2f °C below its setpoint", home.ID, home.DeepestC)
		v.expect(home.WarmestC <= ceilingC, Residents, "%s rose %.2f °C above its setpoint", home.ID, home.WarmestC)
		for _, device := range home.Devices {
			if device.timed() {
				v.checkHolds(h, home, device, records[device.ID])
				for _, b := range h.bookings(records[device.ID]) {
					v.checkPlanEvents(places, device, *b.Plan, events)
				}
				continue
			}
			restrained := home.Medical && slices.ContainsFunc(device.Sent, func(p protocol.Plan) bool { return !h.onlyFences(p, records[device.ID]) })
			v.expect(!restrained, Residents, "%s is in a medical home and was sent a plan", device.ID)
			for _, plan := range device.Sent {
				v.checkPlan(places, device, plan, events)
			}
			for _, c := range device.Clocks {
				v.expect(c.Told.After(c.Asked.Add(-tolerance)) && c.Told.Before(c.Heard.Add(tolerance)), Fencing,
					"%s was told the time %s between %s and %s", device.ID, c.Told, c.Asked, c.Heard)
			}
			v.checkConduct(device)
			v.checkRecordedPlans(h, device, records[device.ID])
			v.checkRecordedAnswers(h, device, records[device.ID])
			v.checkRecordedNotes(h, device, records[device.ID])
		}
	}
}

// onlyFences reports whether a plan is an empty one that replaces whatever a forced gate may have lost.
func (h *History) onlyFences(plan protocol.Plan, record []schema.Entry) bool {
	empty := reflect.DeepEqual(plan, protocol.Plan{Version: plan.Version, AdoptBy: plan.AdoptBy})
	return empty && plan.Version.Generation() > 0 && slices.ContainsFunc(record, func(e schema.Entry) bool {
		return e.Kind == schema.EntryPlan && e.Plan.Version == plan.Version && !h.lastForced(e.At.Add(h.clockTolerance())).IsZero()
	})
}

func (v *Verdict) checkVersion(d *Device, plan protocol.Plan) {
	v.expect(reflect.DeepEqual(plan, d.plan(plan.Version)), Fencing, "%s was sent two different plans with version %d", d.ID, plan.Version)
}

func (v *Verdict) checkPlan(places []*Transformer, d *Device, plan protocol.Plan, events map[protocol.EventID]schema.Event) {
	v.checkVersion(d, plan)
	v.checkPlanEvents(places, d, plan, events)
}

func (v *Verdict) checkPlanEvents(places []*Transformer, d *Device, plan protocol.Plan, events map[protocol.EventID]schema.Event) {
	for _, id := range plan.Events {
		event := events[id]
		v.expect(event.Decision == schema.Admitted || event.Decision == schema.ScaledDown, Admission,
			"%s was sent plan %d for event %d, whose decision is %q", d.ID, plan.Version, id, event.Decision)
		inScope := slices.ContainsFunc(places, func(t *Transformer) bool { return t.inScope(event) })
		v.expect(inScope, Admission, "%s was sent plan %d for event %d, outside its scope", d.ID, plan.Version, id)
	}
}

func (t *Transformer) inScope(event schema.Event) bool {
	return event.Shed == t.ID || slices.Contains(event.Call.Scope, t.Feeder) || slices.Contains(event.Call.Scope, t.Region)
}

// minimumRun is that of the fleet's heat pumps.
const minimumRun = 5 * time.Minute

func (v *Verdict) checkConduct(d *Device) {
	var highest protocol.Version
	for _, answer := range d.Answers {
		v.expect(answer.Version > highest, PlanOrder, "%s answered plan %d after plan %d", d.ID, answer.Version, highest)
		highest = max(highest, answer.Version)
		adoptBy := d.plan(answer.Version).AdoptBy
		v.expect(answer.Declined || minuteOf(answer.At) < adoptBy, PlanOrder,
			"%s stored plan %d at %s, past its adopt-by time of %s", d.ID, answer.Version, answer.At, clockFace(adoptBy))
	}
	var found time.Time
	for _, draw := range d.Draws {
		v.expect(draw.Following >= draw.Acknowledged, PlanOrder,
			"%s followed plan %d after acknowledging plan %d", d.ID, draw.Following, draw.Acknowledged)
		limit := valueAt(d.plan(draw.Following).Caps, minuteOf(draw.At))
		// A hub reports a minimum run that it found under way as normal running.
		if limit == protocol.Free || draw.Watts <= limit {
			found = time.Time{}
		} else if found.IsZero() && draw.Mode == protocol.ModeNormal {
			found = draw.At
		}
		finishing := d.Kind == HubHeater && draw.At.Sub(found) <= minimumRun
		if limit != protocol.Free && (draw.Mode == protocol.ModePlan || draw.Mode == protocol.ModeNormal && !finishing) {
			v.expect(draw.Watts <= limit, PlanOrder,
				"%s drew %d W at %s, when plan %d allows %d W", d.ID, draw.Watts, draw.At, draw.Following, limit)
		}
	}
}

func (v *Verdict) checkRecordedPlans(h *History, d *Device, record []schema.Entry) {
	recorded := map[protocol.Version]protocol.Plan{}
	var newest, due protocol.Version
	for _, entry := range record {
		if entry.Kind != schema.EntryPlan {
			continue
		}
		v.expect(entry.Plan.Version > newest, Fencing, "%s was issued plan %d after plan %d", d.ID, entry.Plan.Version, newest)
		newest = entry.Plan.Version
		recorded[newest] = *entry.Plan
		if entry.At.Before(h.Calm) {
			due = 0
			if endOf(entry.Plan.Caps) > minuteOf(h.Ended) {
				due = newest
			}
		}
	}
	for _, plan := range d.Sent {
		v.expect(reflect.DeepEqual(plan, recorded[plan.Version]), Record,
			"%s was sent plan %d, which the record lacks or has wrong", d.ID, plan.Version)
	}
	if due > 0 {
		answered := slices.ContainsFunc(d.Answers, func(a Answer) bool { return a.Version >= due })
		v.expect(answered, Progress, "%s never got plan %d, although its link was perfect after the faults", d.ID, due)
	}
}

func (v *Verdict) checkRecordedAnswers(h *History, d *Device, record []schema.Entry) {
	var newest protocol.Version
	for _, entry := range record {
		if entry.Kind != schema.EntryAck && entry.Kind != schema.EntryDecline {
			continue
		}
		given := slices.ContainsFunc(d.Answers, func(a Answer) bool {
			return a.Version == entry.Version && a.Declined == (entry.Kind == schema.EntryDecline)
		})
		v.expect(given, Record, "%s: the record has an %s of plan %d that it never gave", d.ID, entry.Kind, entry.Version)
		newest = max(newest, entry.Version)
	}
	// A report carries only the newest answers, so one that was soon replaced may never arrive.
	for _, answer := range d.Answers {
		if answer.At.Before(h.Calm) {
			v.expect(newest >= answer.Version, Record, "%s: its answer to plan %d at %s is not recorded", d.ID, answer.Version, answer.At)
		}
	}
}

func (v *Verdict) checkRecordedNotes(h *History, d *Device, record []schema.Entry) {
	times := map[uint32]int{}
	for _, entry := range record {
		// An operator's release is recorded as an override with no number.
		if entry.Kind != schema.EntryNote || entry.Note.Number == 0 {
			continue
		}
		times[entry.Note.Number]++
		made := slices.ContainsFunc(d.Notes, func(n Note) bool { return n.Note == *entry.Note })
		v.expect(made, Record, "%s: the record has the note %+v, which it never sent", d.ID, *entry.Note)
	}
	for _, note := range d.Notes {
		count := times[note.Note.Number]
		if note.Note.Number <= d.Recorded {
			v.expect(count > 0, Durability, "%s was told that note %d is recorded, and it is not", d.ID, note.Note.Number)
		}
		v.expect(count == 1 || count == 0 && note.Made.After(h.Calm), Record, "%s: the note %+v is recorded %d times", d.ID, note.Note, count)
	}
}
