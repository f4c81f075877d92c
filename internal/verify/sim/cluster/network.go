package cluster

import "northmere.example/rebound/internal/cluster/replica/core"

// network delays, drops, repeats and reorders what machines send each other.
type network struct {
	*simulation
	latency millis
	// loss, repeats and stragglers are the chances of each, per message.
	loss, repeats, stragglers float64
	cut                       map[route]bool
	// slow routes keep their order but take seconds.
	slow map[route]bool
	// clear is when each lane's last message arrives. Only stragglers leave their order.
	clear map[lane]millis
	// divert, if set, may take an envelope out of the network, to deliver it when it likes.
	divert func(from, to *machine, e *core.Envelope, deliver func()) (taken bool)
}

type route struct{ from, to *machine }

type lane struct {
	route
	number int
}

// callLane carries everything but envelopes.
const callLane = core.Lanes

func newNetwork(s *simulation) network {
	return network{
		simulation: s, latency: pick[millis](s, 1, 5, 30),
		loss: pick(s, 0, 0, 0.01, 0.1), repeats: pick(s, 0, 0.02), stragglers: pick(s, 0, 0.01, 0.05),
		cut: map[route]bool{}, slow: map[route]bool{}, clear: map[lane]millis{},
	}
}

// carry runs arrive at the other end, once, twice or never. It reports whether it will.
func (n *network) carry(from, to *machine, number int, arrive func()) bool {
	if to == nil {
		return false
	}
	way := lane{route{from, to}, number}
	if n.cut[way.route] || (from != to && n.chance(n.loss)) {
		return false
	}
	delay := n.between(0, n.latency)
	if n.slow[way.route] {
		delay += n.between(second/2, 2*second)
	}
	if n.chance(n.stragglers) {
		n.after(n.between(0, 3*second), arrive)
		return true
	}
	n.clear[way] = max(n.clear[way], n.now+delay)
	n.after(n.clear[way]-n.now, arrive)
	if number != callLane && n.chance(n.repeats) {
		n.after(delay+n.between(0, second), arrive)
	}
	return true
}

// call runs arrive on whichever process the machine has when the message gets there.
func (n *network) call(from, to *machine, number int, arrive func(*process)) {
	n.carry(from, to, number, func() { to.deliver(arrive) })
}

func (m *machine) deliver(arrive func(*process)) {
	if p := m.process; p != nil {
		p.input(func() { arrive(p) })
	}
}

func (n *network) send(from *machine, out core.Outbound) {
	to := n.machineAt(out.Address)
	if to == nil {
		return
	}
	deliver := func() { to.deliver(func(p *process) { p.core.Receive(out.Envelope) }) }
	if n.divert == nil || !n.divert(from, to, out.Envelope, deliver) {
		n.carry(from, to, out.Lane, deliver)
	}
}

func (n *network) heal() {
	clear(n.cut)
	clear(n.slow)
}
