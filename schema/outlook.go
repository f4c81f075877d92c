package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// WeekQuery asks about the next seven days.
type WeekQuery struct {
	Scope       Scope `query:"scope,explode" doc:"Feeders or regions. The default is all."`
	DurationMin int   `query:"duration_min" minimum:"0" maximum:"720" doc:"The length of the cuts that firm_kw is for. The default is 240."`
}

// Progress says how far an outlook has been worked out, and from what.
type Progress struct {
	Homes        int    `json:"homes" doc:"Enrolled homes in scope."`
	SampledHomes int    `json:"sampled_homes" doc:"Those that are simulated for every figure. If they are fewer, the figures are scaled up, and are estimates."`
	Pending      int    `json:"pending" doc:"Figures that are still being worked out. Ask again for them: the work stops if nobody does."`
	Problem      string `json:"problem,omitempty" doc:"Why the last attempt at one failed."`
}

// Week is the load, and what could be cut, in each hour ahead.
type Week struct {
	Progress
	DurationMin int        `json:"duration_min"`
	Hours       []WeekHour `json:"hours"`
	Events      []Event    `json:"events" doc:"Those that are booked or cutting in any part of the scope, in order of their starts."`
}

// WeekHour is one hour. A figure that is pending is absent.
type WeekHour struct {
	Start      time.Time          `json:"start"`
	OutdoorC   *float64           `json:"outdoor_c,omitempty" doc:"Absent past the end of the forecast, where the last temperature is taken to hold."`
	LoadKW     *float64           `json:"load_kw,omitempty" doc:"Forecast, with no event."`
	FirmKW     *float64           `json:"firm_kw,omitempty" doc:"What a cut that starts then could be promised, on top of what is booked. Hours are alternatives, and do not add up."`
	AsOf       time.Time          `json:"as_of,omitzero" doc:"When firm_kw was worked out."`
	PromisedKW float64            `json:"promised_kw" doc:"The mean over the hour of what the week's events have been admitted with, in all their scopes."`
	Events     []protocol.EventID `json:"events,omitempty"`
}

// CapacityQuery asks for every combination of some temperatures, hours and lengths.
type CapacityQuery struct {
	Scope        Scope     `query:"scope,explode" doc:"Feeders or regions. The default is all."`
	OutdoorC     []float64 `query:"outdoor_c,explode" maxItems:"12" doc:"The default is -5, -15 and -25."`
	Hours        []int     `query:"hour,explode" maxItems:"24" doc:"Local hours at which the cut starts. The default is 6 and 16."`
	DurationsMin []int     `query:"duration_min,explode" maxItems:"8" doc:"The default is 60, 120, 180 and 240."`
}

// Capacity is what one cut could be promised on a weekday that stays at one temperature, with no other event near it.
type Capacity struct {
	Progress
	Cells []CapacityCell `json:"cells"`
}

// CapacityCell is one combination.
type CapacityCell struct {
	OutdoorC    float64  `json:"outdoor_c"`
	Hour        int      `json:"hour"`
	DurationMin int      `json:"duration_min"`
	FirmKW      *float64 `json:"firm_kw,omitempty" doc:"Absent while it is pending."`
}
