package views

import (
	"math"
	"time"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A transformer's load with no event is forecast for surveyAhead, in steps of surveyStep.
const surveyAhead, surveyStep protocol.Minute = 12 * 60, 30

// prospect is that forecast, from the step that holds the survey's time.
type prospect struct {
	load, high [surveyAhead / surveyStep]protocol.Watts
	// pickup is what a transformer with no power will draw when it returns.
	pickup protocol.Watts
}

func stepStart(surveyed protocol.Minute, step int) protocol.Minute {
	return surveyed - surveyed%surveyStep + protocol.Minute(step)*surveyStep
}

// describeLoad gives the present load, and what it rests on.
func (r *Reader) describeLoad(outlook *forecast.Outlook, expected *forecast.Transformer, view *schema.Transformer) {
	load, at := expected.Metered, expected.MeteredAt
	view.MeterState, view.LoadSource = expected.Meter.String(), schema.LoadMetered
	switch expected.Meter {
	case forecast.MeterLive:
	case forecast.MeterDark:
		reading, _ := r.models.Meter(expected.ID, r.owner.Now())
		load, at = reading.Load, reading.End
	default:
		load, view.LoadSource = r.estimatedLoad(outlook, expected)
		view.MeterStale = true
	}
	if view.LoadKW = load.KW(); at != 0 {
		view.MeterAt = at.Time()
	}
}

// estimatedLoad stands in for a meter: what devices in touch report, and the forecast of the rest.
func (r *Reader) estimatedLoad(outlook *forecast.Outlook, t *forecast.Transformer) (protocol.Watts, schema.LoadSource) {
	now := r.owner.Now().Minute()
	load, source := t.Other[outlook.Block(now)], schema.LoadForecast
	add := func(slot grid.Slot, heard protocol.Instant, reported, otherwise protocol.Watts) {
		if heard == 0 || r.owner.Silent(slot) {
			load += otherwise
		} else {
			load, source = load+reported, schema.LoadEstimated
		}
	}
	for i := range t.Heaters {
		h := &t.Heaters[i]
		add(h.Slot, h.Heard, h.Power, h.Normal(now))
	}
	for i := range t.Batteries {
		b := &t.Batteries[i]
		add(b.Slot, b.Heard, b.Power, 0)
	}
	for _, a := range t.Appliances {
		add(a.Slot, a.Heard, a.Power, a.NoEvent(now))
	}
	return load, source
}

// describeLedger gives the peak of what is booked, and what is at risk.
func (r *Reader) describeLedger(l *ledger.Ledger, view *schema.Transformer) {
	l = l.Following(r.owner.Now().Minute())
	d, now, end := &r.draft, r.owner.Now().Minute(), l.End()
	if end <= now {
		return
	}
	d.Open(l, l.Headroom, nil, now, min(end, now+ledger.Reach))
	settled := now + planner.Provisional
	for i := range l.Accounts {
		for _, plan := range l.Accounts[i].Plans {
			if !planner.Protective(plan) || r.state.Frozen {
				settled = max(settled, l.Accounts[i].End())
			}
		}
	}
	for m := d.From; m < d.Until(); m++ {
		other, _, _ := l.Headroom.Parts(m)
		notePeak(view, m, other+d.Allowance(m)+d.Granted[m-d.From])
		if excess := d.AtRisk(m); excess > 0 && m < settled {
			view.AtRiskKW = max(view.AtRiskKW, excess.KW())
			view.AtRiskMin++
		}
	}
}

func notePeak(view *schema.Transformer, m protocol.Minute, load protocol.Watts) {
	if load.KW() > view.PeakKW {
		view.PeakKW, view.PeakAt = load.KW(), timeOf(m)
	}
}

// describePeak gives the peak of what is booked, and then of the load with no event, once the last plan has ended.
func (r *Reader) describePeak(t *shard.Transformer, surveyed protocol.Minute, ahead *prospect, view *schema.Transformer) {
	view.PeakKW, view.PeakAt, view.PeakHighKW, view.AtRiskKW, view.AtRiskMin = 0, time.Time{}, 0, 0, 0
	r.describeLedger(&t.Ledger, view)
	end := t.Ledger.End()
	for step, load := range ahead.load {
		if m := max(surveyed, stepStart(surveyed, step)); m >= end {
			notePeak(view, m, load)
			view.PeakHighKW = max(view.PeakHighKW, ahead.high[step].KW())
		}
	}
	if view.Dark() {
		view.PeakKW, view.PeakAt, view.PeakHighKW = max(view.PeakKW, ahead.pickup.KW()), time.Time{}, 0
	}
}

// noEventLoad returns the mean load in a minute, and its standard deviation. Heaters that are on or off cycle independently.
func noEventLoad(outlook *forecast.Outlook, t *forecast.Transformer, m protocol.Minute) (load, spread protocol.Watts) {
	block := outlook.Block(m)
	load, variance := t.Other[block], float64(t.Error[block])*float64(t.Error[block])
	for i := range t.Heaters {
		h := &t.Heaters[i]
		mean := h.NoEvent(m)
		if load += mean; h.Least(m) == 0 {
			variance += float64(mean) * float64(max(0, h.Running(m)-mean))
		}
	}
	for _, a := range t.Appliances {
		load, variance = load+a.NoEvent(m), variance+a.Variance(m)
	}
	return load, protocol.Watts(math.Sqrt(variance))
}

// pickup returns the load when a power cut ends. Cold houses all call at once, heat pumps for their strips too, and batteries,
// tanks and cars refill. Nobody knows when that will be, so other load is taken at its highest.
func (r *Reader) pickup(outlook *forecast.Outlook, t *forecast.Transformer) (load protocol.Watts) {
	now := r.owner.Now().Minute()
	for _, other := range t.Other[outlook.Block(now):outlook.Block(now+surveyAhead)] {
		load = max(load, other)
	}
	for i := range t.Heaters {
		if h := &t.Heaters[i]; !h.Stopped && h.Normal(now) > 0 {
			load += h.Running(now) + r.state.Devices[h.Slot].Strips
		}
	}
	for i := range t.Batteries {
		load += r.state.Devices[t.Batteries[i].Slot].Rated
	}
	for _, a := range t.Appliances {
		load += a.Most
	}
	return load
}

// forecastDuring lists the steps of a transformer's forecast that lie in some minutes.
func (r *Reader) forecastDuring(index int32, from, until protocol.Minute) (steps []schema.LedgerForecast) {
	s := r.surveyed()
	if s.transformers[index].Dark() {
		return nil
	}
	for step, load := range s.ahead[index].load {
		start := stepStart(s.at.Minute(), step)
		if first, last := max(start, from, r.owner.Now().Minute()), min(start+surveyStep, until); first < last {
			steps = append(steps, schema.LedgerForecast{From: timeOf(first), Until: timeOf(last), LoadKW: load.KW()})
		}
	}
	return steps
}
