package operator

import (
	"context"
	"fmt"

	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// requestsAtOnce is how many of a step's requests are open together.
const requestsAtOnce = 16

// PastOverrides returns the count that the control room enters before a run.
func PastOverrides(w *world.World) schema.PastOverrides {
	overrides, homeHours := w.PastOverrides()
	return schema.PastOverrides{Overrides: int64(min(overrides, homeHours)), HomeHours: int64(homeHours)}
}

// changeFleet tells the dispatcher of each transformer or home that a step names.
func (o *Operator) changeFleet(ctx context.Context, index int) {
	step, named := &o.world.Timeline[index], o.world.Named(index)
	working, asked := min(requestsAtOnce, len(named)), o.host.Now()
	var failure error
	for first := range working {
		o.host.Go(func() {
			var err error
			for i := first; i < len(named) && err == nil; i += requestsAtOnce {
				err = o.persist(step, func(c Client) error { return o.tell(ctx, c, index, named[i], asked) })
			}
			o.locked(func() {
				working--
				if err != nil {
					failure = err
				}
			})
		})
	}
	for waiting := true; waiting && o.host.Sleep(retryPause); {
		o.locked(func() { waiting = working > 0 })
	}
	var err error
	o.locked(func() { err = failure })
	if err != nil {
		o.Skip(index, err.Error())
	}
}

func (o *Operator) tell(ctx context.Context, c Client, index, subject int, asked protocol.Instant) error {
	switch step := &o.world.Timeline[index]; step.Do {
	case scenario.DerateTransformers:
		id := world.TransformerID(subject)
		return c.Derate(ctx, id, schema.Derate{RequestID: fmt.Sprintf("%s-%s", o.requestID(index), id), PctOfBefore: step.LimitPct, Confirm: true})
	case scenario.CorrectTransformerMap:
		return c.MoveHome(ctx, world.HomeID(subject), schema.Move{Transformer: world.TransformerID(o.world.TransformerOf(subject))})
	case scenario.OptOutHomes:
		return c.OptOut(ctx, world.HomeID(subject), schema.OptOut{Until: asked.Add(scenario.Minutes(step.ForMin.Mean())).Time()})
	case scenario.ExcludeHomes:
		return c.SetMedical(ctx, world.HomeID(subject), true)
	case scenario.ReleaseHomes:
		id := world.HomeID(subject)
		err := c.ReleaseHome(ctx, id, schema.Release{RequestID: fmt.Sprintf("%s-%s", o.requestID(index), id)})
		if schema.CodeOf(err) == schema.Conflict {
			return nil // its transformer has no room, and the operator does not force it
		}
		return err
	}
	return c.UnenrolHome(ctx, world.HomeID(subject))
}
