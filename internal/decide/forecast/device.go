package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	usualSetpoint protocol.CentiC = 2050
	// A report's own time is believed unless it is in the future or older than this. A device that is not asking for the time has been told it.
	oldestReport, oldestTimedReport = 15 * protocol.OneMinute, 3 * protocol.Hour
	// A note that is older than this was dated by a clock that had been reset.
	oldestNote = 30 * 24 * protocol.Hour
	// A device whose sequence has gone back is believed after this long: it has been reset.
	resetAfter = 10 * protocol.OneMinute
	// SettleMinutes is how long after a plan last governed it a house is back to its old habits.
	SettleMinutes protocol.Minute = 120
	settleTime                    = protocol.Millis(SettleMinutes) * protocol.OneMinute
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
	// Adrift means that its totals have yet to show what it drew in its last silence.
	Adrift bool
	// ClockBackAt is when it was last heard to have no clock.
	ClockBackAt protocol.Minute
}

// device is one enrolled device. The fields that each report writes come first, to share cache lines.
type device struct {
	sequence uint64
	said     protocol.Instant // its own time, in that report
	Reading
	homeLoad protocol.Watts
	capacity protocol.WattHours // from the nameplate, which bounds stored and reserve
	deviceMemory

	transformer *transformer // nil if the slot is not in use
	id, home    string
	retired     protocol.Minute // when it began to leave the programme, once it has
	first       bool            // it stands for its home when homes are counted

	sweptAt     protocol.Instant   // At, as of the last sweep
	sweptEnergy protocol.WattHours // Drawn less Supplied, at that time
	sweptPower  protocol.Watts
	sweptClaim  protocol.Watts // a heater's own figure, even if it has a stand-in
	// Its reports have been unbroken since quietUntil, after a silence from quietFrom.
	quietFrom, quietUntil protocol.Minute
	restartInDoubt        bool    // it restarted in a silence that may have been the link's
	shadowed              float32 // watts that it would have drawn in the last sweep, with no event

	// Of a heater:
	sweptSetpoint              protocol.CentiC // as of the last sweep that heard from it
	sameMeter                  uint8           // as Echoes in Sample
	twinned                    bool            // as in Sample
	setpointUnsaved            bool
	lesson                     checkpoint // where its next lesson begins
	satisfied                  bool       // its thermostat would not be calling, had no plan held or boosted it
	stalled                    bool       // its reading should have moved, and has not
	blind                      upkeep     // its last hours, while it has no temperatures
	crossing                   crossing
	trend                      trend
	lateness                   lateness
	rest, run                  float32 // its compressor's shortest, in minutes
	house                      thermal.House
	normalError, capacityError float32
	normal                     float32         // watts, now
	foreseen                   *prospect       // by its schedule; nil once its house or its twin has changed
	poweredSince               protocol.Minute // the end of the last power cut that it has been followed through
	ranIn                      protocol.Minute // when it last said that it was running
	notedCutAt                 protocol.Minute // the last PowerCutAt that came from a note

	// Of a battery:
	housemates *household
	mayExport  bool
	// teachesFrom is since when only protecting turns have disturbed it, or zero.
	teachesFrom protocol.Instant
}

// deviceMemory is the part of a device that is saved for the next owner.
type deviceMemory struct {
	heard       protocol.Instant   `wire:"2"`
	indoor      protocol.CentiC    `wire:"3"`
	setpoint    protocol.CentiC    `wire:"4"`
	stored      protocol.WattHours `wire:"5"`
	reserve     protocol.WattHours `wire:"6"`
	uptime      protocol.Millis    `wire:"23"`
	energy      intake.Energy      `wire:"24"`
	thermometer intake.Thermometer `wire:"25"`
	nameplate   thermal.Plant      `wire:"21"`
	plant       thermal.Plant      `wire:"8"` // as it now runs
	// otherStage is nil until it has changed between its compressor and its strips.
	otherStage *stage `wire:"3101,since7"`
	// abilities are as it last declared. A new owner must know them before it hears from the device, and even if its hub has died.
	abilities protocol.Abilities `wire:"1050,since5"`
	// heldUnheard says that its hub may have set it back since then, or does so whatever its mode. That outlasts the plan.
	heldUnheard bool `wire:"1610,since6"`
	// joined is when it came to its transformer, or zero if it cannot be the successor of a device that leaves.
	joined protocol.Minute `wire:"670"`
	// unseen is the degrees by which its house has probably warmed since its reading last moved.
	unseen float32 `wire:"29"`
	// drift is the degrees, or a battery's watt-hours, that it has probably gained since it last said.
	drift     float32          `wire:"7"`
	disturbed protocol.Instant `wire:"9"` // when it was last known to be under a plan
	// habit is a heater's setpoint or a battery's power through the week. It is nil if that has never varied.
	habit *week `wire:"10"`
	// taughtSlots marks the half hours of it that came from histories, and habitRated is the rating that a battery's is in terms of, or zero.
	taughtSlots *slotSet           `wire:"541"`
	habitRated  float32            `wire:"542"`
	walls       walls              `wire:"11"`
	inertia     inertia            `wire:"12"`
	watchedAt   protocol.Instant   `wire:"13"` // when overrides were last counted
	watchedMode protocol.Mode      `wire:"14"`
	evidence    thermal.Evidence   `wire:"15"`
	shadow      shadow             `wire:"16"`
	twin        *twin              `wire:"17"`          // nil unless it has lately been upset
	resting     protocol.WattHours `wire:"18"`          // its charge with no event
	lately      mean               `wire:"19"`          // its power when last left alone
	flatOut     mean               `wire:"4151,since7"` // its draw, while it cannot keep up and has no mirror
	household   mean               `wire:"20"`          // its home's load, against the section's typical home
	// typicalWatts is the load of the typical home that household was last measured against, or zero.
	typicalWatts float32       `wire:"420"`
	unit         unit          `wire:"22"`
	standing     intake.Source `wire:"26"`
	conduct      conduct       `wire:"27"`
	use          use           `wire:"28"`
	given        tally         `wire:"400"`
	// carried is nil unless it has moved since a history had it.
	carried *importedDraws `wire:"620"`
	// called is the setpoint that it had before the event for which it holds a plan, or zero.
	called protocol.CentiC `wire:"30"`
	upkeep upkeep          `wire:"31"`
	crest  crest           `wire:"220"`
	_      struct{}        `wire:"340"`
	// lessons counts those that it has studied, up to the first few.
	lessons uint8        `wire:"341"`
	clock   timekeeping  `wire:"200"`
	standIn standIn      `wire:"760,since5"`
	sharing sharing      `wire:"761,since5"`
	rests   restingPoint `wire:"762,since5"`
	flow    gridFlow     `wire:"763,since5"`
	call    keptCall     `wire:"1910,since6"`
	// ifKept is its twin had its thermostat kept its call through power cuts. It is nil unless that is in doubt.
	ifKept *twin `wire:"2470,since6"`
	// interruptedUntil is the end of a power cut that found it running, until it has shown whether it kept its call.
	interruptedUntil protocol.Minute `wire:"1911,since6"`
	// mirror is nil unless its house has walls or its heater modulates.
	mirror *mirror `wire:"840,since5"`
	// diary is nil unless its sensor is coarse.
	diary   *diary    `wire:"1460,since6"`
	still   stillness `wire:"3400,since7"`
	bearing bearing   `wire:"3401,since7"`
	// timed is nil unless it takes timed holds.
	timed *timed `wire:"3600,since7"`
	// learnedFrom is the first minute that it has been followed in, or that a history had. It is zero in saves of format 7.
	learnedFrom protocol.Minute `wire:"8770,since8"`
	// appliance is nil in a heater or a battery.
	appliance *applianceMemory `wire:"930,since5"`
}

// Observe stores a report, unless a newer one has been seen.
func (m *Models) Observe(slot grid.Slot, now protocol.Instant, r *protocol.Report) {
	if int(slot) >= len(m.devices) {
		return
	}
	d := &m.devices[slot]
	if r.Sequence <= d.sequence && !d.startedAgain(r, now) {
		return
	}
	if r.Abilities.Has(protocol.Timed) && d.plant.Heats() && d.transformer != nil {
		d.observeTimed(slot, now, r)
		return
	}
	if d.timed != nil { // it has been given a thermostat that measures
		d.timed, d.At, d.lesson = nil, 0, checkpoint{}
	}
	if d.said = r.At; !m.clockInDoubt {
		d.clock.watch(r, now)
	}
	at := madeAt(r, now)
	if d.clock.off != 0 {
		at = now
	}
	during, late := max(at.Sub(cmp.Or(d.At, d.heard)), 0), d.energy.Late()
	if d.plant.Kind != grid.Battery {
		d.watchStillness(r, at, during)
	}
	if rating := (intake.Rating{Most: d.most(), Supplies: d.plant.Kind.Supplies()}); d.At == 0 {
		d.energy.Start(r, rating)
	} else {
		d.energy.Read(r, during, rating)
	}
	if d.energy.Late() && !late {
		d.goByTotal()
	}
	restarted := d.restarted(r, during)
	if restarted && !m.onlyHubRestarted(d, r, at) {
		d.noteRestart(at, r.Uptime)
	}
	if restarted || during > SilentAfter || d.At == 0 {
		d.quietFrom, d.quietUntil = cmp.Or(d.At, d.heard).Minute(), at.Minute()
	}
	d.sequence, d.heard, d.At, d.uptime = r.Sequence, now, max(at, d.At), r.Uptime
	d.abilities, d.heldUnheard = r.Abilities, heldThoughDisobeying(r)
	if d.Supplied, d.Mode, d.Adrift = d.energy.Supplied.Total, r.Mode, d.energy.Adrift(); !d.inferred() {
		d.Drawn, d.Power = d.energy.Drawn.Total, d.energy.Power
	}
	if d.Clockless = r.At == 0; d.Clockless {
		d.ClockBackAt = now.Minute()
	}
	switch {
	case d.plant.Heats():
		d.readRoom(r, during)
	case d.appliance != nil:
		d.appliance.model().read(d, r)
	default:
		d.readCharge(r)
	}
	d.takeNotes(r, slot, now, len(r.Notes) > 0 && m.onlyHubRestarted(d, r, at))
}

// startedAgain reports whether a report with a sequence that has gone back is newer all the same, as after a lost memory.
func (d *device) startedAgain(r *protocol.Report, now protocol.Instant) bool {
	silence := now.Sub(d.heard)
	// One that is asking the time may be from before its clock was put back, and one from just after a boot may have been overtaken.
	later := d.said != 0 && r.At > d.said && r.AskTime == 0
	return silence >= resetAfter || later || r.Uptime > 0 && r.Uptime <= silence && d.uptime > resetAfter
}

// madeAt returns when a report was made. Totals that were held up on the way would be booked in the
// wrong minutes if they were dated by their arrival, so only a clock that is in doubt is overruled.
func madeAt(r *protocol.Report, now protocol.Instant) protocol.Instant {
	oldest := oldestReport
	if r.AskTime == 0 {
		oldest = oldestTimedReport
	}
	if r.At > now || r.At < now.Add(-oldest) {
		return now
	}
	return r.At
}

// takeNotes keeps the oldest override and floor run of a report, and its longest power cut. Settlement has the rest from the record.
func (d *device) takeNotes(r *protocol.Report, slot grid.Slot, now protocol.Instant, powered bool) {
	var cutAt, backAt protocol.Minute
	for _, note := range slices.Backward(r.Notes) {
		if note.At < now.Add(-oldestNote) || note.At > now.Add(oldestReport) {
			continue
		}
		switch at := note.At.Minute(); note.Kind {
		case protocol.NoteOverride:
			d.OverrodeAt = at
		case protocol.NoteFloorRun:
			d.FloorRunAt = at
		case protocol.NotePowerCut:
			// It came back within the note's last minute. Half of the devices round that up.
			from, until := note.At.Add(30*protocol.Second).Minute(), note.Until-protocol.Minute(slot%2)
			if note.Until == 0 {
				until = d.At.Add(-r.Uptime).Minute()
			}
			if from, until = d.whileQuiet(from, max(min(until, now.Minute()), from)); until >= from && until-from >= backAt-cutAt {
				cutAt, backAt = from, until
			}
		}
	}
	// A note that is repeated after a reboot must not hide the power cut that caused the reboot.
	if !powered && backAt != 0 && backAt >= d.PowerCutAt-1 {
		d.PowerCutAt, d.PowerBackAt, d.restartInDoubt = cutAt, backAt, false
		d.notedCutAt = cutAt
	}
}

// whileQuiet cuts a long power cut down to the time in which the device was not reporting, since its clock may have been wrong.
func (d *device) whileQuiet(from, until protocol.Minute) (protocol.Minute, protocol.Minute) {
	const leeway = 5
	if until > d.quietFrom && (from < d.quietFrom-leeway || d.abilities.Has(protocol.Tethered)) { // a hub goes by when it last saved the time
		from = max(from, d.quietFrom)
	}
	if until > d.quietUntil+leeway && until-from > leeway {
		until = d.quietUntil
	}
	return from, until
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
	return min(max(power, 1.5*d.plant.Least()), 1.5*d.most())
}

// most returns the highest draw that it is known to have.
func (d *device) most() float32 { return max(d.plant.Most(), d.nameplate.Most()) }

func hours(d protocol.Millis) float32 { return float32(d) * (1 / float32(protocol.Hour)) }
