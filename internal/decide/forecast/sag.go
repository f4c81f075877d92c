package forecast

import "northmere.example/rebound/internal/decide/forecast/thermal"

// A house whose heater cannot keep up takes a day or more to settle, and as long to come back once the weather eases.

// settling returns how far below its setpoint a house would settle with its heater flat out, and no strips. It is negative if the heater has some to spare.
func (d *device) settling(a thermal.Air) float32 {
	return celsius(d.setpoint) - a.Balance - d.plant.Output(a)/d.house.Loss
}

// sag returns how far below its setpoint a house would be with no event, because its heater has not kept up.
func (d *device) sag(a thermal.Air) float32 {
	sag := max(min(d.settling(a), -d.shadow.offset), d.sagged, 0)
	if d.plant.Strips > 0 {
		return min(sag, thermal.StripsSag)
	}
	return sag
}

// followSag takes the sag through some hours. In a house that is left alone, it is no more than is seen.
func (d *device) followSag(a thermal.Air, hours float32, seen bool) {
	sag, settling := d.sag(a), d.settling(a)
	if !seen {
		settling -= d.normalError * (celsius(d.setpoint) - a.Balance) // too large a sag would hide a chill
	}
	if sag > 0 || settling > 0 {
		h := d.build().deep()
		sag += (settling - sag) * min(h.Warming*h.Loss*hours, 1)
	}
	if seen {
		sag = min(sag, -d.shadow.offset)
	}
	if d.sagged = 0; sag > 0 {
		d.sagged = sag
	}
}
