package protocol

// Limits on messages.
const (
	MaxMessageBytes = 4096
	MaxNotes        = 16 // in one report
)

// UpTopic returns the MQTT topic on which a device publishes reports.
func UpTopic(deviceID string) string { return "v1/" + deviceID + "/up" }

// DownTopic returns the MQTT topic on which a device receives downlinks.
func DownTopic(deviceID string) string { return "v1/" + deviceID + "/down" }

// Mode says what governs a device at the moment.
type Mode uint8

// The modes.
const (
	ModeNormal   Mode = iota // no plan applies to this minute
	ModePlan                 // within the plan's cap
	ModeFloor                // drawing whatever the cap: at a floor, against legionella, or for a car that cannot wait
	ModeOverride             // the resident has overridden the plan
	ModeFallback             // holding a plan with no clock
)

// Report is everything that a device says. It is sent every ten seconds, and
// at once when the device stores or declines a plan. It is also the acknowledgement.
type Report struct {
	// Sequence rises with each report, across reboots, so that late ones can be told apart.
	Sequence uint64 `json:"sequence"`
	// At is the device's time, or zero if it has no clock.
	At Instant `json:"at,omitempty"`
	// Held is the version in durable storage. The device will never act on a lower one.
	Held Version `json:"held,omitempty"`
	// Declined is the highest version that came too late. The device will never adopt it or a lower one.
	Declined Version `json:"declined,omitempty"`
	Mode     Mode    `json:"mode,omitempty"`
	// Power is the present draw; a discharging battery's is negative.
	Power Watts `json:"power,omitempty"`
	// Drawn and Supplied are lifetime totals, so a gap loses detail but no energy.
	Drawn    WattHours `json:"drawn,omitempty"`
	Supplied WattHours `json:"supplied,omitempty"`
	// Indoor and Setpoint (the resident's, without boost) come from heating devices.
	Indoor   CentiC `json:"indoor,omitempty"`
	Setpoint CentiC `json:"setpoint,omitempty"`
	// Stored, Reserve (the resident's) and HomeLoad (all else in the home) come from batteries. A tank gives the first two: its heat, and its floor.
	Stored   WattHours `json:"stored,omitempty"`
	Reserve  WattHours `json:"reserve,omitempty"`
	HomeLoad Watts     `json:"home_load,omitempty"`
	// SupplyLimit, if not zero, is the most that a battery's owner lets it supply.
	SupplyLimit Watts `json:"supply_limit,omitempty"`
	// AskTime, if not zero, asks for the time. The answer echoes it.
	AskTime uint64 `json:"ask_time,omitempty"`
	// Notes are the oldest ones not yet recorded, in order and without gaps.
	Notes []Note `json:"notes,omitempty"`
	// Plan answers AskPlan with the plan of version Held. One that has ended may have lost its schedules.
	Plan *Plan `json:"plan,omitempty"`
	// Fault, if not zero, says why the device can take no new plan.
	Fault Fault `json:"fault,omitempty"`
	// Uptime, if not zero, is how long ago the device started. It dates a reboot that came while the link was down.
	Uptime Millis `json:"uptime,omitempty"`
	// Abilities are what it can do beyond version 1.
	Abilities Abilities `json:"abilities,omitempty"`
	// Car comes from chargers.
	Car Car `json:"car,omitzero"`
	// RunTime comes from Timed thermostats, in place of Power and Drawn, and so does Leeway.
	RunTime RunTime `json:"run_time,omitzero"`
	Leeway  Leeway  `json:"leeway,omitzero"`
}

// Fault is why a device cannot be counted on. Such a device goes on heating.
type Fault uint8

// The faults.
const (
	FaultCannotSave Fault = iota + 1 // it follows the plan that it has, and stores nothing new
	FaultMemoryLost                  // it cannot tell which plans it has acknowledged, and needs a factory reset
	FaultDisobeys                    // its equipment does not do as the plan says
)

// NoteKind says what a note is about.
type NoteKind uint8

// The kinds of note.
const (
	NoteOverride NoteKind = iota + 1 // the resident overrode the plan, until Until
	NoteFloorRun                     // a spell of ModeFloor began
	NoteFallback                     // the device lost its clock while it held a plan, or began a pickup
	NoteHeld                         // the plan first took effect
	NoteRestart                      // recovery began
	NotePowerCut                     // the device was without power from At until Until
)

// Note is something a device did that the record must hold exactly once.
type Note struct {
	Number uint32   `json:"number"` // from 1, without gaps
	Kind   NoteKind `json:"kind"`
	At     Instant  `json:"at"`   // zero if the device could not tell
	Plan   Version  `json:"plan"` // held at the time
	Until  Minute   `json:"until,omitempty"`
}

// Downlink is everything that a dispatcher says. Each part is optional, and
// any downlink may be lost, repeated or late without harm.
type Downlink struct {
	Plan *Plan `json:"plan,omitempty"`
	// Time is the dispatcher's clock when it answered the report whose AskTime was TimeEcho.
	Time     Instant `json:"time,omitempty"`
	TimeEcho uint64  `json:"time_echo,omitempty"`
	// Recorded is the number of the last note that is durably recorded.
	Recorded uint32 `json:"recorded,omitempty"`
	// AskPlan asks the device to send back the plan that it holds, which a restore from backup has lost.
	AskPlan bool `json:"ask_plan,omitempty"`
	// Acknowledged goes to a Timed thermostat with every Time, and in answer to a report that names an older plan.
	Acknowledged Acknowledged `json:"acknowledged,omitzero"`
}
