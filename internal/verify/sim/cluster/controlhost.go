package cluster

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// controlHost is the control group on one server, with its coordinator while that leads.
type controlHost struct {
	fleet       *fleet
	process     *process
	state       *control.State
	term        uint64
	coordinator *control.Coordinator
}

// decision is the result of a control command.
type decision struct {
	outcome control.Outcome
	err     error
}

func newControlHost(f *fleet, p *process) *controlHost {
	return &controlHost{fleet: f, process: p, state: control.New(shardCount)}
}

func (h *controlHost) Apply(e core.Entry, _ core.Rows) any {
	var command control.Command
	must(wire.Decode(e.Data, &command))
	outcome, err := h.state.Apply(&command)
	return decision{outcome, err}
}

func (h *controlHost) Snapshot() []byte { return wire.Append(nil, h.state) }

func (h *controlHost) Restore(state []byte) error {
	h.state = new(control.State)
	return wire.Decode(state, h.state)
}

func (h *controlHost) Lead(term uint64) {
	h.term, h.coordinator = term, control.NewCoordinator(h.state)
}
func (h *controlHost) Follow() { h.coordinator = nil }

func (h *controlHost) work() {
	f, p, coordinator := h.fleet, h.process, h.coordinator
	if coordinator == nil {
		return
	}
	effects := coordinator.Step(f.clock(), f.now)
	for _, command := range effects.Proposals {
		p.core.Propose(0, h.term, wire.Append(nil, command), func(any, error) {})
	}
	for _, request := range effects.Requests {
		f.ask(p, request.Shard, request.Request, func(reply *owner.Reply) {
			if h.coordinator == coordinator {
				coordinator.Reply(f.clock(), f.now, request.Shard, reply)
			}
		})
	}
}

var errNoOwner = schema.Errorf(schema.Unavailable, "the shard has no owner here")

// ask sends a request to the server that from takes for a shard's leader. The reply may never come.
func (f *fleet) ask(from *process, to grid.Shard, request *owner.Request, answer func(*owner.Reply)) {
	id, encoded := request.ID, wire.Append(nil, request)
	leader := from.core.Status().Groups[to].Leader
	for _, p := range f.processes() {
		if p.id != leader {
			continue
		}
		f.network.call(from.machine, p.machine, callLane, func(q *process) {
			q.shard(to).request(encoded, func(reply owner.Reply) {
				reply.ID = id
				f.network.carry(q.machine, from.machine, callLane, func() { from.input(func() { answer(&reply) }) })
			})
		})
		return
	}
	answer(&owner.Reply{ID: id, Err: errNoOwner})
}
