package virtual

import (
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// holdFor is how long a gateway keeps reports for a shard that has no owner, as a real one does.
const holdFor = 10 * protocol.Second

// shardHost runs one shard's state and its owner, as a server would.
type shardHost struct {
	number grid.Shard
	state  *shard.State
	index  uint64
	log    commitLog[*shard.Command]
	// settlements is the only part of the record that is kept. The judge sees the rest as it is written.
	settlements map[protocol.EventID][][]byte
	record      func(grid.Shard, *record.Writes) // Options.Record

	// The cluster sets lead while the cell is at rest, and the host follows when it next works.
	lead, following lead
	owner           *owner.Owner // nil while there is none
	tickAt          protocol.Instant
	poked           bool // there has been input since the last tick

	requests []*owner.Request
	replies  []owner.Reply

	// held are the reports that have come since the last owner went, at ownerless.
	held      []heldReport
	ownerless protocol.Instant

	gateway *gateway
	devices []deviceRoute // by slot
}

type heldReport struct {
	slot   grid.Slot
	report protocol.Report
}

type deviceRoute struct {
	port world.Port
	sent protocol.Version // the last plan logged as sent
}

func newShardHost(number grid.Shard, now protocol.Instant, stream chance.Stream) *shardHost {
	return &shardHost{
		number: number, state: shard.New(), tickAt: now,
		log: commitLog[*shard.Command]{chance: stream}, settlements: map[protocol.EventID][][]byte{},
	}
}

// wake has the host work at the given moment, or sooner.
func (h *shardHost) wake(at protocol.Instant) { h.tickAt = min(h.tickAt, at) }

func (h *shardHost) next() protocol.Instant { return min(h.tickAt, h.log.next()) }

func (h *shardHost) work(now protocol.Instant) {
	if !h.poked && h.next() > now {
		return
	}
	if h.following != h.lead {
		h.changeOwner(now)
	}
	h.poked, h.tickAt = false, timed.Never
	if h.owner == nil {
		return
	}
	clock := now.Add(h.following.skew)
	for h.log.next() <= now {
		h.owner.Applied(clock, h.apply(now, h.log.take()))
	}
	for _, request := range h.requests {
		h.owner.Request(clock, request)
	}
	h.requests, h.tickAt = nil, now.Add(protocol.Second)
	if more := h.owner.Tick(clock); more {
		h.tickAt = now.Add(h.gateway.pace)
	}
	effects := h.owner.Take()
	for _, command := range effects.Proposals {
		h.log.propose(now, command)
	}
	for _, downlink := range effects.Downlinks {
		h.send(now, downlink)
	}
	h.replies = append(h.replies, effects.Replies...)
}

// changeOwner drops the owner with all its soft state, and builds the next from the replicated state alone.
func (h *shardHost) changeOwner(now protocol.Instant) {
	for _, command := range h.log.interrupt() {
		h.apply(now, command)
	}
	if h.owner != nil {
		h.ownerless = now
	}
	h.following, h.owner = h.lead, nil
	if h.lead.term == 0 {
		return
	}
	clock := now.Add(h.lead.skew)
	h.owner = owner.New(h.state, h.lead.term, clock)
	h.owner.TrustClock(!h.lead.doubted)
	for i := 0; i < len(h.held) && now.Sub(h.ownerless) <= holdFor; i++ {
		h.owner.Report(clock, h.held[i].slot, &h.held[i].report)
	}
	h.held = nil
}

// hold keeps a report for the next owner, so that it waits out an election but not an outage.
func (h *shardHost) hold(now protocol.Instant, slot grid.Slot, report *protocol.Report) {
	if now.Sub(h.ownerless) <= holdFor {
		kept := heldReport{slot, *report}
		kept.report.Notes = slices.Clone(report.Notes)
		h.held = append(h.held, kept)
	}
}

// apply also shows the judge what the command added to the record.
func (h *shardHost) apply(now protocol.Instant, command *shard.Command) *shard.Result {
	h.index++
	result := h.state.Apply(command, h.following.term, h.index)
	h.route(result.Devices)
	h.route(result.Disconnect)
	for _, final := range result.Record.Settlements {
		h.settlements[final.Event] = append(h.settlements[final.Event], final.Figures)
	}
	if h.record != nil {
		h.record(h.number, &result.Record)
	}
	operator.EachEvidence(&result.Record, func(evidence judge.Entry) {
		evidence.At = now
		h.gateway.log(evidence)
	})
	return result
}

// route points the gateway at the devices that have come to this shard, and away from those of slots that have gone.
func (h *shardHost) route(slots []grid.Slot) {
	routes := h.gateway.routes
	if len(routes) == 0 {
		return
	}
	for slot := len(h.devices); slot < len(h.state.Devices); slot++ {
		device, _ := world.ParseDevice(h.state.Devices[slot].ID)
		port, here := h.gateway.partition.PortOf(device)
		if !here {
			panic("virtual: " + device.ID() + " is enrolled in a shard outside its cell")
		}
		h.devices, routes[port] = append(h.devices, deviceRoute{port: port}), route{h, grid.Slot(slot)}
	}
	for _, slot := range slots {
		if to := &routes[h.devices[slot].port]; h.state.Devices[slot].Standing != shard.Gone {
			*to = route{h, slot}
		} else if *to == (route{h, slot}) {
			*to = route{}
		}
	}
}

func (h *shardHost) send(now protocol.Instant, downlink owner.Downlink) {
	to := &h.devices[downlink.Slot]
	if plan := downlink.Plan; plan != nil && plan.Version != to.sent {
		device := &h.state.Devices[downlink.Slot]
		if err := plan.Validate(); err != nil {
			panic("virtual: " + device.ID + " was sent a plan that no device would decode: " + err.Error())
		}
		to.sent = plan.Version
		h.gateway.log(judge.Entry{At: now, Kind: judge.Sent, Device: device.ID, Transformer: h.state.Transformers[device.Transformer].ID, Plan: plan})
	}
	h.gateway.partition.Send(now, to.port, downlink.Downlink)
}
