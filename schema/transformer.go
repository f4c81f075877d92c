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

	LoadKW     float64    `json:"load_kw" doc:"See load_source."`
	LoadSource LoadSource `json:"load_source,omitempty" enum:"meter,estimate,forecast" doc:"An estimate adds devices' reports to the forecast of other load. With forecast, neither a meter nor a device is heard, and the load is not known."`
	MeterAt    time.Time  `json:"meter_at,omitzero"`
	MeterStale bool       `json:"meter_stale,omitempty" doc:"Its readings are not used. meter_state says why."`
	MeterState string     `json:"meter_state,omitempty" enum:"missing,live,stale,frozen,dark,unconfirmed,faulty" doc:"Dark means an outage."`

	PeakKW     float64   `json:"peak_kw" doc:"The highest load booked until the last plan ends, or forecast after that and within 12 hours. In an outage, what may be picked up when it ends."`
	PeakAt     time.Time `json:"peak_at,omitzero" doc:"Absent in an outage."`
	PeakHighKW float64   `json:"peak_high_kw,omitempty" doc:"What a quarter hour with nothing booked may reach, by the forecast's error and heaters that run together."`
	AtRiskKW   float64   `json:"at_risk_kw" doc:"The most by which grants that cannot be withdrawn exceed the headroom."`
	AtRiskMin  int       `json:"at_risk_min"`

	OverWithoutEvent bool `json:"over_without_event,omitempty" doc:"Forecast to pass its limit with no event at all."`

	ImportedLimitKW float64 `json:"imported_limit_kw,omitempty"`
	Derated         bool    `json:"derated,omitempty" doc:"An operator has set a limit, which imports do not undo."`
	Version         Version `json:"version,omitempty"`
}

// LoadSource says what a transformer's present load rests on.
type LoadSource string

// The sources, from the best.
const (
	LoadMetered   LoadSource = "meter"
	LoadEstimated LoadSource = "estimate"
	LoadForecast  LoadSource = "forecast"
)

// Dark reports whether a transformer is in a power cut.
func (t Transformer) Dark() bool { return t.MeterState == "dark" }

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

// Ledger is a transformer's bookings, at any time within retention. By default it runs from an hour ago until its last plan ends, or with none for 12 hours.
type Ledger struct {
	Transformer Transformer    `json:"transformer"`
	AsOf        time.Time      `json:"as_of"`
	Minutes     []LedgerMinute `json:"minutes" doc:"Those that are booked or metered."`
	Devices     []DeviceState  `json:"devices" doc:"As they are now. Each device's turns are the caps of its plans."`

	From    time.Time     `json:"from"`
	Until   time.Time     `json:"until"`
	Limits  []LedgerLimit `json:"limits,omitempty" doc:"The first limit that is known in this time, and each change."`
	NotKept []Gap         `json:"not_kept,omitempty" doc:"What was booked then is not known: it is beyond retention, or a server failed before it had filed those minutes."`

	Forecast []LedgerForecast `json:"forecast,omitempty" doc:"Its whole load with no event, for up to 12 hours from now."`
	Events   []Event          `json:"events,omitempty" doc:"The events and emergency cuts that have it in scope, and have yet to end or had a cut in this time."`
}

// LedgerForecast is the load expected in a stretch of time.
type LedgerForecast struct {
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	LoadKW float64   `json:"load_kw"`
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

	PeakHotSpotC  float64 `json:"peak_hot_spot_c,omitzero" doc:"Absent if it is not known."`
	LossOfLifeMin float64 `json:"loss_of_life_min,omitzero" doc:"Minutes of rated life used between from and until. Absent if it is not known."`
	Note          string  `json:"note,omitempty" doc:"Why a figure is absent, or what it lacks."`

	NameplateKW     float64 `json:"nameplate_kw"`
	LimitKW         float64 `json:"limit_kw"`
	ProposedLimitKW float64 `json:"proposed_limit_kw" doc:"A winter rating. It applies only once imported or set."`
}
