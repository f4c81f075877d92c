package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Doubts visits every source of a feeder's section. For one that is trusted, only the kind and the id are filled in.
func (m *Models) Doubts(feeder string, now protocol.Instant, visit func(schema.Source)) {
	s := m.section(feeder)
	if s == nil {
		return
	}
	s.prepare(now)
	describe := func(source *intake.Source, kind schema.SourceKind, id, transformer string, cost float32) {
		view := schema.Source{Kind: kind, ID: id}
		if source.Trust != intake.Trusted {
			view = source.Describe(kind, id, protocol.Watts(cost))
			view.Feeder, view.Transformer = feeder, transformer
		}
		visit(view)
	}
	weatherCosts := make([]float32, len(s.zones))
	inUse := make([]bool, len(s.zones))
	for _, t := range s.transformers {
		strain, strained := t.strain(now.Minute())
		// A fault of the source's own says more.
		orStrain := func(kind schema.SourceKind, source *intake.Source) *intake.Source {
			if kind == strained && source.Trust == intake.Trusted {
				return &strain
			}
			return source
		}
		if meter := &t.meter; meter.end != 0 || meter.checks.Trust != intake.Trusted {
			describe(orStrain(schema.SourceMeter, &meter.checks.Source), schema.SourceMeter, t.id, t.id, t.meterCost(now))
		}
		if t.importedUntil != 0 || t.history.Trust != intake.Trusted {
			describe(orStrain(schema.SourceHistory, &t.history), schema.SourceHistory, t.id, t.id, t.historyCost(now))
		}
		if t.billing != nil {
			standing := t.housesStanding(now.Minute())
			describe(orStrain(schema.SourceHouses, &standing), schema.SourceHouses, t.id, t.id, t.historyCost(now))
		}
		for _, slot := range t.slots {
			if d := &m.devices[slot]; d.standing.Trust != intake.Trusted {
				view := d.standing.Describe(schema.SourceDevice, d.id, protocol.Watts(d.cost()))
				view.Feeder, view.Transformer, view.Home = feeder, t.id, d.home
				visit(view)
			} else if d.heard != 0 {
				visit(schema.Source{Kind: schema.SourceDevice, ID: d.id})
			}
		}
		weatherCosts[t.zone.index], inUse[t.zone.index] = weatherCosts[t.zone.index]+max(t.weatherAllowance(now.Minute()), t.weatherAllowance(now.Minute()+3*60)), true
	}
	for i, z := range s.zones {
		if inUse[i] {
			describe(&z.checks.Source, schema.SourceWeather, z.weather.Zone, "", weatherCosts[i])
		}
	}
}

// strain doubts the source that has lately shown a transformer carrying what none survives. The load is still believed, since that errs the safe way.
func (t *transformer) strain(now protocol.Minute) (s intake.Source, kind schema.SourceKind) {
	// IEC 60076-7 allows a distribution transformer 1.8 times its rating in an emergency.
	const mostLoad, hours, days = 1.8, 3, 4
	var sum float32
	for i, run := len(t.kept.hours)-1, 0; i >= 0 && t.kept.start(i) >= now-days*protocol.Horizon; i-- {
		h := &t.kept.hours[i]
		if h.load == notKept || h.shelved || watts(h.load) <= mostLoad*t.site.Rating {
			run, sum = 0, 0
			continue
		}
		if run, sum = run+1, sum+watts(h.load); run < hours || t.site.Rating == 0 {
			continue
		}
		s.Suspect(t.kept.start(i), intake.Finding{Reason: intake.MeterBeyondNameplate, Seen: sum / hours / 1000, Expected: t.site.Rating / 1000})
		switch {
		case t.billing != nil && t.billing.taughtAt(t.kept.start(i)) == h.load:
			return s, schema.SourceHouses
		case h.filed || t.meter.end == 0:
			return s, schema.SourceHistory
		}
		return s, schema.SourceMeter
	}
	return s, ""
}

// meterCost is the headroom given up for doubt of the meter.
func (t *transformer) meterCost(now protocol.Instant) float32 {
	allowance := t.meterAllowance(t.spread(now.Minute()))
	if !t.meter.checks.Blind() {
		return allowance + max(t.departure(now).total(), 0)
	}
	return allowance + t.heeded
}

// historyCost is the wider reserve of a transformer whose usual load is a guess.
func (t *transformer) historyCost(now protocol.Instant) float32 {
	if t.ownPast {
		return 0
	}
	const reserveSpreads, learnedShare = 2.8, 0.3
	return reserveSpreads * (1 - learnedShare) * t.spread(now.Minute())
}

// Overload returns a transformer's measured load over the last quarter hour if that passes its limit, and else zero.
func (m *Models) Overload(id string) protocol.Watts {
	if t := m.transformers[id]; t != nil {
		return t.meter.overload
	}
	return 0
}
