package owner

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/hotspot"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (o *Owner) view(q *Query) (*View, error) {
	var view View
	var err error
	switch {
	case q.Status:
		view.Status = o.status()
	case q.Alarms:
		view.Alarms, view.Unsure = o.splitUnsure(o.alarms())
	case q.EventStatus != 0:
		view.EventStatus = o.eventStatus(q.EventStatus)
	case q.Transformers != nil:
		view.Transformers = o.worstTransformers(q.Transformers)
	case q.Ledger != nil:
		view.Ledger, err = o.ledgerView(q.Ledger)
	case q.Home != "":
		view.Home, err = o.homeView(q.Home)
	case q.Reduction != nil:
		o.reductionView(q.Reduction, &view)
	case q.Settlement != 0:
		view.Settlement, view.Moved = o.book.Settlements(q.Settlement, o.lastPlan)
		view.Archived = o.archived(q.Settlement)
	case q.Settled != 0:
		view.Settled, view.Archived = SumSettlement(o.book, q.Settled, o.lastPlan), o.archived(q.Settled)
	case q.Balance != 0:
		view.Balance = o.balance(q.Balance)
	case q.Emigrants:
		for _, index := range o.backlog {
			view.Emigrants = o.state.Emigrants(view.Emigrants, o.state.Transformers[index], o.now.Minute())
		}
	case q.Answered != nil:
		view.Emigrants = o.state.Answered(q.Answered)
	case q.Outstanding != nil:
		view.Outstanding = new(o.outstanding(*q.Outstanding))
	case q.Quality != nil:
		view.Quality = o.quality(q.Quality)
	case q.Heating != nil:
		view.Heating, err = o.heatingView(*q.Heating)
	default:
		err = schema.Errorf(schema.Invalid, "the query selects no view")
	}
	return &view, err
}

func (o *Owner) status() *schema.Status {
	s := o.surveyed()
	status := &schema.Status{AsOf: s.at.Time(), Transformers: len(s.transformers), Outstanding: o.outstanding(schema.OutstandingQuery{})}
	for _, t := range s.transformers {
		status.Homes += t.Homes
		status.LoadKW += t.LoadKW
		status.AtRiskKW += t.AtRiskKW
	}
	for slot := range o.state.Devices {
		if o.state.Devices[slot].Standing == shard.Enrolled {
			status.Devices++
			if o.contacts[slot].heard != 0 && !o.silent(grid.Slot(slot)) {
				status.Reporting++
			}
		}
	}
	return status
}

func (o *Owner) eventStatus(id protocol.EventID) *schema.EventStatus {
	status, e := &schema.EventStatus{AsOf: o.now.Time()}, o.state.Event(id)
	if e == nil || e.Stage != shard.Admitted {
		return status
	}
	status.Outstanding = o.outstanding(schema.OutstandingQuery{Event: id})
	progress := o.progress(e)
	status.BookedKW, status.MovingKW = progress.Firm.KW(), progress.Moving.KW()
	status.RecoveredBy = timeOf(o.lastHold(e))
	tally := o.state.Tally(e)
	status.Homes.Planned, status.Homes.Armed, status.Homes.Overriding = int(tally.Planned), int(tally.Armed), int(tally.Overriding)
	status.Devices = schema.DeviceCounts{Planned: int(tally.DevicesPlanned), Armed: int(tally.DevicesArmed)}
	if e.End <= e.Start { // it was cancelled before its cut, so nothing is armed for one
		status.Homes.Armed = 0
	}
	live := slices.Contains(o.active, e) && (o.now.Minute() < e.End || status.RecoveredBy.After(status.AsOf) || o.anyPlanUnknown(e))
	// Its homes may have moved to any transformer.
	for t := range int32(len(o.transformers)) {
		if o.countEvent(e, t, live, status); live && o.state.InScope(&e.Order, t) {
			status.AtRiskKW += o.surveyed().transformers[t].AtRiskKW
		}
	}
	return status
}

// countEvent adds one transformer's part in an event. Once that is over, only what happened is counted, not what is.
func (o *Owner) countEvent(e *shard.Event, t int32, live bool, status *schema.EventStatus) {
	count := func(test func(grid.Slot) bool) int {
		return o.countHomes(t, func(slot grid.Slot) bool { return e.Planned.Has(slot) && test(slot) })
	}
	homes, now := &status.Homes, o.now.Minute()
	accounts := o.state.Transformers[t].Ledger.Accounts
	for i := range accounts {
		if a := &accounts[i]; !a.Departed && e.Armed.Has(a.Slot) && !o.planUnknown(a.Slot) && o.contacts[a.Slot].offered == nil {
			status.Devices.Current++
		}
	}
	if !live {
		return
	}
	its := func(slot grid.Slot) bool { return now < e.End || o.state.MayHoldUntil(e, slot, now) > now }
	homes.Silent += count(func(slot grid.Slot) bool { return o.silent(slot) && its(slot) })
	if now < e.Start {
		return // whatever holds its homes now is another event
	}
	homes.AtFloor += count(func(slot grid.Slot) bool { return o.models.Latest(slot).Mode == protocol.ModeFloor && its(slot) })
	homes.Held += count(func(slot grid.Slot) bool {
		if o.planUnknown(slot) {
			return o.models.Latest(slot).Mode == protocol.ModePlan
		}
		return o.state.IssuedUntil(&e.Order, slot, o.held(slot), now) > now
	})
}

func (o *Owner) worstTransformers(q *schema.TransformerQuery) []schema.Transformer {
	e := o.state.Event(q.Event)
	if q.Event != 0 && (e == nil || e.Stage == shard.Refused) {
		return nil
	}
	var worst []schema.Transformer
	for i, t := range o.surveyed().transformers {
		inScope := e == nil || o.state.InScope(&e.Order, int32(i))
		if inScope && (q.Feeder == "" || q.Feeder == t.Feeder) {
			worst = append(worst, t)
		}
	}
	slices.SortStableFunc(worst, func(a, b schema.Transformer) int { return cmp.Compare(b.Stress(), a.Stress()) })
	if q.Limit > 0 {
		worst = worst[:min(q.Limit, len(worst))]
	}
	return worst
}

func (o *Owner) heatingView(id string) ([]schema.Heating, error) {
	transformers := o.state.Transformers
	if id != "" {
		i, ok := o.state.FindTransformer(id)
		if !ok {
			return nil, schema.Errorf(schema.NotFound, "no transformer is named %q", id)
		}
		transformers = transformers[i : i+1]
	}
	reports := make([]schema.Heating, len(transformers))
	for i, t := range transformers {
		reports[i] = hotspot.Report(t.Transformer, o.models.Day(t.ID, o.now))
	}
	return reports, nil
}

func (o *Owner) homeView(id string) (*schema.Home, error) {
	home := o.state.FindHome(id)
	if home == nil || home.Standing == shard.Gone {
		return nil, schema.Errorf(schema.NotFound, "no home is named %q", id)
	}
	// The control group adds its enrolment.
	view := &schema.Home{ID: id, Devices: []schema.DeviceState{}, Outstanding: o.outstanding(schema.OutstandingQuery{Home: id})}
	for _, slot := range home.Devices {
		if account := o.state.Account(slot); account != nil {
			view.Devices = append(view.Devices, o.deviceView(account))
		}
	}
	return view, nil
}

func (o *Owner) deviceView(account *ledger.Account) schema.DeviceState {
	d, latest := &o.state.Devices[account.Slot], o.models.Latest(account.Slot)
	view := schema.DeviceState{
		ID: d.ID, Home: d.Home, Kind: d.Kind.String(), RatedKW: d.Rated.KW(), Held: account.Held,
		Silent: o.silent(account.Slot), Mode: latest.Mode, PowerKW: latest.Power.KW(), Course: o.course(account),
	}
	if latest.Heard != 0 {
		view.LastReport, view.StoredKWh = latest.Heard.Time(), float64(latest.Stored)/1000
		if d.Kind != grid.Battery {
			view.IndoorC, view.SetpointC = latest.Indoor.C(), latest.Setpoint.C()
		}
	}
	if view.PlanUnknown = o.planUnknown(account.Slot); view.PlanUnknown {
		view.Held = 0
	}
	for _, plan := range account.Plans {
		if view.PlanUnknown && plan.Version.Generation() < o.state.Generation {
			continue
		}
		if account.Plan(plan.Version) != nil { // a reserved plan must not leave the server by this door either
			view.Plans = append(view.Plans, *plan)
		}
	}
	return view
}

// planUnknown reports whether a restore has left it open which plan a device holds.
func (o *Owner) planUnknown(slot grid.Slot) bool {
	return o.state.Devices[slot].UnsureUntil > o.now.Minute()
}

// timeOf returns the start of a minute, or the zero time for minute zero.
func timeOf(m protocol.Minute) time.Time {
	if m == 0 {
		return time.Time{}
	}
	return m.Start().Time()
}
