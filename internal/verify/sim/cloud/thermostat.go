package cloud

import (
	"math"
	"math/big"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	readingEvery   = 5 * protocol.OneMinute
	readingsAtOnce = 3
	historyKept    = 2 * 288
)

// Thermostat describes one. The zero value has no heat pump, and is in the cloud's own zone.
type Thermostat struct {
	HeatPump bool
	// HoursAhead is how far its zone is ahead of the cloud's.
	HoursAhead int
	// SleepsAt, if not zero, is the setpoint of its schedule's night. Off says that its heating is switched off.
	SleepsAt protocol.CentiC
	Off      bool
	// ResidentHolds says that its resident has set a temperature until further notice.
	ResidentHolds bool
	// Garbles makes the cloud's description of it malformed, and Rejects makes it refuse every event.
	Garbles, Rejects bool
}

type thermostat struct {
	Thermostat
	number int
	now    protocol.Instant
	// connectedAt is zero while it is out of touch.
	connectedAt protocol.Instant
	events      []event
	// changes are on their way to it.
	changes []change
	// revision counts the changes to its settings and events, and batches the times that it has passed readings on.
	revision, batches int

	// setpoint is the resident's, and desired that less any event.
	setpoint, desired int
	// measuring is the interval that has begun, taken has the last few, and passed those that the cloud has.
	measuring     reading
	taken, passed []reading
	// history has the last two days' readings.
	history []reading
}

// event has its offset in tenths of a degree Fahrenheit.
type event struct {
	name, ref   string
	from, until protocol.Instant
	offset      int
}

// change adds an event, or removes the one with its ref if it has no name.
type change struct {
	event
	landsAt protocol.Instant
}

type reading struct {
	at              protocol.Instant
	indoor, desired int
	main, strips    protocol.Millis
	// event names the one that ruled it.
	event string
}

func tenthsF(c protocol.CentiC) int { return 320 + int(math.Round(c.C()*18)) }

func (e *event) runs(now protocol.Instant) bool { return e.from <= now && now < e.until }

// live lets one tick pass. A change that cannot reach the thermostat is lost.
func (t *thermostat) live(now protocol.Instant, m world.Moment) {
	before := len(t.events)
	if t.now = now; !m.Up {
		t.connectedAt = 0
	} else if t.connectedAt == 0 {
		t.connectedAt = now
	}
	t.events = slices.DeleteFunc(t.events, func(e event) bool { return e.until <= now || m.Overridden })
	changed := len(t.events) != before || t.setpoint != tenthsF(m.Setpoint)
	t.changes = slices.DeleteFunc(t.changes, func(c change) bool {
		switch {
		case c.landsAt > now || !m.Up:
		case c.name == "":
			t.events, changed = slices.DeleteFunc(t.events, func(e event) bool { return e.ref == c.ref }), true
		case c.until > now:
			t.events, changed = append(t.events, c.event), true
		}
		return c.landsAt <= now
	})
	if t.setpoint, t.desired = tenthsF(m.Setpoint), tenthsF(m.Setpoint); changed {
		t.revision++
	}
	if t.measuring.event = ""; t.ResidentHolds {
		t.measuring.event = "auto"
	} else if i := slices.IndexFunc(t.events, func(e event) bool { return e.runs(now) }); i >= 0 {
		t.desired, t.measuring.event = t.desired-t.events[i].offset, t.events[i].name
	}
	t.measure(m)
}

func (t *thermostat) measure(m world.Moment) {
	r := &t.measuring
	if r.at <= t.now {
		if r.indoor, r.desired = tenthsF(m.Indoor), t.desired; r.at == 0 { // it was installed long ago
			r.at = t.now / protocol.Instant(readingEvery) * protocol.Instant(readingEvery)
			t.taken = slices.Repeat([]reading{*r}, readingsAtOnce)
		}
		t.taken, t.history = append(t.taken[1:], *r), append(t.history[max(0, len(t.history)-historyKept):], *r)
		if (int(r.at/protocol.Instant(readingEvery))+t.number)%readingsAtOnce == 0 && m.Up || t.passed == nil {
			t.passed, t.batches = slices.Clone(t.taken), t.batches+1
		}
		*r = reading{at: (t.now/protocol.Instant(readingEvery) + 1) * protocol.Instant(readingEvery)}
	}
	if m.Main {
		r.main += m.Lasts
	}
	if m.Strips {
		r.strips += m.Lasts
	}
}

// entries returns its events as the simulated world takes them. It knows how a bridge names them only so that the judge can.
func (t *thermostat) entries() (entries []device.Entry) {
	for _, e := range t.events {
		version := new(big.Int)
		version.SetString(e.name, 62)
		hold := protocol.Hold{From: e.from.Minute(), Until: e.until.Minute(), Offset: protocol.CentiC(e.offset * 100 / 18)}
		entries = append(entries, device.Entry{Version: protocol.Version(version.Uint64()), Hold: hold, Ref: e.ref})
	}
	return entries
}
