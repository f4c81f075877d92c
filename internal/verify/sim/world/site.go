package world

import (
	"math"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// A home counts as cold while it is more than this far below its twin.
const coldBelowTwinC = 1.0

// site is a transformer and everything behind it.
type site struct {
	number    int
	feeder    *Feeder
	homes     []home
	neighbors []neighbor
	meter     *meter // nil if it has none
	billing   []billingMeter

	outageUntil protocol.Instant
	mains       tickSet // the ticks of this minute that had power
	wattTicks   int64   // the load in this minute so far
	enrolled    int64   // and the enrolled homes' part of it
	truth       *judge.Truth
}

// tickSet has a bit for each tick of a minute.
type tickSet uint8

func (s tickSet) has(tick int) bool { return s>>tick&1 != 0 }

func (p *Partition) startSite(s *site, t int, homes []home, rooms *[]room) {
	w := p.world
	transformer, minutes := &w.Transformers[t], int(w.End.Minute()-w.Start.Minute())
	*s = site{number: t, feeder: w.feederOf(t), homes: homes, meter: w.newMeter(t)}
	s.truth = &judge.Truth{
		Transformer: TransformerID(t), Feeder: s.feeder.Name, Homes: transformer.Homes,
		Limit: []protocol.Step{{From: w.Start.Minute(), Watts: transformer.Limit}},
		Load:  make([]protocol.Watts, 0, minutes), Cold: make([]int32, 0, minutes),
	}
	for range twinCount {
		s.truth.Twins = append(s.truth.Twins, make([]protocol.Watts, 0, minutes))
	}
	c := w.conditions(s.feeder.climate, w.Start.Minute())
	for number, traits := range w.homesOn(t) {
		h := &homes[number-transformer.FirstHome]
		h.rooms, *rooms = (*rooms)[:traits.rooms], (*rooms)[traits.rooms:]
		p.startHome(h, number, traits, s, &c)
	}
	for _, traits := range w.neighborsOn(t) {
		s.neighbors = append(s.neighbors, neighbor{w.newPlainHome(traits, 0, tick, &c), newTwins(traits, &c)})
	}
	p.startBilling(s)
}

// stepSite runs a transformer's homes through the tick that begins now.
func (p *Partition) stepSite(s *site) {
	position := int(p.now.Sub(p.now.Minute().Start()) / tick)
	if position == 0 {
		p.beginMinute(s)
	}
	mains := p.now >= s.outageUntil
	if mains {
		s.mains |= 1 << position
	}
	var load int64
	for i := range s.homes {
		load += s.bill(i, p.stepHome(&s.homes[i], s, position, mains))
	}
	s.enrolled += load
	for i := range s.neighbors {
		load += s.bill(len(s.homes)+i, s.neighbors[i].stepTick(p.now.Sub(p.world.Start), mains))
	}
	s.wattTicks += load
	if s.meter != nil {
		p.measure(s.meter, p.now, float64(load))
	}
	if position == ticksPerMinute-1 {
		p.endMinute(s)
		p.readBilling(s)
	}
}

func (p *Partition) beginMinute(s *site) {
	c := p.world.conditions(s.feeder.climate, p.now.Minute())
	s.mains, s.wattTicks, s.enrolled = 0, 0, 0
	for i := range s.homes {
		h := &s.homes[i]
		for j := range h.rooms {
			h.rooms[j].powered = 0
		}
		if h.battery != nil {
			h.battery.powered = 0
		}
		if h.tank != nil {
			h.tank.powered = 0
		}
		if h.charger != nil {
			h.charger.powered = 0
		}
		h.habits.beginMinute(&h.physics, &c)
	}
	for i := range s.neighbors {
		s.neighbors[i].beginMinute(&s.neighbors[i].physics, &c)
	}
	p.drawOverrides(s)
}

// endMinute lets the twins catch up, and records the minute.
func (p *Partition) endMinute(s *site) {
	var wattTicks [twinCount]int64
	var cold int32
	elapsed := p.now.Minute().Start().Sub(p.world.Start)
	for i := range s.homes {
		h := &s.homes[i]
		h.twins.followHome(h, elapsed, s.mains, &wattTicks)
		if h.air() < h.twins.air()-coldBelowTwinC {
			cold++
		}
		h.addHardship(s.truth)
	}
	if len(s.neighbors) > 0 && p.world.cutsPower {
		s.truth.Enrolled, s.truth.TwinEnrolled = append(s.truth.Enrolled, meanOfMinute(s.enrolled)), append(s.truth.TwinEnrolled, meanOfMinute(wattTicks[0]))
	}
	for i := range s.neighbors {
		n := &s.neighbors[i]
		n.twins.followNeighbor(n, elapsed, s.mains, &wattTicks)
	}
	s.truth.Load, s.truth.Cold = append(s.truth.Load, meanOfMinute(s.wattTicks)), append(s.truth.Cold, cold)
	for i, sum := range wattTicks {
		s.truth.Twins[i] = append(s.truth.Twins[i], meanOfMinute(sum))
	}
}

func meanOfMinute(wattTicks int64) protocol.Watts {
	return protocol.Watts(math.Round(float64(wattTicks) / float64(ticksPerMinute)))
}
