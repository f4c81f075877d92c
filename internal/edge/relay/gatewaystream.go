package relay

import (
	"errors"
	"sync"
	"sync/atomic"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
)

const (
	// A plan for each of 100,000 devices fits in one gateway's backlog.
	maxDownlinkBytes = 32 << 20
	// Enough for a full write, so that a long burst starts to leave before it ends.
	eagerFlushBytes = 32 << 10
	maxNotices      = 1 << 19 // verdicts and kicks
)

// gatewayStream is a hub's stream to one gateway.
type gatewayStream struct {
	*stream
	hub      *Hub
	name     atomic.Pointer[string] // nil until it has been heard over a link of its own
	build    build.Build            // is set before name
	post     Post
	detoured bool
	ended    atomic.Bool

	hasDownlinks atomic.Bool
	mu           sync.Mutex
	pending      downward
}

func (g *gatewayStream) send(route grid.Route, payload []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.pending.Downlinks) >= maxDownlinkBytes {
		g.hub.drops.Add(DropGatewayBehind, 1)
		return
	}
	g.pending.Downlinks = g.pending.Downlinks.with(Grant{Route: route}, payload)
	g.hasDownlinks.Store(true)
	if len(g.pending.Downlinks) >= eagerFlushBytes {
		g.flush()
	}
}

// tell sends something that must not be dropped. If too much is waiting it ends the
// stream instead: the gateway then announces its devices again, and each is checked.
func (g *gatewayStream) tell(add func(*downward)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	add(&g.pending)
	if len(g.pending.Verdicts)+len(g.pending.Kicks) > maxNotices {
		g.pending = downward{}
		go g.conn.Close()
	}
	g.flush()
}

func (g *gatewayStream) kick(routes []grid.Route) {
	if len(routes) > 0 {
		g.tell(func(m *downward) { m.Kicks = append(m.Kicks, routes...) })
	}
}

func (g *gatewayStream) collect(b []byte) []byte {
	g.mu.Lock()
	message := g.pending
	g.pending = downward{}
	g.hasDownlinks.Store(false)
	g.mu.Unlock()
	// Over a narrow link, the first plans are delivered while the rest are on their way.
	for rest := message.Downlinks; ; message = (downward{}) {
		message.Downlinks, rest = rest.cut(eagerFlushBytes)
		if b = appendFrame(b, &message); len(rest) == 0 {
			return b
		}
	}
}

func (g *gatewayStream) receive(frame []byte) error {
	var message upward
	if err := wire.Decode(frame, &message); err != nil {
		return err
	}
	g.renew(message.Certificate)
	g.detoured = g.detoured || message.Detoured
	if !g.detoured {
		g.identify(message.Build, message.Post)
	}
	g.authenticate(message.Logins)
	directory := g.hub.directory(message.Shard)
	if directory == nil {
		g.hub.drops.Add(DropNoOwner, message.Urgent.count()+message.Routine.count())
		return nil
	}
	// Reports go first, so that the owner does not resend a plan that one of them acknowledges.
	g.forward(Reports{Shard: message.Shard, Urgent: true, parcels: message.Urgent})
	g.register(directory, message.Presence)
	g.forward(Reports{Shard: message.Shard, parcels: message.Routine})
	return nil
}

func (g *gatewayStream) authenticate(logins []login) {
	if len(logins) == 0 {
		return
	}
	verdicts := make([]verdict, len(logins))
	for i, login := range logins {
		verdicts[i].Number = login.Number
		switch grant, err := g.hub.cluster.Authenticate(login.Device, login.Password); {
		case err == nil:
			verdicts[i].Outcome, verdicts[i].Grant = accepted, grant
		case errors.Is(err, ErrRefused):
			verdicts[i].Outcome = refused
		}
	}
	g.tell(func(m *downward) { m.Verdicts = append(m.Verdicts, verdicts...) })
}

// register checks each grant afresh, which catches a login accepted by a lagging replica and a kick that was lost.
func (g *gatewayStream) register(directory *directory, changes []presence) {
	var listening []grid.Slot
	var invalid []grid.Route
	for _, change := range changes {
		route := grid.Route{Shard: directory.claim.Shard, Slot: change.Slot}
		valid := g.hub.cluster.Valid(Grant{route, change.Serial, change.Mark})
		directory.set(change.Slot, g, valid && change.Listening)
		if !valid {
			invalid = append(invalid, route)
		} else if change.Listening {
			listening = append(listening, change.Slot)
		}
	}
	g.kick(invalid)
	if len(listening) > 0 {
		g.hub.cluster.Subscribed(directory.claim.Shard, listening)
	}
}

func (g *gatewayStream) forward(batch Reports) {
	if len(batch.parcels) > 0 && !g.hub.cluster.Reports(batch) {
		g.hub.drops.Add(shed(batch.Urgent), batch.parcels.count())
	}
}
