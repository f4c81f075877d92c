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
		if meter := &t.meter; meter.end != 0 || meter.checks.Trust != intake.Trusted {
			describe(&meter.checks.Source, schema.SourceMeter, t.id, t.id, t.meterCost(now))
		}
		if t.importedUntil != 0 || t.history.Trust != intake.Trusted {
			describe(&t.history, schema.SourceHistory, t.id, t.id, t.historyCost(now))
		}
		if t.billing != nil {
			standing := t.housesStanding(now.Minute())
			describe(&standing, schema.SourceHouses, t.id, t.id, t.historyCost(now))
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
