package vtn

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// A server that runs from a copy of its state, or beside a twin, cannot tell by itself that the client has been told more.
// The dispatcher can, since it has every acknowledgement. So nothing is distributed until it has been asked, after each start
// and after each silence in which the client may have polled another. A state that may be behind is rebuilt from what the
// dispatcher has booked. See journal/the-bridge.md.

const (
	// lastWordWait is how long the dispatcher's last word is followed by none before the rest are taken to be no devices of its own.
	lastWordWait = protocol.OneMinute
	// urgentWait is how long a removal for a resident's sake waits for an inquiry.
	urgentWait = 2 * lastWordWait
)

// inquiry is the asking since the state was last put in doubt, at doubtedAt.
type inquiry struct {
	doubtedAt protocol.Instant
	// answers counts the resources that are vouched for, the last of them at answeredAt.
	answers    int
	answeredAt protocol.Instant
}

func (s *Server) doubt(now protocol.Instant) {
	s.inquiry = inquiry{doubtedAt: now}
	for i := range s.resources {
		r := &s.resources[i]
		if r.vouched, r.revision = r.excused, r.revision+1; r.excused {
			s.answers++
		}
	}
}

// fallBehind takes the state to lack things that the client has, until some minute at most.
func (s *Server) fallBehind(until protocol.Minute, now protocol.Instant) {
	if s.state.MuteUntil = max(s.state.MuteUntil, until.Start()); !s.state.Stale {
		s.doubt(now)
		s.markStale()
	}
}

func (s *Server) markStale() {
	s.state.Stale = true
	for i := range s.resources {
		s.resources[i].stale = true
	}
}

// mayDistribute reports whether the state is known to have all that the client has.
func (s *Server) mayDistribute(now protocol.Instant) bool {
	if s.answeredAt == 0 || s.answers < len(s.resources) && (now < s.state.MuteUntil || now.Sub(s.answeredAt) < lastWordWait) {
		return false
	}
	s.state.Stale, s.state.MuteUntil = false, 0
	return true
}

// Vouch implements driver.Forgetful.
func (s *Server) Vouch(thermostat int, acknowledged protocol.Acknowledged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, r, resource := s.now(), &s.resources[thermostat], s.config.Resources[thermostat]
	if now == 0 {
		return
	}
	if until := s.state.behindUntil(resource, acknowledged, now); until != 0 {
		s.fallBehind(until+protocol.EarlyRise, now)
		r.stale = true
	}
	if r.stale {
		s.state.rebuild(resource, acknowledged, now)
		r.stale, r.revision = false, r.revision+1
	}
	if !r.vouched || r.excused {
		s.answeredAt = now
	}
	r.excused = false
	s.count(r)
}

// Excuse implements driver.Forgetful.
func (s *Server) Excuse(thermostat int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resources[thermostat].excused = true
	s.count(&s.resources[thermostat])
}

func (s *Server) count(r *resource) {
	if !r.vouched {
		r.vouched, r.revision, s.answers = true, r.revision+1, s.answers+1
	}
}

// behindUntil returns the last end of a hold that the state has missed, or whose removal it has missed. It is zero if there is none.
func (s *state) behindUntil(resource string, a protocol.Acknowledged, now protocol.Instant) (until protocol.Minute) {
	keeps := func(h protocol.Hold) bool { return device.Entry{Hold: h}.Keeps(a.Hold, now.Minute()) }
	if now.Minute() < a.Hold.Until && !slices.ContainsFunc(s.Told[resource], keeps) {
		until = a.Hold.Until
	}
	for _, e := range s.live(resource, now) {
		if t := e.Told; t != nil && !t.Cancelled && t.Version < a.Version && now.Minute() < t.Hold.Until && !keeps(t.Hold) {
			until = max(until, t.Hold.Until)
		}
	}
	return until
}

// rebuild gives a resource the hold that is booked, whatever the client may have been told. Distributing that restarts no room that the ledger does not charge.
func (s *state) rebuild(resource string, a protocol.Acknowledged, now protocol.Instant) {
	// No modification that another server made is as high as the seconds since 2020.
	const epoch = 1_577_836_800
	t := terms{Number: uint32(max(int64(now)/int64(protocol.Second)-epoch, 0)), At: now, Version: a.BookedIn, Hold: a.Booked}
	if a.BookedIn == 0 { // servers of version 0.8 tell only what was acknowledged
		t.Version, t.Hold = a.Version, a.Hold
	}
	s.remember(resource, a.Hold, now)
	dismissed := slices.ContainsFunc(s.Events[resource], func(e *event) bool { return e.DismissedAt != 0 && t.Hold.From < e.Latest })
	wanted := now.Minute() < t.Hold.Until && a.OverriddenUntil <= t.Hold.From && !dismissed
	defer func() {
		for _, e := range s.Events[resource] {
			e.Rebuilt = true
		}
	}()
	var same *event
	for _, e := range s.live(resource, now) {
		switch {
		case e.Told != nil && e.Told.Version > max(a.Version, a.Issued): // the servers do not know of it, as after a restore
			return
		case e.Told != nil && wanted && e.Told.Hold.From == t.Hold.From:
			same = e
		default:
			e.Gone, e.next = true, nil
		}
	}
	if !wanted {
		return
	}
	if same == nil {
		same, t.Number = s.add(resource, t.Version, now), 0
	}
	s.tell(resource, same, t, now)
	if same.Latest = max(same.Latest, a.Hold.Until); t.Version == a.Version && a.Offered == 0 {
		same.Answered, same.Had, same.Latest = true, same.Told, t.Hold.Until
	}
}

// standIn returns the event that an opt-out means if its own is unknown or gone, or nil. MadeAt is its time, or zero.
func (s *state) standIn(resource, id string, madeAt, now protocol.Instant) *event {
	var version protocol.Version
	own := s.find(resource, id)
	if _, err := fmt.Sscanf(strings.TrimPrefix(id, resource), ":%d:", &version); err != nil {
		return nil
	}
	for _, e := range s.live(resource, now) {
		if e.Rebuilt && e.Told != nil && (madeAt == 0 && own == nil || e.Told.Hold.From <= madeAt.Minute() || e.Told.Version == version) {
			return e
		}
	}
	if madeAt == 0 || own != nil {
		return own
	}
	// Its hold is over, and only the record needs it.
	hold := protocol.Hold{From: madeAt.Minute(), Until: madeAt.Minute() + 1}
	e := &event{ID: id, Told: &terms{At: now, Version: version, Hold: hold}, Latest: hold.Until, Gone: true}
	s.Events[resource] = append(s.Events[resource], e)
	return e
}

// remember notes a hold that is being distributed. It is kept until its own end, whatever becomes of its event.
func (s *state) remember(resource string, h protocol.Hold, now protocol.Instant) {
	told := append(slices.DeleteFunc(s.Told[resource], func(old protocol.Hold) bool { return old == h }), h)
	if s.Told[resource] = slices.DeleteFunc(told, func(h protocol.Hold) bool { return h.Until < now.Minute() }); len(s.Told[resource]) == 0 {
		delete(s.Told, resource)
	}
}
