package world

import (
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// link is a device's connection. What every report touches is here, and the rest is behind a pointer.
type link struct {
	chance chance.Stream
	delays *delayTable
	// The chances of each fault, out of 1<<faultBits.
	loss, duplicate, reorder uint32
	period                   int32 // between routine reports, in grains
	up                       bool
	// special is set while reports may be buffered, lost on purpose, or used to time a return.
	special      bool
	acknowledged protocol.Version
	contact      judge.Contact
	*linkState
}

type linkState struct {
	spells         chance.Stream
	unreachablePct float64
	inSpell        bool
	revoked        bool

	cutUntil     protocol.Instant
	bufferFrom   protocol.Instant // reports made from then until the link returns are sent on its return
	buffered     []uplink
	connectTwice bool
	// Until acksLostUntil, a report that tells of a plan newer than acksLostAbove is lost.
	acksLostUntil protocol.Instant
	acksLostAbove protocol.Version
	// frozen is nil unless a step has frozen its figures.
	frozen *frozenFigures

	troubled protocol.Instant // when it was last down, or last lost a plan
	offered  *protocol.Plan   // the newest put on the link
	// offeredAt is when that was, or when the first was of those for the same events that it may overtake.
	offeredAt protocol.Instant
	oldPlans  [3]*protocol.Plan // the first, the one before the newest, and the newest to arrive
	catchUp   catchUp
}

// catchUp times a return from a cut. Each moment is zero until it has come.
// Only the time from asked to answered is the dispatcher's; the rest is the link's.
type catchUp struct {
	pending                   bool
	returned, asked, answered protocol.Instant
}

const (
	faultBits  = 20
	delayCells = 1000
)

// delayTable is a quantile function, in milliseconds.
type delayTable [delayCells + 1]float32

func newDelayTable(q scenario.Quantiles) (table delayTable) {
	for i := range table {
		table[i] = float32(q.At(float64(i)/delayCells) * 1000)
	}
	return table
}

func (t *delayTable) draw(s *chance.Stream) protocol.Millis {
	position := s.Float() * delayCells
	cell := int(position)
	return protocol.Millis(t[cell] + float32(position-float64(cell))*(t[cell+1]-t[cell]))
}

// fate is what a link does to one message.
type fate struct {
	lost  bool
	delay protocol.Millis
	// echo, if not zero, is the delay of a second copy.
	echo protocol.Millis
}

// drawFate holds a reordered message for one to two report intervals, so that the next passes it.
func (p *Partition) drawFate(l *link) fate {
	const mask = 1<<faultBits - 1
	bits := l.chance.Uint64()
	f := fate{lost: uint32(bits)&mask < l.loss, delay: l.delays.draw(&l.chance)}
	if uint32(bits>>faultBits)&mask < l.reorder {
		f.delay += protocol.Millis(float64(l.period) * float64(p.reports.grain) * (1 + l.chance.Float()))
	}
	if uint32(bits>>(2*faultBits))&mask < l.duplicate {
		f.echo = f.delay + 1 + l.delays.draw(&l.chance)
	}
	return f
}

func (p *Partition) startLink(n *node, site *site) {
	spec, feeder, root := &p.world.Links, site.feeder, p.world.deviceChance(n.id)
	s := root.Named("link")
	odds := func(pct scenario.Number) uint32 { return uint32(pct.Draw(&s) / 100 * (1 << faultBits)) }
	delays, loss := &p.delays[0], spec.LossPct.WiFi
	if s.Percent(*feeder.Spec.CellularPct) {
		delays, loss = &p.delays[1], spec.LossPct.Cellular
	}
	messages := root.Named("messages")
	if spec.Deal != 0 {
		messages = messages.For(spec.Deal)
	}
	n.link = link{
		chance: messages, delays: delays,
		loss: odds(loss), duplicate: odds(spec.DuplicatePct), reorder: odds(spec.ReorderPct),
		period:    p.reports.grains(scenario.Seconds(spec.ReportIntervalS.Draw(&s))),
		linkState: &linkState{spells: root.Named("spells"), unreachablePct: *feeder.Spec.UnreachablePct},
	}
	// A transformer's devices report within a second of each other, which keeps the simulator's memory reads in order.
	turn, second := p.world.chance.Named("reports").For(site.number), int(p.reports.grains(protocol.Second))
	p.reports.addReporter(int32(turn.Below(int(n.period))+s.Below(second))%n.period, n.period, n.port)
	p.startSpells(n)
	n.up = !n.inSpell
}

// startSpells begins a link at a random point in its alternation of spells and up-times.
func (p *Partition) startSpells(n *node) {
	spell := p.world.Links.SpellS
	if n.unreachablePct == 0 || spell.Mean() == 0 {
		return
	}
	n.inSpell = n.spells.Percent(n.unreachablePct)
	switch {
	case n.unreachablePct == 100:
	case n.inSpell:
		p.scheduleFlip(n, spell.DrawUnderWay(&n.spells)*n.spells.Float())
	default:
		p.scheduleFlip(n, p.drawUpTime(n))
	}
}

func (p *Partition) drawUpTime(n *node) float64 {
	return n.spells.Exponential(p.world.Links.SpellS.Mean() * (100 - n.unreachablePct) / n.unreachablePct)
}

func (p *Partition) scheduleFlip(n *node, seconds float64) {
	if seconds < p.world.End.Sub(p.now).Seconds() {
		p.schedule(p.now.Add(max(scenario.Seconds(seconds), 1)), n, (*Partition).flipSpell)
	}
}

func (p *Partition) flipSpell(n *node, _ *event) {
	if n.inSpell = !n.inSpell; n.inSpell {
		p.scheduleFlip(n, p.world.Links.SpellS.Draw(&n.spells))
	} else {
		p.scheduleFlip(n, p.drawUpTime(n))
	}
	p.updateLink(n, FallSilent)
}

func (p *Partition) recheckLink(n *node, _ *event) { p.updateLink(n, FallSilent) }

// updateLink brings a link up or takes it down, in the given way, as its causes now require.
func (p *Partition) updateLink(n *node, down Change) {
	up := !n.off && !n.inSpell && !n.revoked && p.now >= n.cutUntil
	if up == n.up {
		return
	}
	if n.up, n.troubled = up, p.now; p.bridged(n) {
		return
	}
	if !up {
		p.network.Connection(p.now, n.port, down)
		return
	}
	p.network.Connection(p.now, n.port, Connect)
	if n.catchUp.pending {
		n.catchUp = catchUp{pending: true, returned: p.now}
		p.note(n, judge.Entry{Kind: judge.Returned})
	}
	for i := range n.buffered {
		p.transmit(n, &n.buffered[i].report, n.buffered[i].made, false)
	}
	n.buffered, n.bufferFrom = nil, 0
	p.reportNow(n)
	if n.connectTwice {
		n.connectTwice = false
		p.schedule(p.now.Add(protocol.Millis(n.chance.Below(int(2*protocol.Second)))), n, (*Partition).connectAgain)
	}
}

func (p *Partition) connectAgain(n *node, _ *event) {
	if n.up {
		p.network.Connection(p.now, n.port, ConnectAgain)
		p.reportNow(n)
	}
}

// cut takes a link down until the given moment.
func (p *Partition) cut(n *node, until protocol.Instant, down Change) {
	n.cutUntil = max(n.cutUntil, until)
	n.catchUp.pending, n.special = true, true
	p.schedule(until, n, (*Partition).recheckLink)
	p.updateLink(n, down)
}
