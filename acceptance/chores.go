package main

import (
	"context"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

// What operators may do to the enrolment of a busy transformer's homes, by their place on it.
const (
	homeToMove = iota
	homeToOptOut
	homeToUnenrol
	firstOrdinaryHome
)

// takeOn gives the operator the chores of one transformer.
func (o *operator) takeOn(t *audit.Transformer) {
	enrolment := func(verb schema.Verb, place int, change func(ctx context.Context, server *client.Client, home string) error) {
		o.chores = append(o.chores, func(ctx context.Context) {
			x := &audit.Exchange{Operator: o.name, Verb: verb, Home: t.Homes[place].ID, Transformer: t.ID}
			o.order(ctx, x, func(server *client.Client) error { return change(ctx, server, x.Home) })
		})
	}
	if t.Homes[homeToMove].MappedTo != "" {
		enrolment(schema.VerbMove, homeToMove, func(ctx context.Context, server *client.Client, home string) error {
			return server.MoveHome(ctx, home, schema.Move{Transformer: t.ID})
		})
	}
	enrolment(schema.VerbOptOut, homeToOptOut, func(ctx context.Context, server *client.Client, home string) error {
		from := o.run.clock.start
		return server.OptOut(ctx, home, schema.OptOut{From: from, Until: from.Add(30 * 24 * time.Hour)})
	})
	enrolment(schema.VerbUnenrol, homeToUnenrol, func(ctx context.Context, server *client.Client, home string) error {
		return server.UnenrolHome(ctx, home)
	})
	o.chores = append(o.chores, func(ctx context.Context) {
		x := o.begin(schema.VerbDerate)
		x.Transformer, x.Pct = t.ID, 90
		o.order(ctx, x, func(server *client.Client) error {
			return server.Derate(ctx, t.ID, schema.Derate{RequestID: x.RequestID, PctOfBefore: x.Pct, Confirm: true})
		})
	})
}

// release frees one home or, one time in three, more than their transformer can carry.
func (o *operator) release(ctx context.Context) {
	homes := pick(o.random, o.busy).Homes
	if o.random.IntN(3) > 0 {
		homes = []*audit.Home{pick(o.random, homes)}
	}
	for _, home := range homes {
		x := o.begin(schema.VerbRelease)
		x.Home = home.ID
		o.order(ctx, x, func(server *client.Client) error {
			return server.ReleaseHome(ctx, x.Home, schema.Release{RequestID: x.RequestID, Force: true})
		})
	}
}

func (o *operator) freeze(ctx context.Context, verb schema.Verb) {
	o.order(ctx, &audit.Exchange{Operator: o.name, Verb: verb}, func(server *client.Client) error {
		return server.SetFreeze(ctx, schema.Freeze{Frozen: verb == schema.VerbFreeze})
	})
}

// order sends a request whose answer names no event.
func (o *operator) order(ctx context.Context, x *audit.Exchange, attempt func(*client.Client) error) {
	o.send(ctx, x, func(server *client.Client) (schema.Event, error) { return schema.Event{}, attempt(server) })
}
