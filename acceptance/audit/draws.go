package audit

import (
	"cmp"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// planDraw is what a device really drew under a plan's cap.
type planDraw struct {
	device string
	plan   protocol.Version
	watts  protocol.Watts
	// behind is the transformer that truly feeds it, which is not the one that booked it if its home was enrolled wrongly.
	behind string
}

// planDraws are those of one transformer in one minute.
type planDraws []planDraw

// sum adds up each device's highest draw among those that count.
func (draws planDraws) sum(counts func(planDraw) bool) (total protocol.Watts) {
	highest := map[string]protocol.Watts{}
	for _, d := range draws {
		if counts(d) && d.watts > highest[d.device] {
			total += d.watts - highest[d.device]
			highest[d.device] = d.watts
		}
	}
	return total
}

func (draws planDraws) total() protocol.Watts {
	return draws.sum(func(planDraw) bool { return true })
}

func (v *Verdict) checkDrawn(t *Transformer, m protocol.Minute, drawn, headroom protocol.Watts) {
	v.expect(drawn <= headroom, Headroom, "%s: at %s devices drew %d W under plans, against %d W of headroom", t.ID, clockFace(m), drawn, headroom)
}

func (v *Verdict) checkTrueLoad(t *Transformer, planned map[protocol.Minute]planDraws) {
	for m, draws := range planned {
		watts := draws.sum(func(d planDraw) bool { return d.behind == t.ID })
		v.expect(watts+t.Other <= t.Limit, Headroom, "%s: at %s planned restarts of %d W and other load of %d W passed the limit of %d W",
			t.ID, clockFace(m), watts, t.Other, t.Limit)
	}
}

// drawsUnderPlans gathers them by the transformer that booked the plan, and by minute.
func (h *History) drawsUnderPlans(records map[string][]schema.Entry) map[string]map[protocol.Minute]planDraws {
	draws := map[string]map[protocol.Minute]planDraws{}
	for _, t := range h.Transformers {
		draws[t.ID] = map[protocol.Minute]planDraws{}
	}
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			for _, device := range home.Devices {
				for _, draw := range device.Draws {
					on, m := cmp.Or(bookedOn(records[device.ID], draw.Following), home.MappedTo, t.ID), minuteOf(draw.At)
					if draw.Mode == protocol.ModePlan && valueAt(device.plan(draw.Following).Caps, m) != protocol.Free {
						draws[on][m] = append(draws[on][m], planDraw{device.ID, draw.Following, draw.Watts, t.ID})
					}
				}
			}
		}
	}
	return draws
}

func bookedOn(record []schema.Entry, version protocol.Version) string {
	for _, entry := range record {
		if entry.Kind == schema.EntryPlan && entry.Plan.Version == version {
			return entry.Transformer
		}
	}
	return ""
}
