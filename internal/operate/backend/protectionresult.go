package backend

import (
	"cmp"
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// ProtectionResult implements api.Protections. See journal/what-protection-saved.md.
func (b *Backend) ProtectionResult(ctx context.Context, id int, query schema.ProtectionResultQuery) (result schema.ProtectionResult, err error) {
	var order protection.Order
	reach, err := read(ctx, b, func(s *control.State) (reach control.Reach, err error) {
		result.Order, err = s.Protection(protection.ID(id), b.Host.Clock.Now())
		if err == nil {
			order, reach, err = s.ProtectionOrder(protection.ID(id))
		}
		return reach, err
	})
	if err != nil {
		return result, err
	}
	period, err := timeAskedOf(&result.Order, query, b.Now())
	if err != nil {
		return result, err
	}
	span, err := b.wearSpan(period)
	if err != nil {
		return result, err
	}
	worn, err := b.wearIn(ctx, span, reach.Shards, order.Scope.Covers)
	if err != nil {
		return result, err
	}
	result.From, result.Until = span.From.Start().Time(), span.Until.Start().Time()
	result.Transformers, result.Unread, result.List = reach.Transformers, reach.Transformers, []schema.ProtectedTransformer{}
	for i := range worn {
		addProtected(&result, &worn[i])
	}
	slices.SortFunc(result.List, func(x, y schema.ProtectedTransformer) int {
		return cmp.Or(y.OverMin-x.OverMin, y.FreeOverMin-x.FreeOverMin, cmp.Compare(x.Transformer, y.Transformer))
	})
	result.List = result.List[:min(len(result.List), cmp.Or(query.Limit, len(result.List)))]
	return result, nil
}

// timeAskedOf returns the part of an order's time that a query asks about.
func timeAskedOf(order *schema.Protection, query schema.ProtectionResultQuery, now time.Time) (period schema.WearQuery, err error) {
	period.Until = slices.MinFunc([]time.Time{now, cmp.Or(order.End, now), cmp.Or(query.Until, now)}, time.Time.Compare)
	period.From = slices.MaxFunc([]time.Time{order.Start, cmp.Or(query.From, period.Until.Add(-24*time.Hour))}, time.Time.Compare)
	switch {
	case order.NeverBegan:
		err = schema.Errorf(schema.Invalid, "order %d never began, so it has no result", order.ID)
	case order.Start.After(now):
		err = schema.Errorf(schema.Invalid, "order %d has yet to begin, so it has no result", order.ID)
	case !period.From.Before(period.Until):
		err = schema.Errorf(schema.Invalid, "order %d was not in force for any of that time", order.ID)
	}
	return period, err
}

// A transformer that is expected to be over its limit for this long is more likely than not to pass it.
const likelyOverMin = 15

func (w *worn) freeOverMin() int { return int(w.FreeOverSeconds+30) / 60 }

func addProtected(result *schema.ProtectionResult, w *worn) {
	if w.Protected == 0 {
		return
	}
	result.Unread = max(result.Unread-1, 0)
	result.OverMin, result.FreeOverMin = result.OverMin+int(w.ProtectedOver), result.FreeOverMin+w.freeOverMin()
	if w.ProtectedOver == 0 && w.freeOverMin() < likelyOverMin {
		return
	}
	t := schema.ProtectedTransformer{
		Transformer: w.of.ID, Feeder: w.of.Feeder, NameplateKW: w.of.Nameplate.KW(), LimitKW: w.of.Limit.KW(), ProtectedHours: float64(w.Protected) / 60,
		OverMin: int(w.ProtectedOver), PeakKW: w.ProtectedPeak.KW(), FreeOverMin: w.freeOverMin(), NeededKW: w.neededKW(), Outcome: outcomeOf(w),
	}
	result.List = append(result.List, t)
	switch t.Outcome {
	case schema.OutcomeSaved:
		result.Saved++
	case schema.OutcomeTooSmall:
		result.TooSmall++
		result.Over++
	default:
		result.Over++
	}
}

// outcomeOf bears an hour a day over the limit, as tonight's list does.
func outcomeOf(w *worn) schema.Outcome {
	bearable := max(60, 60*w.Protected/protocol.Horizon)
	switch {
	case w.ProtectedOver == 0:
		return schema.OutcomeSaved
	case w.ProtectedOver > bearable && w.Needed > w.of.Nameplate:
		return schema.OutcomeTooSmall
	case w.ProtectedOver > bearable:
		return schema.OutcomeUnderrated
	case int(w.ProtectedOver) < w.freeOverMin():
		return schema.OutcomeEased
	}
	return schema.OutcomeBrief
}
