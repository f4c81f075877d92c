package main

import (
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/device"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/protocol"
)

// unit hosts one device: its flash memory, its unreliable link, and its log.
type unit struct {
	home      *home
	log       *audit.Device
	equipment equipment
	follower  *device.Follower
	memory    device.Memory

	dialer   *link.Dialer
	password string
	link     *link.Link // nil in an outage

	watts               protocol.Watts
	drawnWh, suppliedWh float64
	reported            time.Time
	acknowledged        protocol.Version
	asked               map[uint64]time.Time // for the time, by the number to be echoed
}

// Save implements device.Store.
func (u *unit) Save(m *device.Memory) error {
	if m.Held != u.memory.Held {
		u.log.Answers = append(u.log.Answers, audit.Answer{At: u.home.now, Version: m.Held})
	}
	if m.Declined != u.memory.Declined {
		u.log.Answers = append(u.log.Answers, audit.Answer{At: u.home.now, Version: m.Declined, Declined: true})
	}
	u.memory = *m
	u.memory.Notes = slices.Clone(m.Notes)
	return nil
}

func (u *unit) draw(watts protocol.Watts) {
	u.watts = watts
	plan := u.follower.Plan()
	if u.follower.PickingUp() {
		plan = u.memory.Plan // a pickup outlives its plan
	}
	if plan == nil {
		return
	}
	draw := audit.Draw{At: u.home.now, Mode: u.follower.Mode(), Watts: watts, Following: plan.Version, Acknowledged: u.acknowledged, PickingUp: u.follower.PickingUp()}
	if n := len(u.log.Draws); n > 0 {
		last := u.log.Draws[n-1]
		sameMinute := last.At.Unix()/60 == draw.At.Unix()/60
		if last.At = draw.At; last == draw && (sameMinute || watts <= 0) {
			return
		}
	}
	u.log.Draws = append(u.log.Draws, draw)
}

func (u *unit) connect(wanted bool) {
	switch {
	case wanted && u.link == nil:
		u.link = u.dialer.Open(u.log.ID, u.password, link.Handler{Receive: u.receive})
	case !wanted && u.link != nil:
		go u.link.Close() // it may wait for a handler, which waits for the home
		u.link = nil
	}
}

func (u *unit) report() {
	h := u.home
	r := protocol.Report{}
	u.equipment.fill(u, &r)
	r.Power, r.Drawn, r.Supplied = u.watts, protocol.WattHours(u.drawnWh), protocol.WattHours(u.suppliedWh)
	u.reported, u.acknowledged = h.now, max(u.acknowledged, r.Held)
	if _, again := u.asked[r.AskTime]; r.AskTime != 0 && !again {
		u.asked[r.AskTime] = h.now
	}
	for _, note := range r.Notes {
		if !slices.ContainsFunc(u.log.Notes, func(n audit.Note) bool { return n.Note == note }) {
			u.log.Notes = append(u.log.Notes, audit.Note{Made: h.now, Note: note})
		}
	}
	payload := protocol.AppendReport(nil, &r)
	u.carry(func() {
		if u.link != nil {
			_ = u.link.Send(payload) // the protocol allows any message to be lost
		}
	})
}

func (u *unit) receive(payload []byte) {
	h := u.home
	downlink, err := protocol.DecodeDownlink(payload)
	if err != nil {
		h.run.incident(audit.Interface, "%s was sent a bad downlink: %v", u.log.ID, err)
		return
	}
	h.do(func() {
		u.log.Recorded = max(u.log.Recorded, downlink.Recorded)
		if plan := downlink.Plan; plan != nil && !slices.ContainsFunc(u.log.Sent, func(p protocol.Plan) bool { return reflect.DeepEqual(p, *plan) }) {
			u.log.Sent = append(u.log.Sent, *plan)
		}
		if downlink.Time != 0 {
			u.log.Clocks = append(u.log.Clocks, audit.ClockReading{Asked: u.asked[downlink.TimeEcho], Told: downlink.Time.Time(), Heard: h.now})
		}
		u.carry(func() {
			if h.off.IsZero() && u.follower.Receive(h.timer(), &downlink) {
				u.report()
			}
		})
	})
}

// carry passes a message over the link, which may lose it, delay it, or repeat it much later.
func (u *unit) carry(deliver func()) {
	h := u.home
	later := func(most time.Duration) {
		time.AfterFunc(h.run.clock.real(between(h.random, 0, most)), func() { h.do(deliver) })
	}
	switch luck := h.random.Float64(); {
	case h.run.calm.Load():
		deliver()
	case h.silent || luck < 0.03:
	case luck < 0.13:
		later(2 * time.Minute)
	case luck < 0.14:
		later(15 * time.Minute)
	case luck < 0.17:
		later(30 * time.Minute)
		deliver()
	default:
		deliver()
	}
}
