package cluster

import "slices"

// outages are faults that come one at a time, last long, and leave a majority that can all reach each other.
// So the cluster has no excuse: whatever it confirms must take effect within the bound.
type outages struct {
	*simulation
	until millis
	// began is when the latest did.
	began millis
}

func (o *outages) start(s *simulation, until millis) {
	*o = outages{simulation: s, until: until}
	s.network.loss, s.network.stragglers = min(s.network.loss, 0.01), min(s.network.stragglers, 0.01)
	s.after(s.between(0, 15*second), o.strike)
	s.every(pick(s, 5*second, 30*second), func() {
		if s.now < until {
			s.faults.transfer()
		}
	})
}

func (o *outages) strike() {
	if o.now >= o.until {
		return
	}
	if !o.recovered() {
		o.after(second/2, o.strike)
		return
	}
	// Most often the minority has the control group's leader.
	machines, first := o.inService(), o.faults.victim().machine
	o.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	others := slices.DeleteFunc(machines, func(m *machine) bool { return m == first })
	minority := append([]*machine{first}, others[:o.random.IntN(len(others)/2)]...)
	lasts := o.between(3*second, 30*second)
	o.began = o.now
	switch o.random.IntN(6) {
	case 0:
		for _, m := range minority {
			o.note("kill", m.name)
			m.halt(o.chance(0.5))
			o.after(lasts, m.boot)
		}
	case 1, 2:
		for _, m := range minority {
			o.note("pause", m.name)
			m.process.pause(lasts)
		}
	default:
		o.breakLinks(minority)
		o.after(lasts, o.network.heal)
	}
	o.after(lasts+o.between(0, 5*second), o.strike)
}

// breakLinks cuts some or all of a minority's links, one way or both.
func (o *outages) breakLinks(minority []*machine) {
	share := pick(o.simulation, 0.3, 0.5, 0.5, 1)
	for _, m := range minority {
		for _, other := range o.inService() {
			if other == m || !o.chance(share) {
				continue
			}
			ways := pick(o.simulation, []route{{m, other}}, []route{{other, m}}, []route{{m, other}, {other, m}}, []route{{m, other}, {other, m}})
			for _, way := range ways {
				o.note("link down", way.from.name, "to", way.to.name)
				o.network.cut[way] = true
			}
		}
	}
}
