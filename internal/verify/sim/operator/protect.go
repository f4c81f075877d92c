package operator

import (
	"context"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// protect gives an order to keep some transformers under their limits.
func (o *Operator) protect(ctx context.Context, index int) {
	step, exchange := &o.world.Timeline[index], o.begin(index, judge.Protect)
	order := schema.Protect{RequestID: exchange.RequestID, Scope: o.scope(step.Scope, exchange), DurationMin: int(step.ForMin.Mean())}
	order.LimitKW = step.LimitKW + step.LimitKWPerHome*float64(o.homesOn(step.Scope))
	var answer schema.Protection
	err := o.persist(step, func(c Client) (err error) {
		o.host.Called(c)
		defer o.host.Called(c)
		answer, err = c.Protect(ctx, order)
		return err
	})
	o.locked(func() {
		if exchange.Answered, exchange.Error = o.host.Now(), ""; err != nil {
			exchange.Error = err.Error()
			return
		}
		exchange.LimitKW = order.LimitKW
		if exchange.Start = protocol.InstantOf(answer.Start).Minute(); !answer.End.IsZero() {
			exchange.End = protocol.InstantOf(answer.End).Minute()
		}
	})
	if err != nil && step.Expect != "error" {
		o.Skip(index, err.Error())
	}
}

// homesOn counts the enrolled homes on a scope's feeders.
func (o *Operator) homesOn(scope scenario.Scope) (homes int) {
	for _, t := range o.world.Transformers {
		if o.world.Feeders[t.Feeder].In(scope) {
			homes += t.Homes
		}
	}
	return homes
}
