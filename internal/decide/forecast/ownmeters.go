package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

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

// shown reports whether the transformer has clearly carried both draws, and refuted whether it has clearly carried one.
func (s *secondDraw) shown() bool   { return s.favours(1) }
func (s *secondDraw) refuted() bool { return s.favours(-1) }

// favours reports whether the slope is clearly on one side of the middle.
func (s *secondDraw) favours(side float32) bool {
	const fewest, logOdds = 4, 3
	if s.count < fewest || s.alone == 0 {
		return false
	}
	slope := s.together / s.alone
	return side*(slope+0.5) > logOdds*max(s.rest-slope*s.together, 0)/(s.count-2)/s.alone
}

// unreported is the meter's load less all that the devices say of themselves, in each of the last minutes.
type unreported [8]struct {
	minute protocol.Minute
	watts  float32
	// claimed is what the devices say that they draw, and beyond the part of that which is above their caps.
	claimed, beyond float32
}

func (u *unreported) at(m protocol.Minute) (float32, bool) {
	seen := u[int(m)%len(u)]
	return seen.watts, seen.minute == m
}

func (t *transformer) noteUnreported(now protocol.Instant, held Held) {
	m := &t.meter
	// False figures make a sound meter's readings seem impossible, or another transformer's.
	faulty := m.checks.Faulty() && m.checks.Finding.Reason != intake.MeterUnrelated || m.dark
	if faulty || m.interval > protocol.OneMinute || now.Sub(m.end) >= 2*protocol.OneMinute {
		return
	}
	seen := &t.unreported[int(now.Minute())%len(t.unreported)]
	seen.minute, seen.claimed, seen.beyond = now.Minute(), 0, 0
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		seen.claimed += float32(d.energy.Power)
		if plan := held(slot); plan != nil && (d.Mode == protocol.ModePlan || d.Mode == protocol.ModeNormal) {
			if limit := plan.Caps.At(now.Minute() - 1); limit != protocol.Free {
				seen.beyond += float32(max(d.energy.Power-limit, 0))
			}
		}
	}
	seen.watts = float32(m.load) - seen.claimed
	const pace, least = 1.1, 100 // watts
	if fall, beyond, known := t.unreported.since(now.Minute()-vouchMinutes-1, now.Minute()); known && beyond == 0 {
		// It settles at the lower quartile, since late figures themselves make large steps.
		if size := max(fall, -fall); t.unreportedStep == 0 {
			t.unreportedStep = size + least
		} else if size > t.unreportedStep {
			t.unreportedStep *= pace
		} else {
			t.unreportedStep = max(t.unreportedStep/(pace*pace*pace), least)
		}
	}
}

// since returns how far it has fallen between two minutes, and how much more the devices have come to claim above their caps.
func (u *unreported) since(from, until protocol.Minute) (fall, beyond float32, known bool) {
	before, after := u[int(from)%len(u)], u[int(until)%len(u)]
	return before.watts - after.watts, after.beyond - before.beyond, before.minute == from && after.minute == until
}

// vouchMinutes is how long a heater has claimed a draw above its cap when its transformer's meter is asked.
const vouchMinutes = 3

// vouches reports whether the transformer has clearly gone without what a heater, and any others, have just begun to claim above their caps.
// It need not fall by all of that, since some of them had stopped already.
func (t *transformer) vouches(watts float32, now protocol.Minute) bool {
	const chance, misstated = 6, 0.2 // quartiles; of the watts of those that have stopped
	u, from := &t.unreported, now-vouchMinutes-2
	fall, beyond, known := u.since(from, now-1)
	stopped := u[int(from)%len(u)].claimed - u[int(now-1)%len(u)].claimed
	return known && beyond > watts/2 && fall > max(watts/2, beyond/3, misstated*stopped, chance*t.unreportedStep)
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
