package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The manual promises outcomes that rest on forecasts, and gives aims for them. These bounds were fixed before the first run.
const (
	// protectedShare is how much of the twins' time over the limit protection may leave. pickupShare is the same after a power cut.
	protectedShare, pickupShare = 0.05, 0.15
	// limitTolerance is how far one quarter-hour may pass a feeder's figure, and excessShare how much of the twins' energy over it may be left.
	limitTolerance, excessShare = 1.03, 0.05
	// letGo is the two hours over which an ended order frees homes, and one more for faults and silences.
	letGo = 3 * time.Hour
)

func (v *Verdict) checkOrders(h *History) {
	var powered []*Transformer
	for _, order := range h.Winter.Orders {
		transformers := h.In(order.Region)
		v.checkOrderKept(h, order)
		if len(order.Limits) > 0 {
			v.checkLimits(h, order)
		} else {
			v.checkProtected(h, order)
		}
		if len(transformers[0].Dark) > 0 {
			continue
		}
		powered = append(powered, transformers...)
		if !order.Ended.IsZero() {
			v.checkLetGo(transformers, order)
		}
	}
	l := h.loadOf(powered...)
	worst := l.coldest(Span{h.Winter.Start, h.Ended})
	v.expect(worst.Cold <= coldShare*l.homes, Protection, "at %s, %.0f of %.0f protected homes were a degree colder than with no order", dayAndTime(worst.from), worst.Cold, l.homes)
	v.figure("at most %.0f of %.0f protected homes were a degree colder than with no order", worst.Cold, l.homes)
	v.checkShares(h)
}

// checkProtected judges the hours after each outage as a pickup, and the rest of the order's time together.
func (v *Verdict) checkProtected(h *History, order *Order) {
	transformers := h.In(order.Region)
	over, twinOver := h.minutesOver(transformers, Span{order.Given.Add(time.Hour), h.Ended})
	for _, cut := range transformers[0].Dark {
		judged, twinJudged := v.checkPickup(h, transformers, cut)
		over, twinOver = over-judged, twinOver-twinJudged
	}
	tried := twinOver > 0 || len(transformers[0].Dark) > 0
	v.expect(tried && over <= protectedShare*twinOver, Protection, "%s was over its limits for %.0f minutes, against %.0f with no order", order.Region, over, twinOver)
	v.figure("%s: %.0f minutes over transformers' limits, against %.0f with no order", order.Region, over, twinOver)
}

// checkOrderKept requires every copy to have the order once, and ended only if an operator ended it.
func (v *Verdict) checkOrderKept(h *History, order *Order) {
	for _, held := range h.Copies {
		kept := slices.DeleteFunc(slices.Clone(held.Books.Orders), func(p schema.Protection) bool { return !slices.Contains(p.Scope, order.Region) })
		v.expect(len(kept) == 1 && (kept[0].EndedBy == "") == order.Ended.IsZero(), Durability, "%s has these orders for %s: %+v", held.Holder, order.Region, kept)
	}
}

func (v *Verdict) checkLetGo(transformers []*Transformer, order *Order) {
	for _, d := range devicesOf(transformers) {
		held := slices.ContainsFunc(d.Draws, func(draw Draw) bool { return draw.Mode == protocol.ModePlan && draw.At.After(order.Ended.Add(letGo)) })
		plan, free := d.heldAt(order.Ended.Add(letGo)), minuteOf(order.Ended.Add(letGo))
		overridden := slices.ContainsFunc(d.Notes, func(n Note) bool {
			return n.Note.Kind == protocol.NoteOverride && minuteOf(n.Made) < free && n.Note.Until >= plan.End()
		})
		v.expect(!held && (plan.End() <= free || overridden) && plan.Standby() <= free, Protection,
			"%s still had turns or a pickup, in plan %d, %s after its order was ended at %s", d.ID, plan.Version, letGo, dayAndTime(order.Ended))
	}
}

// checkLimits compares a region's true load with its figure, in each quarter-hour until the order's end was asked for.
func (v *Verdict) checkLimits(h *History, order *Order) {
	transformers := h.In(order.Region)
	l := h.loadOf(transformers...)
	var excessKWh, twinKWh, worst float64
	for _, limit := range order.Limits {
		for _, w := range l.windows(limit.Span, quarter, quarter) {
			if !order.EndAsked.IsZero() && w.from.Add(quarter).After(order.EndAsked) {
				break
			}
			v.expect(w.KW <= limitTolerance*limit.KW, Budgets, "%s drew %.0f kW in the quarter-hour from %s, under a limit of %.0f", order.Region, w.KW, dayAndTime(w.from), limit.KW)
			excessKWh, worst = excessKWh+max(0, w.KW-limit.KW)*quarter.Hours(), max(worst, w.KW/limit.KW)
			for _, kw := range w.TwinKW {
				twinKWh += max(0, kw-limit.KW) * quarter.Hours() / Twins
			}
		}
	}
	shards := 0
	for _, shard := range h.Winter.Shards {
		if slices.ContainsFunc(transformers, func(t *Transformer) bool { return slices.Contains(shard.Feeders, t.Feeder) }) {
			shards++
		}
	}
	v.expect(shards > 1 && twinKWh > 0, Budgets, "the limit on %s tried nothing: it spans %d shards, and would have been passed by %.0f kWh", order.Region, shards, twinKWh)
	v.expect(excessKWh <= excessShare*twinKWh, Budgets, "%s drew %.1f kWh over its limit, against %.1f with no order", order.Region, excessKWh, twinKWh)
	v.figure("%s, in %d shards: at most %.1f%% of its limit; %.1f kWh over it, against %.1f with no order", order.Region, shards, 100*worst, excessKWh, twinKWh)
}

// checkShares requires that no server ever shows more shared out than an order's highest figure.
func (v *Verdict) checkShares(h *History) {
	for _, order := range h.Winter.Shared {
		sum, most := 0.0, order.LimitKW
		for _, step := range order.Steps {
			most = max(most, step.LimitKW)
		}
		for _, share := range order.Shares {
			sum += share.LimitKW
		}
		v.expect(sum <= most+roundingKW*float64(len(order.Shares)), Budgets, "order %d had %.1f kW shared out, of %.1f", order.ID, sum, most)
	}
}

func devicesOf(transformers []*Transformer) (devices []*Device) {
	for _, t := range transformers {
		for _, home := range t.Homes {
			devices = append(devices, home.Devices...)
		}
	}
	return devices
}

// heldAt returns the plan that a device had stored at some moment, or an empty one.
func (d *Device) heldAt(moment time.Time) protocol.Plan {
	var held protocol.Version
	for _, answer := range d.Answers {
		if !answer.Declined && !answer.At.After(moment) {
			held = answer.Version
		}
	}
	return d.plan(held)
}
