package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// After a power cut a device follows its pickup in place of its plan's caps, until a plan that names that cut takes over.
// It is charged for both, since a restart would put it back on its caps.

// Pickup is a schedule that a device began when its power returned. It is never changed in place.
type Pickup struct {
	// Lost and Back are the minutes in which the power went and came.
	Lost  protocol.Minute   `wire:"1"`
	Back  protocol.Minute   `wire:"2"`
	Turns protocol.Fallback `wire:"3"`
	// Until is when it ends by itself, or is known to have been ended.
	Until protocol.Minute `wire:"4"`
	// Told is Back by the device's own clock, or zero.
	Told protocol.Minute `wire:"5"`
	// Undated means that a restore has lost when the power went, and Lost is the latest that it can have.
	Undated bool `wire:"1573,since6"`
	// ColdUntil is when the home will have got over earlier power cuts, or zero.
	ColdUntil protocol.Minute `wire:"1574,since6"`
	// Doubted means that the device has told of the power cut, but that an override or a restart may have put it back on its caps.
	Doubted bool `wire:"1710,since7"`
	// Others are the schedules that the device may be following in place of this one.
	Others []Rota `wire:"1711,since7"`
	// FullDebt is false only in a pickup that began below format 7. Those leave out the debt of the caps of any plan that takes over.
	FullDebt bool `wire:"1712,since7"`

	// alone is set in a copy that supposes no restart, and so charges the schedule in place of the caps.
	alone bool `wire:"-"`
}

// Rota is a schedule's turns, and the return of power from which they count.
type Rota struct {
	Back  protocol.Minute   `wire:"1"`
	Turns protocol.Fallback `wire:"2"`
}

// End returns the minute from which the schedule has surely run its length.
func (r Rota) End() protocol.Minute { return r.Back + r.Turns.Until + 1 }

// Rotas yields every schedule that the device may be following.
func (p *Pickup) Rotas(yield func(Rota) bool) {
	if yield(Rota{p.Back, p.Turns}) {
		slices.Values(p.Others)(yield)
	}
}

func (p *Pickup) longest() (end protocol.Minute) {
	for r := range p.Rotas {
		end = max(end, r.End())
	}
	return end
}

// BriefCut is the length under which a power cut leaves nobody cold.
const BriefCut protocol.Minute = 15

// takeOverLead is the notice that a plan which takes over gives its device.
const takeOverLead protocol.Minute = 3

// WarmingTime is how long homes have to be warm again after a longer one.
const WarmingTime protocol.Minute = 5 * 60

// Brief reports whether the power was soon back, in a home that had got over any earlier outage.
func (p *Pickup) Brief() bool { return p.Back-p.Lost < BriefCut && p.Lost >= p.ColdUntil }

// Recovered returns when the home will have got over this power cut and those before it, or zero if all were brief.
func (p *Pickup) Recovered() protocol.Minute {
	if p.Back-p.Lost < BriefCut && !p.Undated {
		return p.ColdUntil
	}
	return max(p.Until, p.Back+WarmingTime)
}

// StandingBy returns a schedule that no power cut starts from some minute on. That is p itself if none does.
func StandingBy(p *protocol.Pickup, until protocol.Minute) *protocol.Pickup {
	if p.Standby <= until {
		return p
	}
	shorter := *p
	shorter.Standby = until
	return &shorter
}

// Presumed reports whether the device may be in no pickup after all: only its neighbours have told of the cut, or it is doubted.
func (p *Pickup) Presumed() bool { return p.Told == 0 || p.Doubted }

// PickUp charges the device for some turns from the return of its power, and for the heat that it went without.
func (a *Account) PickUp(p Pickup, now protocol.Minute) {
	a.advance(now)
	d, from := a.debtor(a.Normal), p.Lost
	if a.Pickup != nil {
		from = max(from, a.Pickup.Back)
	}
	a.Owed = min(max(a.Owed, d.swing)+energy(d.needs, max(0, p.Back-from)), d.most)
	p.Until = p.longest()
	a.Pickup = &p
}

// Redate corrects the return of power in a pickup that is under way.
func (a *Account) Redate(back, now protocol.Minute) {
	if a.Pickup.Back != back && a.PickupEnd() > now {
		a.advance(now)
		p := *a.Pickup
		p.Others = slices.Clone(p.Others)
		for i := range p.Others {
			if p.Others[i].Back == p.Back {
				p.Others[i].Back = back
			}
		}
		p.Back = back
		p.Until = p.longest()
		a.Pickup = &p
	}
}

// DoubtPickup says whether the device may have left its pickup. That changes no charge, only the room that a take-over needs.
func (a *Account) DoubtPickup(doubted bool) {
	p := *a.Pickup
	p.Doubted = doubted
	a.Pickup = &p
}

// PickupEndUnder returns when the device's pickup ends if it holds p, or zero.
func (a *Account) PickupEndUnder(p *protocol.Plan) protocol.Minute {
	switch {
	case a.Pickup == nil || p.Pickup == nil:
		return 0
	case p.Pickup.Answers(a.Pickup.Lost):
		return min(a.Pickup.Until, p.Pickup.TakesOver)
	}
	return a.Pickup.Until
}

// PickupEnd returns the minute from which the device follows no pickup, whichever plan it holds. It may be zero.
func (a *Account) PickupEnd() (end protocol.Minute) {
	for _, p := range a.Plans {
		end = max(end, a.PickupEndUnder(p))
	}
	return end
}

// LastMinute returns the minute from which no plan that may be held has any caps, stands by, or has a pickup under way.
func (a *Account) LastMinute() (end protocol.Minute) {
	for _, p := range a.Plans {
		end = max(end, p.End(), p.Standby(), a.PickupEndUnder(p))
	}
	return end
}

// closePickup notes that a pickup is over, so that later plans need not name its power cut.
func (a *Account) closePickup(now protocol.Minute) {
	if a.Pickup != nil && a.Pickup.Until > now && a.PickupEnd() <= now {
		over := *a.Pickup
		over.Until = a.PickupEnd()
		a.Pickup = &over
	}
}

// Following returns what the device does from now on if it holds p: that is p, with the turns of any pickup in place of its caps.
func (a *Account) Following(p *protocol.Plan, now protocol.Minute) *protocol.Plan {
	if a.PickupEndUnder(p) <= now {
		return p
	}
	return a.pickingUp(p, a.Pickup.Turns, a.Pickup.Back)
}

// pickingUp returns p with a schedule's turns, counted from a minute.
func (a *Account) pickingUp(p *protocol.Plan, turns protocol.Fallback, from protocol.Minute) *protocol.Plan {
	plan := *p
	plan.Caps = Rewrite(p.Caps, from, max(from, min(a.PickupEndUnder(p), from+turns.Until)), func(m protocol.Minute, _ protocol.Watts) protocol.Watts {
		return a.pickupDraw(turns, m-from)
	})
	return &plan
}

// pickupDraw returns the most that the device draws under a schedule, so long after the power's return.
func (a *Account) pickupDraw(turns protocol.Fallback, elapsed protocol.Minute) protocol.Watts {
	if elapsed < turns.Until && turns.Heats(elapsed) {
		return a.Draws()
	}
	return 0
}

// appendCourses appends each way in which the device may go under p.
func (a *Account) appendCourses(courses []course, p *protocol.Plan, owed WattMinutes, now protocol.Minute) []course {
	own, end := newCourse(p, owed), a.PickupEndUnder(p)
	if end <= now {
		return append(courses, own)
	}
	for r := range a.Pickup.Rotas {
		following := newCourse(a.pickingUp(p, r.Turns, r.Back), owed)
		if a.Pickup.FullDebt {
			following.begins = own.begins // the schedule comes first, but the plan's first cap still brings its debt
		}
		if courses = append(courses, following); a.Pickup.alone {
			return courses
		}
		// The power came back part of the way through a minute, so each turn reaches into one more.
		late := newCourse(a.pickingUp(p, r.Turns, r.Back+1), 0)
		late.debtless = true
		courses = append(courses, late)
	}
	// Just before a take-over, a restart could change the debt by only minutes. Charging for that would leave no room for a plan that only repeats the turns.
	own.debtless = end < a.Pickup.Until && (!a.Pickup.FullDebt || end <= now+takeOverLead && !a.Pickup.Presumed())
	return append(courses, own)
}

// following returns a copy of the account in which each plan is as Following gives it.
func (a *Account) following(now protocol.Minute) Account {
	follower := *a
	follower.advance(now)
	follower.Plans, follower.Pickup = slices.Clone(a.Plans), nil
	for i, p := range a.Plans {
		follower.Plans[i] = a.Following(p, now)
	}
	return follower
}

// Following returns the ledger as it is if no device leaves its pickup early. That is l itself if none is in one, and otherwise a copy.
func (l *Ledger) Following(now protocol.Minute) *Ledger {
	result := l
	for i := range l.Accounts {
		if a := &l.Accounts[i]; a.Pickup != nil && a.PickupEnd() > now {
			if result == l {
				result = l.clone()
			}
			result.Accounts[i] = a.following(now)
		}
	}
	return result
}

// overTakes checks a plan that ends a device's pickup, in a draft that already counts it. Its caps may have been charged all
// along, but they were never fitted beside its neighbours' pickups. So whatever it adds to the pickup's own turns must fit.
// A device that may be in no pickup may follow any plan at once, so each of its plans is checked.
func (d *Draft) overTakes(a *Account, p *protocol.Plan, normal protocol.Watts) (e OverbookedError, broken bool) {
	if a.Pickup == nil || a.PickupEnd() <= d.From {
		return e, false
	}
	if ends := a.PickupEndUnder(p) < a.PickupEnd(); !ends && (!a.Pickup.Presumed() || !a.Pickup.FullDebt) {
		return e, false
	}
	follower := *a
	switch {
	case a.Pickup.Presumed():
		follower.Pickup = nil // it may be in none, so the turns of one give it no room
	case p.Pickup == nil:
		return e, false // an exclusion waits for nobody's pickup
	case a.Pickup.FullDebt:
		alone := *a.Pickup
		alone.alone = true
		follower.Pickup = &alone
	default:
		follower, p = a.following(d.From), a.Following(p, d.From)
	}
	changes := d.compare(&follower, p, normal)
	d.add(changes, -1)
	defer d.add(changes, 1)
	return d.firstBreach(changes)
}

func (l *Ledger) pickingUp(now protocol.Minute) bool {
	for i := range l.Accounts {
		if a := &l.Accounts[i]; a.Pickup != nil && a.PickupEnd() > now {
			return true
		}
	}
	return false
}

// Planned returns what plans alone grant in each minute from now, without the turns of pickups.
func (l *Ledger) Planned(now, until protocol.Minute) []protocol.Watts {
	plain := l.clone()
	for i := range plain.Accounts {
		plain.Accounts[i].Pickup = nil
	}
	var d Draft
	d.Open(plain, Headroom{}, nil, now, until)
	return d.Granted
}

// withinLimit finishes the booking rule where devices are in pickups. Each is charged for its turns and its caps, which can come to
// more than the limit. That is no room to hand on: none of it is committed, and no plan may add what takes the plans alone past the limit.
func withinLimit(committed protocol.Schedule, before, after *Ledger, limit protocol.Watts, now, until protocol.Minute) (protocol.Schedule, error) {
	if !before.pickingUp(now) {
		return committed, nil
	}
	was := before.Planned(now, until)
	var bounded protocol.Schedule
	for i, granted := range after.Planned(now, until) {
		m := now + protocol.Minute(i)
		if granted > max(limit, was[i]) {
			return nil, &OverbookedError{m, Turns, granted, limit}
		}
		bounded = bounded.Then(m, min(committed.At(m), max(limit, granted)))
	}
	return bounded.Then(until, protocol.Free), nil
}
