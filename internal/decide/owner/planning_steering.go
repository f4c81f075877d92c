package owner

import (
	"maps"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// With no word from the coordinator, a steer is kept to for steerLasts. A new coordinator may take it up for longestResumed.
const steerLasts, longestResumed = 3 * protocol.OneMinute, 15 * protocol.OneMinute

// Steer is what the coordinator has made of an event's balances. It is soft: owners keep it, and hand it to the next coordinator.
type Steer struct {
	// Lean is the share by which the event's sections should give more than their own parts, or less.
	Lean float32 `json:",omitempty"`
	// Blend is the watts by which the holdout has lately corrected the event's report, for each home. Latest is the same for its
	// last quarter hour alone, and Doubt one standard deviation of that quarter hour's report.
	Blend  float32 `json:",omitempty"`
	Latest float32 `json:",omitempty"`
	Doubt  float32 `json:",omitempty"`
	// Whole is what those are shared out over, and Balances counts the balances that they come from.
	Whole    holdout.Portion `json:",omitzero"`
	Balances int             `json:",omitempty"`
}

// Deepening returns the watts for each home that steering adds to the model's report. They are never above zero.
func (s Steer) Deepening() float32 { return min(0, s.Blend, s.Latest) }

// partOf returns the kW of a correction for each of the event's homes that fall to the part which a report is of.
func (s Steer) partOf(perHome float32, report *schema.Reduction) float64 {
	whole := s.Whole
	whole.Homes = max(whole.Homes, 1) // with none given, each home has the same
	return float64(perHome) / 1000 * float64(whole.Homes) * holdout.Portion{Homes: report.Homes, BaselineKW: report.BaselineKW}.ShareOf(whole)
}

// heardSteer is a steer, and when the coordinator last asked after its event.
type heardSteer struct {
	Steer
	at protocol.Instant
}

// takeSteer keeps a query's steer. If the query resumes, it goes on with the one that it has, and returns that.
func (o *Owner) takeSteer(q *Query) (kept *Steer) {
	maps.DeleteFunc(o.steers, func(_ protocol.EventID, s heardSteer) bool { return o.elapsed(s.at, longestResumed) })
	next := q.Steer
	if last, has := o.steers[q.Balance]; q.Resumes && !has {
		return nil
	} else if q.Resumes {
		next, kept = last.Steer, &last.Steer
	}
	if o.steers == nil {
		o.steers = map[protocol.EventID]heardSteer{}
	}
	o.steers[q.Balance] = heardSteer{next, o.now}
	return kept
}

// steerOf returns the steer in force for an event. With none, it neither leans nor corrects.
func (o *Owner) steerOf(event protocol.EventID) Steer {
	if s, has := o.steers[event]; has && !o.elapsed(s.at, steerLasts) {
		return s.Steer
	}
	return Steer{}
}

// feedback returns what the section's cuts gave in the last minute, by their reports, less what their holdouts find those to lack.
func (s *section) feedback() (f planner.Feedback) {
	o, last := s.owner, s.owner.now.Minute()-1
	s.steeredIn = last + 1
	var promised, leaned float32
	for _, e := range o.active {
		if e.Stage != shard.Admitted || e.Shed != "" || !e.Cut().Has(last) || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		own, steer := float32(e.Promised(s.index).At(last)), o.steerOf(e.Event)
		promised, leaned, f.Doubt = promised+own, leaned+own*steer.Lean, max(f.Doubt, steer.Doubt)
		report, _ := o.book.Reduction(e.Event, schema.ReductionQuery{Feeder: s.stored().Feeder}, o.lastPlan)
		if i := int(last - e.Start); i < len(report.Points) && o.measures() {
			f.Measured, f.Known = f.Measured+protocol.WattsOf(report.Points[i].ReductionKW+steer.partOf(steer.Deepening(), &report)), true
		}
	}
	f.Lean = leaned / max(promised, 1)
	return f
}

// measures reports whether the latest minutes of a report are measured. A new owner only estimates those before it took over.
func (o *Owner) measures() bool {
	return o.now.Sub(o.started) >= (BalanceMinutes+2)*protocol.OneMinute
}
