package judge

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// deviceLog is what is known of one device.
type deviceLog struct {
	id string
	// plans are those sent and not yet ruled out by an acknowledgement.
	plans                 []sentPlan
	held, acked, declined protocol.Version
	drawing               draw
	lastPlanEnd           protocol.Minute // of the plans it has acted on or still holds
	pickupFrom, pickupEnd protocol.Minute // of the last that it began
	pickup                *begunPickup
	powerLost             protocol.Minute
	sentVersions          []timedVersion
	acks                  []timedVersion
	armings               []arming
	notes                 []madeNote
	told                  uint32
	returned              protocol.Instant
	catchingUp            bool
	recordedPlans         []timedVersion
	recordedAcks          []timedVersion
	recordedNotes         []madeNote

	// reckoned means that a booking has given its figures. The rest is kept from then on.
	reckoned  bool
	debt      debt
	following *protocol.Plan
	awaited   []awaitedPlan
	// earlier lists the plans sent that the dispatcher may still count, since it hears acknowledgements late.
	earlier []*protocol.Plan
	// left lists the plans that it has stopped following since the last booking was made.
	left []leftPlan
}

// leftPlan is a plan that a device followed from the time of the debt until it stored another.
type leftPlan struct {
	plan  *protocol.Plan
	debt  debt
	until protocol.Minute
}

type sentPlan struct {
	*protocol.Plan
	ledger *ledgerLog
}

type timedVersion struct {
	at      protocol.Instant
	version protocol.Version
}

type madeNote struct {
	at     protocol.Instant
	number uint32
	kind   protocol.NoteKind
}

// draw is a stretch of constant power under a plan.
type draw struct {
	since protocol.Instant
	watts protocol.Watts
	plan  *protocol.Plan
}

func (d *deviceLog) find(v protocol.Version) *protocol.Plan {
	for _, plan := range d.plans {
		if plan.Version == v {
			return plan.Plan
		}
	}
	return nil
}

func (d *deviceLog) sent(at protocol.Instant, plan *protocol.Plan, ledger *ledgerLog) {
	d.plans = append(d.plans, sentPlan{plan, ledger})
	d.sentVersions = append(d.sentVersions, timedVersion{at, plan.Version})
	for _, event := range plan.Events {
		if !slices.ContainsFunc(d.armings, func(a arming) bool { return a.event == event }) {
			d.armings = append(d.armings, arming{event: event, first: plan.Version, Arming: Arming{Sent: at, Transformer: ledger.id}})
		}
	}
}

// mayHold appends the plans booked on ledger that the device might follow from
// now on, for all that its own acknowledgements tell.
func (d *deviceLog) mayHold(ledger *ledgerLog, now protocol.Minute, plans []*protocol.Plan) []*protocol.Plan {
	for _, plan := range d.plans {
		if d.possible(plan.Version) && plan.ledger == ledger && plan.Caps.End() > now {
			plans = append(plans, plan.Plan)
		}
	}
	return plans
}

func (d *deviceLog) possible(v protocol.Version) bool {
	return v == d.acked || v == d.held || v > max(d.acked, d.declined)
}

func (d *deviceLog) auditLedgers(tally *Tally) {
	for _, plan := range d.plans {
		plan.ledger.audit(tally)
	}
}

func (d *deviceLog) stored(e *Entry, tally *Tally) {
	stale := &tally.Violations.StalePlanActions
	switch plan := d.find(e.Version); {
	case e.Version <= max(d.held, d.declined):
		tally.violate(stale, e.At, "%s stored plan %d after plan %d", d.id, e.Version, max(d.held, d.declined))
	case plan == nil:
		tally.violate(stale, e.At, "%s stored plan %d, which no server sent", d.id, e.Version)
	case e.At >= plan.AdoptBy.Start().Add(tally.skew):
		tally.violate(stale, e.At, "%s adopted plan %d after its adopt-by time", d.id, e.Version)
	}
	d.closeHeldPlan(e.At)
	if d.reckoned {
		d.left = append(d.left, leftPlan{d.following, d.debt, e.At.Minute()})
	}
	d.debt.advance(d.following, e.At.Minute())
	d.pickup = d.pickupIn(e.At.Minute())
	d.held, d.following = e.Version, d.find(e.Version)
}

// closeHeldPlan notes how long the held plan applied, given that it applies no longer than until.
func (d *deviceLog) closeHeldPlan(until protocol.Instant) {
	if plan := d.find(d.held); plan != nil {
		if p := plan.Pickup; p == nil {
			d.pickupEnd = 0
		} else if p.TakesOver > d.pickupFrom {
			d.pickupEnd = min(d.pickupEnd, p.TakesOver)
		}
		d.lastPlanEnd = max(d.lastPlanEnd, min(max(plan.End(), d.pickupEnd), until.Minute()))
	}
}

// noted keeps a note. A pickup holds its device after the plan's caps have ended, so the plan lasts as long as that does.
func (d *deviceLog) noted(e *Entry) {
	d.notes = append(d.notes, madeNote{e.At, e.Note.Number, e.Note.Kind})
	if plan := d.find(d.held); e.Note.Kind == protocol.NoteFallback && plan != nil && plan.Pickup != nil {
		d.pickupFrom, d.pickupEnd = e.At.Minute(), e.At.Minute()+plan.Pickup.Turns.Until
	}
	d.notePickup(e)
}

func (d *deviceLog) acknowledge(e *Entry) {
	if e.Version <= d.acked {
		return
	}
	d.acked = e.Version
	d.acks = append(d.acks, timedVersion{e.At, e.Version})
	d.plans = slices.DeleteFunc(d.plans, func(p sentPlan) bool { return p.Version < d.acked })
	for i := range d.armings {
		if a := &d.armings[i]; a.acknowledged == 0 && e.Version >= a.first {
			a.acknowledged, a.Clean, a.Delay = e.At, e.Clean, e.Delay
		}
	}
}

// drew closes the last stretch, which must have kept to its plan's caps in true time, and opens the next.
func (d *deviceLog) drew(e *Entry, tally *Tally) {
	stale := &tally.Violations.StalePlanActions
	from, until := d.drawing.since.Add(tally.skew), e.At.Add(-tally.skew)
	if last := d.drawing; last.plan != nil && last.watts > 0 && until > from {
		caps := last.plan.Caps
		for i := max(caps.Index(from.Minute()), 0); i < len(caps) && caps[i].From.Start() < until; i++ {
			if caps[i].Watts != protocol.Free && last.watts > caps[i].Watts {
				tally.violate(stale, last.since, "%s drew %d W where plan %d allows %d W", d.id, last.watts, last.plan.Version, caps[i].Watts)
				break
			}
		}
	}
	d.drawing = draw{}
	if e.Mode != protocol.ModePlan {
		return
	}
	if e.Version < d.acked {
		tally.violate(stale, e.At, "%s acted on plan %d after acknowledging plan %d", d.id, e.Version, d.acked)
	}
	d.drawing = draw{e.At, e.Watts, d.find(e.Version)}
}

func (d *deviceLog) end(e *Entry, tally *Tally) {
	d.drew(&Entry{At: e.At}, tally)
	d.closeHeldPlan(e.At)
	tally.Devices, tally.Plans = tally.Devices+1, tally.Plans+len(d.sentVersions)
	tally.LastPlanEnds[e.Transformer] = max(tally.LastPlanEnds[e.Transformer], d.lastPlanEnd)
	if d.catchingUp {
		tally.Reconnects = append(tally.Reconnects, e.At.Sub(d.returned))
	}
	d.checkRecord(e.Settled, tally)
	d.tallyArmings(tally)
}
