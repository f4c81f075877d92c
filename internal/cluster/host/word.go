package host

import (
	"context"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// doubts say why a server does not know the time.
var doubts = map[timekeeper.Doubt]string{
	timekeeper.Unchecked:      "it has yet to compare its clock with the others'",
	timekeeper.Unsynchronised: "too few of the servers in reach have synchronised clocks; mend their time service" + orSayIt,
	timekeeper.Split:          "no majority of the servers' clocks agree; correct them" + orSayIt,
	timekeeper.BeforeLog:      "the servers' clocks are earlier than the cluster's record; correct them" + orSayIt,
	timekeeper.Vetoed:         "devices disagree with the servers' clocks; correct the clocks" + orSayIt,
	timekeeper.Stalled:        "every clock has jumped ahead, and no devices show whether the servers were suspended; correct the clocks" + orSayIt,
	timekeeper.Unconfirmed:    "plans may be in force, no server's clock is synchronised, and devices do not confirm those clocks; start a time service" + orSayIt,
}

const orSayIt = ", or give the time with 'rebound cluster set-time'"

// TimeStatus says how this server stands on the time.
func (h *Host) TimeStatus() schema.TimeStatus {
	status := schema.TimeStatus{Known: true}
	h.PeekControl(func(s *control.State) { status.Trust, status.Unchosen = s.ClockTrust(), !s.ClockTrustChosen() })
	if k := h.with.Keeper; k != nil {
		status.Doubt, status.ByWord = doubts[k.Doubt()], k.Given()
		if status.Known = status.Doubt == ""; status.Known {
			status.UnprovenS = k.Unproven().Duration().Round(time.Second).Seconds()
		}
	}
	return status
}

// ClockUnsynchronised reports whether no time service keeps this server's wall clock.
func (h *Host) ClockUnsynchronised() bool {
	return h.with.Keeper != nil && !h.with.Keeper.WallSynchronised()
}

// MetersAhead is the keeper's.
func (h *Host) MetersAhead() protocol.Millis {
	if h.with.Keeper == nil {
		return 0
	}
	return h.with.Keeper.MetersAhead()
}

// WordThatItWas returns the word that a request was first sent at a time.
func (h *Host) WordThatItWas(ctx context.Context, at protocol.Instant) control.GiveTime {
	word := control.GiveTime{Time: at, When: h.readTimer()}
	word.When.Elapsed = h.Receive(ctx, 0).Value(arrivalKey{}).(arrival).sent
	return word
}

// WordOf returns the word that a server's wall clock is right.
func (h *Host) WordOf(ctx context.Context, server replica.ServerID) (control.GiveTime, error) {
	ctx, cancel := h.WithTimeout(ctx, clockTimeout)
	defer cancel()
	a, err := h.call(ctx, server, &call{Time: true})
	if err != nil {
		return control.GiveTime{}, schema.Errorf(schema.Unavailable, "that server's clock cannot be read: %v", err)
	}
	ahead := h.with.Pace.Scaled(time.Unix(0, a.Time.Wall).Sub(h.MachineTime()))
	return control.GiveTime{Time: h.Clock.Now().Add(ahead), When: a.Timer}, nil
}

// TakeWord puts a word that has been committed into effect on this server. The others follow at their next check.
func (h *Host) TakeWord(ctx context.Context) error {
	err := h.Sync(ctx, ControlGroup)
	if err == nil {
		h.checkTime(ctx)
	}
	return err
}

// timeLog returns what the control state knows of the time.
func (h *Host) timeLog(s *control.State) timekeeper.Log {
	log := timekeeper.Log{
		At: s.Swept(), Passed: s.Passed(), SynchronisedOnly: s.ClockTrust() == schema.TrustSynchronised,
		HostsTrusted: s.ClockTrustChosen() && s.ClockTrust() == schema.TrustHosts,
		Devices:      s.DeviceCount(), Events: s.HasEvents(), Busy: s.Busy, BusyUntil: s.BusyUntil(),
	}
	if word := s.Word(); word != nil {
		log.Word = word.Number
		t := &h.control.timers
		t.mu.Lock()
		defer t.mu.Unlock()
		if earliest, latest, known := t.recall(word.When); known {
			log.WordMargin = (latest - earliest) / 2
			log.ByWord = word.Time.Add(h.with.Pace.Scaled(h.Elapsed() - earliest - log.WordMargin))
		}
	}
	return log
}

// requireSynchronised ends the trust in unsynchronised clocks, once the hosts have shown that they have a time service.
func (h *Host) requireSynchronised(ctx context.Context) {
	due := h.control.term.Load() != 0 && h.with.Keeper.Synchronised()
	h.PeekControl(func(s *control.State) { due = due && !s.ClockTrustChosen() })
	if due {
		ctx, cancel := h.WithTimeout(ctx, clockTimeout)
		defer cancel()
		_, _ = h.control.propose(ctx, control.Command{Change: &control.TrustClocks{SynchronisedOnly: true}}) // the next check tries again
	}
}
