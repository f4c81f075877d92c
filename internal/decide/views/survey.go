package views

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	surveyLife = 30 * protocol.Second
	// surveyGrace is how much older it may be while a call is armed.
	surveyGrace = 5 * protocol.Second
	// oldestShown is how old it may be for one who cannot wait. The check for alarms renews it within two lives.
	oldestShown = 3 * surveyLife
)

// survey is the state of every transformer. It is made only when somebody asks, and shared by those who ask soon after.
type survey struct {
	at           protocol.Instant
	transformers []schema.Transformer
	meters       []forecast.MeterState
	ahead        []prospect
	// changed and rebooked say that all of it is out of date, or only what the ledgers give, which were read at ledgersAt.
	changed, rebooked bool
	ledgersAt         protocol.Instant
	// ledgerChanges has each transformer's count when its ledger was read.
	ledgerChanges []uint64
	// unruly is the load that no plan can lower: other load, and devices under an override.
	unruly []protocol.Watts
}

// Changed says that the state has changed, so that the survey is soon made again.
func (r *Reader) Changed() { r.survey.changed = true }

// Rebooked is Changed for a booking. Those never stop under protection, and change no forecast, which is nine tenths of the work.
func (r *Reader) Rebooked() { r.survey.rebooked = true }

// Forget drops the survey, so that the next view has a new one.
func (r *Reader) Forget() { r.survey = survey{} }

// Transformer returns one transformer's part of the survey.
func (r *Reader) Transformer(index int32) *schema.Transformer {
	return &r.surveyed().transformers[index]
}

// surveyServes returns how old the survey may be. Making one costs a fifth of planning a call, and would hold it up.
func (r *Reader) surveyServes(changed bool) protocol.Millis {
	switch {
	case r.owner.Arming():
		return surveyLife + surveyGrace
	case changed:
		return protocol.Second
	}
	return surveyLife
}

func (r *Reader) surveyedWithin(d protocol.Millis) bool {
	age := r.owner.Now().Sub(r.survey.at)
	return len(r.survey.transformers) == len(r.state.Transformers) && max(age, -age) < d
}

func (r *Reader) surveyed() *survey {
	s := &r.survey
	if !r.surveyedWithin(r.surveyServes(s.changed)) {
		r.surveyForecasts()
	} else if !s.rebooked || r.owner.Now().Sub(s.ledgersAt) < r.surveyServes(true) {
		return s
	}
	// A booking leaves most ledgers alone, and what those give holds to the end of the minute.
	all := s.changed || s.ledgersAt == 0 || s.ledgersAt.Minute() != r.owner.Now().Minute()
	s.rebooked, s.ledgersAt = false, r.owner.Now()
	for i, t := range r.state.Transformers {
		if view, changes := &s.transformers[i], r.owner.LedgerChanges(int32(i)); view.ID != "" && (all || changes != s.ledgerChanges[i]) {
			r.describePeak(t, s.at.Minute(), &s.ahead[i], view)
			s.ledgerChanges[i] = changes
		}
	}
	return s
}

func (r *Reader) surveyForecasts() {
	s, n := &r.survey, len(r.state.Transformers)
	*s = survey{at: r.owner.Now(), transformers: make([]schema.Transformer, n), meters: make([]forecast.MeterState, n), unruly: make([]protocol.Watts, n)}
	s.ahead, s.ledgerChanges = make([]prospect, n), make([]uint64, n)
	for _, section := range r.state.Sections {
		outlook := r.models.Survey(section.Feeder, r.owner.Now())
		for i := range outlook.Transformers {
			expected := &outlook.Transformers[i]
			if t, ok := r.state.FindTransformer(expected.ID); ok {
				s.transformers[t], s.meters[t] = r.describe(t, outlook, expected, &s.ahead[t]), expected.Meter
				s.unruly[t] = expected.Other[outlook.Block(r.owner.Now().Minute())] + r.overridingDraw(t)
			}
		}
	}
}

func (r *Reader) describe(index int32, outlook *forecast.Outlook, expected *forecast.Transformer, ahead *prospect) schema.Transformer {
	t := r.state.Transformers[index]
	view := schema.Transformer{
		ID: t.ID, Feeder: t.Feeder, Region: t.Region, WeatherZone: t.WeatherZone, Homes: r.owner.Enrolled(index),
		NameplateKW: t.Nameplate.KW(), LimitKW: t.Limit.KW(),
	}
	r.describeLoad(outlook, expected, &view)
	now := r.owner.Now().Minute()
	for step := range ahead.load {
		load, spread := noEventLoad(outlook, expected, max(now, stepStart(now, step)))
		ahead.load[step], ahead.high[step], view.OverWithoutEvent = load, load+2*spread, view.OverWithoutEvent || load > t.Limit
	}
	if view.Dark() {
		ahead.pickup = r.pickup(outlook, expected)
	}
	return view
}

// overridingDraw returns what the devices of a transformer's overriding and released homes last drew.
func (r *Reader) overridingDraw(transformer int32) (draw protocol.Watts) {
	accounts := r.state.Transformers[transformer].Ledger.Accounts
	for i := range accounts {
		if a := &accounts[i]; !a.Departed && r.state.Devices[a.Slot].OverriddenUntil > r.owner.Now().Minute() {
			draw += r.models.Latest(a.Slot).Power
		}
	}
	return draw
}
