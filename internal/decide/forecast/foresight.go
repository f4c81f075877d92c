package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Foresight is what is expected of one device over the next day if no plan acts on it. Power is in watts.
type Foresight struct {
	Slot grid.Slot
	// Power is its draw now, and Cold the degrees by which its room is below the setpoint.
	Power, Cold float32
	// Mean is its mean draw. Cycle follows its thermostat on from where it is, for as long as that says anything.
	Mean, Cycle [BlockCount]float32
	start       protocol.Minute
}

// Block returns the place of a minute in Mean and Cycle.
func (f *Foresight) Block(m protocol.Minute) int { return blockIndex(f.start, m) }

// Foresee visits each heater and battery of a feeder's section. The foresight is reused between calls.
func (m *Models) Foresee(feeder string, now protocol.Instant, visit func(*Foresight)) {
	o := m.outlookOfParts(feeder, now, now)
	var f Foresight
	begin := func(slot grid.Slot, watts func(block int, at protocol.Minute) float32) {
		d := &m.devices[slot]
		f = Foresight{Slot: slot, Power: float32(d.lastPower()), start: o.Start}
		for block := range f.Mean {
			f.Mean[block] = watts(block, o.Start+protocol.Minute(block)*BlockMinutes)
		}
		f.Cycle = f.Mean
	}
	for _, t := range o.Transformers {
		for i := range t.Heaters {
			h, d := &t.Heaters[i], &m.devices[t.Heaters[i].Slot]
			begin(h.Slot, func(_ int, at protocol.Minute) float32 { return float32(h.NoEvent(at)) })
			if f.Cold = celsius(h.Setpoint - h.Indoor); d.mirrored() && h.Steady() {
				d.runOn(&f, h, now.Minute())
			} else if !d.conduct.leftAlone() {
				clear(f.Cycle[:])
				d.addNoEventLoad(&f.Cycle, h, d.transformer.zone.deadband(), now.Minute())
			}
			visit(&f)
		}
		for i := range t.Batteries {
			b := &t.Batteries[i]
			begin(b.Slot, func(block int, _ protocol.Minute) float32 {
				if b.supply == nil {
					return 0
				}
				return -float32(b.supply[block])
			})
			visit(&f)
		}
	}
}

// runOn runs a mirrored house on from its present state, which fades into its mean draw.
func (d *device) runOn(f *Foresight, h *Heater, now protocol.Minute) {
	const followed, fadeMinutes = 180, 90
	c := d.control(d.transformer.zone.forecastAir(now))
	phase := d.seenPhase(&c)
	for m := now; m < now+followed; m++ {
		age, block := float32(m-now)/fadeMinutes, f.Block(m)
		watts := h.scale * 60 * c.Run(&phase, 1.0/60)
		f.Cycle[block] += (watts - f.Mean[block]) / (1 + age*age*age*age) / float32(BlockMinutes)
	}
}
