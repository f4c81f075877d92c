package virtual

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// radio is a yardstick's service in one cell. It tells devices the time, and repeats each plan until it is held.
type radio struct {
	*cell
	plans []*protocol.Plan // by port
}

func (r *radio) open(c *cell) { r.cell, r.plans = c, make([]*protocol.Plan, c.partition.Ports()) }

// offer sends a device its plan, with any setback, if the device is in this cell.
func (r *radio) offer(now protocol.Instant, d world.Device, plan *protocol.Plan, setback world.Setback) {
	if port, here := r.partition.PortOf(d); here {
		if setback != nil {
			r.partition.SetBack(port, plan.Version, setback)
		}
		r.plans[port] = plan
		r.partition.Send(now, port, protocol.Downlink{Plan: plan})
	}
}

// Uplink implements world.Network.
func (r *radio) Uplink(now protocol.Instant, from world.Port, report *protocol.Report) bool {
	var answer protocol.Downlink
	if plan := r.plans[from]; plan != nil && plan.Version > max(report.Held, report.Declined) {
		answer.Plan = plan
	}
	if report.AskTime != 0 {
		answer.Time, answer.TimeEcho = now, report.AskTime
	}
	if n := len(report.Notes); n > 0 {
		answer.Recorded = report.Notes[n-1].Number
	}
	if answer != (protocol.Downlink{}) {
		r.partition.Send(now, from, answer)
	}
	return true
}

// log leaves out all that concerns plans and the record, of which a yardstick promises nothing.
func (r *radio) log(entry judge.Entry) {
	switch entry.Kind {
	case judge.Breach, judge.Ended, judge.Load:
		r.judge.Add(entry)
	}
}

// Connection implements world.Network.
func (r *radio) Connection(protocol.Instant, world.Port, world.Change) {}

// Meters implements world.Network.
func (r *radio) Meters(protocol.Instant, []grid.MeterReading) {}

func (r *radio) work(protocol.Instant)  {}
func (r *radio) next() protocol.Instant { return timed.Never }
