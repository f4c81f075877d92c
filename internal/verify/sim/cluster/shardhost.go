package cluster

import (
	"errors"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// shardHost is one shard on one server, with its owner while that leads.
type shardHost struct {
	fleet   *fleet
	process *process
	number  grid.Shard
	state   *shard.State
	term    uint64
	owner   *owner.Owner
	// answers has an element for each request of this term, which is nil once it is answered.
	answers []func(owner.Reply)
}

func newShardHost(f *fleet, p *process, number grid.Shard) *shardHost {
	return &shardHost{fleet: f, process: p, number: number, state: shard.New()}
}

func (h *shardHost) Apply(e core.Entry, rows core.Rows) any {
	command := new(shard.Command)
	must(wire.Decode(e.Data, command))
	result := h.state.Apply(command, e.Term, e.Index)
	result.Record.WriteTo(rows)
	if h.process.watched[h.number].first {
		h.announceHeadroom(result)
	}
	if h.owner != nil {
		h.owner.Applied(h.fleet.clock(), result)
		h.flush()
	}
	return nil
}

// announceHeadroom tells the judge the committed headroom, at the moment that any server first learns of it.
func (h *shardHost) announceHeadroom(result *shard.Result) {
	operator.EachEvidence(&result.Record, func(evidence judge.Entry) {
		if evidence.Kind == judge.Headroom {
			evidence.At = h.fleet.clock()
			h.fleet.judge.Add(evidence)
		}
	})
}

func (h *shardHost) Snapshot() []byte { return wire.Append(nil, h.state) }

func (h *shardHost) Restore(state []byte) error {
	h.state = new(shard.State)
	return wire.Decode(state, h.state)
}

func (h *shardHost) Lead(term uint64) {
	h.term, h.owner = term, owner.New(h.state, term, h.fleet.clock())
}

func (h *shardHost) Follow() {
	for _, answer := range h.answers {
		if answer != nil {
			answer(owner.Reply{Err: errNoOwner})
		}
	}
	h.owner, h.answers = nil, nil
}

func (h *shardHost) request(encoded []byte, answer func(owner.Reply)) {
	if h.owner == nil {
		answer(owner.Reply{Err: errNoOwner})
		return
	}
	request := new(owner.Request)
	must(wire.Decode(encoded, request))
	h.answers = append(h.answers, answer)
	request.ID = uint64(len(h.answers))
	h.owner.Request(h.fleet.clock(), request)
}

// report passes a device's report to the owner, unless the device is not this shard's.
func (h *shardHost) report(device string, report *protocol.Report) bool {
	slot, _, ok := h.state.Lookup(device)
	if ok {
		h.process.input(func() {
			if h.owner != nil {
				h.owner.Report(h.fleet.clock(), slot, report)
			}
		})
	}
	return ok
}

func (h *shardHost) work() {
	if h.owner != nil {
		h.owner.Tick(h.fleet.clock())
		h.flush()
	}
}

func (h *shardHost) flush() {
	proposer := h.owner
	effects := proposer.Take()
	for _, command := range effects.Proposals {
		h.process.core.Propose(core.GroupID(h.number), h.term, wire.Append(nil, command), func(_ any, err error) {
			if err != nil && !errors.Is(err, core.ErrUnknownOutcome) && h.owner == proposer {
				proposer.Dropped(h.fleet.clock(), command)
			}
		})
	}
	for _, downlink := range effects.Downlinks {
		h.send(downlink)
	}
	for _, reply := range effects.Replies {
		h.answers[reply.ID-1](reply)
		h.answers[reply.ID-1] = nil
	}
}

func (h *shardHost) send(downlink owner.Downlink) {
	f, device := h.fleet, &h.state.Devices[downlink.Slot]
	if plan := downlink.Plan; plan != nil {
		must(plan.Validate())
		transformer := h.state.Transformers[device.Transformer].ID
		f.judge.Add(judge.Entry{At: f.clock(), Kind: judge.Sent, Device: device.ID, Transformer: transformer, Plan: plan})
	}
	id, _ := world.ParseDevice(device.ID)
	port, _ := f.homes.PortOf(id)
	f.homes.Send(f.clock(), port, downlink.Downlink)
}
