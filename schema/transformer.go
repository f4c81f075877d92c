package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// TransformerQuery selects transformers, worst first.
type TransformerQuery struct {
	Feeder string           `query:"feeder"`
	Event  protocol.EventID `query:"event" doc:"Only those in this event's scope."`
	Limit  int              `query:"limit" minimum:"1" maximum:"100000" default:"50"`
}

// Transformer is one transformer's present state.
type Transformer struct {
	ID          string `json:"id"`
	Feeder      string `json:"feeder"`
	Region      string `json:"region,omitempty"`
	WeatherZone string `json:"weather_zone,omitempty"`
	Shard       int    `json:"shard"`
	Homes       int    `json:"homes"`

	NameplateKW float64 `json:"nameplate_kw"`
	LimitKW     float64 `json:"limit_kw"`

	LoadKW     float64   `json:"load_kw" doc:"The last meter reading, or an estimate without one."`
	MeterAt    time.Time `json:"meter_at,omitzero"`
	MeterStale bool      `json:"meter_stale,omitempty" doc:"Old, frozen or missing."`

	PeakKW    float64 `json:"peak_kw" doc:"The highest load expected until the last plan ends."`
	AtRiskKW  float64 `json:"at_risk_kw" doc:"The most by which grants that cannot be withdrawn exceed the headroom."`
	AtRiskMin int     `json:"at_risk_min"`

	OverWithoutEvent bool `json:"over_without_event,omitempty" doc:"Forecast to pass its limit with no event at all."`

	ImportedLimitKW float64 `json:"imported_limit_kw,omitempty"`
	Derated         bool    `json:"derated,omitempty" doc:"An operator has set a limit, which imports do not undo."`
	Version         Version `json:"version,omitempty"`
}

// Stress orders transformers: those at risk first, then by load against the limit. Higher is worse.
func (t Transformer) Stress() float64 {
	const atRiskFirst = 1000
	loading := max(t.LoadKW, t.PeakKW) / max(t.LimitKW, 0.001)
	if t.AtRiskKW > 0 {
		return atRiskFirst + loading
	}
	return loading
}

// Span is a stretch of time. A zero From or Until lets the dispatcher choose.
type Span struct {
	From  time.Time `query:"from"`
	Until time.Time `query:"until"`
}

// Ledger is a transformer's bookings, at any time within retention. By default it runs from an hour ago until its last plan ends.
type Ledger struct {
	Transformer Transformer    `json:"transformer"`
	AsOf        time.Time      `json:"as_of"`
	Minutes     []LedgerMinute `json:"minutes" doc:"Those that are booked or metered."`
	Devices     []DeviceState  `json:"devices" doc:"As they are now. Each device's turns are the caps of its plans."`

	From    time.Time     `json:"from"`
	Until   time.Time     `json:"until"`
	Limits  []LedgerLimit `json:"limits,omitempty" doc:"The first limit that is known in this time, and each change."`
	NotKept []Gap         `json:"not_kept,omitempty" doc:"What was booked then is not known: it is beyond retention, or a server failed before it had filed those minutes."`
}

// LedgerLimit is a transformer's limit from some minute on.
type LedgerLimit struct {
	From    time.Time `json:"from"`
	LimitKW float64   `json:"limit_kw"`
}

// Gap is a stretch of time for which something is not known.
type Gap struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// LedgerMinute is one window of a ledger. Granted never exceeds headroom.
type LedgerMinute struct {
	At          time.Time `json:"at"`
	LimitKW     float64   `json:"limit_kw"`
	OtherKW     float64   `json:"other_kw" doc:"Forecast load that is not enrolled."`
	ReserveKW   float64   `json:"reserve_kw"`
	AllowanceKW float64   `json:"allowance_kw" doc:"For devices that may have no plan in force."`
	HeadroomKW  float64   `json:"headroom_kw" doc:"As committed."`
	GrantedKW   float64   `json:"granted_kw"`
	AtRiskKW    float64   `json:"at_risk_kw,omitempty"`
	MeterKW     *float64  `json:"meter_kw,omitempty" doc:"Over an hour ago, and with nothing booked, the mean of its quarter hour."`
	Booked      bool      `json:"booked" doc:"If false, only the limit and the meter mean anything."`
}

// Derate sets a transformer's limit, in kW or against its present one. Exactly one is given.
type Derate struct {
	RequestID   string  `json:"request_id" minLength:"1" maxLength:"128"`
	LimitKW     float64 `json:"limit_kw,omitempty" minimum:"0" maximum:"100000"`
	PctOfBefore float64 `json:"pct_of_before,omitempty" minimum:"0" maximum:"200"`
	// Confirm sets a limit that would be refused as Unconfirmed. It travels in the query.
	Confirm bool `json:"-"`
}

// Shed cuts all that can be cut on one transformer, starting now.
type Shed struct {
	RequestID   string `json:"request_id" minLength:"1" maxLength:"128"`
	DurationMin int    `json:"duration_min" minimum:"1" maximum:"720"`
}

// Heating is a transformer's thermal state by IEC 60076-7, over the load that is known.
type Heating struct {
	Transformer string    `json:"transformer"`
	From        time.Time `json:"from,omitzero"`
	Until       time.Time `json:"until,omitzero"`

	PeakHotSpotC  float64 `json:"peak_hot_spot_c"`
	LossOfLifeMin float64 `json:"loss_of_life_min" doc:"Minutes of rated life used."`

	NameplateKW     float64 `json:"nameplate_kw"`
	LimitKW         float64 `json:"limit_kw"`
	ProposedLimitKW float64 `json:"proposed_limit_kw" doc:"A winter rating. It applies only once imported or set."`
}
