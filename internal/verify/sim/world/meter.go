package world

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// meter turns a transformer's true load into noisy, late readings.
type meter struct {
	id            string
	chance        chance.Stream
	interval, lag protocol.Millis
	noise         float64

	energy      float64 // in watt-milliseconds, since the interval began
	last        protocol.Watts
	frozenUntil protocol.Instant
}

// newMeter returns nil if the transformer has no meter.
func (w *World) newMeter(t int) *meter {
	if !w.Transformers[t].Metered {
		return nil
	}
	spec, s := &w.Grid.Meters, w.chance.Named("meter").For(t)
	m := &meter{id: TransformerID(t), interval: scenario.Seconds(spec.IntervalS)}
	m.lag, m.noise = scenario.Seconds(spec.LagS.Draw(&s)), spec.NoisePct.Draw(&s)/100
	m.chance = s
	return m
}

// measure takes the load of the tick that begins now, and queues the reading of each interval that ends within it.
func (p *Partition) measure(m *meter, now protocol.Instant, load float64) {
	for tickEnd := now.Add(tick); now < tickEnd; {
		end := (now/protocol.Instant(m.interval) + 1) * protocol.Instant(m.interval)
		until := min(end, tickEnd)
		m.energy += load * float64(until.Sub(now))
		if now = until; now < end {
			return
		}
		if noise := m.chance.For(int(end)); end > m.frozenUntil {
			m.last = protocol.Watts(m.energy / float64(m.interval) * (1 + m.noise*noise.Normal()))
		}
		m.energy = 0
		if end.Add(-m.interval) >= p.world.Start {
			p.readings.Add(end.Add(m.lag), grid.MeterReading{Transformer: m.id, End: end, Interval: m.interval, Load: m.last})
		}
	}
}

func (p *Partition) sendReadings(now protocol.Instant) {
	p.batch = p.batch[:0]
	for p.readings.Next() <= now {
		p.batch = append(p.batch, p.readings.Take())
	}
	p.network.Meters(now, p.batch)
}
