package schema

import "time"

// ProtectionResultQuery selects the part of an order's time to report on.
type ProtectionResultQuery struct {
	From  time.Time `query:"from" doc:"The default is the order's start, or 24 hours before the end if that is later."`
	Until time.Time `query:"until" doc:"The default is the order's end, or now."`
	Limit int       `query:"limit" minimum:"0" maximum:"1000000" doc:"How many to list, the worst first. The default is all."`
}

// ProtectionResult is what protection did for the transformers in an order's scope, by their meters.
// It counts each quarter hour of the period that began while the order was in force.
type ProtectionResult struct {
	Order Protection `json:"order"`
	From  time.Time  `json:"from"`
	Until time.Time  `json:"until"`

	Transformers int `json:"transformers"`
	Unread       int `json:"unread" doc:"Those whose meter was not read while they were protected. They are in no other figure."`
	Saved        int `json:"saved" doc:"Those that stayed under their limit, and with no plans would likely have passed it."`
	Over         int `json:"over" doc:"Those that passed it."`
	TooSmall     int `json:"too_small" doc:"Those of them that need a larger unit."`
	OverMin      int `json:"over_min" doc:"Minutes over the limit, summed over transformers."`
	FreeOverMin  int `json:"free_over_min" doc:"What was to be expected if homes had had no plans. It includes the small chances of transformers that are not listed."`

	List []ProtectedTransformer `json:"list" doc:"Those that passed their limit, or likely would have. The longest over come first."`
}

// Outcome says how a protected transformer fared.
type Outcome string

// The outcomes.
const (
	OutcomeSaved      Outcome = "saved"
	OutcomeEased      Outcome = "eased"
	OutcomeBrief      Outcome = "brief"
	OutcomeUnderrated Outcome = "underrated"
	OutcomeTooSmall   Outcome = "too_small"
)

// ProtectedTransformer is one transformer's part of a ProtectionResult.
type ProtectedTransformer struct {
	Transformer string  `json:"transformer"`
	Feeder      string  `json:"feeder"`
	NameplateKW float64 `json:"nameplate_kw"`
	LimitKW     float64 `json:"limit_kw" doc:"Its limit now. Each quarter hour is judged by the limit that it had then."`

	ProtectedHours float64 `json:"protected_hours" doc:"For how long it was both protected and read."`
	OverMin        int     `json:"over_min"`
	PeakKW         float64 `json:"peak_kw"`
	FreeOverMin    int     `json:"free_over_min" doc:"The minutes over the limit that were to be expected with no plans, by its homes' models."`
	NeededKW       float64 `json:"needed_kw" doc:"The least nameplate that would have carried the period's load in its weather, ageing no faster than rated."`

	Outcome Outcome `json:"outcome" enum:"saved,eased,brief,underrated,too_small" doc:"saved: it stayed under its limit. eased: it was over for less time than it would have been, and for at most an hour a day. brief: it was over for at most an hour a day all the same. underrated: it was over for longer, but its nameplate could carry that. too_small: it needs a larger unit."`
}
