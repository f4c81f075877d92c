package gateway

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A stock client needs two connections, and each may leave a dead one behind.
const maxSessionsPerDevice = 4

// registry knows each connected device by its route. It implements relay.Devices.
type registry struct {
	limit  int
	drops  *relay.Drops
	outbox outbox

	// mu also orders what the relay is told about a device.
	mu      sync.Mutex
	devices map[grid.Route]*device
	count   int // of sessions
}

// device is what one device's sessions share.
type device struct {
	// sessions is oldest first, and all have the same grant. It is replaced, never
	// changed, under the registry's lock, so that readers may keep it.
	sessions []*session
	meter    meter
}

func newRegistry(limit int, drops *relay.Drops) *registry {
	r := &registry{limit: limit, drops: drops, devices: map[grid.Route]*device{}}
	r.outbox = outbox{room: limit, throttle: newThrottle(r.size)}
	return r
}

// add enters a session, and returns those that it displaces, which the caller must end.
func (r *registry) add(s *session) (displaced []*session, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.devices[s.grant.Route]
	if d == nil {
		d = new(device)
	}
	var kept []*session
	for _, other := range d.sessions {
		switch {
		case other.grant.Mark != s.grant.Mark: // the route has been given out again
			displaced = append(displaced, other)
		case other.grant.Serial > s.grant.Serial: // a lagging replica accepted a revoked password
			return nil, mqtt.BadCredentials
		case other.grant.Serial < s.grant.Serial, s.clientID != "" && other.clientID == s.clientID: // [MQTT-3.1.4-3]
			displaced = append(displaced, other)
		default:
			kept = append(kept, other)
		}
	}
	if len(kept) == maxSessionsPerDevice {
		displaced, kept = append(displaced, kept[0]), kept[1:]
	}
	if r.count-len(displaced) >= r.limit {
		return nil, mqtt.ServerBusy
	}
	r.count += 1 - len(displaced)
	r.devices[s.grant.Route], s.device = d, d
	d.sessions = append(slices.Clip(kept), s)
	if len(kept) == 0 || len(displaced) > 0 { // otherwise the owner would learn nothing, and resend for nothing
		d.announce()
	}
	return displaced, nil
}

func (r *registry) remove(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := s.device
	i := slices.Index(d.sessions, s)
	if i < 0 {
		return // displaced
	}
	r.count--
	d.sessions = slices.Concat(d.sessions[:i], d.sessions[i+1:])
	if len(d.sessions) == 0 {
		delete(r.devices, s.grant.Route)
		s.gateway.relay.Withdraw(s.grant)
	} else if s.listening.Load() {
		d.announce()
	}
}

func (r *registry) setListening(s *session, listening bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.listening.Store(listening)
	if slices.Contains(s.device.sessions, s) {
		s.device.announce()
	}
}

func (d *device) announce() {
	first := d.sessions[0]
	first.gateway.relay.Announce(first.grant, slices.ContainsFunc(d.sessions, func(s *session) bool { return s.listening.Load() }))
}

func (r *registry) lookUp(route grid.Route) []*session {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d := r.devices[route]; d != nil {
		return d.sessions
	}
	return nil
}

// Deliver implements relay.Devices.
func (r *registry) Deliver(route grid.Route, payload []byte) {
	heard := false
	for _, s := range r.lookUp(route) {
		if s.listening.Load() {
			r.send(s, payload)
			heard = true
		}
	}
	if !heard {
		r.drops.Add(relay.DropNotConnected, 1)
	}
}

// send paces only plans, since the rest answer devices at their own pace.
func (r *registry) send(s *session, payload []byte) {
	if !protocol.HasPlan(payload) {
		s.deliver(payload)
	} else if !r.outbox.post(s, payload) {
		r.drops.Add(relay.DropGatewayBehind, 1)
	}
}

// Kick implements relay.Devices.
func (r *registry) Kick(route grid.Route) {
	for _, s := range r.lookUp(route) {
		s.end(mqtt.AdministrativeAction)
	}
}

func (r *registry) sessions() (all []*session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range r.devices {
		all = append(all, d.sessions...)
	}
	return all
}

func (r *registry) size() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.count
}
