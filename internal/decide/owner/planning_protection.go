package owner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// This file puts orders to protect transformers in the planner's terms.

// protectionNotes is what a section keeps about protection.
type protectionNotes struct {
	// limits has those of each order that covers any of it, and ordersEnd is when the last of those ends.
	// If known, they follow from the settings of this version.
	limits    []planner.Limit
	ordersEnd protocol.Minute
	known     bool
	version   shard.Version
	// plansEnd is no earlier than the end of its last protecting plan.
	plansEnd protocol.Minute
	// alerts has, by transformer, the highest reading above its limit that the planner has yet to be told of.
	alerts map[int32]protocol.Watts
	// verdicts has what the planner last expected of each transformer that it protects.
	verdicts map[int32]planner.Verdict
	feeder   planner.FeederProspect
	// freeBy has, for each transformer whose order was ended, when its homes should all be free.
	freeBy map[int32]protocol.Minute

	tonight tonight
}

// protectingLimits returns the section's limits. The result is never changed.
func (s *section) protectingLimits() []planner.Limit {
	n, state := &s.protection, s.owner.state
	if n.known && n.version == state.SettingsVersion {
		return n.limits
	}
	n.limits, n.ordersEnd, n.known, n.version = nil, 0, true, state.SettingsVersion
	for i := range state.Protections {
		if limits := s.limitsOf(&state.Protections[i]); limits != nil {
			n.limits, n.ordersEnd = append(n.limits, limits...), max(n.ordersEnd, state.Protections[i].Until)
		}
	}
	n.limits = append(n.limits, s.budgetLimits(state.Budgets, state.Protections)...)
	return n.limits
}

// limitsOf returns an order's limit on the section's transformers, or nil if the order covers none of it.
func (s *section) limitsOf(order *protection.Order) (limits []planner.Limit) {
	var positions []int
	for position, t := range s.members {
		if order.Scope.Covers(&s.owner.state.Transformers[t].Transformer) {
			positions = append(positions, position)
		}
	}
	if positions == nil {
		return nil
	}
	return []planner.Limit{planner.Protecting(positions, order.Span())}
}

// protective reports whether the section has an order that is not over, or plans that were made for one.
func (s *section) protective() bool {
	s.protectingLimits()
	return max(s.protection.ordersEnd, s.protection.plansEnd) > s.owner.now.Minute()
}

func (s *section) lastCutEnd(t *shard.Transformer) (end protocol.Minute) {
	if !s.protective() {
		return 0
	}
	for _, e := range slices.Concat(s.owner.active, s.owner.recent) {
		if max(end, e.Start) < e.End && e.End <= s.owner.now.Minute() && slices.ContainsFunc(t.Ledger.Accounts, func(a ledger.Account) bool { return s.owner.state.Armed(e, a.Slot) }) {
			end = e.End
		}
	}
	return end
}

func (s *section) addColder(outlook *forecast.Outlook) {
	outlook.IfColder = s.owner.models.ColderSurvey(s.stored().Feeder, s.owner.now)
}

// protectingProblem is problem with a snapshot, for a question about protection.
func (s *section) protectingProblem(e *Errand, orders []planner.Order) planner.Problem {
	problem := s.problem(e, orders)
	problem.Section = planner.Reading{Whole: true}.Snapshot(problem.Section)
	s.addColder(problem.Section.Outlook())
	return problem
}

// protectedUntil returns now if the section is protective, since a plan may then last for a day from now. Otherwise it returns zero.
func (s *section) protectedUntil() protocol.Minute {
	if s.protective() {
		return s.owner.now.Minute()
	}
	return 0
}

func (s *section) noteProtectingPlans(account *ledger.Account) {
	if slices.ContainsFunc(account.Plans, func(plan *protocol.Plan) bool { return planner.Protective(plan) || plan.Pickup != nil }) {
		s.protection.plansEnd = max(s.protection.plansEnd, account.LastMinute())
		s.owner.watchFlicker(account)
	}
}

// watchFlicker has plans take over at once after a street's flicker, which leaves nobody cold. Until they do, no cut can be made there.
func (o *Owner) watchFlicker(account *ledger.Account) {
	const lately protocol.Minute = 5
	now := o.now.Minute()
	flickered := func(a *ledger.Account) bool {
		p := a.Pickup
		return p != nil && now <= p.Back+lately && p.Brief() && a.PickupEnd() == p.Until && p.Until > now
	}
	if !flickered(account) || account.Departed {
		return
	}
	t, count := o.state.Devices[account.Slot].Transformer, 0
	accounts := o.state.Transformers[t].Ledger.Accounts
	for i := range accounts {
		if flickered(&accounts[i]) {
			count++
		}
	}
	if count > 1 {
		o.alert(t, math.MaxInt32)
	}
}

// watchLimit has a protected transformer looked at soon if its meter is over its limit.
func (o *Owner) watchLimit(reading grid.MeterReading) {
	if len(o.state.Protections) == 0 {
		return
	}
	if i, known := o.state.FindTransformer(reading.Transformer); known && reading.Load > o.state.Transformers[i].Limit {
		o.alert(i, reading.Load)
	}
}

// lookAgain is for a transformer whose limit or homes have changed.
func (o *Owner) lookAgain(transformer int32) {
	o.sections[o.state.Transformers[transformer].Section].protection.known = false
	if len(o.state.Protections) > 0 {
		o.alert(transformer, math.MaxInt32)
	}
}

func (o *Owner) alert(transformer int32, load protocol.Watts) {
	n := &o.sections[o.state.Transformers[transformer].Section].protection
	if n.alerts == nil {
		n.alerts = map[int32]protocol.Watts{}
	}
	n.alerts[transformer] = max(n.alerts[transformer], load)
}

// Unkept implements views.Owner.
func (v viewed) Unkept(transformer int32) (minutes protocol.Minute, protected bool) {
	verdict, known := v.sections[v.state.Transformers[transformer].Section].protection.verdicts[transformer]
	if !known || !v.protects(transformer) {
		return 0, false
	}
	return verdict.Unkept, !verdict.Exposed
}

// protects reports whether an order that is not over covers a transformer.
func (o *Owner) protects(transformer int32) bool {
	return slices.ContainsFunc(o.state.Protections, func(order protection.Order) bool {
		return order.Until > o.now.Minute() && order.Scope.Covers(&o.state.Transformers[transformer].Transformer)
	})
}

// hearProtector must be called only while no errand has the planner.
func (s *section) hearProtector() {
	if s.protection.verdicts, s.protection.freeBy, s.protection.feeder = nil, nil, (planner.FeederProspect{}); !s.protective() {
		return
	}
	s.protection.feeder, s.protection.freeBy = s.planner.Feeder(), map[int32]protocol.Minute{}
	s.protection.verdicts = make(map[int32]planner.Verdict, len(s.members))
	for position, t := range s.members {
		if verdict, known := s.planner.Verdict(position); known {
			s.protection.verdicts[t] = verdict
		}
		if by := s.planner.FreeBy(position); by != 0 {
			s.protection.freeBy[t] = by
		}
	}
}

// endingOrders reports whether any device may be among the overstayMarks.
func (o *Owner) endingOrders() bool {
	return slices.ContainsFunc(o.sections, func(s *section) bool { return len(s.protection.freeBy) > 0 })
}

// overstayMarks names the devices that may be held for an ended order past the time for leaving, for lack of room or of a link.
func (o *Owner) overstayMarks(index int32) (marks []mark) {
	t := o.state.Transformers[index]
	by, ended := o.sections[t.Section].protection.freeBy[index]
	for i := 0; ended && i < len(t.Ledger.Accounts); i++ {
		a, from := &t.Ledger.Accounts[i], max(by, o.now.Minute())
		if !a.Departed && slices.ContainsFunc(a.Plans, func(p *protocol.Plan) bool {
			return planner.Protective(p) && p.End() > max(from, o.state.Devices[a.Slot].FreedUntil())
		}) {
			marks = append(marks, mark{Mark: reconcile.Mark{Slot: a.Slot}})
		}
	}
	return marks
}

// passOnAlerts must be called only while no errand has the planner.
func (s *section) passOnAlerts() {
	for t, load := range s.protection.alerts {
		if position := slices.Index(s.members, t); position >= 0 {
			s.planner.Alert(position, load)
		}
	}
	s.protection.alerts = nil
}
