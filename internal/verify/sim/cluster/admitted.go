package cluster

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// promise is kW that the office was told it has, in each of some minutes.
type promise struct {
	event       *event
	from, until protocol.Minute
	kw          float64
}

// scope holds the transformers that an event was called on. Nil is all.
type scope []string

// covers counts a home that the office has moved as being anywhere.
func (s scope) covers(d *device) bool {
	return s == nil || d.moved || slices.Contains(s, d.transformer)
}

// promises checks that admitted kW never exceeds what can be given. That is what the
// homes would truly give with all their heating off and their batteries covering their load.
type promises struct {
	*inForce
	made       []promise
	scopes     map[*event]scope
	nameplates []grid.Device
}

// add takes the answer to a call or an extension, which the office asked for at the given time.
func (p *promises) add(latest promise, asked millis) {
	if latest.kw == 0 {
		return
	}
	p.note("kW admitted", latest.event.name, latest.kw)
	if most := p.most(latest, asked, latest.event); latest.kw > most {
		fail("admitted kW exceeds what can be given: %s has %.1f kW, and the homes that were not excluded when it was called have %.1f", latest.event.name, latest.kw, most)
	}
	p.expectCut(latest)
	p.made = append(p.made, latest)
	for _, other := range p.made {
		m, total := max(other.from, latest.from), 0.0
		var names []string
		var events []*event
		for _, q := range p.made {
			// A shed takes what it needs from other events, which then show the loss. It cannot take from another shed.
			if q.from <= m && m < min(q.until, latest.until) && !q.event.lowered && q.event.shed == latest.event.shed {
				total, names, events = total+q.kw, append(names, q.event.name), append(events, q.event)
			}
		}
		if most := p.most(latest, 0, events...); total > most {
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

// most returns the kW of the events' homes that had not been excluded by some time, in the best of a promise's minutes.
// Tomorrow's are those of today, since the weather is steady.
func (p *promises) most(during promise, asOf millis, events ...*event) (most float64) {
	from, until := during.from, during.until
	if from > p.world.End.Minute() {
		from, until = from-protocol.Horizon, until-protocol.Horizon
	}
	for m := from; m < until; m += 15 {
		var fleet, called float64
		for t := range p.world.Transformers {
			for _, home := range p.world.Prospects(t, m) {
				d := p.byID[home.Devices[0].ID()]
				if slices.ContainsFunc(p.duties, func(u *duty) bool { return u.excludes == d.home && !u.lapsed && u.confirmed < asOf }) {
					continue
				}
				if fleet += home.KW; !slices.ContainsFunc(events, func(e *event) bool { return p.scopes[e].covers(d) }) {
					continue
				}
				if during.event.shed {
					// It has a few homes for half an hour, and their thermostats may all be calling then.
					called += p.ratedKW(d.home)
				} else {
					called += home.KW
				}
			}
		}
		most = max(most, min(fleet, called))
	}
	return most
}

func (p *promises) ratedKW(home string) (kw float64) {
	for _, d := range p.nameplates {
		if d.Home == home {
			kw += d.Rated.KW()
		}
	}
	return kw
}
