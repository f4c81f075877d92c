package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// LiveEvery is the time between samples of the live feed.
const LiveEvery = 5 * time.Second

// LiveQuality says how far a sample's figures can be relied on.
type LiveQuality string

// The qualities, from best to worst.
const (
	// LiveGood rests on fresh reports.
	LiveGood LiveQuality = "good"
	// LiveEstimated means that over a tenth of the devices are out of touch, so that models stand in for them.
	LiveEstimated LiveQuality = "estimated"
	// LiveStale means that a part is over 15 seconds old.
	LiveStale LiveQuality = "stale"
	// LivePartial means that a part is left out, so the figures are too low.
	LivePartial LiveQuality = "partial"
)

// LiveQualities lists them in that order.
var LiveQualities = []LiveQuality{LiveGood, LiveEstimated, LiveStale, LivePartial}

// LiveQuery narrows the samples of the live feed. The fleet's figures are always of the whole fleet.
type LiveQuery struct {
	Feeders   []string `query:"feeder,explode" maxItems:"4096" doc:"List only these feeders."`
	FleetOnly bool     `query:"fleet_only" doc:"List no feeders."`
}

// LiveSample is one moment of the live feed.
type LiveSample struct {
	At      time.Time    `json:"at" doc:"A multiple of five seconds. To resume a stream, give it as after."`
	Fleet   LiveFigures  `json:"fleet"`
	Events  []LiveEvent  `json:"events,omitempty" doc:"Those that are cutting or recovering."`
	Feeders []LiveFeeder `json:"feeders,omitempty"`
}

// LiveFigures are those of the fleet, or of one feeder.
type LiveFigures struct {
	AsOf      time.Time   `json:"as_of" doc:"When the oldest part was read."`
	Quality   LiveQuality `json:"quality" enum:"good,estimated,stale,partial"`
	LoadKW    float64     `json:"load_kw" doc:"On all transformers, by their meters' newest readings, or estimated where a meter is not live."`
	DevicesKW float64     `json:"devices_kw" doc:"What the enrolled devices that are in touch last reported."`
	LiveCut
}

// LiveCut is what events give and could give. Where they overlap, it is their sum.
type LiveCut struct {
	TargetKW    float64 `json:"target_kw" doc:"What is admitted for this minute."`
	ReductionKW float64 `json:"reduction_kw" doc:"The mean over the last minute. It is negative in a rebound."`
	ErrorKW     float64 `json:"error_kw" doc:"Half the width of the error band of a quarter hour's mean."`
	RoomUpKW    float64 `json:"room_up_kw" doc:"About how far the target could be raised for the rest of the cut."`
	RoomDownKW  float64 `json:"room_down_kw" doc:"How far it could be lowered."`
}

// LiveEvent is one event's part of a sample.
type LiveEvent struct {
	Event protocol.EventID `json:"event"`
	Phase Phase            `json:"phase" enum:"cutting,recovering"`
	LiveCut
}

// LiveFeeder is one feeder's part of a sample.
type LiveFeeder struct {
	Feeder string `json:"feeder"`
	LiveFigures
}
