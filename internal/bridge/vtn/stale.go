package vtn

import (
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// A server that runs from a copy of its state, or beside a twin, cannot tell by itself that the client has been told more.
// The dispatcher can, since it has every acknowledgement. So nothing is distributed until it has been asked, after each start
// and after each silence in which the client may have polled another. See journal/the-bridge.md.

// lastWordWait is how long the dispatcher's last word is followed by none before the rest are taken to be no devices of its own.
const lastWordWait = protocol.OneMinute

// inquiry is the asking since the state was last put in doubt.
type inquiry struct {
	// answers counts the resources that are vouched for, the last of them at answeredAt.
	answers    int
	answeredAt protocol.Instant
}

func (s *Server) doubt() {
	s.inquiry = inquiry{}
	for i := range s.resources {
		s.resources[i].vouched = false
	}
}

// mayDistribute reports whether the state is known to have all that the client has.
func (s *Server) mayDistribute(now protocol.Instant) bool {
	return now >= s.state.MuteUntil && (s.answers == len(s.resources) || s.answers > 0 && now.Sub(s.answeredAt) >= lastWordWait)
}

// Vouch implements driver.Forgetful.
func (s *Server) Vouch(thermostat int, acknowledged protocol.Acknowledged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	if now == 0 {
		return
	}
	if r := &s.resources[thermostat]; !r.vouched {
		r.vouched, r.revision, s.answers, s.answeredAt = true, r.revision+1, s.answers+1, now
	}
	if until := s.state.behindUntil(s.config.Resources[thermostat], acknowledged, now); until != 0 {
		s.state.MuteUntil = max(s.state.MuteUntil, (until + protocol.EarlyRise).Start())
	}
}

// behindUntil returns the last end of a hold that the state has missed, or whose removal it has missed. It is zero if there is none.
func (s *state) behindUntil(resource string, a protocol.Acknowledged, now protocol.Instant) (until protocol.Minute) {
	keeps := func(h protocol.Hold) bool { return device.Entry{Hold: h}.Keeps(a.Hold, now.Minute()) }
	if now.Minute() < a.Hold.Until && !slices.ContainsFunc(s.Told[resource], keeps) {
		until = a.Hold.Until
	}
	for _, e := range s.current(resource, now) {
		if t := e.Told; t != nil && !t.Cancelled && t.Version < a.Version && now.Minute() < t.Hold.Until && !keeps(t.Hold) {
			until = max(until, t.Hold.Until)
		}
	}
	return until
}

// remember notes a hold that is being distributed. It is kept until its own end, whatever becomes of its event.
func (s *state) remember(resource string, h protocol.Hold, now protocol.Instant) {
	s.Told[resource] = append(slices.DeleteFunc(s.Told[resource], func(old protocol.Hold) bool { return old == h || old.Until < now.Minute() }), h)
}
