package forecast

import "northmere.example/rebound/protocol"

// The no-event peak bounds a recovery long after it has passed. Minutes that no server watched, or that an owner
// did not live to save, are therefore filled in from the models. Left out, they would keep homes cold for hours.

// fillUnwatched adds the minutes from one until another to the load that has passed.
func (s *section) fillUnwatched(from, until protocol.Minute, now protocol.Instant) {
	for m := max(from, until-PassedBlocks*BlockMinutes); m < until; {
		end := min(until, m-m%BlockMinutes+BlockMinutes)
		for load := s.likelyLoad((m+end)/2, now); m < end; m++ {
			s.passed.add(m, load)
		}
	}
}

// likelyLoad returns what the section drew with no event in a minute that has passed. Where that is in doubt, it errs low.
func (s *section) likelyLoad(m protocol.Minute, now protocol.Instant) (load float32) {
	for _, t := range s.transformers {
		load += t.usualLoad(m, t.zone.outdoor(m)) + t.departure(now).lasting
	}
	perHome := load / max(s.size(), 1)
	for _, t := range s.transformers {
		air := t.zone.air(m)
		for _, slot := range t.slots {
			switch d := &s.models.devices[slot]; {
			case d.appliance != nil:
				load += d.appliance.model().noEvent(d, m)
			case !d.plant.Heats():
				load += max(-d.plant.Rated, min(0, d.wish(m, d.usualHomeLoad(perHome))))
			case !d.conduct.leftAlone():
				setpoint := d.noEventSetpoint()
				if d.habit != nil {
					setpoint = d.scheduled(m, setpoint)
				}
				load += d.plant.Normal(d.house, setpoint, air)
			}
		}
	}
	return load
}
