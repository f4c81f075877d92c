package backend

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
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
		settle.ReleaseReport(&report, ruling.PaidShare())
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
	_, shards, err := b.event(ctx, id)
	if err != nil {
		return schema.Ruling{}, err
	}
	if standing := b.rulings(id).Overruling(rule.Answer, rule.Homes); standing != nil {
		same := standing.Answer == rule.Answer && slices.Equal(standing.Homes, rule.Homes)
		if ruling := standing.Describe(); same && (request.KWh == 0 || near(request.KWh, ruling.PaidKWh-ruling.HoldoutKWh)) { // a repeat
			return ruling, nil
		}
		return schema.Ruling{}, standing.ErrStands()
	}
	if err := b.draftRuling(ctx, rule, shards, request.KWh); err != nil {
		return schema.Ruling{}, err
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

// draftRuling fills in a ruling's rows and kWh. It pays just those, so it waits until they can change no more.
func (b *Backend) draftRuling(ctx context.Context, rule *control.Rule, shards []grid.Shard, kWh float64) error {
	if err := b.syncEvent(ctx, rule.Event, shards); err != nil {
		return err
	}
	concluded := b.concluded(rule.Event, shards) // before the rows are read
	rows, err := b.countHeld(ctx, rule)
	if err != nil {
		return err
	}
	if !concluded && rule.Answer != schema.AnswerCancelled { // that pays nothing, whichever rows are held in the end
		return schema.Errorf(schema.Conflict, "the held rows of event %d can still change, as devices return; rule once its other rows are final, which is from 12 hours after its cut", rule.Event)
	}
	if question, _ := rule.Answer.Question(); rule.Answer == question.Yes {
		if err := b.size(ctx, rule, rows, kWh); err != nil {
			return err
		}
	}
	scaling, err := b.scalingOf(ctx, rule.Event, shards)
	if err == nil && rule.Answer == schema.AnswerMade && scaling.compares && b.storedScale(rule.Event) == nil && scaling.report.Holdout != nil {
		// The other rows would be scaled to a report that has this ruling in it.
		b.Host.PeekControl(func(s *control.State) { err = s.Allows(wire.Format8, "this ruling on an event with a holdout") })
		err = cmp.Or(err, error(schema.Errorf(schema.Unavailable, "the scale of event %d has yet to be stored; try again", rule.Event)))
	}
	paid, standing := control.Paid{KWh: payable(rows, rule.Share)}, b.rulings(rule.Event)
	before, after := scaling.leftOut(standing), scaling.leftOut(append(slices.Clip(standing), *rule))
	for _, home := range slices.Sorted(maps.Keys(before)) {
		if settled := before[home].HeldKWh - after[home].HeldKWh; before[home] != after[home] {
			paid.Holdouts, paid.HoldoutHeldKWh = paid.Holdouts+1, paid.HoldoutHeldKWh+settled
			paid.HoldoutKWh += after[home].ReductionKWh - before[home].ReductionKWh
		}
	}
	if paid.Holdouts > 0 || rule.Share*rule.HeldKWh-paid.KWh > 1e-6 {
		rule.Paid = &paid
	}
	return err
}

// payable returns what some held rows get of a share.
func payable(rows []schema.Settlement, share float64) (kWh float64) {
	for i := range rows {
		kWh += settle.Payable(&rows[i], share)
	}
	return kWh
}

// countHeld returns the rows that a ruling covers, but for a holdout's, and refuses one that covers nothing.
func (b *Backend) countHeld(ctx context.Context, rule *control.Rule) (rows []schema.Settlement, _ error) {
	found := make([]bool, len(rule.Homes))
	err := b.Settlement(ctx, rule.Event, func(row schema.Settlement) error {
		if i, named := slices.BinarySearch(rule.Homes, row.Home); rule.Answer.Settles(row.HeldFor) && (named || len(found) == 0) && row.RestsOn != schema.RestsOnStratumMean {
			rows, rule.Rows, rule.HeldKWh = append(rows, row), rule.Rows+1, rule.HeldKWh+row.HeldKWh
			if named {
				found[i] = true
			}
		}
		return ctx.Err()
	})
	switch missing := slices.Index(found, false); {
	case err != nil:
		return nil, err
	case missing >= 0:
		return nil, schema.Errorf(schema.Conflict, "home %q has no row in event %d that is held for the answer %s", rule.Homes[missing], rule.Event, rule.Answer)
	case rule.Rows == 0:
		return nil, schema.Errorf(schema.Conflict, "no row of event %d is held for the answer %s, so there is nothing to rule on", rule.Event, rule.Answer)
	}
	return rows, nil
}

// size says what share of the held kWh is paid: by the operator's figure, or by house meters where they can tell, or else all.
func (b *Backend) size(ctx context.Context, rule *control.Rule, rows []schema.Settlement, kWh float64) error {
	rule.Share, rule.SizedBy = 1, schema.SizedByEstimate
	switch {
	case kWh > mostShare*rule.HeldKWh:
		return schema.Errorf(schema.Invalid, "%.1f kWh is over %d times the %.1f that are held; give what the held rows gave, in kWh", kWh, mostShare, rule.HeldKWh)
	case kWh > payable(rows, math.Inf(1))+1e-6:
		return schema.Errorf(schema.Invalid, "%.1f kWh is more than the %.1f that the held rows would have drawn with no event", kWh, payable(rows, math.Inf(1)))
	case kWh > 0:
		rule.Share, rule.SizedBy = shareFor(rows, kWh/rule.HeldKWh), schema.SizedByOperator
	case rule.Answer == schema.AnswerMade:
		check, err := b.MeterCheck(ctx, rule.Event)
		if share, tells := meteredShare(check.MeterComparison); tells {
			rule.Share, rule.SizedBy = shareFor(rows, share), schema.SizedByHouseMeters
		}
		return err
	}
	return nil
}

// shareFor returns the share at which some rows get so much of all their held kWh, or as much as they can. Those that reach their baselines leave more for the rest.
func shareFor(rows []schema.Settlement, ofAll float64) float64 {
	kWh := min(ofAll*payable(rows, 1), payable(rows, math.Inf(1))) - 1e-9
	low, high := ofAll, ofAll
	for payable(rows, high) < kWh {
		low, high = high, 2*high
	}
	for high-low > 1e-12*high {
		if middle := (low + high) / 2; payable(rows, middle) < kWh {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

// meteredShare returns how much of what is held the meters show, and whether their error is small enough beside it.
func meteredShare(c schema.MeterComparison) (share float64, tells bool) {
	if c.HeldKW <= 0 || c.ErrorKW > c.HeldKW/2 || 2*c.HomesRead < c.Homes {
		return 0, false
	}
	return min(max(1+(c.MeteredKW-c.ReportedKW)/c.HeldKW, 0), mostShare), true
}
