package owner

import (
	"cmp"

	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (o *Owner) view(q *Query) (*View, error) {
	var view View
	var err error
	switch {
	case q.Status && q.AsSurveyed:
		view.Status, err = o.views.StatusAsSurveyed()
	case q.Status:
		view.Status = o.views.Status()
	case q.Lasting != nil:
		view.Alarms = o.views.Lasting(q.Lasting)
	case q.Alarms:
		view.Alarms, view.Unsure = o.views.Alarms()
	case q.EventStatus != 0:
		view.EventStatus = o.views.EventStatus(q.EventStatus)
	case q.Transformers != nil:
		view.Transformers = o.views.Transformers(q.Transformers)
	case q.Ledger != nil:
		view.Ledger, err = o.views.Ledger(q.Ledger)
	case q.Home != "":
		view.Home, err = o.views.Home(q.Home)
	case q.Reduction != nil:
		o.reductionView(q.Reduction, &view)
	case q.Settlement != 0:
		view.Settlement, view.Moved = o.book.Settlements(q.Settlement, o.lastPlan)
		view.Archived = o.archived(q.Settlement)
	case q.Settled != 0:
		view.Settled, view.Archived = SumSettlement(o.book, q.Settled, o.lastPlan, cmp.Or(q.Scale, 1)), o.archived(q.Settled)
	case q.Intervals != 0:
		view.Intervals, view.Archived = o.book.Intervals(q.Intervals, o.lastPlan), o.archived(q.Intervals)
	case q.HouseChecks != 0:
		view.HouseChecks, view.Archived = o.houseChecks(q.HouseChecks), o.archived(q.HouseChecks)
	case q.HouseMeters != nil:
		view.HouseMeters = o.houseMeters(q.HouseMeters)
	case q.Live != 0:
		view.Live = o.live(q.Live)
	case q.Balance != 0:
		view.Balance = o.balance(q.Balance)
		view.Balance.Kept = o.takeSteer(q)
	case q.Emigrants:
		for _, index := range o.backlog {
			view.Emigrants = o.state.Emigrants(view.Emigrants, o.state.Transformers[index], o.now.Minute())
		}
		view.LateModels = o.offerLateModels()
	case q.Answered != nil || q.LateModels != nil:
		o.takeLateModels(q.LateModels)
		view.Emigrants = o.state.Answered(q.Answered)
	case q.Outstanding != nil:
		view.Outstanding = new(o.outstanding(*q.Outstanding))
	case q.Quality != nil:
		view.Quality = o.views.Quality(q.Quality)
	case q.Wear != nil:
		view.Wear = o.unfiledWear(q.Wear.From, q.Wear.Until)
	case q.Heating != nil:
		view.Heating, err = o.views.Heating(*q.Heating)
	default:
		err = schema.Errorf(schema.Invalid, NoView)
	}
	return &view, err
}

// viewed is the views' window on the owner. It implements views.Owner.
type viewed struct{ *Owner }

func (v viewed) Now() protocol.Instant               { return v.now }
func (v viewed) Started() protocol.Instant           { return v.started }
func (v viewed) Arming() bool                        { return v.arming() }
func (v viewed) ModelsLost() error                   { return v.modelsLost }
func (v viewed) Heard(slot grid.Slot) bool           { return v.contacts[slot].heard != 0 }
func (v viewed) Silent(slot grid.Slot) bool          { return v.silent(slot) }
func (v viewed) Held(slot grid.Slot) *protocol.Plan  { return v.held(slot) }
func (v viewed) Offered(slot grid.Slot) bool         { return v.contacts[slot].offered != nil }
func (v viewed) Fault(slot grid.Slot) protocol.Fault { return v.contacts[slot].fault }
func (v viewed) Forgetful(slot grid.Slot) bool       { return v.forgetful(slot) }
func (v viewed) Enrolled(transformer int32) int      { return v.transformers[transformer].enrolled }
func (v viewed) CountHomes(transformer int32, test func(grid.Slot) bool) int {
	return v.countHomes(transformer, test)
}
func (v viewed) Active(e *shard.Event) bool                               { return slices.Contains(v.active, e) }
func (v viewed) Late(id protocol.EventID) int                             { return v.late(id) }
func (v viewed) Progress(e *shard.Event) *commitment.Offer                { return v.progress(e) }
func (v viewed) Outstanding(q schema.OutstandingQuery) schema.Outstanding { return v.outstanding(q) }
func (v viewed) OverdueAlarms() []schema.Alarm                            { return v.overdueAlarms() }

func (v viewed) LedgerChanges(transformer int32) uint64 { return v.transformers[transformer].changes }

func (v viewed) MayBeForgetful(slot grid.Slot) bool {
	c := &v.contacts[slot]
	return c.fault == 0 && (c.denial != nil || c.heard == 0 && v.state.Account(slot).Held != 0)
}

// RefusesPlans blames no device for an answer that the owner has heard, and cannot commit.
func (v viewed) RefusesPlans(slot grid.Slot) bool {
	c := &v.contacts[slot]
	return v.refusesPlans(slot) && c.answered != c.offered.Version
}

func (v viewed) MayRefusePlans(slot grid.Slot) bool {
	c := &v.contacts[slot]
	return !v.elapsed(v.started, 2*answerTime) && (c.heard == 0 || c.offered != nil)
}

func (v viewed) Unmet(transformer int32) (slots []grid.Slot) {
	for _, m := range v.possibleMarks(transformer) {
		slots = append(slots, m.Slot)
	}
	return slots
}

func (v viewed) Unfiled(index int32, from, until protocol.Minute) (page record.Page) {
	t, now := v.state.Transformers[index], v.now.Minute()
	unfiled := v.unfiled()
	v.addBookings(&page, index, max(from, unfiled.Bookings), min(until, now))
	v.addMeters(&page, index, max(from, unfiled.Meters), until)
	for m := max(from, now-traceBehind); m < min(until, now); m++ {
		if load, read := v.models.Metered(t.ID, m); read {
			page.Meters = append(page.Meters, record.Stretch{From: m, Until: m + 1, Watts: load})
		}
	}
	// A draft has a place for every minute from now on, and from may be years ahead.
	v.draft.Open(t.Ledger.Following(now), t.Ledger.Headroom, nil, now, min(until, now+ledger.Reach))
	for m, end := max(from, now), t.Ledger.End(); m < until; m++ {
		var w window
		if w.fill(&v.draft, &t.Ledger.Headroom, m); !w.booked {
			w = window{minute: m, granted: w.granted}
		}
		if w.booked || m < end {
			page.Windows = append(page.Windows, v.metered(index, &w))
		}
	}
	return page
}

// NoView is how every release refuses a query of a sort that it does not know.
const NoView = "the query selects no view"
