package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// Evidence is all that an evaluator needs of one home in an event's scope.
type Evidence struct {
	Event protocol.EventID `json:"event"`
	Start time.Time        `json:"start" doc:"Of the cut."`
	End   time.Time        `json:"end"`
	Final bool             `json:"final" doc:"False while the home's figures may change."`

	Home        string `json:"home"`
	Transformer string `json:"transformer"`
	Feeder      string `json:"feeder"`
	Group       Group  `json:"group" enum:"held,free,holdout" doc:"A free home was neither drawn for the holdout nor took a plan."`

	RestsOn        RestsOn `json:"rests_on,omitempty" enum:"device,estimate,class_mean,house_meter,transformer_meter" doc:"What its devices' figures rest on."`
	CutKWh         float64 `json:"cut_kwh" doc:"What its devices drew in the cut, less what they supplied."`
	BaselineKWh    float64 `json:"baseline_kwh" doc:"What the model says that they would have drawn."`
	OtherEventsKWh float64 `json:"other_events_kwh" doc:"The part of the difference that overlapping events count."`

	ModelErrorKWh float64 `json:"model_error_kwh" doc:"Half the model's band for all that the holdout does not speak for, in the whole event. It is the same for every home."`
	Apart         *Apart  `json:"apart,omitempty" doc:"Absent while a server of the last version has the home's provisional figures."`
	Draw          *Draw   `json:"draw,omitempty" doc:"Absent unless a holdout speaks for the home."`

	From         time.Time  `json:"from" doc:"When the first quarter hour begins. It is the same for every home."`
	DevicesKWh   []*float64 `json:"devices_kwh" doc:"What its devices drew in each quarter hour, less what they supplied. Null before the event was called, and where nothing is known yet."`
	MeterKWh     []*float64 `json:"meter_kwh" doc:"The same by its house meter, for the whole home. Null where that was not read."`
	MeterMinutes int        `json:"meter_minutes,omitempty" doc:"The length of that meter's readings, and at least 15. Longer ones are spread evenly."`
}

// Apart is the parts of a home's figures that a holdout does not measure.
type Apart struct {
	AppliancesKWh         float64 `json:"appliances_kwh" doc:"The part of cut_kwh that water heaters and cars drew."`
	AppliancesBaselineKWh float64 `json:"appliances_baseline_kwh" doc:"Their part of baseline_kwh."`
	HeldKWh               float64 `json:"held_kwh" doc:"The part of the difference that the report leaves out, since nothing shows that the cut was made."`
	RuledKWh              float64 `json:"ruled_kwh" doc:"What an operator's ruling has added to the report in its place."`
}

// Draw is a home's place in the draw of a holdout, and what was known of it before any plan acted.
type Draw struct {
	Seed    string  `json:"seed" doc:"A decimal number of 64 bits."`
	Stratum string  `json:"stratum" doc:"Its equipment."`
	Unit    string  `json:"unit" doc:"What was drawn: the home, or under protection its transformer."`
	Weight  float64 `json:"weight" doc:"The homes that it stands for. Zero unless it was left out, and stayed so."`

	MeanKW  float64 `json:"mean_kw" doc:"Its devices' forecast mean draw in the cut."`
	CycleKW float64 `json:"cycle_kw" doc:"The same, with its thermostats run on from where they were."`
	PowerKW float64 `json:"power_kw" doc:"Their draw at the time."`
	ColdC   float64 `json:"cold_c" doc:"The degrees by which it was below its setpoint."`
	LaterKW float64 `json:"later_kw" doc:"Their forecast mean draw in the recovery."`

	Metered       bool    `json:"metered" doc:"It counts by its house meter."`
	MeterBeforeKW float64 `json:"meter_before_kw" doc:"That meter's mean in the two hours before, or zero."`
}

// Group is a home's part in an event.
type Group string

// The groups.
const (
	GroupHeld    Group = "held"
	GroupFree    Group = "free"
	GroupHoldout Group = "holdout"
)
