package protocol

import (
	"cmp"
	"errors"
	"slices"
)

// Timed says that the device is a thermostat which takes one Hold, and ends it by its own clock. It knows no caps, no floor and no pickup.
// It gets only plans that have a hold, or that free it. It reports its RunTime in place of watts.
const Timed Abilities = 1 << 11

// Varies says that a Timed thermostat's heat pump has a variable speed, so that its run time says little about its draw.
const Varies Abilities = 1 << 12

const (
	// WriteTime is the longest that a maker's cloud may take to pass a hold on. No write begins with less than this left before AdoptBy.
	WriteTime Minute = 5
	// EarlyRise is how long before its end a hold may end, by a thermostat's own clock.
	EarlyRise Minute = 5
	// LongestWarming bounds the time from the end of a plan's caps until its hold's WarmBy.
	LongestWarming Minute = 6 * 60
	// LongestRestart bounds the time for which the end of a hold is granted its nameplate.
	LongestRestart Minute = 65
	// LowestHold is the lowest setpoint that a hold may make. Under it, strips could start too late to keep the room at LowestFloor.
	LowestHold = LowestFloor + StripsLoss
)

// The faults of a Timed thermostat's route. Its bridge reports one in place of a reading, so the thermostat counts as silent.
const (
	FaultCloudDown      Fault = iota + 16 // the cloud does not answer, or answers that it has failed
	FaultCloudLogin                       // it refuses the account's credentials
	FaultCloudThrottles                   // it refuses requests as too many, well under the account's allowance
	FaultCloudGarbled                     // its answer cannot be read
	FaultCloudUnknown                     // the account has no such thermostat
	FaultCloudRejects                     // it refuses a hold, or stores another than was written
	FaultCloudQuiet                       // it has said nothing of the thermostat, and the report is made only to ask the time
	FaultBridgeStore                      // the bridge cannot save what it must remember of the account
)

// InCloud reports whether it is one of those.
func (f Fault) InCloud() bool { return FaultCloudDown <= f && f <= FaultBridgeStore }

// Leeway says which holds a Timed thermostat can be given.
type Leeway struct {
	// Notice is the time that its write may have to wait for the maker's allowance of requests.
	Notice Minute `json:"notice,omitempty"`
	// Lowest, if not zero, is the lowest setpoint in its resident's schedule.
	Lowest CentiC `json:"lowest,omitempty"`
}

// Lead returns the least time from planning a hold until it may differ from what the thermostat has, if that takes so many writes.
// It includes a minute for the plan to arrive.
func (l Leeway) Lead(writes Minute) Minute {
	return WriteTime + 2 + writes*min(max(l.Notice, 0), Horizon)
}

// Deepest returns the greatest offset that keeps a setpoint, and every one in the schedule, at LowestHold.
func (l Leeway) Deepest(setpoint CentiC) CentiC {
	if l.Lowest != 0 {
		setpoint = min(setpoint, l.Lowest)
	}
	return setpoint - LowestHold
}

// Hold lowers a thermostat's setpoint for a time. The zero value is none.
//
// The caps of its plan bind nothing. They are its booking: zero while it holds, and then its restart.
type Hold struct {
	From  Minute `json:"from"`
	Until Minute `json:"until"`
	// Offset is how far it lowers the resident's setpoint.
	Offset CentiC `json:"offset"`
	// Warming is the mean draw that cold walls are expected to take from the restart until WarmBy. The device needs neither.
	Warming Watts  `json:"warming,omitempty"`
	WarmBy  Minute `json:"warm_by,omitempty"`
}

// Any reports whether it is a hold.
func (h Hold) Any() bool { return h != Hold{} }

// At returns its offset in minute m.
func (h Hold) At(m Minute) CentiC {
	if h.From <= m && m < h.Until {
		return h.Offset
	}
	return 0
}

// Sets returns only what a thermostat stores of it.
func (h Hold) Sets() Hold { return Hold{From: h.From, Until: h.Until, Offset: h.Offset} }

// Caps returns the caps that go with it, for a restart that draws so much and lasts until a minute.
func (h Hold) Caps(restart Watts, until Minute) Schedule {
	return Schedule{{h.From, 0}, {h.Until - EarlyRise, restart}, {until, Free}}
}

// Acknowledged is what the dispatcher has of a thermostat, from any bridge. A bridge checks its own record against it.
type Acknowledged struct {
	// Version is the newest plan that was acknowledged, and Hold what that sets.
	Version Version `json:"version"`
	Hold    Hold    `json:"hold,omitzero"`
	// Issued is the newest plan of all, and Offered the newest that awaits an answer, or zero.
	Issued  Version `json:"issued,omitempty"`
	Offered Version `json:"offered,omitempty"`
	// Booked is the first to begin of the holds that are charged and not over, and BookedIn the newest plan in which it begins then.
	// Whichever of them the thermostat has, it may be given this one with no new restart.
	Booked   Hold    `json:"booked,omitzero"`
	BookedIn Version `json:"booked_in,omitempty"`
	// FreeBy is the adopt-by time of Offered if that has no hold, and otherwise zero. Any hold may be taken away until then.
	FreeBy Minute `json:"free_by,omitempty"`
	// Unbroken tells a resident's act from any bridge's.
	Unbroken Unbroken `json:"unbroken,omitzero"`
	// HeardAt is when the report before this one came, from any bridge. It is zero if that is not known.
	HeardAt Instant `json:"heard_at,omitempty"`
	// Recorded is the number of the last note in the record, and OverriddenUntil the end of the last override or release.
	Recorded        uint32 `json:"recorded,omitempty"`
	OverriddenUntil Minute `json:"overridden_until,omitempty"`
}

// Unbroken is the time about the present in which no plan frees the room: no hold ends in it, and none may be taken back.
type Unbroken struct {
	// Since is the oldest plan that awaits an answer, or zero. This covers those, and the acknowledged one if it has a hold that is charged.
	Since Version `json:"since"`
	// From is zero if no plan has freed the room yet, and Until if none has a hold that is still to end.
	From  Minute `json:"from,omitempty"`
	Until Minute `json:"until,omitempty"`
}

// Charge takes each plan that the thermostat may hold, oldest first, after Version has been set.
func (a *Acknowledged) Charge(p *Plan, now Minute) {
	if p.Version == a.Version {
		a.Hold = p.Hold.Sets()
	} else if a.Offered, a.FreeBy = p.Version, 0; len(p.Caps) == 0 && !p.Hold.Any() {
		a.FreeBy = p.AdoptBy
	}
	u := &a.Unbroken
	switch u.Since = cmp.Or(u.Since, a.Offered); {
	case p.Hold.Until > now:
		u.Until = min(cmp.Or(u.Until, p.Hold.Until), p.Hold.Until)
	case p.Hold.Any():
		u.From = max(u.From, p.Hold.Until)
	case p.Version != a.Version:
		u.From = max(u.From, p.AdoptBy)
	}
	if p.Hold.Until > now && (a.BookedIn == 0 || p.Hold.From <= a.Booked.From) {
		a.Booked, a.BookedIn = p.Hold.Sets(), p.Version
	} else if p.Hold.Any() && p.Hold.From == a.Booked.From { // its end was brought forward, and every minute since is charged
		a.Booked, a.BookedIn = Hold{}, 0
	}
}

// RunTime is a Timed thermostat's latest reading. A report's Indoor and Setpoint are from the same moment.
type RunTime struct {
	// At is when it was taken, or zero if there has been none.
	At Instant `json:"at"`
	// Main and Strips are lifetime totals of the time for which each stage was called.
	Main   Millis `json:"main"`
	Strips Millis `json:"strips"`
}

func (p *Plan) validateHold() error {
	switch h := p.Hold; {
	case !h.Any():
		return nil
	case h.Offset <= 0 || !slices.Equal(p.Caps, h.Caps(p.RestartLoad(), p.Caps.End())) || p.Caps.End() <= h.Until:
		return errors.New("plan's hold needs an offset above zero, and caps that are zero until its restart and then last beyond its end")
	case h.Warming < 0 || h.WarmBy < 0 || h.WarmBy > p.End()+LongestWarming:
		return errors.New("plan's hold has a negative warming, or one that lasts over 6 hours after the plan")
	case p.CutEnd == 0 || p.Pickup != nil || len(p.Discharge) > 0 || len(p.Earlier) > 0 || p.Boost != 0:
		return errors.New("a hold serves one cut, and cannot go with protection, a pickup, a discharge or a boost")
	}
	return nil
}

func appendHold(b []byte, h *Hold) []byte {
	b = appendUint(b, 18, h.From)
	b = appendUint(b, 19, h.Until)
	b = appendUint(b, 20, h.Offset)
	b = appendUint(b, 21, h.Warming)
	return appendUint(b, 22, h.WarmBy)
}

func (h *Hold) decode(f *fields) {
	switch f.number {
	case 18:
		h.From = Minute(f.value)
	case 19:
		h.Until = Minute(f.value)
	case 20:
		h.Offset = CentiC(f.value)
	case 21:
		h.Warming = Watts(f.value)
	case 22:
		h.WarmBy = Minute(f.value)
	}
}
