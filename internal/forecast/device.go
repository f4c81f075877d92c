package forecast

import (
	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/protocol"
)

const (
	usualSetpoint protocol.CentiC = 2050
	// A report's own time is believed unless it is in the future or older than this.
	oldestReport = 15 * protocol.OneMinute
	// A device whose sequence has gone back is believed after this long: it has been reset.
	resetAfter = 10 * protocol.OneMinute
	// A house is back to its old habits this long after a plan last governed it.
	settleTime = 2 * protocol.Hour
)

// Reading is a device's newest report.
type Reading struct {
	// At is when it was made, by the dispatcher's clock if the device's is missing or wrong. It is zero if there is none.
	At              protocol.Instant
	Drawn, Supplied protocol.WattHours
	Power           protocol.Watts
	Mode            protocol.Mode
	// Clockless means that the device did not know the time, and so may be holding back notes that it cannot date.
	Clockless bool
	// The latest news of each kind of note that explains a draw which the plan does not.
	OverrodeAt, FloorRunAt, PowerCutAt, PowerBackAt protocol.Minute
}

// PossibleEnergy reports whether a lifetime total can have risen by this much
// in the time given. It cannot if the device was reset or its report is damaged.
func PossibleEnergy(rise protocol.WattHours, most protocol.Watts, during protocol.Millis) bool {
	// Generous, as nameplates are approximate and so are the times of reports.
	return rise >= 0 && float32(rise) <= 2*float32(most)*hours(during+SilentAfter)
}

// device is one enrolled device. The fields that each report writes come first, to share a cache line.
type device struct {
	sequence uint64
	boots    uint32 // the high half of the sequence
	heard    protocol.Instant
	Reading
	indoor, setpoint protocol.CentiC
	homeLoad         protocol.Watts
	stored, reserve  protocol.WattHours
	capacity         protocol.WattHours // from the nameplate, which bounds those two
	// drift is the degrees, or a battery's watt-hours, that it has probably gained since it fell silent.
	drift float32

	plant       plant
	transformer *transformer // nil if the slot is not in use
	id, home    string

	sweptAt     protocol.Instant   // At, as of the last sweep
	sweptEnergy protocol.WattHours // Drawn less Supplied, at that time
	disturbed   protocol.Instant   // when it was last known to be under a plan or without power

	// Of a heater:
	lesson                     checkpoint // where its next lesson begins
	rest                       float32    // minutes for which its compressor rests between runs
	walls                      walls
	inertia                    inertia
	watchedAt                  protocol.Instant // when overrides were last counted
	watchedMode                protocol.Mode
	evidence                   evidence
	house                      house
	normalError, capacityError float32
	normal                     float32 // watts, now
	shadow                     shadow
	shadowed                   float32 // watts that its shadow drew in the last sweep
	outage                     outage

	// Of a battery:
	partner   grid.Slot // its home's heater, if paired
	paired    bool
	resting   protocol.WattHours
	household mean // its home's load, against the section's typical home
}

// Observe stores a report, unless a newer one has been seen.
func (m *Models) Observe(slot grid.Slot, now protocol.Instant, r *protocol.Report) {
	if int(slot) >= len(m.devices) {
		return
	}
	d := &m.devices[slot]
	if r.Sequence <= d.sequence && now.Sub(d.heard) < resetAfter {
		return
	}
	at := r.At
	if at > now || now.Sub(at) > oldestReport {
		at = now
	}
	if boots := uint32(r.Sequence >> 32); boots != d.boots {
		d.noteBoot(boots, at)
	}
	d.sequence, d.heard, d.At = r.Sequence, now, max(at, d.At)
	d.Drawn, d.Supplied, d.Power, d.Mode = r.Drawn, r.Supplied, r.Power, r.Mode
	d.Clockless, d.drift = r.At == 0, 0
	d.stored, d.reserve, d.homeLoad = min(max(r.Stored, 0), d.capacity), min(max(r.Reserve, 0), d.capacity), r.HomeLoad
	if habitable(r.Indoor) && habitable(r.Setpoint) {
		d.indoor, d.setpoint = r.Indoor, r.Setpoint
	}
	for i := len(r.Notes) - 1; i >= 0; i-- { // so that the oldest of each kind is kept
		d.takeNote(&r.Notes[i], now)
	}
}

// noteBoot takes a leap in the sequence for a restart. The heater was off
// meanwhile, event or no event, so that time counts as a power cut.
func (d *device) noteBoot(boots uint32, at protocol.Instant) {
	if d.heard != 0 && boots > d.boots {
		const longest = 15 // minutes; a longer silence is more likely the link's
		d.PowerCutAt = max(d.At.Add(15*protocol.Second).Minute(), at.Minute()-longest)
		if d.At == 0 { // a new owner does not know when it stopped
			d.PowerCutAt = at.Minute() - 1
		}
		d.PowerBackAt, d.shadow.on = max(at.Minute(), d.PowerCutAt+1), false
	}
	d.boots = boots
}

// habitable tells a room's temperature from a missing or broken sensor's.
func habitable(t protocol.CentiC) bool { return t > 0 && t < 4500 }

func (d *device) takeNote(note *protocol.Note, now protocol.Instant) {
	if note.At <= 0 || note.At > now.Add(oldestReport) {
		return
	}
	switch at := note.At.Minute(); note.Kind {
	case protocol.NoteOverride:
		d.OverrodeAt = at
	case protocol.NoteFloorRun:
		d.FloorRunAt = at
	case protocol.NotePowerCut:
		d.PowerCutAt, d.PowerBackAt = at, min(max(note.Until-1, at), now.Minute()) // it came back within the note's last minute
		d.disturbed = now
		if at > d.outage.from {
			d.outage = outage{from: at, until: d.PowerBackAt, fresh: true}
		}
	}
}

// undisturbed reports whether the device has been living its ordinary life since the given time.
func (d *device) undisturbed(since protocol.Instant) bool {
	return d.Mode == protocol.ModeNormal && since.Sub(d.disturbed) > settleTime
}

// recentPower returns the mean draw since the last sweep, or failing that the last one reported.
func (d *device) recentPower() float32 {
	power := float32(d.Power)
	if during := d.At.Sub(d.sweptAt); during >= 30*protocol.Second && during <= SilentAfter {
		power = float32(d.Drawn-d.Supplied-d.sweptEnergy) / hours(during)
	}
	return d.plausible(power)
}

// lastPower returns the last draw reported.
func (d *device) lastPower() protocol.Watts { return protocol.Watts(d.plausible(float32(d.Power))) }

// plausible keeps a draw near what the nameplate allows.
func (d *device) plausible(power float32) float32 {
	return min(max(power, 1.5*d.plant.least()), 1.5*d.plant.most())
}

// watchBattery learns the resting charge, and the home's load from its battery's view of it.
func (d *device) watchBattery(now protocol.Instant, s *section) {
	if d.undisturbed(now) && d.Power == 0 {
		d.resting = d.stored
	}
	d.resting = max(d.resting, d.stored)
	load := float32(d.homeLoad)
	if d.paired {
		heater := &s.models.devices[d.partner]
		if heater.silent(now) {
			return
		}
		load -= float32(heater.Power)
	}
	const mostLoad, memory = 50_000, 6 * 60 // watts, minutes
	load = min(max(load, 0), mostLoad)
	if d.undisturbed(now) { // a guess that rose during an event would take back room that its plans count on
		s.households.add(hourOf(now.Minute()), 0, load, 1.0/60, float32(s.batteries*profileDays))
	}
	if s.perHome > 0 {
		d.household.add(min(load/s.perHome, 10), memory)
	}
}

func hours(d protocol.Millis) float32 { return float32(d) * (1 / float32(protocol.Hour)) }
