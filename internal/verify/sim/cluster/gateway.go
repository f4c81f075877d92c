package cluster

import (
	"slices"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// gateway is the homes' world.Network. It logs devices in at any server, and may be talking to any that claims their shard.
type gateway struct {
	*fleet
	sessions []relay.Grant // by port; zero while logged out
	claims   [shardCount + 1][]*server
	// closedUntil is when devices can first reach a restored cluster.
	closedUntil millis
}

// Uplink implements world.Network.
func (g *gateway) Uplink(_ protocol.Instant, from world.Port, report *protocol.Report) bool {
	session := &g.sessions[from]
	if session.Shard == 0 && !g.logIn(from) {
		return false
	}
	claims := &g.claims[session.Shard]
	*claims = slices.DeleteFunc(*claims, func(s *server) bool { return !s.alive() })
	to := pick(g.simulation, *claims...)
	if to == nil {
		return false
	}
	if !to.host.Gateways().Valid(*session) {
		*session = relay.Grant{}
		return false
	}
	grant, kept := *session, *report
	kept.Notes = slices.Clone(report.Notes)
	to.input(func() { to.host.Report(grant, &kept) })
	return g.steady
}

func (g *gateway) logIn(port world.Port) bool {
	p, id := pick(g.simulation, g.processes()...), g.homes.Device(port).ID()
	if p == nil || p.paused() || g.now < g.closedUntil {
		return false
	}
	var secret identity.Secret
	grant, err := p.server.host.Gateways().Authenticate(id, secret.DevicePassword(id, 0))
	if err == nil {
		g.sessions[port] = grant
	}
	return err == nil
}

// Connection implements world.Network. An owner knows of a device only through its reports.
func (g *gateway) Connection(_ protocol.Instant, of world.Port, _ world.Change) {
	if g.watch != nil {
		g.watch.devices[of].reachableFrom = g.now
	}
}

// Meters implements world.Network.
func (g *gateway) Meters(_ protocol.Instant, readings []grid.MeterReading) {
	for number, claims := range g.claims {
		for _, s := range claims {
			s.host.Shard(grid.Shard(number)).Meter(readings)
		}
	}
}

// link is one server's host.Link.
type link struct{ *server }

func (l link) Own(number grid.Shard, epoch uint64) {
	l.fleet.tenures[number].claimed(l.server, number, epoch)
	claims := &l.fleet.gateway.claims[number]
	*claims = append(*claims, l.server)
}

func (l link) Disown(number grid.Shard) {
	claims := &l.fleet.gateway.claims[number]
	*claims = slices.DeleteFunc(*claims, func(s *server) bool { return s == l.server })
}

func (l link) Flush() {}

func (l link) Kick(routes ...grid.Route) {
	for port, session := range l.fleet.gateway.sessions {
		if slices.Contains(routes, session.Route) {
			l.fleet.gateway.sessions[port] = relay.Grant{}
		}
	}
}

func (l link) Send(to grid.Route, downlink *protocol.Downlink) {
	f := l.fleet
	if plan := downlink.Plan; plan != nil {
		must(plan.Validate())
		l.host.PeekShard(to.Shard, func(state *shard.State) {
			device := &state.Devices[to.Slot]
			f.log(judge.Entry{At: f.trueTime(), Kind: judge.Sent, Device: device.ID, Transformer: state.Transformers[device.Transformer].ID, Plan: plan})
		})
	}
	if port := slices.IndexFunc(f.gateway.sessions, func(session relay.Grant) bool { return session.Route == to }); port >= 0 && l.host.Gateways().Valid(f.gateway.sessions[port]) {
		f.homes.Send(f.clock(), world.Port(port), *downlink)
	}
}

// applied tells the judge the committed headroom, at the moment that any server first learns of it.
func (l link) applied(number grid.Shard, state *shard.State, result *shard.Result) {
	if !l.watched[number].first {
		return
	}
	l.fleet.tenures[number].applied(l.simulation, number, state, result)
	operator.EachEvidence(&result.Record, func(evidence judge.Entry) {
		if evidence.Kind == judge.Headroom {
			evidence.At = l.fleet.trueTime()
			l.fleet.log(evidence)
		}
	})
}
