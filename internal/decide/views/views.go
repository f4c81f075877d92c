package views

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

// Status has the counts and loads of the shard.
func (r *Reader) Status() *schema.Status { return r.status(r.surveyed()) }

// StatusAsSurveyed is Status with no new survey, and so is quick. It fails if the last is too old to show.
func (r *Reader) StatusAsSurveyed() (*schema.Status, error) {
	if !r.surveyedWithin(oldestShown) {
		return nil, schema.Errorf(schema.Unavailable, "the shard is busy, and has no recent figures")
	}
	return r.status(&r.survey), nil
}

func (r *Reader) status(s *survey) *schema.Status {
	status := &schema.Status{AsOf: s.at.Time(), Transformers: len(s.transformers), Outstanding: r.owner.Outstanding(schema.OutstandingQuery{})}
	for _, t := range s.transformers {
		status.Homes += t.Homes
		if status.LoadKW += t.LoadKW; t.LoadSource == schema.LoadForecast {
			status.Unheard++
		}
		status.AtRiskKW += t.AtRiskKW
	}
	for slot := range r.state.Devices {
		if r.state.Devices[slot].Standing == shard.Enrolled {
			status.Devices++
			switch {
			case r.owner.Silent(grid.Slot(slot)):
			case r.owner.Heard(grid.Slot(slot)):
				status.Reporting++
			default:
				status.Awaited++
			}
		}
	}
	return status
}

// EventStatus has the shard's part in an event.
func (r *Reader) EventStatus(id protocol.EventID) *schema.EventStatus {
	status, e := &schema.EventStatus{AsOf: r.owner.Now().Time()}, r.state.Event(id)
	if e == nil || e.Stage != shard.Admitted {
		return status
	}
	status.Outstanding = r.owner.Outstanding(schema.OutstandingQuery{Event: id})
	progress := r.owner.Progress(e)
	status.BookedKW, status.MovingKW = progress.Firm.KW(), progress.Moving.KW()
	status.RecoveredBy, status.LateHomes = timeOf(r.lastHold(e)), r.owner.Late(id)
	tally := r.state.Tally(e)
	status.Homes.Planned, status.Homes.Armed, status.Homes.Overriding = int(tally.Planned), int(tally.Armed), int(tally.Overriding)
	status.Devices = schema.DeviceCounts{Planned: int(tally.DevicesPlanned), Armed: int(tally.DevicesArmed)}
	if e.End <= e.Start { // it was cancelled before its cut, so nothing is armed for one
		status.Homes.Armed = 0
	}
	live := r.owner.Active(e) && (r.owner.Now().Minute() < e.End || status.RecoveredBy.After(status.AsOf) || r.anyPlanUnknown(e))
	// Its homes may have moved to any transformer.
	for t := range int32(len(r.state.Transformers)) {
		if r.countEvent(e, t, live, status); live && tally.Planned > 0 && r.state.InScope(&e.Order, t) {
			status.AtRiskKW += r.surveyed().transformers[t].AtRiskKW
		}
	}
	return status
}

// countEvent adds one transformer's part in an event. Once that is over, only what happened is counted, not what is.
func (r *Reader) countEvent(e *shard.Event, t int32, live bool, status *schema.EventStatus) {
	count := func(test func(grid.Slot) bool) int {
		return r.owner.CountHomes(t, func(slot grid.Slot) bool { return e.OnRoll(slot) && test(slot) })
	}
	homes, now := &status.Homes, r.owner.Now().Minute()
	accounts := r.state.Transformers[t].Ledger.Accounts
	for i := range accounts {
		if a := &accounts[i]; !a.Departed && e.Armed.Has(a.Slot) && !r.planUnknown(a.Slot) && !r.owner.Offered(a.Slot) {
			status.Devices.Current++
		}
	}
	if !live {
		return
	}
	its := func(slot grid.Slot) bool { return now < e.End || r.state.MayHoldUntil(e, slot, now) > now }
	homes.Silent += count(func(slot grid.Slot) bool { return r.owner.Silent(slot) && its(slot) })
	if now < e.Start {
		return // whatever holds its homes now is another event
	}
	homes.AtFloor += count(func(slot grid.Slot) bool { return r.models.Latest(slot).Mode == protocol.ModeFloor && its(slot) })
	homes.Held += count(func(slot grid.Slot) bool {
		if r.planUnknown(slot) {
			return r.models.Latest(slot).Mode == protocol.ModePlan
		}
		return r.state.IssuedUntil(&e.Order, slot, r.owner.Held(slot), now) > now
	})
}

// Transformers lists those that a query selects, the most stressed first.
func (r *Reader) Transformers(q *schema.TransformerQuery) []schema.Transformer {
	e := r.state.Event(q.Event)
	if q.Event != 0 && (e == nil || e.Stage == shard.Refused) {
		return nil
	}
	var worst []schema.Transformer
	for i, t := range r.surveyed().transformers {
		inScope := e == nil || r.state.InScope(&e.Order, int32(i))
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

// Heating reports on the last day of one transformer, or with no id on that of all.
func (r *Reader) Heating(id string) ([]schema.Heating, error) {
	transformers := r.state.Transformers
	if id != "" {
		i, ok := r.state.FindTransformer(id)
		if !ok {
			return nil, schema.Errorf(schema.NotFound, "no transformer is named %q", id)
		}
		transformers = transformers[i : i+1]
	}
	reports := make([]schema.Heating, len(transformers))
	for i, t := range transformers {
		reports[i] = hotspot.Report(t.Transformer, r.models.Day(t.ID, r.owner.Now()))
	}
	return reports, nil
}

// Home has a home's devices, and what is outstanding there.
func (r *Reader) Home(id string) (*schema.Home, error) {
	home := r.state.FindHome(id)
	if home == nil || home.Standing == shard.Gone {
		return nil, schema.Errorf(schema.NotFound, "no home is named %q", id)
	}
	// The control group adds its enrolment.
	view := &schema.Home{ID: id, Devices: []schema.DeviceState{}, Outstanding: r.owner.Outstanding(schema.OutstandingQuery{Home: id})}
	for _, slot := range home.Devices {
		if account := r.state.Account(slot); account != nil {
			device := r.deviceView(account, r.owner.Unmet(r.state.Devices[slot].Transformer))
			device.HeldFor = r.heldFor(account, device.Outstanding)
			view.Devices = append(view.Devices, device)
		}
	}
	return view, nil
}

func (r *Reader) deviceView(account *ledger.Account, unmet []grid.Slot) schema.DeviceState {
	d, latest := &r.state.Devices[account.Slot], r.models.Latest(account.Slot)
	view := schema.DeviceState{
		ID: d.ID, Home: d.Home, Kind: d.Kind.String(), RatedKW: d.Rated.KW(), Held: account.Held, Outstanding: slices.Contains(unmet, account.Slot),
		Silent: r.owner.Silent(account.Slot), Mode: latest.Mode, PowerKW: latest.Power.KW(), Course: r.course(account),
	}
	if latest.Heard != 0 {
		view.LastReport, view.StoredKWh = latest.Heard.Time(), float64(latest.Stored)/1000
		if d.Kind.Warms() {
			view.IndoorC, view.SetpointC = latest.Indoor.C(), latest.Setpoint.C()
		}
		view.Car = carView(latest.Car)
		view.Reading = reading(d.Kind, &view)
	}
	if view.PlanUnknown = r.planUnknown(account.Slot); view.PlanUnknown {
		view.Held = 0
	}
	for _, plan := range account.Plans {
		if view.PlanUnknown && plan.Version.Generation() < r.state.Generation {
			continue
		}
		if account.Plan(plan.Version) != nil { // a reserved plan must not leave the server by this door either
			view.Plans = append(view.Plans, *plan)
		}
	}
	return view
}

// planUnknown reports whether a restore has left it open which plan a device holds.
func (r *Reader) planUnknown(slot grid.Slot) bool {
	return r.state.Devices[slot].UnsureUntil > r.owner.Now().Minute()
}

// timeOf returns the start of a minute, or the zero time for minute zero.
func timeOf(m protocol.Minute) time.Time {
	if m == 0 {
		return time.Time{}
	}
	return m.Start().Time()
}

// lastHold returns when an event lets go of its last home. It is zero if that is past, and later plans have left no trace of it.
func (r *Reader) lastHold(e *shard.Event) (last protocol.Minute) {
	now := r.owner.Now().Minute()
	for slot := range grid.Slot(len(r.state.Devices)) {
		last = max(last, r.state.MayHoldUntil(e, slot, now))
	}
	if last == 0 && e.PlansEnd <= now {
		return e.PlansEnd
	}
	return last
}

// anyPlanUnknown reports whether a restore has left it open what some device in an event holds.
func (r *Reader) anyPlanUnknown(e *shard.Event) bool {
	for slot := range grid.Slot(len(r.state.Devices)) {
		if e.OnRoll(slot) && r.planUnknown(slot) {
			return true
		}
	}
	return false
}
