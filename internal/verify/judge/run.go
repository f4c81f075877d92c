package judge

import "northmere.example/rebound/protocol"

// StrategyLedger names the product's own strategy. Any other is a yardstick, which has no plans or record.
const StrategyLedger = "ledger"

// Run describes a run, and holds everything that its operator sent and got.
type Run struct {
	Scenario string          `json:"scenario"`
	Seed     int64           `json:"seed"`
	Mode     string          `json:"mode"`
	Strategy string          `json:"strategy"`
	Settings string          `json:"settings,omitempty"` // the strategy's, in words
	TimeZone string          `json:"time_zone"`
	Start    protocol.Minute `json:"start"`
	End      protocol.Minute `json:"end"` // where it stopped
	// PlannedEnd is later than End if the run was stopped early.
	PlannedEnd protocol.Minute `json:"planned_end"`
	// Transformers counts the whole grid, so that a history with a part missing can be told.
	Transformers int `json:"transformers"`
	// NotRun lists the timeline steps that could not be performed.
	NotRun []string `json:"not_run"`

	Exchanges []Exchange `json:"exchanges"`
	Polls     []Poll     `json:"polls"`
	// NoMajority lists the times in which the servers had no majority.
	NoMajority []Span `json:"no_majority"`
	// Commits maps the time that the record gives an acknowledgement to one by which it had been committed.
	// One that is missing was never seen to commit. If the map is nil, the record's times are the commits'.
	Commits map[protocol.Instant]protocol.Instant `json:"commits,omitzero"`
	// Disagreement tells of a server whose state came to differ from the others', if one did.
	Disagreement string `json:"disagreement,omitempty"`
	// BookedPeaks tells of each time that the dispatcher found its own bookings to pass a feeder's ceiling. Each begins with the percentage.
	BookedPeaks []string `json:"booked_peaks,omitempty"`
	// Final is what the dispatcher says of each event after the run.
	Final []FinalEvent `json:"final"`
}

// Span is a stretch of time.
type Span struct {
	From  protocol.Instant `json:"from"`
	Until protocol.Instant `json:"until"`
}

// Action is what an operator asks for.
type Action string

// The actions.
const (
	Call   Action = "call"
	Extend Action = "extend" // or shorten
	Cancel Action = "cancel"
	// Retarget asks for AskPerHome in the rest of a cut. Its Status and AdmittedKW are the answer to that, and not to the call.
	Retarget Action = "retarget"
	// Protect orders protection from its answer until End, or for good if that is zero.
	Protect Action = "protect"
)

// Exchange is one request, with all its retries, and the answer.
type Exchange struct {
	Action    Action           `json:"action"`
	Event     string           `json:"event"` // the scenario's name for it
	Operator  string           `json:"operator"`
	RequestID string           `json:"request_id"`
	Asked     protocol.Instant `json:"asked"` // the first attempt
	// The scope of a call or of protection is all of Feeders, and those Transformers besides.
	Feeders      []string `json:"feeders,omitempty"`
	Transformers []string `json:"transformers,omitempty"`
	// These describe a call. With a Shape, AskPerHome is its mean.
	Shape      []AskStep       `json:"shape,omitempty"`
	Start      protocol.Minute `json:"start,omitempty"`
	AskPerHome protocol.Watts  `json:"ask_per_home,omitempty"`
	CeilingPct float64         `json:"ceiling_pct,omitempty"` // zero means 100
	// Emergency marks an emergency cut. It has no notice, and asks for all that its scope draws.
	Emergency bool `json:"emergency,omitempty"`
	// LimitKW, if not zero, is what protection is to hold its scope's whole load under.
	LimitKW float64 `json:"limit_kw,omitempty"`
	// ByMin is how far an extension asks to move the end.
	ByMin protocol.Minute `json:"by_min,omitempty"`
	// ExpectError says that the scenario wants this request to fail.
	ExpectError bool `json:"expect_error,omitempty"`

	Answered protocol.Instant `json:"answered"`
	// Error is empty if the request was acknowledged. Refusing an event is an acknowledged answer.
	Error  string           `json:"error,omitempty"`
	ID     protocol.EventID `json:"id,omitempty"`
	Status string           `json:"status,omitempty"` // admitted, scaled_down or refused
	// End is the event's end after this request. A cancelled event ends when cancelled.
	End protocol.Minute `json:"end,omitempty"`
	// AdmittedKW is the promise: for a call, over the event; for an extension, over the added minutes; for a new target, over the rest.
	AdmittedKW float64 `json:"admitted_kw,omitempty"`
	// StepsKW is the promise in each step of a call's Shape.
	StepsKW []float64 `json:"steps_kw,omitempty"`
	// Uneven takes the place of a new target's AdmittedKW, if the answer gave some minutes less.
	Uneven []Promise `json:"uneven,omitempty"`
	// Later is what the operator found on looking at a call again.
	Later *Look `json:"later,omitempty"`
}

// Promise is what is admitted from the end of the one before.
type Promise struct {
	Until protocol.Minute `json:"until"`
	KW    float64         `json:"kw"`
}

// AskStep is one step of a shaped ask.
type AskStep struct {
	Minutes    protocol.Minute `json:"minutes"`
	AskPerHome protocol.Watts  `json:"ask_per_home"`
}

// Look is an event's promise at some time after its call.
type Look struct {
	At         protocol.Instant `json:"at"`
	AdmittedKW float64          `json:"admitted_kw"`
	StepsKW    []float64        `json:"steps_kw,omitempty"`
}

// With over LongNotice, a promise that rises within RiseWithin of the call counts as admitted.
const (
	LongNotice = protocol.Hour
	RiseWithin = 15 * protocol.OneMinute
)

// Poll is one look at an event's reduction report.
type Poll struct {
	At    protocol.Instant `json:"at"`
	Event string           `json:"event"`
	// AsOf is how far the newest report that the operator has is complete, even if this look failed.
	AsOf protocol.Instant `json:"as_of"`
}

// FinalEvent is the dispatcher's account of an event.
type FinalEvent struct {
	ID  protocol.EventID `json:"id"`
	End protocol.Minute  `json:"end"`
	// Requests maps each request id in the record to the operator named there.
	Requests map[string]string `json:"requests"`
	// ReportedKW is the reported reduction in each minute from the event's start.
	ReportedKW []float64 `json:"reported_kw"`
}
