package world

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// Apply performs the partition's share of a timeline step, which may be none.
// Call it for every step, after advancing to the moment at which the step is due.
func (p *Partition) Apply(now protocol.Instant, index int) {
	p.now = max(p.now, now)
	step, c := &p.world.Timeline[index], &p.world.choices[index]
	if step.Do.Target() == scenario.OnEvents {
		p.followOperator(step)
		return
	}
	for i := range p.sites {
		s := &p.sites[i]
		if !p.world.Covers(step.Scope, s.number) {
			continue
		}
		p.applyToSite(s, step, c)
		for j := range s.homes {
			h := &s.homes[j]
			p.applyToHome(s, h, step, c)
			for n := range h.nodes {
				p.applyToDevice(n, step, c)
			}
		}
	}
}

// derated returns a transformer's limit after a derating step.
func derated(limit protocol.Watts, step *scenario.Step) protocol.Watts {
	return max(watts(limit.KW()*step.LimitPct/100), 1)
}

func (p *Partition) applyToSite(s *site, step *scenario.Step, c *choice) {
	stream := c.stream(s.number)
	switch step.Do {
	case scenario.GridOutage:
		p.cutPower(s, step, p.after(step.ForMin, &stream), &stream)
	case scenario.FreezeMeterReadings:
		if s.meter != nil && c.takes(s.number) {
			s.meter.frozenUntil = max(s.meter.frozenUntil, p.after(step.ForMin, &stream))
		}
	case scenario.DerateTransformers:
		if _, named := slices.BinarySearch(c.listed, s.number); named {
			limits := protocol.Schedule(s.truth.Limit)
			s.truth.Limit = limits.Then(p.now.Minute(), derated(limits.At(p.now.Minute()), step))
		}
	}
}

func (p *Partition) after(minutes scenario.Number, stream *chance.Stream) protocol.Instant {
	return p.now.Add(scenario.Minutes(minutes.Draw(stream)))
}

func (p *Partition) cutPower(s *site, step *scenario.Step, until protocol.Instant, stream *chance.Stream) {
	s.outageUntil = max(s.outageUntil, until)
	s.truth.PowerCuts = append(s.truth.PowerCuts, judge.Span{From: p.now, Until: until})
	for i := range s.homes {
		for n := range s.homes[i].nodes {
			if n.store.mainsLost == 0 {
				n.store.mainsLost = p.now
			}
			p.switchOff(n, until, true)
			p.cut(n, until.Add(scenario.Seconds(step.LinksReturnAfterS.Draw(stream))), FallSilent)
		}
	}
}

func (p *Partition) applyToHome(s *site, h *home, step *scenario.Step, c *choice) {
	stream := c.stream(h.number)
	switch step.Do {
	case scenario.OverrideWave:
		if c.takes(h.number) {
			p.events.Add(p.now.Add(scenario.Minutes(step.WithinMin*stream.Float())), event{do: func(p *Partition, _ *node, _ *event) { p.override(s, h) }})
		}
	case scenario.ChangeSetpoints:
		if !h.habits.away && c.takes(h.number) {
			h.habits.adjustments = append(h.habits.adjustments, adjustment{centiC(step.ByC.Draw(&stream)), p.after(step.ForMin, &stream)})
		}
	case scenario.BatteryStormReserve:
		if b := h.battery; b != nil && c.takes(h.number) {
			b.reserve = protocol.WattHours(math.Round(float64(b.capacity) * step.NewReservePct.Draw(&stream) / 100))
		}
	case scenario.UnenrollHomes:
		if _, named := slices.BinarySearch(c.listed, h.number); named {
			for n := range h.nodes {
				n.revoked = true
				p.updateLink(n, Reset)
			}
		}
	}
}

func (p *Partition) applyToDevice(n *node, step *scenario.Step, c *choice) {
	if !c.takes(int(n.id)) {
		return
	}
	stream := c.stream(int(n.id))
	switch step.Do {
	case scenario.CutLinks:
		p.cutLink(n, step, &stream)
	case scenario.LoseDeviceAcks:
		if p.now >= n.acksLostUntil {
			n.acksLostAbove = n.newestDecided()
		}
		n.acksLostUntil, n.special = max(n.acksLostUntil, p.after(step.ForMin, &stream)), true
	case scenario.FreezeFigures:
		n.frozen = &frozenFigures{until: p.after(step.ForMin, &stream)}
	case scenario.RedeliverOldPlans:
		for _, plan := range n.oldPlans[:2] {
			if plan != nil {
				p.Send(p.now, n.port, protocol.Downlink{Plan: plan})
			}
		}
	case scenario.RebootDevices:
		p.switchOff(n, p.now.Add(scenario.Seconds(step.DownS.Draw(&stream))), step.Clock == "lost")
	}
}

func (p *Partition) cutLink(n *node, step *scenario.Step, stream *chance.Stream) {
	const rushS = 5
	from, to := 0.0, step.ReturnWithinS
	if step.First5SPct != nil && to > rushS {
		from = rushS
		if stream.Percent(*step.First5SPct) {
			from, to = 0, rushS
		}
	}
	until := p.after(step.ForMin, stream).Add(scenario.Seconds(from + (to-from)*stream.Float()))
	if reports := protocol.Millis(math.Round(step.BufferedReports.Draw(stream))); reports > 0 {
		n.bufferFrom = until.Add(-reports * protocol.Millis(n.period) * p.reports.grain)
	}
	n.connectTwice = stream.Percent(step.ConnectTwicePct)
	down := FallSilent
	if step.Connections == "reset" {
		down = Reset
	}
	p.cut(n, until, down)
}
