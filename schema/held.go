package schema

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Doubt is a question about a settlement row that no report can answer. The row is held out of statements until an operator rules on it.
type Doubt string

// The doubts.
const (
	DoubtLostPlans  Doubt = "lost_plans"
	DoubtWrongTime  Doubt = "wrong_time"
	DoubtTwinMeters Doubt = "twin_meters"
	DoubtDualFuel   Doubt = "dual_fuel"
)

// Answer is what an operator says of a doubt.
type Answer string

// The answers.
const (
	AnswerMade      Answer = "made"
	AnswerCancelled Answer = "cancelled"
	AnswerTwoMeters Answer = "two_meters"
	AnswerOneMeter  Answer = "one_meter"
	AnswerElectric  Answer = "electric"
	AnswerGas       Answer = "gas"
)

// Question is a doubt as it is put to an operator. With Yes the kWh that are held are paid, and with No they are not.
type Question struct {
	Doubt Doubt  `json:"doubt" enum:"lost_plans,wrong_time,twin_meters,dual_fuel"`
	Text  string `json:"question"`
	Yes   Answer `json:"pays" enum:"made,two_meters,electric" doc:"The answer that pays what is held."`
	No    Answer `json:"drops" enum:"cancelled,one_meter,gas" doc:"The answer that does not."`
	// ByHome says that the answer may differ from home to home.
	ByHome bool `json:"by_home" doc:"A ruling may name homes."`
}

// Questions has every doubt. To hold rows for another, add it here and have package settle say what is at stake.
var Questions = []Question{
	{DoubtLostPlans, "A restore lost these homes' plans. Was the cut made, or had it been cancelled or moved?", AnswerMade, AnswerCancelled, false},
	{DoubtWrongTime, "The servers and most devices disagreed on the time, so nothing measured this cut. Was it made?", AnswerMade, AnswerCancelled, false},
	{DoubtTwinMeters, "Heat pumps in each of these homes report the same room and the same watts. Has each its own meter, or do they share one?", AnswerTwoMeters, AnswerOneMeter, true},
	{DoubtDualFuel, "These homes' heaters, or their transformers' meters, suggest that they drew no power for heat around the cut. Were they on electric heat, or on gas?", AnswerElectric, AnswerGas, true},
}

// Question returns the first that an answer is to, and whether there is one.
func (a Answer) Question() (Question, bool) {
	i := slices.IndexFunc(Questions, func(q Question) bool { return a == q.Yes || a == q.No })
	if i < 0 {
		return Question{}, false
	}
	return Questions[i], true
}

// Settles reports whether an answer is to a doubt. One ruling settles all that have the same answers.
func (a Answer) Settles(doubt Doubt) bool {
	return slices.ContainsFunc(Questions, func(q Question) bool { return q.Doubt == doubt && (a == q.Yes || a == q.No) })
}

// HeldRows adds up an event's rows that are held for one doubt.
type HeldRows struct {
	Question
	Rows int     `json:"rows"`
	KWh  float64 `json:"held_kwh"`
}

// RulingRequest answers a doubt for an event's held rows.
type RulingRequest struct {
	Answer   Answer   `json:"answer" enum:"made,cancelled,two_meters,one_meter,electric,gas"`
	Homes    []string `json:"homes,omitempty" maxItems:"10000" doc:"Only these homes' rows. By default, all that are held for that doubt."`
	KWh      float64  `json:"kwh,omitempty" minimum:"0" doc:"With made: what the held rows gave in all, if you know, as when the cut had been shortened."`
	ShownKWh *float64 `json:"shown_kwh,omitempty" doc:"The paid_kwh of a dry run. The ruling is refused if it would now pay over 1% more or less."`
}

// Sizing says where a ruling's figure came from.
type Sizing string

// The sizings.
const (
	SizedByEstimate    Sizing = "estimate"
	SizedByHouseMeters Sizing = "house_meters"
	SizedByOperator    Sizing = "operator"
)

// Explain says it in words.
func (s Sizing) Explain() string {
	return map[Sizing]string{
		SizedByEstimate:    "as estimated from plans and the devices' energy totals",
		SizedByHouseMeters: "as house meters show",
		SizedByOperator:    "as the operator says",
	}[s]
}

// Ruling is an operator's answer to a doubt. It stands for good.
type Ruling struct {
	Event      protocol.EventID `json:"event"`
	Answer     Answer           `json:"answer" enum:"made,cancelled,two_meters,one_meter,electric,gas"`
	Homes      []string         `json:"homes,omitempty"`
	Rows       int              `json:"rows" doc:"The held rows that it settles. Only cancelled can be given before they are all known, and it then applies to any that are held later."`
	HeldKWh    float64          `json:"held_kwh"`
	PaidKWh    float64          `json:"paid_kwh" doc:"What it adds to those rows. Each gets the same share of its held_kwh, up to its baseline."`
	Holdouts   int              `json:"holdouts,omitempty" doc:"The rows among those of homes that were left out, which are held with their strata."`
	HoldoutKWh float64          `json:"holdout_kwh,omitempty" doc:"Their part of paid_kwh, which is on top of what the others gave."`
	SizedBy    Sizing           `json:"sized_by,omitempty" enum:"estimate,house_meters,operator"`
	By         string           `json:"by"`
	DryRun     bool             `json:"dry_run,omitempty"`
}
