package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// RecordQuery selects entries of the record. With a home and an event, it
// selects that home's part in the event. With nothing, operators' actions.
type RecordQuery struct {
	Event protocol.EventID `query:"event"`
	Home  string           `query:"home"`

	Transformer string `query:"transformer" doc:"Only entries about this transformer. It cannot be given with a home."`

	// These three are applied by the API.
	From     time.Time `query:"from" doc:"Only what happened then or later."`
	Until    time.Time `query:"until" doc:"Only what happened before then."`
	Operator string    `query:"operator" maxLength:"256" doc:"Only this operator's actions. Case does not matter."`

	// NeededFrom, if set, lets a server leave out the days before it.
	NeededFrom time.Time

	// Kind is applied by the API. With nothing else, any kind but action is looked for in the whole record.
	Kind string `query:"kind" enum:"all,action,plan,ack,decline,note,headroom,override,floor_run,fallback,held,restart,power_cut" doc:"Only entries of this kind, or notes of this kind. By itself, all gives the whole record."`
}

// AllKinds is the Kind of a RecordQuery that leaves nothing out.
const AllKinds = "all"

// EntryKind says what an Entry records.
type EntryKind string

// The kinds of entry.
const (
	EntryAction   EntryKind = "action"   // an operator did something
	EntryPlan     EntryKind = "plan"     // a plan was released to a device
	EntryAck      EntryKind = "ack"      // the device stored plan Version
	EntryDecline  EntryKind = "decline"  // plan Version reached the device too late
	EntryNote     EntryKind = "note"     // the device did something, such as take an override
	EntryHeadroom EntryKind = "headroom" // a transformer's headroom was committed
)

// Entry is one fact in the append-only record. Entries about one transformer
// come in the order committed, and so do all those in an event's export.
type Entry struct {
	Kind   EntryKind          `json:"kind"`
	At     time.Time          `json:"at" doc:"When it was committed, or the last time that was known if the servers were unsure of it. A note also has the time that it happened."`
	Events []protocol.EventID `json:"events,omitempty"`

	Transformer string `json:"transformer,omitempty"`
	Home        string `json:"home,omitempty"`
	Device      string `json:"device,omitempty"`

	Echo bool `json:"echo,omitempty" doc:"A note of an override that an earlier entry has, from another device of the home."`

	Action   *Action           `json:"action,omitempty"`
	Plan     *protocol.Plan    `json:"plan,omitempty"`
	Version  protocol.Version  `json:"version,omitempty"`
	Note     *protocol.Note    `json:"note,omitempty"`
	Headroom protocol.Schedule `json:"headroom,omitempty" doc:"Watts by minute. It replaces earlier headroom from its first step on."`
	Figures  *BookingFigures   `json:"figures,omitempty" doc:"What the booking rested on. Left out of an event's record."`
}

// HappenedAt returns when an entry's fact happened. That is when it was committed, unless it is a note from a device that knew the time.
func (e *Entry) HappenedAt() time.Time {
	if e.Note != nil && e.Note.At > 0 && e.Note.At <= protocol.InstantOf(e.At).Add(24*protocol.Hour) {
		return e.Note.At.Time()
	}
	return e.At
}

// RecordPage is a part of the record, in the order in which things happened.
type RecordPage struct {
	Entries []Entry `json:"entries"`
	Before  int     `json:"before" doc:"Entries on earlier pages."`
	Total   int     `json:"total"`
	Next    string  `json:"next,omitempty" doc:"Give it as after, for the next page. Absent on the last."`
}

// BookingFigures is the limit, the forecast and the devices that a booking was checked against.
type BookingFigures struct {
	Limit     protocol.Watts   `json:"limit"`
	OtherFrom protocol.Minute  `json:"other_from"`
	Other     []protocol.Watts `json:"other" doc:"The forecast of other load, for each quarter of an hour from other_from."`
	Devices   []DeviceFigures  `json:"devices"`
}

// DeviceFigures is one device's nameplate, forecast and plans, as of a booking.
type DeviceFigures struct {
	Device  string             `json:"device"`
	Rated   protocol.Watts     `json:"rated"`
	Strips  protocol.Watts     `json:"strips,omitempty"`
	Battery bool               `json:"battery,omitempty"`
	Usable  protocol.WattHours `json:"usable,omitempty" doc:"A battery's or a tank's capacity above its reserve."`
	Normal  protocol.Watts     `json:"normal,omitempty" doc:"The forecast of its draw with no cap."`
	Owed    protocol.WattHours `json:"owed,omitempty" doc:"What it had to catch up."`
	Held    protocol.Version   `json:"held,omitempty" doc:"The last plan that it had acknowledged."`
	Issued  protocol.Version   `json:"issued,omitempty" doc:"The last plan booked for it."`
	Booked  bool               `json:"booked,omitempty" doc:"Whether this booking made that plan."`
	Running protocol.Watts     `json:"running,omitempty" doc:"What it had been seen to draw flat out, if that was well above its rating."`
	Kind    string             `json:"kind,omitempty" doc:"Its kind, unless it is a heater or a battery."`
}

// Action is something that an operator did.
type Action struct {
	Operator  string `json:"operator" doc:"From the credential."`
	Verb      Verb   `json:"verb"`
	RequestID string `json:"request_id,omitempty"`
	Detail    string `json:"detail,omitempty" doc:"What was asked and answered, in words."`

	Changes []FieldChange `json:"changes,omitempty" doc:"What changed in the home, or with no home in the transformer."`
}

// FieldChange is one value of a home or a device, before and after. An empty value means none.
type FieldChange struct {
	Field string `json:"field" doc:"Such as transformer, medical or opt_outs. With imported_ before it, a value that an operator's correction overrules."`
	Old   string `json:"old"`
	New   string `json:"new" doc:"Opt-outs are given as FROM/UNTIL in RFC 3339, with a space between each and the next."`
}

// Verb names a kind of Action.
type Verb string

// The verbs.
const (
	VerbCall      Verb = "call"
	VerbExtend    Verb = "extend"
	VerbShorten   Verb = "shorten"
	VerbRetarget  Verb = "retarget"
	VerbCancel    Verb = "cancel"
	VerbReassess  Verb = "reassess" // by the dispatcher itself: an event is expected to fall short, or no longer, or is promised more
	VerbRule      Verb = "rule"     // on settlement rows that were held
	VerbShed      Verb = "shed"
	VerbDerate    Verb = "derate"
	VerbRelease   Verb = "release" // an override made on the resident's behalf
	VerbMove      Verb = "move"
	VerbUnenrol   Verb = "unenrol"
	VerbEnrol     Verb = "enrol" // after an unenrolment
	VerbOptOut    Verb = "opt_out"
	VerbMedical   Verb = "medical"
	VerbRevoke    Verb = "revoke"
	VerbReset     Verb = "reset"
	VerbFreeze    Verb = "freeze"
	VerbUnfreeze  Verb = "unfreeze"
	VerbProtect   Verb = "protect"
	VerbUnprotect Verb = "unprotect" // the end of a protection order
	VerbImport    Verb = "import"
	VerbAdmin     Verb = "admin" // operators, settings and membership

	VerbReleaseRefused Verb = "release_refused" // the home was under no plan, or its transformer had no room
)
