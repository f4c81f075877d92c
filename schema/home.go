package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// Home is one home's enrolment and present state.
type Home struct {
	ID          string `json:"id"`
	Transformer string `json:"transformer"`
	Feeder      string `json:"feeder"`

	Account        string          `json:"account,omitempty" doc:"The one that is paid for an event that starts now."`
	ComingAccounts []ComingAccount `json:"coming_accounts,omitempty" doc:"Changes of account that are dated ahead, in order."`

	FloorBelowC float64   `json:"floor_below_c"`
	Medical     bool      `json:"medical,omitempty"`
	OptOutFrom  time.Time `json:"opt_out_from,omitzero" doc:"Of the present or next opt-out, or else the last."`
	OptOutUntil time.Time `json:"opt_out_until,omitzero"`
	Unenrolled  bool      `json:"unenrolled,omitempty"`

	Devices []DeviceState `json:"devices"`

	Outstanding Outstanding `json:"outstanding,omitzero" doc:"Whether a confirmed change has yet to reach it."`

	ProtectedBy []int `json:"protected_by,omitempty" doc:"The protection orders that cover it, and have not ended."`

	Ahead []EventAhead `json:"ahead,omitempty" doc:"The events that have it in scope, and have yet to start."`

	Season     *HomeSeason        `json:"season,omitempty" doc:"Absent outside any programme's season."`
	SparedFrom []protocol.EventID `json:"spared_from,omitempty" doc:"The events of the last two days, and those to come, that its programme's limits keep it out of."`

	InHoldoutOf []protocol.EventID `json:"in_holdout_of,omitempty" doc:"The events that left it out at random, once that is no longer secret."`

	OptOuts     []OptOut        `json:"opt_outs,omitempty" doc:"All of them, in order of time."`
	Corrections HomeCorrections `json:"corrections,omitzero"`
	Version     Version         `json:"version,omitempty"`
}

// ComingAccount is paid for a home's events from a later date.
type ComingAccount struct {
	Account string    `json:"account,omitempty" doc:"Absent if the home will have none."`
	From    time.Time `json:"from"`
}

// EventAhead is what a booked event means for one home.
type EventAhead struct {
	Event   protocol.EventID `json:"event"`
	Summary string           `json:"summary"`
}

// Matches answers a search for ids. Each list has the closest first.
type Matches struct {
	Homes        []string `json:"homes"`
	Transformers []string `json:"transformers"`
	Accounts     []string `json:"accounts,omitempty" doc:"Present, former and coming ones."`

	MoreHomes        bool `json:"more_homes,omitempty" doc:"More match than are listed, here and below."`
	MoreTransformers bool `json:"more_transformers,omitempty"`
	MoreAccounts     bool `json:"more_accounts,omitempty"`
}

// HomeCorrections says where operators have overruled a home's imported row.
type HomeCorrections struct {
	ImportedTransformer string `json:"imported_transformer,omitempty" doc:"What the import says, while an operator's correction is in force instead."`
	Medical             bool   `json:"medical,omitempty" doc:"An operator has excluded it, whatever the import says."`
}

// DeviceState is what the dispatcher knows of one device.
type DeviceState struct {
	ID      string  `json:"id"`
	Home    string  `json:"home"`
	Kind    string  `json:"kind" enum:"heat_pump,resistance,furnace,battery,water_heater,car_charger"`
	RatedKW float64 `json:"rated_kw"`

	Withheld bool `json:"withheld,omitempty" doc:"Its mode, readings and plans are left out, since they would show a viewer whether it is in a holdout."`

	LastReport time.Time     `json:"last_report,omitzero"`
	Silent     bool          `json:"silent,omitempty" doc:"Its mode and readings are then those of its last report."`
	Mode       protocol.Mode `json:"mode" doc:"0 normal, 1 under a plan, 2 running whatever its cap (at its floor, against legionella, or for a car that cannot wait), 3 overridden, 4 without a clock."`
	PowerKW    float64       `json:"power_kw"`
	IndoorC    float64       `json:"indoor_c,omitempty"`
	SetpointC  float64       `json:"setpoint_c,omitempty"`
	StoredKWh  float64       `json:"stored_kwh,omitempty" doc:"A battery's charge, or the heat in a tank."`
	Car        *Car          `json:"car,omitempty" doc:"The car at a charger. Absent if none is plugged in."`
	Reading    string        `json:"reading,omitempty" doc:"Its temperature, its charge or its car, in a few words."`

	Held        protocol.Version `json:"held,omitempty" doc:"The last version acknowledged."`
	Plans       []protocol.Plan  `json:"plans,omitempty" doc:"Every plan that it may hold, oldest first."`
	PlanUnknown bool             `json:"plan_unknown,omitempty" doc:"After a restore: it may hold a plan that the backup never saw, so the backup's are not shown."`
	Outstanding bool             `json:"outstanding,omitempty" doc:"It may hold a plan that a confirmed change has ruled out."`

	Course  Course    `json:"course,omitzero" doc:"What the plan that it has acknowledged does from now on. Absent if it is under none."`
	HeldFor []HeldFor `json:"held_for,omitempty" doc:"Why that plan holds it, and on whose orders, in order of time. Given when one home is read."`
	Summary string    `json:"summary,omitempty" doc:"Whether it is held, why, and when that ends, in words. Given when one home is read."`

	SetAside string `json:"set_aside,omitempty" doc:"Why nothing is promised from it, if its data is set aside. Given when one home is read."`

	CredentialVersion Version `json:"credential_version,omitempty" doc:"Given when one home is read."`
}

// Car is what a charger says of the car at it.
type Car struct {
	State    string    `json:"state" enum:"wants,full,asleep" doc:"One that is asleep ignored a turn, and is under no cap until it is unplugged."`
	NeedsKWh float64   `json:"needs_kwh,omitempty" doc:"Absent if it is full, or does not tell."`
	Due      time.Time `json:"due,omitzero" doc:"When it must be full."`
}

// Course is what lies ahead of a device under a plan.
type Course struct {
	Held      bool      `json:"held" doc:"It may draw nothing in this minute."`
	NextHold  time.Time `json:"next_hold,omitzero" doc:"When it is next held, if it is not now."`
	NextTurn  time.Time `json:"next_turn,omitzero" doc:"When it may draw again, after the present or the next hold. Absent if that lasts until it is free."`
	TurnUntil time.Time `json:"turn_until,omitzero" doc:"The end of that turn."`
	FreeFrom  time.Time `json:"free_from" doc:"When it runs normally again."`

	OverriddenUntil time.Time `json:"overridden_until,omitzero" doc:"The other times are for after its resident's override."`
}

// HeldFor is one reason for which a device's plan holds it.
type HeldFor struct {
	Reason HoldReason `json:"reason" enum:"preheating,cut,recovery,protection,pickup,leaving,withdrawal" doc:"Leaving is the turns of a home that was preheated for a cancelled event. Withdrawal means that no order allows the hold any more."`
	From   time.Time  `json:"from"`
	Until  time.Time  `json:"until"`

	Event      protocol.EventID `json:"event,omitempty"`
	Emergency  bool             `json:"emergency,omitempty" doc:"The event is an emergency cut."`
	Lost       bool             `json:"lost,omitempty" doc:"A restore has lost the event, so its id may now be another's."`
	Protection int              `json:"protection,omitempty" doc:"The id of a protection order."`
	LimitKW    float64          `json:"limit_kw,omitempty" doc:"What that order holds its scope under."`

	Name    string `json:"name,omitempty" doc:"Of the event or the order."`
	By      string `json:"by,omitempty" doc:"The operator who called the event, or gave the order."`
	EndedBy string `json:"ended_by,omitempty" doc:"The operator who cancelled the event, or ended the order."`
}

// HoldReason says what a device is held for.
type HoldReason string

// The reasons.
const (
	ForPreheating HoldReason = "preheating"
	ForCut        HoldReason = "cut"
	ForRecovery   HoldReason = "recovery"
	ForProtection HoldReason = "protection"
	ForPickup     HoldReason = "pickup"
	ForLeaving    HoldReason = "leaving"
	ForWithdrawal HoldReason = "withdrawal"
)

// Story is a home's record in plain words, oldest first.
type Story struct {
	Home  Home        `json:"home"`
	Lines []StoryLine `json:"lines"`
	// Absent says why there is nothing to tell of the event that was asked for.
	Absent  string `json:"absent,omitempty" doc:"Why the home had no part in the event, if one was asked for and it had none."`
	Earlier bool   `json:"earlier,omitempty" doc:"There is more before the days that were asked for."`
}

// StoryLine is one sentence of a Story.
type StoryLine struct {
	At   time.Time `json:"at"`
	Kind EntryKind `json:"kind"`
	Text string    `json:"text"`

	Override bool `json:"override,omitempty" doc:"By the resident, or by an operator on their behalf."`
	Replaced bool `json:"replaced,omitempty" doc:"It is about a plan whose place a later one has taken, in the same events."`
}

// Release frees a home from its plans now. It is recorded as an override.
type Release struct {
	RequestID string `json:"request_id" minLength:"1" maxLength:"128"`
	Reason    string `json:"reason,omitempty" maxLength:"500"`
	Force     bool   `json:"force,omitempty" doc:"Release it even if its transformer would pass its limit with every reachable neighbour held off."`
}

// Move corrects the transformer that a home is behind.
type Move struct {
	Transformer string `json:"transformer" minLength:"1"`
}

// OptOut keeps a home out of events that overlap a span. It adds to any others. With neither time it ends them all.
type OptOut struct {
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
}
