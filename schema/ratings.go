package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// The tables of an import of ratings.
const (
	TableFeeders     = "feeders"
	TableSubstations = "substations"
)

// Ratings are the limits on the whole loads of feeders and substations. As a change, it leaves alone whatever it does not give.
type Ratings struct {
	Substations []SubstationRating `json:"substations" required:"false" maxItems:"10000"`
	Feeders     []FeederRating     `json:"feeders" required:"false" maxItems:"10000"`
}

// SubstationRating is one substation, or one transformer bank in it.
type SubstationRating struct {
	Name    string   `json:"name" minLength:"1" maxLength:"128"`
	LimitKW *float64 `json:"limit_kw,omitempty" minimum:"0" maximum:"1000000" doc:"Absent if it has none. In a change, 0 takes it away."`
}

// FeederRating is one feeder.
type FeederRating struct {
	Name       string   `json:"name" minLength:"1" maxLength:"128"`
	Substation *string  `json:"substation,omitempty" maxLength:"128" doc:"Absent if it has none. In a change, an empty name takes it out of its own."`
	LimitKW    *float64 `json:"limit_kw,omitempty" minimum:"0" maximum:"1000000" doc:"Absent if it has none. In a change, 0 takes it away."`
}

// RatingsResult says what a change of ratings did, or would do.
type RatingsResult struct {
	DryRun          bool        `json:"dry_run,omitempty"`
	Version         Version     `json:"version,omitempty" doc:"In a dry run, the latest version of the feeders and substations named."`
	Changed         int         `json:"changed"`
	Changes         []RowChange `json:"changes" doc:"The first 100."`
	NeedsConfirming []RowError  `json:"needs_confirming,omitempty" doc:"Why it is refused unless it is confirmed."`
	IgnoredColumns  []string    `json:"ignored_columns,omitempty"`
	Notes           []string    `json:"notes,omitempty"`

	AtStake []CutAtStake `json:"at_stake,omitempty" doc:"Booked cuts on feeders whose rating, or whose substation's, is lowered. They may fall short, since they must recover under it. The first 100."`
}

// CutAtStake is an admitted event whose promise a change may break.
type CutAtStake struct {
	Event      protocol.EventID `json:"event"`
	Name       string           `json:"name,omitempty"`
	Start      time.Time        `json:"start"`
	End        time.Time        `json:"end"`
	AdmittedKW float64          `json:"admitted_kw"`
}

// LimitStep changes an order's limit at a time.
type LimitStep struct {
	From    time.Time `json:"from"`
	LimitKW float64   `json:"limit_kw,omitempty" minimum:"0" maximum:"1000000" doc:"Left out, there is none until the next step."`
}

// LimitKind says what a limit on a whole load is of.
type LimitKind string

// The kinds of limit.
const (
	LimitOfFeeder     LimitKind = "feeder"
	LimitOfSubstation LimitKind = "substation"
	LimitOfOrder      LimitKind = "order"
	LimitProposed     LimitKind = "proposed"
)

// LimitOverload is what is expected of the load under one rating, or one order's limit.
type LimitOverload struct {
	Kind LimitKind `json:"kind" enum:"feeder,substation,order,proposed" doc:"proposed is the request's own limit_kw."`
	Name string    `json:"name,omitempty" doc:"The feeder, the substation, or the order's number."`
	LoadProspect
}

// LoadProspect is what is expected of a whole load while it has a limit, with no protection and with it.
type LoadProspect struct {
	LimitKW          float64   `json:"limit_kw" doc:"At peak_at."`
	PeakAt           time.Time `json:"peak_at,omitzero" required:"false" doc:"When it is furthest over its limit, or nearest to it."`
	PeakKW           float64   `json:"peak_kw"`
	ProtectedPeakKW  float64   `json:"protected_peak_kw"`
	OverMin          int       `json:"over_min"`
	ProtectedOverMin int       `json:"protected_over_min"`
}
