package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// The tables of an import of billing meters.
const (
	TableHouseMeters = "house_meters"
	TableMeterMap    = "meter_map"
)

// HouseReadings is a run of one billing meter's intervals.
type HouseReadings struct {
	// Meter may be left out where Home has only one.
	Meter string `json:"meter,omitempty"`
	// Home places the meter if it is enrolled, and otherwise Transformer does.
	Home        string    `json:"home,omitempty"`
	Transformer string    `json:"transformer,omitempty"`
	Start       time.Time `json:"start"`
	IntervalS   int       `json:"interval_s"`
	// KWh has what the home drew in each interval, or nil where that is not known. It may be net of what it gave back.
	KWh []*float64 `json:"kwh"`
	// Exported marks a channel that counts what the home gave back.
	Exported bool `json:"exported,omitempty"`
}

// MeterVerdict says how an event's report compares with billing meters.
type MeterVerdict string

// The verdicts.
const (
	MetersWaiting    MeterVerdict = "waiting"
	MetersNoBaseline MeterVerdict = "no_baseline"
	MetersAgree      MeterVerdict = "agree"
	MetersUnclear    MeterVerdict = "unclear"
	MetersShowLess   MeterVerdict = "less"
	MetersShowMore   MeterVerdict = "more"
)

// MeterCheck compares an event's report with what billing meters show.
type MeterCheck struct {
	Event protocol.EventID `json:"event"`
	From  time.Time        `json:"from" doc:"The start of the whole hours that are compared."`
	Until time.Time        `json:"until"`
	MeterComparison
	Message string `json:"message" doc:"The verdict, as a sentence."`

	Hours   []MeterHour   `json:"hours"`
	Feeders []FeederCheck `json:"feeders"`
}

// MeterComparison has means over the hours that are compared, of the homes that have been read.
type MeterComparison struct {
	Verdict    MeterVerdict `json:"verdict" enum:"waiting,no_baseline,agree,unclear,less,more" doc:"With less or more, the meters differ from the report by over error_kw. With unclear they do not, but could not tell the cut from none."`
	Homes      int          `json:"homes" doc:"Enrolled homes in scope."`
	HomesRead  int          `json:"homes_read" doc:"Those whose transformers are in the comparison."`
	ReportedKW float64      `json:"reported_kw" doc:"The report's reduction, with that of overlapping events, in proportion to the homes read."`
	HeldKW     float64      `json:"held_kw,omitempty" doc:"The part of reported_kw that is there only if the cut was made, on which an operator has yet to rule."`
	MeteredKW  float64      `json:"metered_kw" doc:"The reduction by the meters alone."`
	ErrorKW    float64      `json:"error_kw" doc:"Two standard deviations of the difference between them."`
}

// FeederCheck is one feeder's part of a MeterCheck.
type FeederCheck struct {
	Feeder string `json:"feeder"`
	MeterComparison
}

// MeterHour is one hour of a MeterCheck.
type MeterHour struct {
	At         time.Time `json:"at"`
	BaselineKW float64   `json:"baseline_kw" doc:"What the meters would have read with no event, going by other days."`
	LoadKW     float64   `json:"load_kw" doc:"What they read."`
	MeteredKW  float64   `json:"metered_kw"`
	ReportedKW float64   `json:"reported_kw"`
}
