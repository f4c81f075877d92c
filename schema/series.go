package schema

import "time"

const (
	// MaxNotice is how far ahead an event may start.
	MaxNotice = 7 * 24 * time.Hour
	// MaxPeaks bounds a series: two a day for as far ahead as they may start.
	MaxPeaks = 14
)

// Series asks for several events at once, so that they share what there is.
type Series struct {
	RequestID string `json:"request_id" minLength:"1" maxLength:"128" doc:"Chosen by the caller. A retry with the same id makes no further events."`
	Peaks     []Peak `json:"peaks" minItems:"1" maxItems:"14"`
	DryRun    bool   `json:"dry_run,omitempty" doc:"Say what each peak would get, and call nothing."`
}

// Peak is one call of a Series. Its fields are as in Call.
type Peak struct {
	Name              string    `json:"name,omitempty" maxLength:"128"`
	Scope             Scope     `json:"scope,omitempty" maxItems:"4096"`
	Start             time.Time `json:"start"`
	DurationMin       int       `json:"duration_min,omitempty" minimum:"1" maximum:"720"`
	AskKWPerHome      float64   `json:"ask_kw_per_home,omitempty" exclusiveMinimum:"0" maximum:"100"`
	AskKW             float64   `json:"ask_kw,omitempty" exclusiveMinimum:"0" maximum:"1e9"`
	Shape             []AskStep `json:"shape,omitempty" maxItems:"48"`
	MinKWPerHome      float64   `json:"min_kw_per_home,omitempty" minimum:"0" maximum:"100"`
	MinKW             float64   `json:"min_kw,omitempty" minimum:"0" maximum:"1e9"`
	ReboundCeilingPct float64   `json:"rebound_ceiling_pct,omitempty" minimum:"0" maximum:"1000"`
	NoHoldout         bool      `json:"no_holdout,omitempty" doc:"As in a call."`
	ShownKW           *float64  `json:"shown_kw,omitempty" minimum:"0" maximum:"1e9" doc:"Its firm kW in the dry run that was confirmed, which binds as in a call. If any peak would not get its figure, the answer is 409 and none is called."`
}

// Call returns the peak as a call with a request id.
func (p Peak) Call(requestID string) Call {
	return Call{
		RequestID: requestID, Name: p.Name, Scope: p.Scope, Start: p.Start, DurationMin: p.DurationMin, AskKWPerHome: p.AskKWPerHome, AskKW: p.AskKW,
		Shape: p.Shape, MinKWPerHome: p.MinKWPerHome, MinKW: p.MinKW, ReboundCeilingPct: p.ReboundCeilingPct, NoHoldout: p.NoHoldout, ShownKW: p.ShownKW,
	}
}

// Peak returns the call as one of a series.
func (c Call) Peak() Peak {
	return Peak{
		Name: c.Name, Scope: c.Scope, Start: c.Start, DurationMin: c.DurationMin, AskKWPerHome: c.AskKWPerHome, AskKW: c.AskKW,
		Shape: c.Shape, MinKWPerHome: c.MinKWPerHome, MinKW: c.MinKW, ReboundCeilingPct: c.ReboundCeilingPct, NoHoldout: c.NoHoldout,
	}
}

// SeriesResult answers a Series, in the order of its peaks.
type SeriesResult struct {
	Events   []Event   `json:"events,omitempty" doc:"Each is decided by itself, and may be scaled down or refused."`
	Previews []Preview `json:"previews,omitempty" doc:"In place of events, in a dry run. Each has one offer."`
}

// Amendment changes the start or the ask of an event that has yet to begin. What it leaves out stays as it is.
type Amendment struct {
	Start        time.Time `json:"start,omitzero"`
	DurationMin  int       `json:"duration_min,omitempty" minimum:"1" maximum:"720"`
	AskKWPerHome float64   `json:"ask_kw_per_home,omitempty" exclusiveMinimum:"0" maximum:"100"`
	AskKW        float64   `json:"ask_kw,omitempty" exclusiveMinimum:"0" maximum:"1e9"`
	Shape        []AskStep `json:"shape,omitempty" maxItems:"48"`
	MinKWPerHome float64   `json:"min_kw_per_home,omitempty" minimum:"0" maximum:"100" doc:"Below this the change is refused. Left out, the event's own minimum stays, as far as the new ask reaches."`
	MinKW        float64   `json:"min_kw,omitempty" minimum:"0" maximum:"1e9"`
}
