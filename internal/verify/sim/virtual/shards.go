package virtual

import (
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// holdFor is how long a gateway keeps reports for a shard that has no owner, as a real one does.
const holdFor = 10 * protocol.Second

// shardSeat is one shard's surroundings in its cell: its clock, its log and its way to devices.
type shardSeat struct {
	// unbilled has the billing meters' readings that wait for an owner.
	unbilled []grid.HouseReadings

	number  grid.Shard
	hosted  *host.Shard
	state   *shard.State
	now     protocol.Instant
	index   uint64
	log     commitLog
	errands errands
	// rows keeps only the record's settlements and models. The judge sees the rest as it is written.
	rows   rows
	record func(grid.Shard, *record.Writes) // Options.Record
	logged func(*shard.Command)             // Options.Logged

	// The cluster sets lead while the cell is at rest, and term follows when the shard next works.
	lead   lead
	term   uint64
	tickAt protocol.Instant
	poked  bool // there has been input since the last turn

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

// Now implements host.Clock.
func (h *shardSeat) Now() protocol.Instant { return h.now.Add(h.lead.skew) }

// Trusted implements host.Clock.
func (h *shardSeat) Trusted() bool { return !h.lead.doubted }

// wake has the shard work at the given moment, or sooner.
func (h *shardSeat) wake(at protocol.Instant) { h.tickAt = min(h.tickAt, at) }

func (h *shardSeat) next() protocol.Instant { return min(h.tickAt, h.log.next(), h.errands.next()) }

func (h *shardSeat) work(now protocol.Instant) {
	if !h.poked && h.next() > now {
		return
	}
	if h.now = now; h.term != h.lead.term {
		h.changeOwner()
	}
	h.poked, h.tickAt = false, timed.Never
	h.log.commit(now, h.apply)
	h.turn()
}

func (h *shardSeat) turn() {
	if owned, worked := h.hosted.Turn(true); worked {
		h.wake(h.now.Add(h.gateway.pace))
	} else if owned {
		h.wake(h.now.Add(protocol.Second))
	}
	if h.errands.advance(h.now, h.Now(), h.gateway.simulatingAll/time.Duration(max(1, len(h.state.Devices)))) {
		h.wake(h.now)
	}
}

// changeOwner drops the owner with all its soft state, so that the next is built from the replicated state alone.
func (h *shardSeat) changeOwner() {
	if h.term != 0 {
		h.hosted.Follow()
		h.log.interrupt(h.apply)
		h.ownerless, h.errands = h.now, errands{simulated: h.errands.simulated}
	}
	if h.term = h.lead.term; h.term == 0 {
		return
	}
	if h.now.Sub(h.ownerless) > holdFor { // no majority was left, so perhaps no server's memory either
		h.hosted.ForgetLoans()
	}
	h.hosted.Lead(h.term)
	h.hosted.Turn(true)
	for i := 0; i < len(h.held) && h.now.Sub(h.ownerless) <= holdFor; i++ {
		h.hosted.Report(h.held[i].slot, &h.held[i].report)
	}
	h.held = nil
}

// hold keeps a report for the next owner, so that it waits out an election but not an outage.
func (h *shardSeat) hold(slot grid.Slot, report *protocol.Report) {
	if h.now.Sub(h.ownerless) <= holdFor {
		kept := heldReport{slot, *report}
		kept.report.Notes = slices.Clone(report.Notes)
		h.held = append(h.held, kept)
	}
}

func (h *shardSeat) apply(command any) any {
	h.index++
	h.hosted.ApplyCommand(command.(*shard.Command), h.term, h.index)
	return nil
}

// applied shows the judge what a command added to the record.
func (h *shardSeat) applied(state *shard.State, result *shard.Result) {
	h.state = state
	h.route(result.Devices)
	h.route(result.Disconnect)
	wear := slices.DeleteFunc(slices.Clone(result.Record.Pages), func(page record.Page) bool { return len(page.Wear) == 0 })
	(&record.Writes{Level: state.Level, Pages: wear, Settlements: result.Record.Settlements, Link: result.Record.Link, Spent: result.Record.Spent}).WriteTo(h.rows)
	if h.record != nil {
		h.record(h.number, &result.Record)
	}
	if h.logged != nil {
		h.logged(result.Command)
	}
	operator.EachEvidence(&result.Record, func(evidence judge.Entry) {
		evidence.At = h.now
		h.gateway.log(evidence)
	})
}

// route points the gateway at the devices that have come to this shard, and away from those of slots that have gone.
func (h *shardSeat) route(slots []grid.Slot) {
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

func (h *shardSeat) send(slot grid.Slot, downlink *protocol.Downlink) {
	to := &h.devices[slot]
	if plan := downlink.Plan; plan != nil && plan.Version != to.sent {
		device := &h.state.Devices[slot]
		if err := plan.Validate(); err != nil {
			panic("virtual: " + device.ID + " was sent a plan that no device would decode: " + err.Error())
		}
		to.sent = plan.Version
		h.gateway.log(judge.Entry{At: h.now, Kind: judge.Sent, Device: device.ID, Transformer: h.state.Transformers[device.Transformer].ID, Plan: plan})
	}
	h.gateway.partition.Send(h.now, to.port, *downlink)
}
