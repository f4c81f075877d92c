package vtn

import (
	"cmp"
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

func (s *Server) markStale() {
	s.state.Stale = true
	for i := range s.resources {
		s.resources[i].stale = true
	}
}

// mayDistribute reports whether the state is known to have all that the client has. One that is stale waits for every resource, until any hold is over.
func (s *Server) mayDistribute(now protocol.Instant) bool {
	waits := now.Sub(s.answeredAt) < lastWordWait || s.state.Stale && now.Minute() < s.doubtedAt.Minute()+protocol.Horizon
	if s.answeredAt == 0 || s.answers < len(s.resources) && waits {
		return false
	}
	if s.state.Stale {
		s.state.Stale = false
		s.save()
	}
	return true
}

// cannotWait reports whether the events must go out for a resident's sake, though the inquiry is not over. Urgent is as news gives it.
// That ends every hold which a stale state cannot vouch for, and those rooms restart together. So it waits until a room is near the lowest floor.
func (s *Server) cannotWait(urgent bool, now protocol.Instant) bool {
	switch {
	case now.Sub(s.doubtedAt) < urgentWait:
		return false
	case !s.state.Stale:
		return urgent
	}
	for i, id := range s.config.Resources {
		_, removing := s.state.newsOf(id, now, s.distributedAt)
		if r := &s.resources[i]; r.chilled(now) && (removing || r.seemsHeld(s.state.Lowest[id]) && now.Sub(s.distributedAt) >= offerTime) {
			return true
		}
	}
	return false
}

// distribute returns the events to send. A stale state first gives up every hold that has not been rebuilt: however young a copy is,
// the hold may have been taken back since, and the client would take it as new.
func (s *Server) distribute(now protocol.Instant) []distributed {
	s.distributedAt, s.state.Partial = now, s.state.Stale
	for i, id := range s.config.Resources {
		if r := &s.resources[i]; s.state.Stale && r.stale {
			for _, e := range s.state.live(id, now) {
				if !cmp.Or(s.state.change(e, now), e.Told).Cancelled {
					e.Gone, e.next, r.revision = true, nil, r.revision+1
				}
			}
		}
	}
	return s.state.distribute(now)
}

// Vouch implements driver.Forgetful.
func (s *Server) Vouch(thermostat int, acknowledged protocol.Acknowledged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, r, resource := s.now(), &s.resources[thermostat], s.config.Resources[thermostat]
	if now == 0 {
		return
	}
	if s.state.behind(resource, acknowledged, now) {
		if r.stale = true; !s.state.Stale {
			s.doubt(now)
			s.markStale()
		}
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
	s.mayDistribute(now) // the last word ends the state's staleness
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

// behind reports whether the state has missed a hold that is not over, or the removal of one.
func (s *state) behind(resource string, a protocol.Acknowledged, now protocol.Instant) bool {
	keeps := func(h protocol.Hold) bool { return device.Entry{Hold: h}.Keeps(a.Hold, now.Minute()) }
	return now.Minute() < a.Hold.Until && !slices.ContainsFunc(s.Told[resource], keeps) || slices.ContainsFunc(s.live(resource, now), func(e *event) bool {
		t := e.Told
		return t != nil && !t.Cancelled && t.Version < a.Version && now.Minute() < t.Hold.Until && !keeps(t.Hold)
	})
}

// leap returns the seconds since 2020. No modification that another server has made by then is as high.
func leap(at protocol.Instant) uint32 {
	const epoch = 1_577_836_800
	return uint32(max(int64(at)/int64(protocol.Second)-epoch, 0))
}

// overtake renumbers an event that the client has refused, if another server may have numbered it higher before doubtedAt. It reports whether it did.
func (e *event) overtake(number uint32, doubtedAt, now protocol.Instant) bool {
	if e.Gone || !e.current(number) || e.Told.Number >= leap(doubtedAt) {
		return false
	}
	e.Told.Number, e.First = leap(now), leap(now)
	return true
}

// rebuild gives a resource the hold that is booked, whatever the client may have been told. Distributing that restarts no room that the ledger does not charge.
func (s *state) rebuild(resource string, a protocol.Acknowledged, now protocol.Instant) {
	t := terms{Number: leap(now), At: now, Version: a.BookedIn, Hold: a.Booked}
	if a.Issued == 0 { // servers of version 0.8 tell only what was acknowledged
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
		if a.Offered != 0 && now.Minute() < a.Hold.Until && !t.Hold.Any() {
			// Its end was brought forward, and has passed. Only an answer shows that the old one is gone.
			e := s.add(resource, a.Version, now)
			s.tell(resource, e, terms{At: now, Version: a.Version, Hold: protocol.Hold{From: a.Hold.From, Until: now.Minute(), Offset: a.Hold.Offset}, Cancelled: true, LandBy: a.Hold.Until}, now)
			e.Latest = a.Hold.Until
		}
		return
	}
	if same == nil {
		same, t.Number = s.add(resource, t.Version, now), 0
	}
	// The room may be free already. While a take-back can still land, that is sent in place of the hold.
	if t.Cancelled = now.Minute()+protocol.WriteTime < a.FreeBy; t.Cancelled && a.FreeBy < max(t.Hold.Until, a.Hold.Until) {
		t.LandBy = a.FreeBy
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
