package backend

import (
	"cmp"
	"context"
	"slices"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Evidence implements api.Events. Like Settlement, it holds one shard's homes in memory at a time.
func (b *Backend) Evidence(ctx context.Context, id protocol.EventID, yield func(schema.Evidence) error) error {
	event, shards, err := b.event(ctx, id)
	if err != nil {
		return err
	}
	if b.Now().Before(event.End) {
		return schema.Errorf(schema.Conflict, "event %d has no evidence until its cut has ended", id)
	}
	if err := b.checkNoSecret(id); err != nil {
		return err
	}
	report, sums, err := b.modelled(ctx, id, schema.ReductionQuery{})
	if err != nil {
		return err
	}
	var modelError float64
	if estimate := sums.Estimate(); estimate != nil {
		modelError = holdout.BandWidth * estimate.Unspoken * report.End.Sub(report.Start).Hours()
	}
	ruling := b.rulings(id).On(schema.DoubtLostPlans, "")
	yieldEach := func(homes []settle.HomeIntervals) error {
		for i := range homes {
			e := b.evidence(&event, &homes[i])
			if e.ModelErrorKWh = modelError; ruling != nil && e.Apart != nil {
				e.Apart.RuledKWh = ruling.PaidShare() * e.Apart.HeldKWh
			}
			if err := yield(e); err != nil {
				return err
			}
		}
		return nil
	}
	var moved []settle.HomeIntervals
	for _, holder := range shards {
		view, book, err := b.figures(ctx, holder, id, owner.Query{Intervals: id})
		if err != nil {
			return err
		}
		if book != nil {
			view.Intervals = book.Intervals(id, nil)
		}
		stayed := slices.DeleteFunc(view.Intervals, func(h settle.HomeIntervals) bool {
			if h.Moved {
				moved = append(moved, h)
			}
			return h.Moved
		})
		if err := yieldEach(stayed); err != nil {
			return err
		}
	}
	return yieldEach(settle.JoinIntervals(moved))
}

func (b *Backend) evidence(event *schema.Event, h *settle.HomeIntervals) schema.Evidence {
	from, until := settle.Window(minuteOf(event.Call.Start), minuteOf(event.End))
	inWindow := func(series []int32) []*float64 {
		kWh := make([]*float64, (until-from)/settle.Quarter)
		for i, wh := range series {
			if at := int((h.From-from)/settle.Quarter) + i; wh != settle.Unread && at >= 0 && at < len(kWh) {
				kWh[at] = new(float64(wh) / 1000)
			}
		}
		return kWh
	}
	e := schema.Evidence{
		Event: event.ID, Start: event.Call.Start, End: event.End, Final: h.Final,
		Home: h.Home, Transformer: h.Transformer, Group: schema.GroupFree, RestsOn: h.RestsOn, Apart: h.Apart, Draw: h.Draw,
		CutKWh: h.CutWh / 1000, BaselineKWh: h.BaselineWh / 1000, OtherEventsKWh: h.OtherEventsWh / 1000,
		From: from.Start().Time(), DevicesKWh: inWindow(h.Devices), MeterKWh: inWindow(h.Meter), MeterMinutes: int(h.MeterMinutes),
	}
	if h.Served {
		e.Group = schema.GroupHeld
	} else if h.LeftOut {
		e.Group = schema.GroupHoldout
	}
	b.Host.PeekControl(func(s *control.State) { e.Feeder = cmp.Or(h.Feeder, feederOf(s, h.Transformer)) })
	return e
}
