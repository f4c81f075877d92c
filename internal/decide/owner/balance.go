package owner

import (
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// BalanceMinutes is how many of the latest minutes a Balance covers.
const BalanceMinutes = 2

// BalanceQuery asks how an event's cut stands against its promise.
type BalanceQuery struct {
	Event protocol.EventID
	// MakeUp, if not nil, replaces the extra that the shard is asked of each home.
	MakeUp *protocol.Watts
}

// Balance is a shard's part of an event's cut in the latest minutes.
type Balance struct {
	PromisedKW, MeasuredKW float64
	// RoomyHomes is as in Offer. Only those are asked for MakeUp more.
	RoomyHomes int
	MakeUp     protocol.Watts
}

// balance returns nil if the cut is not under way. A make-up is soft: the coordinator repeats it to a new owner.
func (o *Owner) balance(q *BalanceQuery) *Balance {
	e := o.state.Event(q.Event)
	if e == nil || e.Stage != shard.Released || e.End <= o.now.Minute() {
		return nil
	}
	if q.MakeUp != nil && *q.MakeUp != o.makeUps[e.Event] {
		o.makeUps[e.Event] = *q.MakeUp
		for _, s := range o.covered(&e.Order) {
			s.urgent = true
		}
	}
	balance := &Balance{MakeUp: o.makeUps[e.Event]}
	report, _ := o.book.Reduction(e.Event, schema.ReductionQuery{}, o.held)
	// A new owner only estimates the minutes before it took over.
	if len(report.Points) < BalanceMinutes || o.now.Sub(o.started) < (BalanceMinutes+2)*protocol.OneMinute {
		return balance
	}
	for _, point := range report.Points[len(report.Points)-BalanceMinutes:] {
		balance.MeasuredKW += point.ReductionKW / BalanceMinutes
	}
	for _, s := range o.covered(&e.Order) {
		order, homes := s.order(&e.Order)
		promised := order.PromisedAt(o.now.Minute())
		if balance.PromisedKW += promised.KW(); roomy(order.Ask, promised) {
			balance.RoomyHomes += homes
		}
	}
	return balance
}

// addMakeUp raises the ask of a section that promised all that it was asked for.
func (o *Owner) addMakeUp(order *planner.Order, homes int) {
	if roomy(order.Ask, order.PromisedAt(o.now.Minute())) {
		order.Ask = askOf(order.Ask, o.makeUps[order.Event], homes)
	}
}
