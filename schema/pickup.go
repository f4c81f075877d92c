package schema

import "time"

// PickupRequest asks what some feeders will draw when their power returns.
type PickupRequest struct {
	Scope  Scope     `json:"scope" minItems:"1" maxItems:"4096" doc:"Region, feeder and transformer names."`
	At     time.Time `json:"at,omitzero" required:"false" doc:"When the power would return, within 18 hours. Left out, now."`
	OutMin int       `json:"out_min,omitempty" minimum:"0" maximum:"43200" doc:"Takes the whole scope to have had no power for so many minutes by then. Left out, meters and silent devices say which transformers have none, and since when."`
	Limit  int       `json:"limit,omitempty" minimum:"0" maximum:"100000" doc:"How many transformers to list, the most loaded first. The default is 100."`
}

// PickupForecast is the load in the six hours after power returns. Loads are means over 15 minutes, with no inrush and no line losses.
type PickupForecast struct {
	AsOf time.Time `json:"as_of"`
	At   time.Time `json:"at"`

	Transformers int       `json:"transformers"`
	Out          int       `json:"out" doc:"Those of them that are without power. The rest count with their usual load."`
	OutSince     time.Time `json:"out_since,omitzero" required:"false" doc:"When the first lost it."`
	Devices      int       `json:"devices" doc:"The enrolled devices that are without power."`
	TakingTurns  int       `json:"taking_turns" doc:"Those of them that hold a schedule for its return."`
	OverLimit    int       `json:"over_limit" doc:"Transformers without power that would pass their limits."`

	PeakKW             float64      `json:"peak_kw"`
	PeakAt             time.Time    `json:"peak_at"`
	UncontrolledPeakKW float64      `json:"uncontrolled_peak_kw"`
	Load               []PickupStep `json:"load"`

	Ratings  []RatedPickup        `json:"ratings,omitempty" doc:"Each rated feeder and substation that lies wholly in scope, the nearest to its rating or furthest over first."`
	ByFeeder map[string][]float64 `json:"load_kw_by_feeder,omitempty" doc:"Each feeder's part of load_kw, in each step."`

	List          []TransformerPickup `json:"list" doc:"Transformers without power, the nearest to their limits or furthest over first."`
	MissingShards int                 `json:"missing_shards,omitempty" doc:"Shards that did not answer. Their transformers are left out."`
}

// PickupStep is the load in the quarter of an hour from a time.
type PickupStep struct {
	From           time.Time `json:"from"`
	LoadKW         float64   `json:"load_kw" doc:"With the schedules and plans that devices hold."`
	UncontrolledKW float64   `json:"uncontrolled_kw" doc:"If none followed any."`
	UsualKW        float64   `json:"usual_kw" doc:"With no outage and no plans."`
}

// TransformerPickup is one transformer's part.
type TransformerPickup struct {
	Transformer        string    `json:"transformer"`
	Feeder             string    `json:"feeder"`
	OutSince           time.Time `json:"out_since"`
	LimitKW            float64   `json:"limit_kw"`
	PeakKW             float64   `json:"peak_kw"`
	PeakAt             time.Time `json:"peak_at"`
	UncontrolledPeakKW float64   `json:"uncontrolled_peak_kw"`
}

// RatedPickup sets a feeder's or a substation's load against its rating.
type RatedPickup struct {
	Name    string    `json:"name"`
	LimitKW float64   `json:"limit_kw"`
	PeakKW  float64   `json:"peak_kw"`
	PeakAt  time.Time `json:"peak_at"`
}
