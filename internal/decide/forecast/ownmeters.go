package forecast

import "northmere.example/rebound/protocol"

// Two units on one thermostat give the same figures, just as two on one meter do. Their transformer's meter tells them apart:
// if a change was reported twice and made once, the load that no device accounts for moves against it.

// secondDraw regresses that load's changes on the second unit's. The slope is -1 for one meter, and 0 for two.
type secondDraw struct {
	count    float32 `wire:"1"`
	alone    float32 `wire:"2"`
	together float32 `wire:"3"`
	rest     float32 `wire:"4"`
}

func (s *secondDraw) add(own, rest float32) {
	*s = secondDraw{s.count + 1, s.alone + own*own, s.together + own*rest, s.rest + rest*rest}
}

// shown reports whether the transformer has clearly carried both draws.
func (s *secondDraw) shown() bool {
	const fewest, logOdds = 4, 3
	if s.count < fewest || s.alone == 0 {
		return false
	}
	slope := s.together / s.alone
	return slope+0.5 > logOdds*max(s.rest-slope*s.together, 0)/(s.count-2)/s.alone
}

// unreported is the meter's load less all that the devices say of themselves, in each of the last minutes.
type unreported [8]struct {
	minute protocol.Minute
	watts  float32
}

func (u *unreported) at(m protocol.Minute) (float32, bool) {
	seen := u[int(m)%len(u)]
	return seen.watts, seen.minute == m
}

func (t *transformer) noteUnreported(now protocol.Instant) {
	m := &t.meter
	if len(t.splits) == 0 || m.interval > protocol.OneMinute || now.Sub(m.trustedAt) > protocol.OneMinute {
		return
	}
	seen := &t.unreported[int(now.Minute())%len(t.unreported)]
	seen.minute, seen.watts = now.Minute(), float32(m.trusted)
	for _, slot := range t.slots {
		seen.watts -= float32(t.section.models.devices[slot].energy.Power)
	}
}

// weighSwitch asks the transformer's meter about the last change that two units made together, once it has had time to show that.
func (s *sharing) weighSwitch(u *unreported, now protocol.Minute) {
	if s.switchedAt == 0 || now != s.switchedAt+2 {
		return
	}
	before, had := u.at(s.switchedAt - 1)
	if after, has := u.at(now); had && has {
		s.second.add(s.switched, after-before)
	}
}

// unreportedHours returns the same for a history, before any of its draws are shared out.
func (p *past) unreportedHours() series {
	rest := hourly(p, p.history.Load, 1)
	for hour := range rest.value {
		if h := p.transformer.kept.find(p.minute(hour)); !rest.known[hour] && h != nil && h.load != notKept {
			rest.value[hour], rest.known[hour] = watts(h.load), true
		}
		for _, power := range p.power {
			if draw, known := power.at(hour); known {
				rest.value[hour] -= draw
			}
		}
	}
	return rest
}

// against takes how each hour stands out from those beside it, which leaves out the weather and the time of day.
func (s series) against(rest series) (second secondDraw) {
	bend := func(s series, i int) float32 { return s.value[i-1] - 2*s.value[i] + s.value[i+1] }
	for i := 1; i < len(s.value)-1; i += 2 {
		if s.knownAround(i) && rest.knownAround(i) {
			second.add(bend(s, i), bend(rest, i))
		}
	}
	return second
}
