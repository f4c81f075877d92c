package owner

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// notesAnHour bounds what one device can add to the record. The rest wait on the device.
	notesAnHour = 240
	// unseen is a version that no honest report names.
	unseen protocol.Version = math.MaxUint64
)

// contact is the soft side of a device. What every report reads comes first.
type contact struct {
	heard protocol.Instant
	gap   protocol.Millis // between its last two reports, or zero
	// reserve, which is a battery's, fault and abilities are as last reported.
	reserve   protocol.WattHours
	fault     protocol.Fault
	abilities protocol.Abilities
	leeway    protocol.Leeway
	// A report that names these versions tells the state nothing new.
	held, declined protocol.Version
	// offered is the released plan that the device has yet to answer, or nil.
	offered *protocol.Plan
	// acknowledged is its account's, kept here because every device's is read each minute.
	acknowledged *protocol.Plan

	delivery
	// highest is the highest version that it claims to have seen, which may be from another enrolment.
	highest protocol.Version
	// denial is nil unless its last report named less than it has acknowledged.
	denial *denial
	// askedAt is when it was last asked for a plan that a restore lost, and firstAskedAt when first.
	askedAt      protocol.Instant
	firstAskedAt protocol.Instant
	statement    int32 // one more than its position in the mailbag, or zero
	noteHour     int32
	notes        int32 // taken in that hour
	// backAt is when its last silence ended.
	backAt protocol.Instant
	// obeying is when it was last heard not to be overridden, and overriding when it was first heard to be since, or zero.
	obeying, overriding protocol.Minute
	// untold says that it has told of things that are not yet committed, or may have more notes than its report had room for.
	untold bool
	// absent means that it seems to have been out of touch when this owner took over.
	absent bool
}

// mailbag gathers what devices have said while the last batch is being committed.
// It has at most one statement for each device.
type mailbag struct {
	statements []shard.Statement
	fence      shard.Fence
	inFlight   bool
	// waiting lists the devices that are due to have their plan repeated.
	waiting []grid.Slot
	// draining says that waiting is long, and was answered briskly in the last second.
	draining bool
}

// Report takes one report. It keeps no reference to r.
func (o *Owner) Report(now protocol.Instant, slot grid.Slot, r *protocol.Report) {
	if int(slot) >= len(o.contacts) {
		return
	}
	o.stats.Reports++
	c := &o.contacts[slot]
	gap := now.Sub(c.heard)
	if gap >= o.silentAfter() || r.Reserve != c.reserve || r.Fault != c.fault || r.Abilities != c.abilities {
		c.reserve, c.fault, c.abilities = r.Reserve, r.Fault, r.Abilities
		o.touch(o.state.Devices[slot].Transformer)
	}
	if c.heard != 0 && c.offered == nil {
		o.noteGap(c, gap)
	}
	if gap >= o.silentAfter() {
		c.backAt = now
	}
	c.untold = c.untold && (len(r.Notes) > 0 || c.statement != 0 || o.mail.inFlight)
	if r.Mode != protocol.ModeOverride {
		c.obeying, c.overriding = now.Minute(), 0
	} else if c.overriding == 0 {
		c.obeying, c.overriding = cmp.Or(c.obeying, o.models.Latest(slot).Heard.Minute()), now.Minute()
	}
	c.heard, c.leeway = now, r.Leeway
	if o.suspect && r.At != 0 {
		o.witness(now.Sub(r.At))
	}
	o.models.Observe(slot, now, r)
	if o.stats.Reports == 1 && !o.reportsSaved {
		o.saveFirstReport(slot)
	}
	if r.Held != c.held || r.Declined != c.declined || c.offered != nil || r.AskTime != 0 || len(r.Notes) > 0 {
		o.now = now
		o.answer(slot, c, r, now.Add(-gap))
	}
}

// witness counts a report of the given age for or against the owner's clock.
func (o *Owner) witness(age protocol.Millis) {
	if -protocol.OneMinute < age && age < 2*protocol.OneMinute {
		o.witnesses++
	} else {
		o.witnesses--
	}
}

// answer deals with a report that is more than telemetry. The one before it came at heardAt, which is zero if none has.
func (o *Owner) answer(slot grid.Slot, c *contact, r *protocol.Report, heardAt protocol.Instant) {
	d := &o.state.Devices[slot]
	if d.Standing == shard.Gone {
		return
	}
	if c.offered != nil && (r.Held == c.offered.Version || r.Declined == c.offered.Version) {
		c.answered = c.offered.Version
	}
	o.takeVersions(slot, c, r)
	unrecorded := o.state.Unrecorded(slot, r.Notes)
	o.takeNotes(slot, c, r, unrecorded)
	var reply protocol.Downlink
	if len(unrecorded) < len(r.Notes) {
		reply.Recorded = d.Recorded()
	}
	if r.AskTime != 0 && !o.suspect {
		reply.Time, reply.TimeEcho = o.now, r.AskTime
	} else if r.At == 0 {
		reply.TimeEcho = r.AskTime // with no time, so that it stops holding back its undated notes
	}
	if a := o.state.Account(slot); r.Abilities.Has(protocol.Timed) && a != nil && (reply.Time != 0 || r.Held < a.Held) {
		reply.Acknowledged = protocol.Acknowledged{Version: a.Held, Issued: a.Issued, Recorded: d.Recorded(), OverriddenUntil: d.OverriddenUntil, HeardAt: heardAt}
		for _, plan := range a.Plans {
			if a.Plan(plan.Version) != nil { // one that is only reserved has not been sent
				reply.Acknowledged.Charge(plan, o.now.Minute())
			}
		}
		if d.UnsureUntil != 0 { // a plan that the restore lost may have freed it
			reply.Acknowledged.Unbroken = protocol.Unbroken{}
		}
	}
	reply.Plan = o.planFor(c, r)
	if d.UnsureUntil != 0 && !o.predatesRestore(slot, r) && !o.state.Learns(slot, r.Held, r.Declined) {
		reply.AskPlan = o.pursueLostPlan(slot, c, r)
	}
	if reply != (protocol.Downlink{}) {
		o.send(slot, reply)
	}
}

func (o *Owner) takeVersions(slot grid.Slot, c *contact, r *protocol.Report) {
	// Leaving half of the count unclaimed keeps a wild report from using up the device's versions.
	if v := max(r.Held, r.Declined); v.Generation() == o.state.Generation && uint32(v) <= math.MaxInt32 {
		c.highest = max(c.highest, v)
	}
	denial := c.denial
	c.denial = nil
	switch {
	case o.predatesRestore(slot, r):
	case o.state.Learns(slot, r.Held, r.Declined):
		s := o.statement(slot, c, r)
		if r.Held >= s.Held && r.Declined >= s.Declined || !o.state.Learns(slot, s.Held, s.Declined) {
			s.Held, s.Declined = r.Held, r.Declined
		}
	case o.state.Devices[slot].UnsureUntil != 0: // see pursueLostPlan
	case r.Held < o.state.Account(slot).Held:
		c.held, c.denial = unseen, denial.with(r, o.now, o.silentAfter())
	default:
		c.held, c.declined = r.Held, r.Declined
	}
}

// predatesRestore reports whether a doubted device made a report too long ago for it to say what the device holds.
// Links keep reports through an outage, and the lost cluster may have sent a plan since.
func (o *Owner) predatesRestore(slot grid.Slot, r *protocol.Report) bool {
	until := o.state.Devices[slot].UnsureUntil
	return until != 0 && r.At != 0 && r.At < min((until-ledger.Reach).Start(), o.now.Add(-protocol.OneMinute))
}

func (o *Owner) takeNotes(slot grid.Slot, c *contact, r *protocol.Report, unrecorded []protocol.Note) {
	if hour := int32(o.now.Minute() / 60); hour != c.noteHour {
		c.noteHour, c.notes = hour, 0
	}
	for _, note := range unrecorded {
		if c.notes >= notesAnHour {
			return
		}
		s := o.statement(slot, c, r)
		if n := len(s.Notes); n == 0 || n < protocol.MaxNotes && note.Number == s.Notes[n-1].Number+1 {
			s.Notes = append(s.Notes, note)
		}
		if s.Obeying = c.obeying; r.Uptime > 0 {
			s.Booted = o.now.Add(-r.Uptime).Minute()
		}
	}
}

// statement returns the device's statement in the mailbag, starting one from r if there is none.
func (o *Owner) statement(slot grid.Slot, c *contact, r *protocol.Report) *shard.Statement {
	if c.statement == 0 {
		s := shard.Statement{Slot: slot, Serial: o.state.Devices[slot].Serial, Held: r.Held, Declined: r.Declined}
		if o.state.Devices[slot].UnsureUntil != 0 && (r.Mode == protocol.ModeFallback || r.Mode == protocol.ModeFloor) && r.Uptime > 0 {
			s.Booted = o.now.Add(-r.Uptime).Minute()
			s.PickingUp = s.Booted+protocol.LongestPickup > o.now.Minute()
		}
		o.mail.statements = append(o.mail.statements, s)
		c.statement, c.untold = int32(len(o.mail.statements)), true
	}
	return &o.mail.statements[c.statement-1]
}

// postMail proposes the mailbag, unless the last is still in flight. The busier
// the log, the larger the batch. A lost batch needs no retry: devices repeat themselves.
func (o *Owner) postMail() {
	m := &o.mail
	if len(m.fence.Slots) > 0 {
		o.propose(new(m.fence), nil)
		m.fence = shard.Fence{}
	}
	if m.inFlight || len(m.statements) == 0 {
		return
	}
	for i := range m.statements {
		o.contacts[m.statements[i].Slot].statement = 0
	}
	// In this order, a transformer's devices mostly come together, and share a block of the record.
	slices.SortFunc(m.statements, func(a, b shard.Statement) int { return int(a.Slot) - int(b.Slot) })
	o.propose(&shard.Reports{Statements: m.statements}, func(*shard.Result) { m.inFlight = false })
	m.statements, m.inFlight = nil, true
}

// confirmNotes tells devices which of their notes are now in the record.
func (o *Owner) confirmNotes(reports *shard.Reports) {
	for i := range reports.Statements {
		s := &reports.Statements[i]
		if int(s.Slot) < len(o.contacts) {
			o.contacts[s.Slot].untold = o.contacts[s.Slot].statement != 0 || len(s.Notes) == protocol.MaxNotes
		}
		if len(s.Notes) > 0 && o.state.Account(s.Slot) != nil && o.state.Devices[s.Slot].Serial == s.Serial {
			o.contacts[s.Slot].notes += int32(len(s.Notes))
			o.send(s.Slot, protocol.Downlink{Recorded: o.state.Devices[s.Slot].Recorded()})
		}
	}
}

// forgetCredential keeps what a device says from now on apart from what it said under its old credential.
func (o *Owner) forgetCredential(slots []grid.Slot, reset bool) {
	for _, slot := range slots {
		// It is silent until it signs in again, so nobody counts on it to make room.
		c := &o.contacts[slot]
		c.statement, c.heard, c.denial, c.absent = 0, 0, nil, true
		if reset {
			o.models.ResetDevice(slot)
		}
	}
}

// forgetful reports whether a device has denied its own acknowledgement for longer than any report is delayed.
func (o *Owner) forgetful(slot grid.Slot) bool {
	return o.contacts[slot].denial.proven() && o.state.Account(slot) != nil
}
