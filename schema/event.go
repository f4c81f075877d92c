package schema

import (
	"fmt"
	"math"
	"time"

	"northmere.example/rebound/protocol"
)

// Scope lists region and feeder names, and for an event or protection those of transformers too. Empty means the whole fleet.
type Scope []string

// Call asks for an event.
type Call struct {
	RequestID string    `json:"request_id" minLength:"1" maxLength:"128" doc:"Chosen by the caller. A retry with the same id makes no second event."`
	Name      string    `json:"name,omitempty" maxLength:"128"`
	Scope     Scope     `json:"scope,omitempty" maxItems:"4096" doc:"Region, feeder and transformer names. Empty means the whole fleet."`
	Start     time.Time `json:"start" doc:"Up to seven days ahead. A start with seconds moves to the next whole minute."`

	DurationMin  int       `json:"duration_min,omitempty" minimum:"1" maximum:"720" doc:"Needed unless there is a shape."`
	AskKWPerHome float64   `json:"ask_kw_per_home,omitempty" exclusiveMinimum:"0" maximum:"100" doc:"Over all enrolled homes in scope. Give this, ask_kw, shape or all_available."`
	MinKWPerHome float64   `json:"min_kw_per_home,omitempty" minimum:"0" maximum:"100" doc:"Below this the event is refused whole."`
	AskKW        float64   `json:"ask_kw,omitempty" exclusiveMinimum:"0" maximum:"1e9" doc:"The ask in all. More than the scope can give is scaled down."`
	MinKW        float64   `json:"min_kw,omitempty" minimum:"0" maximum:"1e9" doc:"The minimum in all, in place of min_kw_per_home."`
	Shape        []AskStep `json:"shape,omitempty" maxItems:"48" doc:"In place of a duration and an ask: one that changes step by step. A minimum is for its mean, and an extension lengthens the last step."`
	AllAvailable bool      `json:"all_available,omitempty" doc:"In place of an ask: all that can be promised, as in a preview with no ask. That figure becomes the event's ask_kw."`

	ReboundCeilingPct float64 `json:"rebound_ceiling_pct,omitempty" minimum:"0" maximum:"1000" doc:"Each feeder's limit in recovery, against its no-event peak. Absent means 100."`
	NoHoldout         bool    `json:"no_holdout,omitempty" doc:"Leaves no homes out to measure the event against. It can then give up to 2% more, and its report is modelled."`

	ShownKW *float64 `json:"shown_kw,omitempty" minimum:"0" maximum:"1e9" doc:"The firm kW of the preview that was confirmed. No more is admitted. The event is refused if it would give less by over 1%, or more by over a tenth and 5 kW."`
}

// AsShown reports whether a figure is close to the one that an operator confirmed, if they confirmed any.
func AsShown(shownKW *float64, kw float64) bool {
	return shownKW == nil || math.Abs(kw-*shownKW) <= *shownKW/10+5
}

// KeepsShown is AsShown, but demands 99% of the figure.
func KeepsShown(shownKW *float64, kw float64) bool {
	return shownKW == nil || AsShown(shownKW, kw) && kw >= *shownKW*0.99
}

// Decision is the answer to a call.
type Decision string

// The decisions.
const (
	Pending    Decision = "pending"
	Admitted   Decision = "admitted"
	ScaledDown Decision = "scaled_down"
	Refused    Decision = "refused"
)

// Phase says how far an event has come.
type Phase string

// The phases. A refused event is Ended from the first.
const (
	Reserving  Phase = "reserving"
	Scheduled  Phase = "scheduled"
	Cutting    Phase = "cutting"
	Recovering Phase = "recovering"
	Ended      Phase = "ended"
)

// Event is a call, its answer and its changes.
type Event struct {
	ID       protocol.EventID `json:"id"`
	Call     Call             `json:"call"`
	CalledBy string           `json:"called_by"`
	CalledAt time.Time        `json:"called_at"`

	Shed string `json:"shed,omitempty" doc:"The transformer, if the event is an emergency cut. Its call then has no scope and no ask."`

	Decision Decision `json:"decision" enum:"pending,admitted,scaled_down,refused"`
	Reason   string   `json:"reason,omitempty" doc:"Why it was scaled down or refused, in one sentence."`
	Phase    Phase    `json:"phase" enum:"reserving,scheduled,cutting,recovering,ended"`

	End       time.Time `json:"end" doc:"The end of the cut, after all changes."`
	Cancelled bool      `json:"cancelled,omitempty" doc:"Also if it was shortened to nothing."`
	Revision  int       `json:"revision" doc:"1 for the call; each change adds 1."`

	Unconfirmed    bool             `json:"unconfirmed,omitempty" doc:"A restore has suspended it, and it cuts nobody until it is confirmed. Meanwhile its end is its start."`
	UnconfirmedEnd time.Time        `json:"unconfirmed_end,omitzero" doc:"When its cut will end if it is confirmed."`
	ContinuedAs    protocol.EventID `json:"continued_as,omitempty" doc:"The event that confirming or amending it made."`
	Replaces       protocol.EventID `json:"replaces,omitempty" doc:"The event that this one amends. That is cancelled, unless this one was refused."`
	Series         protocol.EventID `json:"series,omitempty" doc:"The first event of those that were booked together with it."`

	Homes             int     `json:"homes" doc:"Enrolled homes in scope."`
	AskedKW           float64 `json:"asked_kw"`
	AdmittedKW        float64 `json:"admitted_kw" doc:"What the call was promised, net of expected overrides and silent devices. An extension may get less: see promises."`
	AdmittedKWPerHome float64 `json:"admitted_kw_per_home"`

	Steps    []AnsweredStep `json:"steps,omitempty" doc:"How each step of a shape was answered. asked_kw and admitted_kw are then means by length."`
	Promises []Promise      `json:"promises,omitempty" doc:"What is admitted for each part of the cut as it now stands, in order."`

	ExpectedKW float64    `json:"expected_kw" doc:"What the present minute of the cut is likeliest to give: the shortfall's figure if there is one, or else what the cut is steered to, which is a little over its promise. Only promises can be counted on. After the cut it is the last promise."`
	Shortfall  *Shortfall `json:"shortfall,omitempty" doc:"Present while less is expected than was admitted. An event that ended so keeps it."`

	Changes []Change `json:"changes,omitempty"`
	Limits  []Limit  `json:"limits,omitempty" doc:"In the answer to a call, and in an event's limits."`
}

// UnusualTerms words what a call changes from the usual, one phrase for each.
func (c Call) UnusualTerms() (terms []string) {
	if pct := c.ReboundCeilingPct; pct != 0 && pct != 100 {
		ceiling := fmt.Sprintf("a feeder ceiling in recovery of %g%% of the no-event peak", pct)
		if pct > 100 {
			ceiling += ", which allows a new peak"
		}
		terms = append(terms, ceiling)
	}
	if c.NoHoldout {
		terms = append(terms, "no holdout, so its report is only modelled")
	}
	return terms
}

// Promise is what is admitted for the minutes from From up to Until.
type Promise struct {
	From       time.Time `json:"from"`
	Until      time.Time `json:"until"`
	AdmittedKW float64   `json:"admitted_kw"`
	Pending    bool      `json:"pending,omitempty" doc:"Some shards have yet to plan an extension, so admitted_kw is only what the others give."`
}

// MovedMin returns the minutes by which Changes[i] moved the end. A shortening takes off less than it asked for if less was left.
func (e Event) MovedMin(i int) int {
	if e.Changes[i].ByMin >= 0 {
		return e.Changes[i].ByMin
	}
	before := NextMinute(e.Call.Start).Add(time.Duration(e.Call.DurationMin) * time.Minute)
	if i > 0 {
		before = e.Changes[i-1].End
	}
	return max(e.Changes[i].ByMin, int(e.Changes[i].End.Sub(before).Minutes()))
}

// AdmittedAt returns the kW admitted for a moment of the cut, and zero outside it.
func (e Event) AdmittedAt(t time.Time) float64 {
	for _, p := range e.Promises {
		if !t.Before(p.From) && t.Before(p.Until) {
			return p.AdmittedKW
		}
	}
	return 0
}

// Shortfall says that something has taken away part of what an event was admitted with.
type Shortfall struct {
	Since      time.Time `json:"since" doc:"When that was first seen."`
	At         time.Time `json:"at" doc:"The minute that falls shortest, which the two figures are for."`
	AdmittedKW float64   `json:"admitted_kw"`
	ExpectedKW float64   `json:"expected_kw"`
	Causes     []string  `json:"causes" doc:"Stable codes: homes_withdrawn, derated, feeder_limit, frozen, shed, programme_limit, devices_unavailable or forecast."`
	Reason     string    `json:"reason" doc:"The same in one sentence."`
}

// The causes of a Shortfall.
const (
	CauseWithdrawn   = "homes_withdrawn"
	CauseDerated     = "derated"
	CauseFeederLimit = "feeder_limit"
	CauseFrozen      = "frozen"
	CauseShed        = "shed"
	CauseUnavailable = "devices_unavailable"
	CauseForecast    = "forecast"
)

// Limit says why a transformer gives less than it was asked for.
type Limit struct {
	Transformer string  `json:"transformer"`
	Feeder      string  `json:"feeder"`
	AskedKW     float64 `json:"asked_kw"`
	OfferedKW   float64 `json:"offered_kw"`
	Reason      string  `json:"reason" doc:"The limit that bound, as a stable code."`
	Detail      string  `json:"detail,omitempty" doc:"The same in words."`
}

// ReasonRestorePending is the Reason of a transformer on which a restore has left some device's plan unknown.
const ReasonRestorePending = "restore_pending"

// ReasonUnplanned is the Reason of a transformer whose feeder was still being planned when the call had to be decided.
const ReasonUnplanned = "not_planned_in_time"

// ReasonRefused is the Reason of a transformer whose first plans the ledger refused, since it changed while they were made.
const ReasonRefused = "booking_refused"

// Logs of formats 3 and 4 put these words into the state, so those that have been released must stay as they are.
var reasonWords = map[string]string{
	ReasonUnplanned:        "the servers were still planning, and will add what they can to the event",
	ReasonRefused:          "its homes or its limit changed while the call was being planned",
	"load":                 "all the load that can be cut is being cut",
	"comfort":              "homes would grow too cold, or catch up too late",
	"transformer_headroom": "the transformer lacks the room to repay a deeper cut",
	"not_heating":          "its devices are cooling, or its homes need no heat",
	"feeder_ceiling":       "a deeper cut would take the feeder above its ceiling in recovery",
	"promised":             "the rest is promised to other events, which spend the same heat",
	"not_yet_plannable":    "with the events around it, the cut lies too far ahead to be planned yet",
	ReasonProgramme:        "its homes would pass their programme's limit on events or hours",
	ReasonRestorePending:   "some device has yet to say which plan it holds since the restore",
	CauseUnavailable:       "devices are silent, overridden, opted out or excluded",
	CauseWithdrawn:         "homes have since been excluded, opted out, unenrolled or moved",
	CauseDerated:           "transformers' limits have since been lowered",
	CauseFeederLimit:       "the limit of a feeder or a substation has since been lowered",
	CauseFrozen:            "new plans are frozen",
	CauseShed:              "a transformer is being shed",
	CauseForecast:          "the latest forecast and readings leave less to cut",
}

// ExplainReason puts a Limit's Reason, or a cause of a Shortfall, into words.
func ExplainReason(reason string) string {
	if words, known := reasonWords[reason]; known {
		return words
	}
	return reason
}

// ChangeRequest extends, shortens, amends, retargets or cancels an event.
type ChangeRequest struct {
	RequestID string     `json:"request_id" minLength:"1" maxLength:"128" doc:"A retry with the same id makes no second change."`
	ByMin     int        `json:"by_min,omitempty" minimum:"-720" maximum:"720" doc:"Moves the end of the cut; negative shortens."`
	Cancel    bool       `json:"cancel,omitempty"`
	Confirm   bool       `json:"confirm,omitempty" doc:"Calls what is left of an event that a restore suspended. The answer has the new event, which may be scaled down or refused."`
	Amend     *Amendment `json:"amend,omitempty" doc:"Changes the start or the ask, until 3 minutes before the cut. The answer has a new event, which takes the old one's place unless it is refused."`
	Retarget  *Retarget  `json:"retarget,omitempty" doc:"Moves the ask for the rest of a running cut. It stays the same event. A raise may be scaled down or refused: see the answer's target."`
	DryRun    bool       `json:"dry_run,omitempty" doc:"Give the consequences and change nothing."`

	ShownKW *float64 `json:"shown_kw,omitempty" minimum:"0" maximum:"1e9" doc:"For an amendment or a new target, as in a call. For an extension, booked_kw and moving_kw together in the dry run that was confirmed. It gets 409 if they would be less by over 1%, or more by over a tenth and 5 kW."`
}

// Change is an acknowledged ChangeRequest.
type Change struct {
	RequestID  string    `json:"request_id"`
	By         string    `json:"by"`
	At         time.Time `json:"at"`
	ByMin      int       `json:"by_min,omitempty"`
	Cancel     bool      `json:"cancel,omitempty"`
	End        time.Time `json:"end"`
	AdmittedKW float64   `json:"admitted_kw,omitempty" doc:"Promised for the minutes that an extension adds."`
	Pending    bool      `json:"pending,omitempty" doc:"Some shards have yet to plan them, so admitted_kw is only what the others give."`
	Target     *Target   `json:"target,omitempty" doc:"The answer, if it asked for a new target."`
}

// ChangeResult gives the consequences of a change, made or only considered.
type ChangeResult struct {
	Event       Event      `json:"event" doc:"As it stands, or would stand, after the change."`
	DryRun      bool       `json:"dry_run,omitempty"`
	Preview     *Preview   `json:"preview,omitempty" doc:"In the dry run of an amendment, what the new event would get. The event is then the old one."`
	Target      *Target    `json:"target,omitempty" doc:"The answer to a new target."`
	Narrowing   *Narrowing `json:"narrowing,omitempty" doc:"In the dry run of a raise that needs homes of the event's holdout."`
	Unchanged   bool       `json:"unchanged,omitempty" doc:"There was nothing to cancel: the cut is over, or cancelled already."`
	BookedKW    float64    `json:"booked_kw" doc:"Firm in the added minutes with the plans booked so far."`
	MovingKW    float64    `json:"moving_kw" doc:"Expected on top, as acknowledgements let restart slots move."`
	Homes       int        `json:"homes" doc:"Homes whose plans change."`
	RecoveredBy time.Time  `json:"recovered_by,omitzero" doc:"When the last plan ends, by the first round of new plans. Absent if no home is still held."`
	ReachedBy   time.Time  `json:"reachable_recovered_by,omitzero" doc:"In a dry run, the same without devices that are silent, if that is sooner. They are let go sooner if they return."`
	IfMissedBy  time.Time  `json:"if_missed_recovered_by,omitzero" doc:"In a dry run, when the last of the present plans ends, if that is later. A device that loses its link before the change arrives keeps its plan."`

	FormerEnd      time.Time        `json:"former_end,omitzero" doc:"The end of the cut before the change."`
	FormerRevision int              `json:"former_revision,omitempty" doc:"The revision that was changed. Expect it, to make the change that a dry run showed."`
	GivenUp        []Promise        `json:"given_up,omitempty" doc:"What was admitted for the minutes that are taken off."`
	TakenOverBy    protocol.EventID `json:"taken_over_by,omitempty" doc:"A later shed of the same transformer that begins sooner, as a new event, and keeps its homes cut."`

	Outstanding Outstanding `json:"outstanding" doc:"What a cancelling or shortening has yet to reach."`
}

// EventStatus is an event as it runs.
type EventStatus struct {
	Event Event     `json:"event"`
	AsOf  time.Time `json:"as_of"`

	Homes   HomeCounts   `json:"homes"`
	Devices DeviceCounts `json:"devices"`

	BookedKW    float64   `json:"booked_kw" doc:"Firm in the rest of the cut with the plans booked so far."`
	MovingKW    float64   `json:"moving_kw"`
	AtRiskKW    float64   `json:"at_risk_kw"`
	RecoveredBy time.Time `json:"recovered_by,omitzero" doc:"When it lets go of its last home, or a later cut takes over."`

	LateHomes    int    `json:"late_homes,omitempty" doc:"Homes expected to be over 1 °C colder than with no event, six hours or more after the cut."`
	LateRecovery string `json:"late_recovery,omitempty" doc:"A warning, if that is over 5% of its homes."`

	Outstanding Outstanding `json:"outstanding,omitzero" doc:"What its cancelling or shortening has yet to reach."`

	MissingShards int `json:"missing_shards,omitempty" doc:"Shards that did not answer, and are left out."`
}

// HomeCounts counts the homes in an event. All but Planned are parts of Planned, and may overlap.
type HomeCounts struct {
	Planned    int `json:"planned"`
	Armed      int `json:"armed" doc:"Have acknowledged a plan for the event."`
	Silent     int `json:"silent"`
	Overriding int `json:"overriding"`
	AtFloor    int `json:"at_floor"`
	Held       int `json:"held" doc:"Still under a plan for this event. Once a later cut has begun, its homes count there."`
}

// DeviceCounts counts the devices in an event.
type DeviceCounts struct {
	Planned int `json:"planned"`
	Armed   int `json:"armed"`
	Current int `json:"current" doc:"Hold their newest plan."`
}

// NextMinute returns t if it is on a whole minute, and otherwise the next one. Cuts begin and end on those.
func NextMinute(t time.Time) time.Time { return t.Add(time.Minute - 1).Truncate(time.Minute) }
