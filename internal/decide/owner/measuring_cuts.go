package owner

import "northmere.example/rebound/internal/decide/forecast"

// tellCuts gives the models what they need to count overrides: the programme's past count, and when each feeder is cut.
func (o *Owner) tellCuts() {
	var cuts []forecast.Span
	for _, e := range o.active {
		for _, s := range o.covered(&e.Order) {
			cuts = append(cuts, forecast.Span{Feeder: s.stored().Feeder, From: e.Start, Until: e.End})
		}
	}
	o.models.SetCuts(cuts)
	if past := o.state.PastOverrides; o.models.SetPastOverrides(past.Count, past.HomeHours) {
		o.forecasts++
	}
}
