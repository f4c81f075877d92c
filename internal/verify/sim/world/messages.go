package world

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const (
	// maxBuffered bounds what a device keeps while its link is down.
	maxBuffered = 1000
	// probe is a request for the time that no device would make, so it ignores the answer.
	// The answer shows when a server has heard a device that is back from a cut.
	probe = 1<<63 + 1
)

// uplink is a report on its way.
type uplink struct {
	port   Port
	made   protocol.Instant
	report protocol.Report
}

func newUplink(port Port, made protocol.Instant, r *protocol.Report) uplink {
	u := uplink{port, made, *r}
	u.report.Notes = slices.Clone(r.Notes)
	return u
}

func (p *Partition) makeReport(n *node) *protocol.Report {
	r := &p.report
	*r = protocol.Report{}
	p.fillReport(n, r)
	return r
}

func (p *Partition) reportNow(n *node) {
	if n.up {
		p.transmit(n, p.makeReport(n), p.now, false)
	}
}

// transmit puts a report on its device's link. Only turnWheel sends routine ones.
func (p *Partition) transmit(n *node, r *protocol.Report, made protocol.Instant, routine bool) {
	if p.bridged(n) {
		return
	}
	f := p.drawFate(&n.link)
	if n.special {
		f.lost = p.tamper(n, r) || f.lost
	}
	if r.Held > n.acknowledged {
		n.acknowledged, routine = r.Held, false
		p.note(n, judge.Entry{
			Kind: judge.Acknowledged, Version: r.Held,
			Clean: !f.lost && n.troubled < p.lastCall, Delay: p.now.Sub(n.offeredAt) + f.delay,
		})
	}
	if f.lost {
		return
	}
	if f.echo != 0 {
		p.carry(n, r, made, f.echo, routine)
	}
	p.carry(n, r, made, f.delay, routine)
}

// tamper applies the timeline's interest in a device's reports, and says whether this one is to be lost.
func (p *Partition) tamper(n *node, r *protocol.Report) (lose bool) {
	if n.catchUp.pending && r.AskTime == 0 {
		r.AskTime = probe
	}
	losing := p.now < n.acksLostUntil
	n.special = losing || n.catchUp.pending
	return losing && max(r.Held, r.Declined) > n.acksLostAbove
}

func (p *Partition) carry(n *node, r *protocol.Report, made protocol.Instant, delay protocol.Millis, routine bool) {
	switch w := &p.reports; {
	case routine && delay <= w.grain/2:
		p.arrive(n, r, made)
	case routine && delay < wheelSpan-2*w.grain:
		later := w.ahead(w.grains(delay))
		later.arrivals = append(later.arrivals, newUplink(n.port, made, r))
	default:
		p.events.Add(p.now.Add(delay), event{do: (*Partition).arriveLate, port: n.port, uplink: new(newUplink(n.port, made, r))})
	}
}

func (p *Partition) arriveLate(n *node, e *event) { p.arrive(n, &e.uplink.report, e.uplink.made) }

func (p *Partition) arrive(n *node, r *protocol.Report, made protocol.Instant) {
	if n.special && n.catchUp.returned != 0 && n.catchUp.asked == 0 {
		n.catchUp.asked = p.now
	}
	if p.network.Uplink(p.now, n.port, r) {
		n.contact.Delivered(made)
	}
}

// Send puts a downlink on a device's link. It keeps d.Plan, which must not change.
func (p *Partition) Send(now protocol.Instant, to Port, d protocol.Downlink) {
	n := &p.nodes[to]
	if p.bridged(n) {
		p.events.Add(now, event{do: (*Partition).overhear, port: to, downlink: d})
		return
	}
	if d.Plan != nil && d.Plan.Version > n.newestOffered() {
		if n.newestDecided() >= n.newestOffered() || slices.ContainsFunc(d.Plan.Events, func(e protocol.EventID) bool { return !slices.Contains(n.offered.Events, e) }) {
			n.offeredAt = now
		}
		n.offered = d.Plan
	}
	if !n.up {
		return
	}
	if c := &n.catchUp; c.returned != 0 && c.answered == 0 && n.broughtUpToDateBy(&d) {
		c.asked, c.answered = cmp.Or(c.asked, now), now // the plan may come unasked
	}
	f := p.drawFate(&n.link)
	if f.lost {
		if d.Plan != nil {
			n.troubled = now
		}
		return
	}
	arrival := event{do: (*Partition).receive, port: to, downlink: d}
	p.events.Add(now.Add(f.delay), arrival)
	if f.echo != 0 {
		p.events.Add(now.Add(f.echo), arrival)
	}
}

func (n *node) broughtUpToDateBy(d *protocol.Downlink) bool {
	if d.Plan != nil {
		return d.Plan.Version >= n.newestOffered()
	}
	return d.TimeEcho != 0 && n.newestDecided() >= n.newestOffered()
}

func (n *node) newestOffered() protocol.Version {
	if n.offered == nil {
		return 0
	}
	return n.offered.Version
}

func (n *node) newestDecided() protocol.Version {
	return max(n.store.Memory.Held, n.store.Memory.Declined)
}

func (p *Partition) receive(n *node, e *event) {
	d := &e.downlink
	if !n.up {
		return
	}
	if c := &n.catchUp; c.answered != 0 && n.broughtUpToDateBy(d) {
		p.note(n, judge.Entry{Kind: judge.Current, Delay: p.now.Sub(c.returned) - c.answered.Sub(c.asked)})
		*c = catchUp{}
	}
	if d.Recorded != 0 {
		p.note(n, judge.Entry{Kind: judge.Told, Note: protocol.Note{Number: d.Recorded}})
	}
	if old := &n.oldPlans; d.Plan != nil && old[0] == nil {
		*old = [3]*protocol.Plan{d.Plan, d.Plan, d.Plan}
	} else if d.Plan != nil && d.Plan.Version > old[2].Version {
		old[1], old[2] = old[2], d.Plan
	}
	if p.handOver(n, d) {
		p.reportNow(n)
	}
}
