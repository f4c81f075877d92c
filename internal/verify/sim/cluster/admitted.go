package cluster

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// promise is kW that the office was told it has, in each of some minutes.
type promise struct {
	event       *event
	from, until protocol.Minute
	kw          float64
}

// delivered is the share of admitted kW that must truly be there, as in the guard of that name. The rest is forecast error.
const delivered = 0.9

// promises checks that admitted kW never exceeds what can be given. That is what the
// homes would truly give with all their heating off and their batteries covering their load.
type promises struct {
	*inForce
	made []promise
}

// add takes the answer to a call or an extension, which the office asked for at the given time.
func (p *promises) add(latest promise, asked millis) {
	if latest.kw == 0 {
		return
	}
	p.note("kW admitted", latest.event.name, latest.kw)
	if most := p.most(latest.from, latest.until, asked); delivered*latest.kw > most {
		fail("admitted kW exceeds what can be given: %s has %.1f kW, and the homes that were not excluded when it was called have %.1f", latest.event.name, latest.kw, most)
	}
	if p.expectCut(latest); latest.event.shed {
		return // it takes what it needs from other events, which then show the loss
	}
	p.made = append(p.made, latest)
	for _, other := range p.made {
		m, total := max(other.from, latest.from), 0.0
		var names []string
		for _, q := range p.made {
			if q.from <= m && m < min(q.until, latest.until) && !q.event.lowered {
				total, names = total+q.kw, append(names, q.event.name)
			}
		}
		if most := p.most(latest.from, latest.until, 0); delivered*total > most {
			fail("admitted kW exceeds what can be given: %v have %.1f kW in minute %d, and the homes have %.1f", names, total, m, most)
		}
	}
}

// expectCut makes it a duty that some home is to be cut for a promise, so that a dispatcher that sends nothing cannot pass.
func (p *promises) expectCut(made promise) {
	const severalHomes = 4 // kW
	if made.kw < severalHomes || made.from > p.world.End.Minute() {
		return
	}
	u := p.confirm("the kW of "+made.event.name, nil)
	u.unmet = func(now protocol.Minute) bool {
		from := max(now, made.from)
		if p.restricted || made.event.lowered || from+5 > made.until || len(u.due) < len(p.devices) {
			return false
		}
		return !slices.ContainsFunc(p.devices, func(d *device) bool {
			for m := from; d.holds != nil && m < made.until; m++ {
				if cuts(d.holds.Plan, m) {
					return true
				}
			}
			return false
		})
	}
}

// most returns the kW of the homes that had not been excluded by some time, in the best of some minutes.
// Tomorrow's are those of today, since the weather is steady.
func (p *promises) most(from, until protocol.Minute, asOf millis) (most float64) {
	if from > p.world.End.Minute() {
		from, until = from-protocol.Horizon, until-protocol.Horizon
	}
	for m := from; m < until; m += 15 {
		var kw float64
		for t := range p.world.Transformers {
			for _, home := range p.world.Prospects(t, m) {
				id := p.byID[home.Devices[0].ID()].home
				if !slices.ContainsFunc(p.duties, func(u *duty) bool { return u.excludes == id && !u.lapsed && u.confirmed < asOf }) {
					kw += home.KW
				}
			}
		}
		most = max(most, kw)
	}
	return most
}
