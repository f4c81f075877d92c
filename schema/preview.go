package schema

import "time"

// PromiseConfidence is the chance that an event of ConfidentHomes or more gives what was admitted in every 15 minutes.
// A smaller one keeps the same margin for each home.
const (
	PromiseConfidence = 0.95
	ConfidentHomes    = 1000
)

// PreviewRequest asks how much an event could give. Nothing is reserved.
type PreviewRequest struct {
	Scope        Scope     `json:"scope,omitempty" maxItems:"4096"`
	Start        time.Time `json:"start" required:"false"`
	DurationsMin []int     `json:"durations_min,omitempty" maxItems:"8" doc:"At least one, unless there is a shape."`
	Shape        []AskStep `json:"shape,omitempty" maxItems:"48" doc:"In place of durations and an ask."`

	Shed string `json:"shed,omitempty" maxLength:"128" doc:"A transformer. Previews an emergency cut of it from now, in place of the scope, the start and any ask."`

	AskKWPerHome      float64 `json:"ask_kw_per_home,omitempty" minimum:"0" maximum:"100" doc:"Absent means all that can be had."`
	AskKW             float64 `json:"ask_kw,omitempty" minimum:"0" maximum:"1e9" doc:"The ask in all, in place of ask_kw_per_home."`
	MinKWPerHome      float64 `json:"min_kw_per_home,omitempty" minimum:"0" maximum:"100"`
	MinKW             float64 `json:"min_kw,omitempty" minimum:"0" maximum:"1e9"`
	ReboundCeilingPct float64 `json:"rebound_ceiling_pct,omitempty" minimum:"0" maximum:"1000"`
	NoHoldout         bool    `json:"no_holdout,omitempty" doc:"As in a call."`

	Estimate bool `json:"estimate,omitempty" doc:"Asks only for about how many firm kW there are, which in a large fleet comes several times sooner. Not with a shape or a shed."`
}

// Preview answers a PreviewRequest, with one offer for each duration.
type Preview struct {
	AsOf          time.Time `json:"as_of"`
	Start         time.Time `json:"start"`
	Homes         int       `json:"homes" doc:"Enrolled homes in scope."`
	Offers        []Offer   `json:"offers"`
	MissingShards int       `json:"missing_shards,omitempty"`
	Estimated     bool      `json:"estimated,omitempty" doc:"Each offer has only its duration, about its firm kW, and the decision that those would get. A call cannot be confirmed on that."`
}

// Offer is what an event of one length would give.
type Offer struct {
	DurationMin   int            `json:"duration_min"`
	FirmKW        float64        `json:"firm_kw"`
	FirmKWPerHome float64        `json:"firm_kw_per_home"`
	Steps         []AnsweredStep `json:"steps,omitempty" doc:"What each step of a shape would get. firm_kw is then their mean by length."`
	MinKW         float64        `json:"min_kw,omitempty" doc:"Below this a call would be refused. An amendment may have it from its event."`
	PlannedHomes  int            `json:"planned_homes"`
	RecoveredBy   time.Time      `json:"recovered_by,omitzero"`

	ExpectedKW        float64 `json:"expected_kw" doc:"What the worst 15 minutes are likeliest to give. Only firm_kw is promised."`
	ExpectedKWPerHome float64 `json:"expected_kw_per_home"`
	ConfidencePct     float64 `json:"confidence_pct,omitempty" doc:"The chance that every 15 minutes give firm_kw. Absent under 1,000 homes, where a few heaters can move a quarter hour by more than the margin."`

	Decision Decision `json:"decision" enum:"admitted,scaled_down,refused" doc:"How a call for it would be answered now."`
	Reason   string   `json:"reason,omitempty"`
	Beside   []Event  `json:"beside,omitempty" doc:"The admitted events that draw on the same homes. The offer is on top of them, and the predicted load includes them."`

	Load           []LoadPoint       `json:"load,omitempty" doc:"Every 15 minutes, through recovery."`
	Limited        map[string]int    `json:"limited,omitempty" doc:"Transformers by the reason that bound."`
	LimitedBecause map[string]string `json:"limited_because,omitempty" doc:"Each of those reasons in words."`
	Limits         []Limit           `json:"limits,omitempty" doc:"The transformers that fall shortest, at most 100."`
}

// LoadPoint is the forecast mean load of a scope in the 15 minutes from At.
type LoadPoint struct {
	At          time.Time `json:"at"`
	BaselineKW  float64   `json:"baseline_kw" doc:"With no event."`
	PredictedKW float64   `json:"predicted_kw"`
}
