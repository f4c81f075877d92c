package cluster

import (
	"context"
	"math"
	"strings"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// RunUnwitnessed restarts every server during an event, on clocks that are right or ahead, with the way to the homes down.
// One device may get through for a while. The office then releases a home and cancels the event, and both must be taken.
// When the clocks are corrected and the devices return, the cut must end at once. harm.go says what else must hold.
func RunUnwitnessed(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		c := newClocks(s, fleetScenario)
		c.beat()
		c.office.load()
		c.origin = c.now
		c.every(second/2, c.harm.check)
		c.pass(32 * second) // until the log has recorded the running time
		var event protocol.EventID
		c.office.call("first", 120, func(id protocol.EventID) { event = id })
		c.demand("the call", c.office.finished)
		c.pass(c.between(second, 10*second))

		c.restartUnwitnessed()
		c.releaseOne()
		c.office.revise(event, schema.ChangeRequest{RequestID: "cancel", Cancel: true})
		c.demand("the cancel", c.office.finished)
		if c.pass(c.between(0, 2*second)); c.chance(0.2) {
			c.callBeside()
			c.pass(22 * second) // longer than shards have for their offers
		}

		s.note("clocks corrected")
		clear(c.ahead)
		c.deafUntil = 0
		c.demand("the right time", c.harm.overcome)
		c.pass(bound)
		c.requireEnded(event)
	})
}

func (c *clocks) restartUnwitnessed() {
	c.restartAll()
	by := pick(c.simulation, 0, 30*protocol.OneMinute, protocol.Hour, 12*protocol.Hour, year)
	for _, m := range c.machines {
		c.ahead[m] = by
	}
	c.note("no witnesses", "ahead", by.Duration())
	c.deafUntil = math.MaxInt64
	if c.chance(0.5) {
		c.pass(c.between(0, 10*second))
		c.note("brief witness")
		c.heard = new(world.Port(c.random.IntN(c.homes.Ports())))
		c.pass(c.between(second, 6*second))
		c.heard = nil
	}
}

// callBeside makes a call that cannot be booked yet, and so must wait and not be refused for that.
func (c *clocks) callBeside() {
	call := schema.Call{RequestID: "beside", Start: (c.truth().Minute() + 600).Start().Time(), DurationMin: 10, AskKWPerHome: 0.2}
	var event schema.Event
	c.office.submit(call.RequestID, func(ctx context.Context, b *backend.Backend) (err error) {
		event, err = b.Call(ctx, operatorName, call)
		return err
	}, func(err error) {
		if len(c.harm.sent) == 0 && schema.CodeOf(err) == schema.Invalid {
			return // the first call was refused, so there are no plans to wait beside, and the clocks are believed
		}
		if must(err); strings.Contains(event.Reason, "no offer in time") {
			fail("a call beside plans was %s with no device to speak for the time: %s", event.Decision, event.Reason)
		}
		c.office.acknowledged = append(c.office.acknowledged, acknowledgement{call.RequestID, event.ID})
	})
}

// releaseOne frees a home whose device has a plan with hours to run, if there is one.
func (c *clocks) releaseOne() {
	for _, d := range c.world.Fleet(c.world.TransformersIn(nil)).Devices {
		if plan := c.harm.held[d.ID]; plan != nil && plan.End() > c.truth().Minute()+60 {
			c.note("release")
			c.office.insist("the release", func(ctx context.Context, b *backend.Backend) error {
				result, err := b.Release(ctx, operatorName, d.Home, schema.Release{RequestID: "release", Force: true})
				if err == nil && !result.Released {
					fail("%s follows plan %v, and its release found no plan", d.ID, plan.Version)
				}
				return err
			})
			return
		}
	}
}

func (c *clocks) requireEnded(id protocol.EventID) {
	c.office.insist("the events", func(ctx context.Context, b *backend.Backend) error {
		events, err := b.Events(ctx)
		for _, e := range events {
			if e.Decision == schema.Refused && c.counts["worker's faulty copy"] > 0 {
				continue // the ledgers took none of a spoiled worker's plans, so there was nothing to cancel
			}
			if end := protocol.InstantOf(e.End); e.ID == id && (!e.Cancelled || end > max(c.truth(), protocol.InstantOf(e.Call.Start))) {
				fail("event %d was cancelled, and at %v its cut is to end at %v", id, c.truth().Time(), e.End)
			}
		}
		return err
	})
}
