package backend

import (
	"context"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// mostShare bounds what meters or an operator can make of the kWh that are held. More is a mistake of units.
const mostShare = 4

func (b *Backend) rulings(id protocol.EventID) (rulings control.Rulings) {
	b.Host.PeekControl(func(s *control.State) { rulings = s.Rulings(id) })
	return rulings
}

// release applies to a row the ruling that covers it. One that is still held is not final.
func release(row *schema.Settlement, rulings control.Rulings) {
	if row.HeldFor == "" {
		return
	}
	if ruling := rulings.On(row.HeldFor, row.Home); ruling != nil {
		settle.Release(row, ruling.Answer, ruling.Share)
	} else {
		row.Final = false
	}
}

// ruled returns a report with any ruling on whether its cut was made applied.
func ruled(report schema.Reduction, rulings control.Rulings) schema.Reduction {
	if ruling := rulings.On(schema.DoubtLostPlans, ""); ruling != nil {
		settle.ReleaseReport(&report, ruling.Share)
	}
	return report
}

// heldRows adds up held rows by their doubts.
type heldRows []schema.HeldRows

func (all *heldRows) add(row *schema.Settlement) {
	if row.HeldFor == "" {
		return
	}
	i := slices.IndexFunc(*all, func(h schema.HeldRows) bool { return h.Doubt == row.HeldFor })
	if i < 0 {
		question := schema.Questions[slices.IndexFunc(schema.Questions, func(q schema.Question) bool { return q.Doubt == row.HeldFor })]
		i, *all = len(*all), append(*all, schema.HeldRows{Question: question})
	}
	(*all)[i].Rows, (*all)[i].KWh = (*all)[i].Rows+1, (*all)[i].KWh+row.HeldKWh
}

// Rule implements api.Events.
func (b *Backend) Rule(ctx context.Context, by string, id protocol.EventID, request schema.RulingRequest, dryRun bool) (schema.Ruling, error) {
	rule := &control.Rule{Event: id, Answer: request.Answer, Homes: slices.Compact(slices.Sorted(slices.Values(request.Homes)))}
	question, _ := request.Answer.Question()
	switch {
	case len(rule.Homes) > 0 && !question.ByHome:
		return schema.Ruling{}, schema.Errorf(schema.Invalid, "%s is said of a whole event, so name no homes", request.Answer)
	case request.KWh > 0 && request.Answer != schema.AnswerMade:
		return schema.Ruling{}, schema.Errorf(schema.Invalid, "kwh goes only with the answer %s", schema.AnswerMade)
	}
	if _, _, err := b.event(ctx, id); err != nil {
		return schema.Ruling{}, err
	}
	if standing := b.rulings(id).Overruling(rule.Answer, rule.Homes); standing != nil {
		same := standing.Answer == rule.Answer && slices.Equal(standing.Homes, rule.Homes)
		if ruling := standing.Describe(); same && (request.KWh == 0 || near(request.KWh, ruling.PaidKWh)) { // a repeat
			return ruling, nil
		}
		return schema.Ruling{}, standing.ErrStands()
	}
	if err := b.countHeld(ctx, rule); err != nil {
		return schema.Ruling{}, err
	}
	if request.Answer == question.Yes {
		if err := b.size(ctx, rule, request.KWh); err != nil {
			return schema.Ruling{}, err
		}
	}
	ruling := rule.Describe()
	ruling.By, ruling.DryRun = by, dryRun
	if shown := request.ShownKWh; shown != nil && !near(*shown, ruling.PaidKWh) {
		return schema.Ruling{}, schema.Errorf(schema.Conflict, "it would pay %.1f kWh, and not the %.1f that were shown; nothing was ruled, so look at it again", ruling.PaidKWh, *shown)
	}
	if dryRun {
		return ruling, nil
	}
	return ruling, b.change(ctx, by, rule)
}

func near(a, b float64) bool { return math.Abs(a-b) <= 0.01*max(a, b) }

// countHeld fills in what a ruling covers, and refuses one that covers nothing.
func (b *Backend) countHeld(ctx context.Context, rule *control.Rule) error {
	found := make([]bool, len(rule.Homes))
	err := b.Settlement(ctx, rule.Event, func(row schema.Settlement) error {
		if i, named := slices.BinarySearch(rule.Homes, row.Home); rule.Answer.Settles(row.HeldFor) && (named || len(found) == 0) {
			rule.Rows, rule.HeldKWh = rule.Rows+1, rule.HeldKWh+row.HeldKWh
			if named {
				found[i] = true
			}
		}
		return ctx.Err()
	})
	switch missing := slices.Index(found, false); {
	case err != nil:
		return err
	case missing >= 0:
		return schema.Errorf(schema.Conflict, "home %q has no row in event %d that is held for the answer %s", rule.Homes[missing], rule.Event, rule.Answer)
	case rule.Rows == 0:
		return schema.Errorf(schema.Conflict, "no row of event %d is held for the answer %s, so there is nothing to rule on", rule.Event, rule.Answer)
	}
	return nil
}

// size says what share of the held kWh is paid: by the operator's figure, or by house meters where they can tell, or else all.
func (b *Backend) size(ctx context.Context, rule *control.Rule, kWh float64) error {
	rule.Share, rule.SizedBy = 1, schema.SizedByEstimate
	switch {
	case kWh > mostShare*rule.HeldKWh:
		return schema.Errorf(schema.Invalid, "%.1f kWh is over %d times the %.1f that are held; give what the held rows gave, in kWh", kWh, mostShare, rule.HeldKWh)
	case kWh > 0:
		rule.Share, rule.SizedBy = kWh/rule.HeldKWh, schema.SizedByOperator
	case rule.Answer == schema.AnswerMade:
		check, err := b.MeterCheck(ctx, rule.Event)
		if share, tells := meteredShare(check.MeterComparison); tells {
			rule.Share, rule.SizedBy = share, schema.SizedByHouseMeters
		}
		return err
	}
	return nil
}

// meteredShare returns how much of what is held the meters show, and whether their error is small enough beside it.
func meteredShare(c schema.MeterComparison) (share float64, tells bool) {
	if c.HeldKW <= 0 || c.ErrorKW > c.HeldKW/2 || 2*c.HomesRead < c.Homes {
		return 0, false
	}
	return min(max(1+(c.MeteredKW-c.ReportedKW)/c.HeldKW, 0), mostShare), true
}
