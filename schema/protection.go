package schema

import (
	"cmp"
	"time"
)

// MaxProtectionMin is the length of the longest timed order: 366 days.
const MaxProtectionMin = 527_040

// MaxFeederKW is the highest limit that an order may set.
const MaxFeederKW = 1_000_000

// MaxLimitSteps is the most changes to one order's limit: a week of quarter hours.
const MaxLimitSteps = 700

// Protect asks for transformers to be kept under their limits, with no event.
type Protect struct {
	RequestID   string      `json:"request_id" minLength:"1" maxLength:"128" doc:"Chosen by the caller. A retry with the same id makes no second order."`
	Name        string      `json:"name,omitempty" maxLength:"128"`
	Scope       Scope       `json:"scope,omitempty" maxItems:"4096" doc:"Region, substation, feeder and transformer names. Empty means the whole fleet."`
	Start       time.Time   `json:"start,omitzero" required:"false" doc:"Left out, it starts at once."`
	DurationMin int         `json:"duration_min,omitempty" minimum:"0" maximum:"527040" doc:"Left out, it stands until it is ended."`
	LimitKW     float64     `json:"limit_kw,omitempty" exclusiveMinimum:"0" maximum:"1000000" doc:"Also holds the whole load of the feeders in scope under this."`
	Steps       []LimitStep `json:"steps,omitempty" maxItems:"700" doc:"Later changes to limit_kw, in order."`
	Replaces    int         `json:"replaces,omitempty" minimum:"0" maximum:"2147483647" doc:"An order that is ended as this one is given, with no gap. If somebody else has ended or replaced it, this one is refused."`
}

// ProtectionState says whether an order is in force.
type ProtectionState string

// The states of an order.
const (
	ProtectionScheduled ProtectionState = "scheduled"
	ProtectionInForce   ProtectionState = "in_force"
	ProtectionEnded     ProtectionState = "ended"
)

// Protection is an order to keep transformers under their limits.
type Protection struct {
	ID         int             `json:"id"`
	RequestID  string          `json:"request_id"`
	Name       string          `json:"name,omitempty"`
	Scope      Scope           `json:"scope,omitempty"`
	State      ProtectionState `json:"state" enum:"scheduled,in_force,ended" doc:"Homes are let go one at a time, in the hours after it has ended."`
	Operator   string          `json:"operator"`
	GivenAt    time.Time       `json:"given_at"`
	Start      time.Time       `json:"start"`
	End        time.Time       `json:"end,omitzero" required:"false" doc:"Absent while it is a standing order. It is never before the start."`
	EndedBy    string          `json:"ended_by,omitempty" doc:"The operator who ended it, unless it ran its time."`
	NeverBegan bool            `json:"never_began,omitempty" doc:"It was ended before its start."`

	LimitKW        float64       `json:"limit_kw,omitempty" doc:"What the whole load of its feeders is held under, until its first step."`
	Steps          []LimitStep   `json:"steps,omitempty"`
	PresentLimitKW float64       `json:"present_limit_kw,omitempty" doc:"Its limit now, or as it starts, or as it ended. Absent in a step that has none."`
	NextStep       *LimitStep    `json:"next_step,omitempty" doc:"The next change to that."`
	Shares         []FeederShare `json:"shares,omitempty" doc:"What each feeder has of the limit now, or as the order starts. Absent until it has been divided, which takes a minute or so."`
}

// OverloadRequest asks which transformers will pass their limits in the next 24 hours, and what protection would do about it.
type OverloadRequest struct {
	Scope       Scope     `json:"scope,omitempty" maxItems:"4096" doc:"Region, substation, feeder and transformer names. Empty means the whole fleet."`
	Start       time.Time `json:"start,omitzero" required:"false" doc:"When the order would start. Left out, at once."`
	DurationMin int       `json:"duration_min,omitempty" minimum:"0" maximum:"527040" doc:"Left out, it would be a standing order."`
	LimitKW     float64   `json:"limit_kw,omitempty" exclusiveMinimum:"0" maximum:"1000000" doc:"Also holds the whole load of the feeders in scope under this."`
	Replaces    int       `json:"replaces,omitempty" minimum:"0" maximum:"2147483647" doc:"An order that this one would end."`
	Limit       int       `json:"limit,omitempty" minimum:"0" maximum:"100000" doc:"How many transformers to list, the worst first. The default is 100."`
	AtOnce      bool      `json:"at_once,omitempty" doc:"Answer without waiting, with figures up to about 15 minutes old. See pending. It has no effect with start, duration_min, limit_kw or a transformer in scope."`
}

// Overloads is the preview of a protection order, and tonight's list.
type Overloads struct {
	AsOf  time.Time `json:"as_of"`
	Until time.Time `json:"until" doc:"The end of the time that the figures cover."`
	OverloadTotals
	List          []Overload       `json:"list" doc:"Transformers that are likely to pass their limit with no protection, or that would take turns. The longest over come first."`
	Pending       int              `json:"pending,omitempty" doc:"With at_once, transformers that are still being worked out. They are left out, or shown as before the latest change. Ask again."`
	MissingShards int              `json:"missing_shards,omitempty" doc:"Shards that did not answer. Their transformers are left out."`
	Feeders       []FeederOverload `json:"feeders,omitempty" doc:"Present if limit_kw was given."`
	Limits        []LimitOverload  `json:"limits,omitempty" doc:"Each rating and each order's limit that lies wholly in scope. The longest over come first."`
	Stricter      []Protection     `json:"stricter,omitempty" doc:"Orders that hold the same feeders under limit_kw or less, in some of the same time. The lowest limit applies."`
	AtStake       []CutAtStake     `json:"at_stake,omitempty" doc:"Booked cuts that run or recover under limit_kw, unless that is no lower than the replaced order's. They may fall short. The first 100."`
}

// FeederShare is one feeder's part of an order's limit.
type FeederShare struct {
	Feeder  string  `json:"feeder"`
	LimitKW float64 `json:"limit_kw"`
}

// FeederOverload is what is expected of a feeder while an order limits it, with no protection and with it.
type FeederOverload struct {
	Feeder string `json:"feeder"`
	LoadProspect
}

// OverloadTotals sums over the transformers in scope.
type OverloadTotals struct {
	Transformers int `json:"transformers"`
	Homes        int `json:"homes"`
	Likely       int `json:"likely" doc:"Transformers that are more likely than not to pass their limit with no protection."`
	Saved        int `json:"saved" doc:"Those of them that protection would keep under it."`
	// The rest is over all transformers, since many small chances add up.
	OverMin          float64 `json:"over_min" doc:"Expected minutes over the limit with no protection, summed over transformers."`
	ProtectedOverMin float64 `json:"protected_over_min" doc:"The same, with protection."`
	TakingTurns      int     `json:"taking_turns" doc:"Transformers on which homes would take turns."`
	HeldHomes        int     `json:"held_homes" doc:"Homes that would get a plan."`
}

// Add counts more transformers in.
func (t *OverloadTotals) Add(more OverloadTotals) {
	t.Transformers, t.Homes, t.Likely, t.Saved = t.Transformers+more.Transformers, t.Homes+more.Homes, t.Likely+more.Likely, t.Saved+more.Saved
	t.OverMin, t.ProtectedOverMin = t.OverMin+more.OverMin, t.ProtectedOverMin+more.ProtectedOverMin
	t.TakingTurns, t.HeldHomes = t.TakingTurns+more.TakingTurns, t.HeldHomes+more.HeldHomes
}

// Remedy says what protection does for a transformer.
type Remedy string

// The remedies.
const (
	RemedySaved   Remedy = "saved"
	RemedyEased   Remedy = "eased"
	RemedyBeyond  Remedy = "beyond"
	RemedyUnknown Remedy = "unknown"
	RemedyOutside Remedy = "outside"
)

// Overload is what is expected of one transformer.
type Overload struct {
	Transformer string  `json:"transformer"`
	Feeder      string  `json:"feeder"`
	Homes       int     `json:"homes"`
	LimitKW     float64 `json:"limit_kw"`

	Chance  float64   `json:"chance" doc:"That it passes its limit with no protection, from 0 to 1. Thermostats that happen to run together take a transformer past a limit that its mean load is well under."`
	From    time.Time `json:"from,omitzero" required:"false" doc:"When the risk is greatest: from here until 'until'."`
	Until   time.Time `json:"until,omitzero" required:"false"`
	PeakAt  time.Time `json:"peak_at"`
	MeanKW  float64   `json:"mean_kw" doc:"Its mean load then."`
	PeakKW  float64   `json:"peak_kw" doc:"The load that it is as likely to pass as not, in its worst quarter of an hour."`
	OverMin float64   `json:"over_min" doc:"Expected minutes over its limit."`

	Protected        bool    `json:"protected" doc:"An order already covers it at its peak."`
	ProtectedOverMin float64 `json:"protected_over_min"`
	Remedy           Remedy  `json:"remedy" enum:"saved,eased,beyond,unknown,outside" doc:"saved: protection keeps it under its limit. eased: it takes off at least a quarter of the time over, and leaves at most an hour. beyond: it needs more than its homes can give. unknown: so it seems, but a quarter or more of its homes are silent. outside: it passes its limit before the order starts or after it ends."`
	HeldHomes        int     `json:"held_homes"`
}

// CompareOverloads puts the longest over first.
func CompareOverloads(a, b Overload) int {
	return cmp.Or(cmp.Compare(b.OverMin, a.OverMin), cmp.Compare(a.Transformer, b.Transformer))
}
