package forecast

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// An order to protect a feeder or a transformer holds homes with no event, and is not paid for. So what it would
// have withheld anyway is no part of a baseline. On a transformer, the planner says how much that is.
// Where it has not, and on a feeder, it is as much as the load with no plan stands above its limit.

// protected is a load that an order may hold under a limit.
type protected struct {
	// over is the watts by which it stood above that before any cut. Protection gives way to comfort, and would have gone on doing so.
	over mean `wire:"1"`
	// spared is nil unless it is a transformer that was protected in the last day.
	spared *spared `wire:"3700,since7"`
	// limit is zero while it has none.
	limit protocol.Watts `wire:"-"`
	// share is protection's part of all that plans withheld in the last minute.
	share float32 `wire:"-"`
	// foreseen has the cuts that the planner has spoken for, the latest word last.
	foreseen []foreseen `wire:"3400,since7"`
	// owed is the watt-minutes of that which plans have yet to withhold.
	owed float32 `wire:"-"`
}

// foreseen is the watts that protection would withhold in each block of a cut, as planned in some minute. A section's has no watts.
type foreseen struct {
	at    protocol.Minute `wire:"1"`
	from  protocol.Minute `wire:"2"`
	until protocol.Minute `wire:"3"`
	watts []Withheld      `wire:"4"`
}

// Withheld is the watts that protection would take off what a transformer's devices were forecast to draw.
type Withheld struct {
	Watts protocol.Watts `wire:"1"`
	Of    protocol.Watts `wire:"2"`
}

// from returns what it would take off their baseline as that has turned out. The more it holds them, the more its turns alone decide their draw.
func (w Withheld) from(baseline float32) float32 {
	const binding = 0.15 // of their draw
	bound := min(max(float32(w.Watts)/max(binding*float32(w.Of), 1), 0), 1)
	return float32(w.Watts) + bound*(baseline-float32(w.Of))
}

func (p *protected) foresee(f foreseen) {
	p.foreseen = append(slices.DeleteFunc(slices.Clone(p.foreseen), func(old foreseen) bool { return old.until < f.at || old.from == f.from }), f)
}

// foreseenAt returns the first word on a minute. A later cut's may be of homes that an earlier one has chilled.
func (p *protected) foreseenAt(m protocol.Minute) (w Withheld, known bool) {
	for _, f := range p.foreseen {
		if i := int((m - f.from) / BlockMinutes); m >= f.from && i < len(f.watts) {
			return f.watts[i], true
		}
	}
	return w, false
}

// SetWithheld takes the planner's word on a cut, by transformer.
func (m *Models) SetWithheld(feeder string, at protocol.Minute, cut commitment.Span, watts map[string][]Withheld) {
	s := m.section(feeder)
	if s == nil {
		return
	}
	s.protected.foresee(foreseen{at: at, from: cut.From, until: cut.Until})
	for _, t := range s.transformers {
		if len(watts[t.id]) > 0 || len(t.protected.foreseen) > 0 {
			t.protected.foresee(foreseen{at, cut.From, cut.Until, watts[t.id]})
		}
	}
}

// WouldGiveTurns reports whether protection would hold any of a transformer's homes in some of a cut, with no event. It may, unless the planner has said otherwise.
func (m *Models) WouldGiveTurns(transformer string, cut commitment.Span) bool {
	t := m.transformers[transformer]
	for at := cut.From; t != nil && at < cut.Until; at += BlockMinutes {
		if w, known := t.protected.foreseenAt(at); !known || w.Watts != 0 {
			return true
		}
	}
	return t == nil
}

// WithheldAt returns when that word was given, or zero, and whether some street's power has come back since.
func (m *Models) WithheldAt(feeder string, cut commitment.Span) (at protocol.Minute, upset bool) {
	s := m.section(feeder)
	if s == nil {
		return 0, false
	}
	for _, f := range s.protected.foreseen {
		if f.from == cut.From && f.until >= cut.Until {
			at = f.at
		}
	}
	return at, slices.ContainsFunc(s.transformers, func(t *transformer) bool {
		var back int
		for _, slot := range t.slots {
			if d := &m.devices[slot]; d.PowerBackAt != 0 && max(d.PowerBackAt, d.quietUntil) > at && d.PowerBackAt >= d.quietFrom {
				back++
			}
		}
		return 2*back > len(t.slots)
	})
}

// withholding is a load in one minute: its mean with no plan, what it was, and what plans took off it.
// Baseline is its devices', and measured what was taken off that, as a report has them.
type withholding struct{ usual, actual, withheld, baseline, measured float32 }

func (w *withholding) add(other withholding) {
	w.usual, w.actual, w.withheld = w.usual+other.usual, w.actual+other.actual, w.withheld+other.withheld
}

func (p *protected) follow(w withholding, now protocol.Minute, cutting bool) {
	if p.share = 0; p.limit == 0 {
		p.over = mean{}
		return
	}
	if !cutting {
		p.over.add(w.actual-float32(p.limit), latelyMinutes)
	}
	if anyway, known := p.foreseenAt(now - 1); known && cutting {
		// A street's thermostats swing by chance, so what one minute cannot bear goes on to the next.
		p.owed += anyway.from(w.baseline)
		if p.owed > 0 && w.measured > 0 {
			p.share = min(p.owed/w.measured, 1)
			p.owed -= p.share * w.measured
		}
		return
	}
	p.owed = 0
	if anyway := w.usual - float32(p.limit) - p.unkept(); anyway > 0 {
		p.share = anyway / max(w.withheld, anyway)
	}
}

// measure adds a device that has drawn some watts.
func (w *withholding) measure(d *device, now protocol.Instant, power float32) {
	baseline, _ := d.baseline(now)
	switch {
	case d.drawsItsOwn(now) || d.conduct.leftAlone():
		baseline = power
	case d.plant.Heats() && d.twin != nil && !d.mirrored():
		baseline = d.shadowed
	}
	w.baseline, w.measured = w.baseline+d.scale()*baseline, w.measured+d.scale()*(baseline-power)
}

func (p *protected) unkept() float32 { return max(p.over.value, 0) }

// Protect says what orders now hold a feeder's section under, which is Free if nothing, and which of its transformers they hold under their own limits.
func (m *Models) Protect(feeder string, limit protocol.Watts, transformers []string) {
	s := m.section(feeder)
	if s == nil {
		return
	}
	if s.protected.limit = max(limit, 1); limit == protocol.Free {
		s.protected.limit = 0
	}
	for _, t := range s.transformers {
		t.protected.limit = 0
	}
	for _, id := range transformers {
		if t := m.transformers[id]; t != nil {
			t.protected.limit = t.limit
		}
	}
}
