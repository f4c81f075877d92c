package operator

import (
	"context"

	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/schema"
)

// freeze stops new cuts for a while. It returns once the freeze is confirmed.
func (o *Operator) freeze(ctx context.Context, index int) {
	set := func(frozen bool) {
		o.insist(index, func(c Client) error { return c.SetFreeze(ctx, schema.Freeze{Frozen: frozen}) })
	}
	set(true)
	o.host.Go(func() {
		if o.host.Sleep(scenario.Minutes(o.world.Timeline[index].ForMin.Mean())) {
			set(false)
		}
	})
}

// setProgramme limits what each home serves, for the whole run.
func (o *Operator) setProgramme(ctx context.Context, index int) {
	step := &o.world.Timeline[index]
	programme := schema.Programme{
		Name: "season", From: o.world.Start.Time(), Until: o.world.Instant(o.world.Run.End).Time(), Currency: "USD", RatePerKWh: "1",
		MaxEventsPerDay: step.MaxEventsPerDay, MaxHoursPerDay: step.MaxHoursPerDay,
	}
	o.insist(index, func(c Client) error { return c.SetProgramme(ctx, programme) })
}

// insist makes a step's request, and lists the step as not run if that is refused.
func (o *Operator) insist(index int, attempt func(Client) error) {
	if err := o.persist(&o.world.Timeline[index], attempt); err != nil {
		o.Skip(index, err.Error())
	}
}
