package virtual

import (
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// gateway is the product's service in one cell: it joins the cell's devices to their shards.
type gateway struct {
	*cell
	shards []*shardSeat
	routes []route // by port
	// pace is how long an owner takes over one piece of work, such as booking a section.
	pace protocol.Millis
	// simulatingAll is how long a shard takes to simulate all its devices once.
	simulatingAll time.Duration
}

type route struct {
	shard *shardSeat // nil if the device is not enrolled
	slot  grid.Slot
}

func (g *gateway) open(c *cell) {
	g.cell, g.routes = c, make([]route, c.partition.Ports())
	for _, h := range g.shards {
		h.gateway = g
		h.route(nil)
	}
}

func (g *gateway) log(entry judge.Entry) {
	if g.judge != nil { // a past is not judged
		g.judge.Add(entry)
	}
}

// Uplink implements world.Network.
func (g *gateway) Uplink(now protocol.Instant, from world.Port, report *protocol.Report) bool {
	to := g.routes[from]
	h := to.shard
	if h == nil {
		return false
	}
	if h.now = now; h.lead.term != h.term || !h.hosted.Report(to.slot, report) {
		h.hold(to.slot, report)
		return false
	}
	h.poked = true
	return true
}

// Meters implements world.Network.
func (g *gateway) Meters(now protocol.Instant, readings []grid.MeterReading) {
	for _, h := range g.shards {
		h.now = now
		h.hosted.Meter(readings)
	}
}

// HouseMeters implements world.BillingNetwork. What no owner takes is sent again with the next.
func (g *gateway) HouseMeters(now protocol.Instant, readings []grid.HouseReadings) {
	for _, h := range g.shards {
		h.now, h.unbilled = now, append(h.unbilled, readings...)
		if h.hosted.HouseMeters(grid.Streets(h.unbilled)) {
			h.unbilled, h.poked = nil, true
		}
	}
}

// Connection implements world.Network. An owner knows of a device only through its reports.
func (g *gateway) Connection(protocol.Instant, world.Port, world.Change) {}

func (g *gateway) work(now protocol.Instant) {
	for _, h := range g.shards {
		h.work(now)
	}
}

func (g *gateway) next() protocol.Instant {
	next := timed.Never
	for _, h := range g.shards {
		next = min(next, h.next())
	}
	return next
}
