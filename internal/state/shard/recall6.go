package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// This file has the rules about holds that replicas apply below level 7, and so is needed to replay old logs. None of them may change.
// Leaders reach them only to foresee what replicas will do. They plan by the permit, to which recalled says what a recall means.
//
// A cancel or a shortening left a recall with each device that had a plan for the event, and replicas worked out from each new plan whether that was met.

// longestWait is how much further behind a cold home may fall while it waits for its turns, in minutes with no heat.
const longestWait protocol.Minute = 60

// Recall says that an event has given up the minutes between From and Until.
type Recall struct {
	Event protocol.EventID `wire:"1"`
	// Through is the last version that was made for those minutes, or that goes on cutting in them.
	Through protocol.Version `wire:"2"`
	From    protocol.Minute  `wire:"3"`
	Until   protocol.Minute  `wire:"4"`
	// SharePct is the event's part of all that the section had promised for those minutes.
	SharePct int32 `wire:"140"`
	// Replanned means that a planner has given the device a plan since.
	Replanned bool `wire:"141"`
	// Made is what Through was at first, and Borne means that the device went on following such a plan well into those minutes.
	Made  protocol.Version `wire:"142"`
	Borne bool             `wire:"143"`
	// Needed, unless zero, is the first version whose holds beside a cut that stands are all needed for that cut's promise.
	Needed protocol.Version `wire:"300"`
	// WarmedFrom, unless zero, is when such a plan has preheated the home, for an event that was cancelled before its start.
	WarmedFrom protocol.Minute `wire:"1590,since6"`
}

// borneBy reports whether the device has made some of the cut all the same, as one does that is out of reach, or has been preheated for it.
func (r Recall) borneBy(account *ledger.Account, now protocol.Minute) bool {
	return r.Borne || account.Held <= r.Made && account.Held != 0 && (now >= r.From+ledger.Block || r.WarmedFrom != 0 && now >= r.WarmedFrom)
}

// lapsed reports whether every plan that was made for the event must have ended.
func (r Recall) lapsed(now protocol.Minute) bool { return r.Until+protocol.Horizon <= now }

// recall marks the plans of an event whose cut used to end later.
func (a *applier) recall(e *Event, formerEnd protocol.Minute) {
	shares := make([]int32, len(a.Sections))
	for section := range shares {
		shares[section] = a.sharePct(e, int32(section), formerEnd)
	}
	// A home may have brought a plan from another shard before this one heard of the event.
	serves := func(plan *protocol.Plan) bool { return slices.Contains(plan.Events, e.Event) }
	for slot := range grid.Slot(len(a.Devices)) {
		d := &a.Devices[slot]
		if account := a.Account(slot); account != nil && (e.Planned.Has(slot) || slices.ContainsFunc(account.Plans, serves) || d.UnsureUntil > a.now && a.InScope(&e.Order, d.Transformer)) {
			a.recallFrom(slot, e, formerEnd, shares[a.Transformers[d.Transformer].Section])
		}
	}
}

// recallFrom gives one device a recall, or widens the one that it has for the event.
func (a *applier) recallFrom(slot grid.Slot, e *Event, formerEnd protocol.Minute, sharePct int32) {
	d := &a.Devices[slot]
	recall := Recall{Event: e.Event, Through: a.Account(slot).Issued, From: max(e.Start, e.End), Until: formerEnd, SharePct: sharePct}
	if recall.Made = recall.Through; !e.cuts() {
		recall.WarmedFrom = a.WarmedFrom(a.Account(slot), e)
	}
	others := slices.DeleteFunc(slices.Clone(d.Recalls()), func(old Recall) bool {
		if old.Event == e.Event {
			recall.Until, recall.SharePct = max(recall.Until, old.Until), max(recall.SharePct, old.SharePct)
		}
		return old.Event == e.Event || old.lapsed(a.now)
	})
	d.setRecalls(append(others, recall))
	a.result.Devices = append(a.result.Devices, slot)
}

// sharePct returns an event's part of what a section had promised for the minutes that the event has given up.
func (s *State) sharePct(e *Event, section int32, formerEnd protocol.Minute) int32 {
	c, span := e.Commitment(section), commitment.Span{From: max(e.Start, e.End), Until: formerEnd}
	if c == nil {
		return 0
	}
	var standing commitment.Profile
	for _, other := range s.Events {
		if other.Stage == Admitted && other.Replaces != 0 && other.Replaces == e.Event {
			return 0 // what it had in the same minutes has passed to that one
		}
		if other.Stage == Admitted && other.Cut().Overlaps(span) {
			standing = standing.Plus(other.Promised(section).Within(span))
		}
	}
	given, _ := c.Promised.Within(span).Peak()
	kept, _ := standing.Peak()
	return int32(100 * given / max(1, given+kept))
}

// answerRecalls notes a plan that has just been booked. A withdrawal that goes on cutting is still one to withdraw.
func (a *applier) answerRecalls(account *ledger.Account, plan *protocol.Plan, withdrawal, planned bool) {
	d := &a.Devices[account.Slot]
	d.setRecalls(slices.DeleteFunc(slices.Clone(d.Recalls()), func(r Recall) bool { return r.lapsed(a.now) }))
	for i, r := range d.Recalls() {
		d.Recalls()[i].Borne, d.Recalls()[i].Replanned = r.borneBy(account, a.now), r.Replanned || planned
		// The planner decides how a cut is shared and repaid. A home that has made none may only be waiting for room to leave.
		unmet := func(part excess6) bool {
			return !planned || !part.Shared && a.uncut(account, r, plan, part.From, a.now)
		}
		if withdrawal && slices.ContainsFunc(a.appendRecalled(nil, account, r, plan, true, a.now), unmet) {
			d.Recalls()[i].Through = plan.Version
		}
	}
}

// need notes that a cut which stands needs all that a device's newest plan withholds beside it.
func (a *applier) need(newest Seen) {
	if account := a.Account(newest.Slot); account == nil || account.Newest() == nil || account.Newest().Version != newest.Version {
		return // its booking was refused
	}
	d := &a.Devices[newest.Slot]
	d.setRecalls(slices.Clone(d.Recalls()))
	for i := range d.Recalls() {
		if r := &d.Recalls()[i]; r.Needed == 0 {
			r.Needed = newest.Version
		}
	}
	a.result.Devices = append(a.result.Devices, newest.Slot)
}

// Preheat returns how long before a cut its plans may warm homes. A server of format 4 would not take back what begins sooner than two hours.
func (s *State) Preheat() protocol.Minute {
	if s.Level.Has(wire.Format5) {
		return commitment.LongPreheat
	}
	return commitment.Preheat
}

// recalledParts divides a plan's minutes, from the first that a recall concerns, around the cuts that stand.
func (s *State) recalledParts(d *Device, r Recall, plan *protocol.Plan, soon protocol.Minute) (parts []excess6) {
	from := r.From
	if e := s.Event(r.Event); e != nil && !e.cuts() {
		from -= s.Preheat()
	}
	from = max(from, soon)
	for _, e := range s.cutsOf(d, plan) {
		// Homes may be warmed for a cut that stands, but not in minutes that were to be another's cut.
		until := e.Start - s.Preheat()
		if r.From < e.Start && plan.Version <= r.Through {
			until = max(until, min(r.Until, e.Start))
		} else if r.From < e.Start {
			until = max(until, min(r.Until, e.Start-commitment.Preheat))
		}
		if from < until {
			parts = append(parts, excess6{From: from, Until: until, Event: r.Event})
		}
		shared := excess6{From: max(from, e.Start, r.From), Until: min(e.End, r.Until), Event: r.Event, Shared: true}
		if shared.From < shared.Until && e.Event != r.Event && e.Shed == "" && r.share(d, plan, &shared) {
			parts = append(parts, shared)
		}
		if e.End > from {
			if from = e.End; from >= r.Until {
				return parts
			}
		}
	}
	return append(parts, excess6{From: from, Until: ledger.Never, Event: r.Event})
}

// share reports whether a plan should give less in a part where a cut stands beside the recalled one.
// A battery keeps that cut's share of its rated power, which is at least that share of what it supplied.
func (r Recall) share(d *Device, plan *protocol.Plan, part *excess6) bool {
	if r.SharePct == 0 || !d.Kind.Supplies() {
		return r.SharePct > 0
	}
	part.Supply = d.Rated * protocol.Watts(100-r.SharePct) / 100
	for m := part.From; m < part.Until; m = permit.NextStep(plan, m) {
		if plan.Discharge.At(m) > part.Supply {
			return true
		}
	}
	return false
}

// cutsOf returns the cuts that stand of those that a plan serves, earliest first.
func (s *State) cutsOf(d *Device, plan *protocol.Plan) (cuts []*Event) {
	for _, id := range plan.Events {
		if e := s.Event(id); e != nil && e.cuts() {
			cuts = append(cuts, e)
		}
	}
	if len(plan.Events) == protocol.MaxEvents { // it has room to name only so many
		for _, e := range s.Events {
			if e.cuts() && e.End > plan.Start() && e.End <= plan.CutEnd && !slices.Contains(plan.Events, e.Event) && s.InScope(&e.Order, d.Transformer) {
				cuts = append(cuts, e)
			}
		}
	}
	slices.SortStableFunc(cuts, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
	return cuts
}

// appendRecalled appends the parts of a plan that do not meet a recall. Withdrawal says that the plan is one which is yet to be issued.
func (s *State) appendRecalled(found []excess6, account *ledger.Account, r Recall, plan *protocol.Plan, withdrawal bool, now protocol.Minute) []excess6 {
	d, madeFor := &s.Devices[account.Slot], plan.Version <= r.Through
	if withdrawal {
		replaced := predecessor(account, plan)
		madeFor = replaced != nil && replaced.Version <= r.Through
	}
	if r.lapsed(now) || !madeFor && slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return s.Event(id) == nil }) {
		return found
	}
	if !madeFor && ledger.Slotless(plan) && s.Level.Has(wire.Format5) {
		return found // a cancel does not end a transformer's protection
	}
	judged := *plan
	if judged.Version = r.Through + 1; madeFor {
		judged.Version = r.Through
	}
	for _, part := range s.recalledParts(d, r, &judged, now+Notice) {
		until := min(part.Until, r.Until)
		// Even a turn takes room, and brings a fallback that holds the home if its device loses the time.
		needless := false
		switch {
		case !madeFor && !part.Shared && part.Until != ledger.Never && s.protectsThroughRecalls(d):
			continue
		case !part.Shared && s.uncut(account, r, plan, part.From, now):
			until, needless = part.Until, madeFor && permit.CapsBetween(plan, part.From, part.Until) && permit.Untouched(account, plan, part.From, now)
		case part.Shared && r.Needed != 0 && (withdrawal || plan.Version >= r.Needed):
			continue
		case !madeFor, withdrawal && !r.deepens(account, plan, part, now):
			continue
		}
		if needless || permit.Withholds(account, plan, part.From, until) {
			found = append(found, part)
		}
	}
	return found
}

// protectsThroughRecalls reports whether a plan that was made after a recall may have protection's turns, until a cut that stands.
func (s *State) protectsThroughRecalls(d *Device) bool {
	return len(d.Recalls()) > 0 && s.Level.Has(wire.Format6) &&
		slices.ContainsFunc(s.Protections, func(o protection.Order) bool { return o.Scope.Covers(&s.Transformers[d.Transformer].Transformer) })
}

// predecessor returns the issued plan that another replaces, or nil.
func predecessor(account *ledger.Account, plan *protocol.Plan) *protocol.Plan {
	for _, p := range slices.Backward(account.Plans) {
		if (plan.Version == 0 || p.Version < plan.Version) && account.Plan(p.Version) != nil {
			return p
		}
	}
	return nil
}

// uncut reports whether a device has no cut to recover from as minute m begins.
func (s *State) uncut(account *ledger.Account, r Recall, plan *protocol.Plan, m, now protocol.Minute) bool {
	cut := r.borneBy(account, now) || slices.ContainsFunc(s.Events, func(e *Event) bool {
		return e.cuts() && e.Start < m && m < e.End+protocol.Horizon && (e.Planned.Has(account.Slot) || slices.Contains(plan.Events, e.Event))
	})
	return !cut || m < r.Until && permit.Untouched(account, plan, m, now)
}

// deepens reports whether a plan goes on cutting in a recalled part, beyond a wait for turns and the share of any cut that stands there.
func (r Recall) deepens(account *ledger.Account, plan *protocol.Plan, part excess6, now protocol.Minute) bool {
	before, until := account.Behind(plan, now, part.From), min(part.Until, r.Until)
	for m := part.From; m < until; {
		m = min(permit.NextStep(plan, m), until)
		allowed := longestWait
		if part.Shared {
			allowed += (m - part.From) * protocol.Minute(100-r.SharePct) / 100
		}
		if account.Nameplate.Kind.Supplies() && plan.Discharge.At(m-1) > part.Supply || !account.Nameplate.Kind.Supplies() && account.Behind(plan, now, m)-before > account.Needs(allowed) {
			return true
		}
	}
	return false
}

// excess6 is permit.Excess.
type excess6 struct {
	// Until is ledger.Never unless a later cut stands.
	From, Until protocol.Minute
	// Excluded means that the home must not be held at all. Otherwise Event was cancelled or shortened.
	Excluded bool
	Event    protocol.EventID
	// Shared means that a smaller cut stands in the same minutes.
	Shared bool
	// Supply is what a battery may go on giving to that cut.
	Supply protocol.Watts
}

// appendRestricted appends what no plan may have at all: holds on an excluded home, and a cut that no event asks for.
func (s *State) appendRestricted(found []excess6, slot grid.Slot, plan *protocol.Plan, now protocol.Minute) []excess6 {
	account, soon := s.Account(slot), now+Notice
	if plan.End() <= soon {
		return found
	}
	// Even a turn keeps a medical home from its strips, and from its heat if the device loses its clock.
	if s.Excluded(slot, plan.Events, max(soon, plan.Start()), plan.End()) && (permit.Withholds(account, plan, soon, ledger.Never) || s.Medical(slot) && !account.Nameplate.Kind.Supplies()) {
		found = append(found, excess6{Until: ledger.Never, Excluded: true})
	}
	if excess, until := s.pastItsCuts(account, plan, now); permit.Withholds(account, plan, max(soon, excess.From), until) {
		found = append(found, excess)
	}
	return found
}

// pastItsCuts returns the part of a plan after its last cut that stands, and until when a hold in that part is unjustified.
// An event that the shard does not know was lost to a restore. Nobody has changed it, so its plans run their course.
func (s *State) pastItsCuts(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) (excess excess6, until protocol.Minute) {
	d := &s.Devices[account.Slot]
	excess.Until = ledger.Never
	for _, id := range plan.Events {
		if !s.knowsEventOf(plan, id) {
			return excess, 0
		}
		excess.Event = id
	}
	for _, e := range s.cutsOf(d, plan) {
		excess.From = max(excess.From, e.End)
	}
	for _, r := range d.Recalls() {
		if r.From < plan.CutEnd && plan.CutEnd <= r.Until {
			excess.Event = r.Event
		}
		if slices.Contains(plan.Events, r.Event) && r.borneBy(account, now) {
			excess.From = max(excess.From, r.From)
		}
	}
	switch {
	case len(plan.Events) == 0:
		return excess, 0
	case excess.From == 0:
		return excess, ledger.Never
	case plan.CutEnd <= max(excess.From, now+Notice):
		return excess, 0
	}
	return excess, plan.CutEnd
}

// mayEndLater reports whether a withdrawal may put off the end of a device's plan. In a freeze under format 4, only a battery's may.
func (s *State) mayEndLater(account *ledger.Account) bool {
	return !s.Frozen || account.Nameplate.Kind.Supplies() || s.Level.Has(wire.Format5)
}

// forbids6 says why a device must not be given a plan, whatever room there is.
// A withdrawal, and any plan that is restricted, must start no new cut. For an excluded home it must end no later too.
// No other plan may add a hold to a part that does not meet a recall.
func (s *State) forbids6(account *ledger.Account, plan *protocol.Plan, withdrawal bool, now protocol.Minute) error {
	d, held := &s.Devices[account.Slot], *account
	held.Abort()
	restricted := s.appendRestricted(nil, account.Slot, plan, now)
	excluded := len(restricted) > 0 && restricted[0].Excluded || d.Standing != Enrolled || s.Medical(account.Slot)
	if !withdrawal && len(restricted) == 0 && !excluded {
		for _, r := range d.Recalls() {
			for _, part := range s.appendRecalled(nil, account, r, plan, false, now) {
				if !permit.KeepsWithin(&held, plan, false, part.From, min(part.Until, plan.End())) {
					return fmt.Errorf("plan would hold a home in minutes that event %d has given up", r.Event)
				}
			}
		}
		return nil
	}
	var cutEnd protocol.Minute
	for _, old := range held.Plans {
		cutEnd = max(cutEnd, old.CutEnd)
	}
	until, mayPutOff := plan.End(), withdrawal && !excluded && len(restricted) == 0 && s.mayEndLater(account)
	later := until > max(held.End(), now)
	switch {
	case later && !mayPutOff:
		return errors.New("plan would hold a home for longer than it is held already, which a restriction or a freeze forbids")
	case mayPutOff && s.Level.Has(wire.Format5):
		until = min(until, permit.NextHeld(&held, now)) // a free home stays so until then, and from then on a cap only paces its recovery
	case mayPutOff && s.Frozen:
		until = min(until, begins(&held)) // from then on, a cap only puts off a battery's refill
	case later:
		until = now // its neighbour's catching up has put it off, and it only makes the same recovery longer
	}
	if plan.CutEnd > cutEnd || !permit.KeepsWithin(&held, plan, excluded, now, until) || !permit.KeepsWithin(&held, &protocol.Plan{Discharge: plan.Discharge}, excluded, now, plan.End()) {
		return errors.New("plan would start a new cut, which a restriction or a freeze forbids")
	}
	return nil
}

// begins returns the first minute in which any plan that a device may hold applies, or ledger.Never.
func begins(account *ledger.Account) protocol.Minute {
	first := ledger.Never
	for _, plan := range account.Plans {
		first = min(first, cmp.Or(plan.Start(), ledger.Never))
	}
	return first
}

// moveRecalls leaves an event's recalls only the minutes after its end.
func (a *applier) moveRecalls(e *Event) {
	for slot := range grid.Slot(len(a.Devices)) {
		d := &a.Devices[slot]
		if i := slices.IndexFunc(d.Recalls(), func(r Recall) bool { return r.Event == e.Event && r.From < e.End }); i >= 0 {
			d.setRecalls(slices.Clone(d.Recalls()))
			if d.Recalls()[i].From = e.End; e.End >= d.Recalls()[i].Until {
				d.setRecalls(slices.Delete(d.Recalls(), i, i+1))
			}
			a.result.Devices = append(a.result.Devices, slot)
		}
	}
}

// unmet6 is Unmet as replicas judge it. It names no events.
func (s *State) unmet6(slot grid.Slot, now protocol.Minute) (excluded, other bool) {
	d, account := &s.Devices[slot], s.Account(slot)
	for _, plan := range account.Plans {
		if account.Plan(plan.Version) == nil {
			continue // it is reserved
		}
		found := s.appendRestricted(nil, slot, plan, now)
		for i := 0; i < len(d.Recalls()) && plan.End() > now+Notice; i++ {
			found = s.appendRecalled(found, account, d.Recalls()[i], plan, false, now)
		}
		excluded = excluded || len(found) > 0 && found[0].Excluded || s.AllowedPickup(account, plan, now) != plan.Pickup
		other = other || len(found) > 0 || s.TooDeep(slot, plan, now)
	}
	if d.UnsureUntil > now {
		excluded = excluded || s.Excluded(slot, nil, now, now+protocol.Horizon)
		other = other || slices.ContainsFunc(d.Recalls(), func(r Recall) bool { return r.Until > now })
	}
	return excluded, other
}

// recallAgain follows a plan that a device has sent back after a restore.
func (a *applier) recallAgain(account *ledger.Account, plan *protocol.Plan) {
	d := &a.Devices[account.Slot]
	d.setRecalls(slices.Clone(d.Recalls()))
	for i := range d.Recalls() {
		r := &d.Recalls()[i]
		r.Through, r.Made, r.Needed = max(r.Through, plan.Version), max(r.Made, plan.Version), 0
		// The backup's plan may not have preheated it. If it were freed at once, it would take the room of neighbours that wait their turn.
		if e := a.Event(r.Event); e != nil && !e.cuts() {
			if from := a.WarmedFrom(account, e); from != 0 {
				r.WarmedFrom = min(cmp.Or(r.WarmedFrom, from), from)
			}
		}
	}
}

// recalled returns what a device's recall says of the minutes that an event has given up, and whether it has one. It widens them to the recall's.
func (s *State) recalled(g *permit.GivenUp, slot grid.Slot, now protocol.Minute) (rebooking Rebooking, some bool) {
	for _, r := range s.Devices[slot].Recalls() {
		if r.Event != g.Event {
			continue
		}
		g.Until = max(g.Until, r.Until)
		rebooking = Rebooking{Event: r.Event, CutEnd: r.From, From: r.Made + 1, MetFrom: r.Through + 1, Replanned: r.Replanned}
		if account := s.Account(slot); account != nil && r.borneBy(account, now) {
			rebooking.Borne = permit.Cut
			if r.WarmedFrom != 0 {
				rebooking.Borne = permit.Preheat
			}
		}
		return rebooking, true
	}
	return rebooking, false
}

// adoptRecalls turns a device's recalls into what level 7 keeps, so that a cancel which is under way goes on. It does nothing below that level.
func (a *applier) adoptRecalls(slot grid.Slot) {
	d := &a.Devices[slot]
	if len(d.Recalls()) == 0 || !a.Level.Has(wire.Format7) {
		return
	}
	for _, r := range d.Recalls() {
		if e := a.Event(r.Event); e != nil {
			rebooking, _ := a.recalled(&permit.GivenUp{Event: r.Event}, slot, a.now)
			if account := a.Account(slot); account != nil && account.Issued <= r.Through {
				rebooking.MetFrom = 0 // the next plan has yet to show whether it meets the cancel
			}
			e.FormerEnd = max(e.FormerEnd, r.Until)
			d.Rebookings.Set(append(slices.Clip(d.Rebookings.Get()), rebooking))
		}
	}
	d.setRecalls(nil)
}
