package steward

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// A grid meter's figure may be meterLag older than its inverter's.
	meterLag = 10 * protocol.Second
	// A battery has followed an order once it is within nearOrder of it.
	nearOrder = 4 * supplyStep
)

// Household is the batteries of one home, which share its load. Each alone would cover all of it.
// Its stewards may be used concurrently.
type Household struct {
	mu      sync.Mutex
	members []*member
}

// Join makes a battery one of a household, and so takes it out of any other. It does nothing to other devices.
func (s *Steward) Join(h *Household) {
	if b, ok := s.equipment.(*battery); ok {
		b.join(h)
	}
}

func (b *battery) join(h *Household) {
	h.mu.Lock()
	defer h.mu.Unlock()
	b.household, h.members = h, append(h.members, &b.member)
}

// member is what a battery's household knows of it.
type member struct {
	// last is its last reading, and recent those of the last meterLag.
	last   flow
	recent []flow
	// coming is the power that its last order gives, and behindAt since when it has drawn another, or zero.
	coming   protocol.Watts
	behindAt protocol.Millis
	// stuck is the power at which it last stopped short of an order to supply, until it is seen to pass that.
	stuck driver.Maybe[protocol.Watts]
	// ordered has what was coming in the last meterLag, which another battery's meter may show before this one is read.
	ordered []flow
}

type flow struct {
	at    protocol.Millis
	power protocol.Watts
}

func withRecent(flows []flow, next flow) []flow {
	return append(slices.DeleteFunc(flows, func(f flow) bool { return next.at-f.at > meterLag }), next)
}

func (m *member) read(timer protocol.Millis, power protocol.Watts) {
	m.last = flow{timer, power}
	m.recent = withRecent(m.recent, m.last)
}

// expect notes the range that it is being given. One that does not follow soon is taken as it is, so that it keeps no other from supplying.
func (m *member) expect(timer protocol.Millis, r driver.Range) {
	if m.coming = m.last.power; r.Least.Known {
		m.coming = max(m.coming, r.Least.Value)
	}
	if r.Most.Known {
		m.coming = min(m.coming, r.Most.Value)
	}
	if m.stuck.Known = m.stuck.Known && m.last.power >= m.stuck.Value-nearOrder; m.stuck.Known {
		m.coming = max(m.coming, min(m.stuck.Value, m.last.power))
	}
	switch {
	case max(m.coming-m.last.power, m.last.power-m.coming) <= nearOrder:
		m.behindAt = 0
	case m.behindAt == 0:
		m.behindAt = timer
	case timer-m.behindAt >= staleAfter:
		if m.coming < m.last.power {
			m.stuck = driver.Just(m.last.power)
		}
		m.coming = m.last.power
	}
	m.ordered = withRecent(m.ordered, flow{timer, m.coming})
}

// span returns the least and the most that it draws in some flows, or in its last reading.
func (m *member) span(flows []flow) (least, most protocol.Watts) {
	least, most = m.last.power, m.last.power
	for _, f := range flows {
		least, most = min(least, f.power), max(most, f.power)
	}
	return least, most
}

// draw is what a household's batteries draw together.
type draw struct {
	now, coming, least, most protocol.Watts
	// moving says that one of them has just changed its power, or is about to.
	moving bool
}

// beside returns the draw of all but one. A battery that is out of reach counts as part of the home's load.
func (h *Household) beside(timer protocol.Millis, self *member) (d draw) {
	for _, m := range h.members {
		if m != self && len(m.recent) > 0 && timer-m.last.at < staleAfter {
			least, most := m.span(slices.Concat(m.recent, m.ordered))
			reordered := slices.ContainsFunc(m.ordered, func(f flow) bool { return max(f.power-m.coming, m.coming-f.power) >= supplyStep })
			d = draw{d.now + m.last.power, d.coming + m.coming, d.least + least, d.most + most, d.moving || reordered || most-least > nearOrder}
		}
	}
	return d
}
