package schema

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
)

// ReductionQuery narrows a reduction report to one feeder or transformer. The zero value is the whole event.
type ReductionQuery struct {
	Feeder      string `query:"feeder"`
	Transformer string `query:"transformer"`
}

// Reduction reports what an event has delivered.
type Reduction struct {
	Event protocol.EventID `json:"event"`
	AsOf  time.Time        `json:"as_of" doc:"The oldest data in the report is from this moment."`
	Homes int              `json:"homes"`
	Start time.Time        `json:"start"`
	End   time.Time        `json:"end" doc:"Of the cut. The points go on for 12 hours more."`

	Method  Method   `json:"method,omitempty" enum:"modelled,blended,holdout" doc:"What the figures rest on: a model of each house, a blend of that with homes that were left out, or those homes' own total. That last is used once the cut is over, if its band is within 0.07 kW a home."`
	Holdout *Holdout `json:"holdout,omitempty" doc:"Absent if the figures are modelled."`

	BaselineKW float64 `json:"baseline_kw" doc:"What the devices would have drawn with no event, as a mean over the cut so far."`
	MeanKW     float64 `json:"mean_kw" doc:"Over the cut so far."`
	FirmKW     float64 `json:"firm_kw" doc:"In the cut's worst 15 minutes so far, and never above the mean."`
	LatestKW   float64 `json:"latest_kw" doc:"In the last 5 minutes of the cut so far, or in a transformer's report the last point."`
	CutKWh     float64 `json:"cut_kwh"`
	ReboundKWh float64 `json:"rebound_kwh" doc:"Drawn above the baseline since the cut ended."`
	PreheatKWh float64 `json:"preheat_kwh" doc:"Drawn above the baseline before the cut, to prepare for it."`
	NetKWh     float64 `json:"net_kwh" doc:"Saved in all so far: cut_kwh less preheat_kwh and rebound_kwh."`
	HeldKW     float64 `json:"held_kw,omitempty" doc:"What mean_kw leaves out until an operator rules that the cut was made, since a restore lost its plans."`
	HeldKWh    float64 `json:"held_kwh,omitempty" doc:"The same for cut_kwh."`

	Points []ReductionPoint `json:"points"`
	Parts  []ReductionPart  `json:"parts,omitempty" doc:"By feeder, or by transformer in a feeder's report."`

	MissingShards int `json:"missing_shards,omitempty" doc:"Shards that did not answer. What they said in the last five minutes stands in, so the totals are still of all homes."`
}

// ReductionPoint holds means over the Minutes from At. A negative reduction is rebound.
type ReductionPoint struct {
	At            time.Time `json:"at"`
	Minutes       int       `json:"minutes"`
	BaselineKW    float64   `json:"baseline_kw"`
	ActualKW      float64   `json:"actual_kw"`
	ReductionKW   float64   `json:"reduction_kw"`
	OtherEventsKW float64   `json:"other_events_kw,omitempty" doc:"The part of baseline_kw less actual_kw that overlapping events count, and reduction_kw leaves out."`
	ErrorKW       float64   `json:"error_kw" doc:"Half the width of the error band of a quarter hour's mean."`
	CommonErrorKW float64   `json:"common_error_kw" doc:"The part of error_kw that homes have in common. Over several reports it adds up, and the rest adds in squares."`
	UnconfirmedKW float64   `json:"unconfirmed_kw" doc:"The part of the reduction that silent devices have yet to confirm."`
	HeldKW        float64   `json:"held_kw,omitempty" doc:"What reduction_kw leaves out until an operator rules on it."`
}

// ReductionPart is one feeder's or transformer's share of a Reduction.
type ReductionPart struct {
	Name       string  `json:"name"`
	Homes      int     `json:"homes"`
	BaselineKW float64 `json:"baseline_kw"`
	MeanKW     float64 `json:"mean_kw"`
	PreheatKWh float64 `json:"preheat_kwh"`
	ReboundKWh float64 `json:"rebound_kwh"`
	HeldKW     float64 `json:"held_kw,omitempty"`
}

// Settlement is what one home gave in one event.
type Settlement struct {
	Event       protocol.EventID `json:"event"`
	Home        string           `json:"home"`
	Transformer string           `json:"transformer"`
	Feeder      string           `json:"feeder" doc:"The transformer's at present, or when the row became final."`

	BaselineKWh    float64 `json:"baseline_kwh"`
	ActualKWh      float64 `json:"actual_kwh"`
	OtherEventsKWh float64 `json:"other_events_kwh" doc:"The part of baseline less actual that overlapping events count."`
	UnearnedKWh    float64 `json:"unearned_kwh" doc:"The part that earns nothing, as of a device that ignored its plan or a home that was freed before the cut."`
	PooledKWh      float64 `json:"pooled_kwh" doc:"What the home gives up to cover its neighbours' bad luck in their thermostats' cycles. It is negative where they cover its own."`
	HoldoutKWh     float64 `json:"holdout_kwh,omitempty" doc:"What the holdout adds. It moves the credits to its own total, and is all of the credit of a home that was left out."`
	ReductionKWh   float64 `json:"reduction_kwh" doc:"The credit: baseline_kwh less actual_kwh, other_events_kwh, unearned_kwh and pooled_kwh, plus holdout_kwh. Only an override makes it negative."`
	ReboundKWh     float64 `json:"rebound_kwh"`

	RestsOn RestsOn `json:"rests_on,omitempty" enum:"device,estimate,class_mean,house_meter,transformer_meter,stratum_mean" doc:"What the figures rest on. A row that became final before rows said so has none."`

	Overrode    bool `json:"overrode"`
	Unconfirmed bool `json:"unconfirmed" doc:"A device has not reported since the cut ended."`
	Final       bool `json:"final" doc:"False while the figures are provisional, or the row is held."`

	HeldFor Doubt   `json:"held_for,omitempty" enum:"lost_plans,wrong_time,twin_meters,dual_fuel" doc:"Why the row waits for an operator's ruling."`
	HeldKWh float64 `json:"held_kwh,omitempty" doc:"What reduction_kwh leaves out until then."`
	Ruling  Answer  `json:"ruling,omitempty" enum:"made,cancelled,two_meters,one_meter,electric,gas" doc:"The answer, if the row was held."`
}

// RestsOn is the evidence for a settlement's row.
type RestsOn string

// What a row can rest on.
const (
	// RestsOnDevice is its devices' own energy totals.
	RestsOnDevice RestsOn = "device"
	// RestsOnEstimate is a plan or a total that says little of the cut, where there is nothing better.
	RestsOnEstimate RestsOn = "estimate"
	// RestsOnClassMean is the mean of measured devices of the same kind.
	RestsOnClassMean RestsOn = "class_mean"
	// RestsOnHouseMeter is the home's billing meter.
	RestsOnHouseMeter RestsOn = "house_meter"
	// RestsOnStratumMean is what like homes earned, for one that was in the holdout.
	RestsOnStratumMean RestsOn = "stratum_mean"
	// RestsOnTransformerMeter is a transformer's meter, which has shown that a device draws nothing of what it reports.
	RestsOnTransformerMeter RestsOn = "transformer_meter"
)

// With returns what a row rests on, if it has both. That is the one which is furthest from devices' own figures.
func (r RestsOn) With(other RestsOn) RestsOn {
	order := []RestsOn{RestsOnDevice, RestsOnEstimate, RestsOnClassMean, RestsOnTransformerMeter, RestsOnHouseMeter}
	if slices.Index(order, other) > slices.Index(order, r) {
		return other
	}
	return r
}

// SettledSum adds up some rows of a settlement.
type SettledSum struct {
	Homes       int     `json:"homes" doc:"Rows."`
	Provisional int     `json:"provisional" doc:"Rows that are not final."`
	SettledKWh  float64 `json:"settled_kwh" doc:"The sum of their reduction_kwh, each to the watt-hour as in CSV."`
}

// Sum returns the sum of this one row.
func (s Settlement) Sum() SettledSum {
	sum := SettledSum{Homes: 1, SettledKWh: math.Round(1000*s.ReductionKWh) / 1000}
	if !s.Final {
		sum.Provisional = 1
	}
	return sum
}

// Plus returns the sum of both.
func (s SettledSum) Plus(t SettledSum) SettledSum {
	return SettledSum{s.Homes + t.Homes, s.Provisional + t.Provisional, s.SettledKWh + t.SettledKWh}
}

// SettlementTotal is what an event's settlement adds up to, beside its report.
type SettlementTotal struct {
	Event protocol.EventID `json:"event"`
	AsOf  time.Time        `json:"as_of"`
	SettledSum
	CutKWh       float64            `json:"cut_kwh" doc:"The reduction report's figure at the same moment."`
	UnsettledKWh float64            `json:"unsettled_kwh" doc:"cut_kwh less the part of settled_kwh that is not holdout_kwh. The report also counts homes in scope that earn no credit, such as those that held no plan, were excused or ignored theirs."`
	Holdouts     int                `json:"holdouts,omitempty" doc:"The rows of homes that were left out. They are not listed while the holdout is secret."`
	HoldoutKWh   float64            `json:"holdout_kwh,omitempty" doc:"Their part of settled_kwh, which is paid on top of the cut."`
	ScaledBy     float64            `json:"scaled_by,omitempty" doc:"The factor that has moved the credits to the report's total, which is the holdout's or a blend, if there is one."`
	Feeders      []FeederSettlement `json:"feeders"`
	Held         []HeldRows         `json:"held,omitempty" doc:"The rows that wait for an operator's ruling."`
	Rulings      []Ruling           `json:"rulings,omitempty"`
}

// FeederSettlement is one feeder's part of a SettlementTotal.
type FeederSettlement struct {
	Feeder string `json:"feeder"`
	SettledSum
}
