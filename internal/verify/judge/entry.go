// Package judge judges a simulated run from what homes did, what meters would
// truly have read, and what the operator was told. It shares no arithmetic with
// the dispatcher, and imports nothing of it.
//
// Each independent part of a run feeds a Judge with entries, in time order. The
// judges' tallies are merged, and Conclude sets them against the operator's log.
// docs/history.md describes the same data as files.
package judge

import "northmere.example/rebound/protocol"

// Kind says what an Entry records, and so which of its fields are set.
type Kind string

// What servers did. Every entry but a Headroom or a Load names a Device.
const (
	// Sent: Plan, booked on Transformer, left a server, delivered or not. Repeats may be left out.
	Sent Kind = "sent"
	// Headroom: Transformer's committed headroom is Schedule, and zero where that is Free.
	// It precedes the plans that were booked with it, and Figures is what they rested on.
	Headroom Kind = "headroom"
)

// What devices did, from their own logs.
const (
	// Stored and Declined: the device durably adopted or declined Version.
	Stored   Kind = "stored"
	Declined Kind = "declined"
	// Acknowledged: the device first sent a report that holds Version. Clean says that its link was up
	// from the call on and dropped neither plan nor report; Delay is what the link added to both.
	Acknowledged Kind = "acknowledged"
	// Drew: from now on the device draws Watts, in Mode, under Version. Made whenever one of the
	// three changes, except between two states that are not in ModePlan. Discharge counts as zero.
	Drew Kind = "drew"
	// Noted: the device made Note.
	Noted Kind = "noted"
	// Told: the device heard that its notes up to Note.Number are recorded.
	Told Kind = "told"
	// Breach: the home's true state broke a comfort rule, for Reason. One entry an episode.
	Breach Kind = "breach"
	// Returned: the device's link came back after a cut. Current: it has since heard from the
	// dispatcher all that it missed; Delay is what the link added.
	Returned Kind = "returned"
	Current  Kind = "current"
)

// What the dispatcher's record holds. These may come in any order, but before the device's Ended.
const (
	RecordedPlan Kind = "recorded_plan" // Version, released at At
	RecordedAck  Kind = "recorded_ack"  // Version, committed at At
	RecordedNote Kind = "recorded_note" // Note
)

// The closing entries.
const (
	// Ended closes a device's log. Transformer is where it truly is, and Settled comes from its Contact.
	Ended Kind = "ended"
	// Load gives Transformer's Truth.
	Load Kind = "load"
)

// Entry is one fact about a run. At is true time.
type Entry struct {
	At          protocol.Instant  `json:"at"`
	Kind        Kind              `json:"kind"`
	Transformer string            `json:"transformer,omitempty"`
	Device      string            `json:"device,omitempty"`
	Version     protocol.Version  `json:"version,omitempty"`
	Plan        *protocol.Plan    `json:"plan,omitempty"`
	Schedule    protocol.Schedule `json:"schedule,omitempty"`
	Figures     *Figures          `json:"figures,omitempty"`
	Note        protocol.Note     `json:"note,omitzero"`
	Mode        protocol.Mode     `json:"mode,omitempty"`
	Watts       protocol.Watts    `json:"watts,omitempty"`
	Clean       bool              `json:"clean,omitempty"`
	Delay       protocol.Millis   `json:"delay_ms,omitempty"`
	Settled     protocol.Instant  `json:"settled,omitempty"`
	Reason      string            `json:"reason,omitempty"`
	Truth       *Truth            `json:"truth,omitempty"`
}

// Truth is what happened behind one transformer. Each series has a value for every minute of the run.
type Truth struct {
	Transformer string `json:"transformer"`
	Feeder      string `json:"feeder"`
	Homes       int    `json:"homes"` // enrolled
	// Limit is the limit from each step's minute on. The first step is at the run's start.
	Limit []protocol.Step  `json:"limit"`
	Load  []protocol.Watts `json:"load"`
	// Twins holds the load with no events: first the twin, then four that differ from it in phase.
	Twins [][]protocol.Watts `json:"twins"`
	// Cold counts the enrolled homes that are more than 1 °C below their twin.
	Cold []int32 `json:"cold"`
	// Overrides lists each time that a resident overrode a plan.
	Overrides []Override `json:"overrides,omitempty"`
	// PowerCuts lists the times without mains. If the run has any, and the transformer serves homes that are
	// not enrolled, Enrolled and TwinEnrolled give the part of Load and of the twin's that enrolled homes drew.
	PowerCuts    []Span           `json:"power_cuts,omitempty"`
	Enrolled     []protocol.Watts `json:"enrolled,omitempty"`
	TwinEnrolled []protocol.Watts `json:"twin_enrolled,omitempty"`
	// ChillMinutes sums the enrolled homes' degree-minutes below their thermostats' deadband, less their twins'.
	// PlanMinutes sums the minutes in which a plan governed any of a home's devices.
	ChillMinutes float64 `json:"chill_degree_minutes,omitempty"`
	PlanMinutes  int     `json:"plan_minutes,omitempty"`
	// Heat pumps started CompressorStarts times in the CompressorTime that they spent under a plan.
	CompressorStarts int             `json:"compressor_starts,omitempty"`
	CompressorTime   protocol.Millis `json:"compressor_ms,omitempty"`
	// Residents took HotWater from enrolled tanks. Of that, Lukewarm came from one under 15% full, or in the twin TwinLukewarm.
	HotWater     protocol.WattHours `json:"hot_water,omitempty"`
	Lukewarm     protocol.WattHours `json:"lukewarm,omitempty"`
	TwinLukewarm protocol.WattHours `json:"twin_lukewarm,omitempty"`
	// The rest are sums over enrolled homes at the end of the run; debts are twin less true.
	HeatDebt        protocol.CentiC    `json:"heat_debt"`
	BatteryDebt     protocol.WattHours `json:"battery_debt"`
	BatteryCapacity protocol.WattHours `json:"battery_capacity"`
}

// Override is a resident's override. Home tells the homes of a transformer apart.
type Override struct {
	Home int             `json:"home"`
	At   protocol.Minute `json:"at"`
}

// reportsToSettle is ten minutes' worth at the usual rate: ample for a note or
// an acknowledgement to get through message loss and a failover.
const reportsToSettle = 60

// Contact works out until when a device's doings must be in the record. A
// device that is cut off to the end cannot be expected to have told all.
type Contact struct {
	count          int32
	mark, previous protocol.Instant
}

// Delivered counts a report, made at the given time, that reached a server able to take it.
func (c *Contact) Delivered(made protocol.Instant) {
	c.count++
	if c.count == reportsToSettle {
		c.count, c.previous, c.mark = 0, c.mark, made
	}
}

// Settled returns a moment since which at least reportsToSettle reports were delivered.
func (c *Contact) Settled() protocol.Instant { return c.previous }
