package audit

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// place is a home's in an event.
type place struct {
	event protocol.EventID
	home  string
}

// bookedFor reports whether the record has a plan of the home's that names an event.
func (home *Home) bookedFor(event protocol.EventID, records map[string][]schema.Entry) bool {
	return slices.ContainsFunc(home.Devices, func(d *Device) bool {
		return slices.ContainsFunc(records[d.ID], func(e schema.Entry) bool { return e.Kind == schema.EntryPlan && slices.Contains(e.Plan.Events, event) })
	})
}

// withheld reports whether a plan was truly keeping a device off.
func (d *Device) withheld(draw Draw) bool {
	return draw.Mode == protocol.ModePlan && valueAt(d.plan(draw.Following).Caps, minuteOf(draw.At)) == 0
}

// cutFor reports whether a device of the home was kept off in an event's cut, by a plan that served no other.
func (home *Home) cutFor(event schema.Event) bool {
	return home.cutIn(Span{event.Call.Start, event.End}, event.ID)
}

func (home *Home) cutIn(cut Span, event protocol.EventID) bool {
	return slices.ContainsFunc(home.Devices, func(d *Device) bool {
		return slices.ContainsFunc(d.Draws, func(draw Draw) bool {
			return cut.covers(draw.At) && d.withheld(draw) && slices.Equal(d.plan(draw.Following).Events, []protocol.EventID{event})
		})
	})
}

// checkRolls requires those who are paid to be those who were held or left out, once each. The rows are still provisional.
func (v *Verdict) checkRolls(h *History, records map[string][]schema.Entry, events map[protocol.EventID]schema.Event) {
	rows, leftOut := map[place]int{}, map[place]bool{}
	if h.Sampled != nil {
		for _, home := range LeftOut(h.Sampled.Evidence) {
			leftOut[place{h.Sampled.Event, home}] = true
		}
	}
	for _, row := range h.Rows {
		event, home := events[row.Event], h.home(row.Home)
		rows[place{row.Event, row.Home}]++
		v.expect(rows[place{row.Event, row.Home}] == 1 && event.End.After(event.Call.Start), Rolls, "%s has a second row in event %d, or one though that was cancelled before its start", row.Home, row.Event)
		entitled := leftOut[place{row.Event, row.Home}]
		for from := event; from.ID != 0 && !entitled; from = events[from.Replaces] {
			entitled = home.bookedFor(from.ID, records)
		}
		v.expect(entitled, Rolls, "%s has a row in event %d, and neither had a plan for it nor was left out", row.Home, row.Event)
		sum := row.BaselineKWh - row.ActualKWh - row.OtherEventsKWh - row.UnearnedKWh - row.PooledKWh + row.HoldoutKWh
		v.expect(math.Abs(sum-row.ReductionKWh) <= roundingKW && (row.ReductionKWh >= 0 || row.Overrode), Rolls, "this row does not add up, or is negative with no override: %+v", row)
	}
	for p := range leftOut {
		v.expect(rows[p] > 0, Rolls, "%s was left out of event %d, and has no row", p.home, p.event)
	}
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			for id := range home.served() {
				v.expect(rows[place{id, home.ID}] > 0 || !home.cutFor(events[id]), Rolls, "%s was cut for event %d, and has no row", home.ID, id)
			}
		}
	}
}
