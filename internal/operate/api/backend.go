// Package api serves the operator API over HTTP. It checks credentials, roles
// and the form of each request, and leaves every decision to a Backend.
package api

import (
	"context"
	"io"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Backend is the dispatcher, as operators see it.
//
// Methods are safe for concurrent use. One that changes something takes the
// authenticated operator's name as by, returns only once the change is durable,
// and is safe to repeat. It finds the request's id and expected version with ArrivalOf. A *schema.Error is shown to the caller, who tries
// another server after schema.Unavailable; any other error is logged and hidden.
// A method that takes a yield function stops at the first error from it.
type Backend interface {
	Fleet
	Events
	Grid
	Corrections
	Protections
	Programmes
	Outlooks
	Live
	Settings
	Sessions
	Operations
	Cluster
	openadr.Store
}

// Fleet takes enrolment data, feeds and device credentials.
type Fleet interface {
	Fleet(ctx context.Context) (schema.Fleet, error)
	// ImportFleet adds, updates and removes rows, all or nothing. Each cell is sound by itself and ids are unique
	// within a table. The backend checks each row over the known one, and reports faults as schema.RowError with
	// Table and ID. It undoes no operator's correction. Of the options, it heeds DryRun and Confirm.
	ImportFleet(ctx context.Context, by string, rows grid.Rows, options schema.ImportOptions) (schema.ImportResult, error)
	// Homes and Devices list every row that has been imported.
	Homes(ctx context.Context, yield func(schema.HomeRow) error) error
	Devices(ctx context.Context, yield func(schema.DeviceRow) error) error
	// Search finds the homes and transformers whose ids contain some text, in any case.
	Search(ctx context.Context, text string) (schema.Matches, error)
	// Knows reports whether an id is enrolled in a column such as home_id, as of the last read.
	Knows(column, id string) bool
	// TransformersOf returns each device's transformer, or "" for an unknown device.
	TransformersOf(ctx context.Context, devices []string) ([]string, error)
	// ImportHistory says which meter readings it did not use.
	ImportHistory(ctx context.Context, by string, history grid.Histories, dryRun bool) ([]schema.Unused, error)
	// CheckWeather returns the zones that are fit to be set, and says which points will not be used.
	CheckWeather(ctx context.Context, weather []grid.Weather, confirmed bool) ([]grid.Weather, []schema.Unused, error)
	// SetWeather replaces each zone's points from the first given to the last.
	SetWeather(ctx context.Context, by string, weather []grid.Weather) error
	// FeedMeters says which readings it did not use.
	FeedMeters(ctx context.Context, readings []grid.MeterReading) ([]schema.Unused, error)
	// TakeHouses says which billing meters' readings it did not use. It may change the slice.
	TakeHouses(ctx context.Context, readings []grid.HouseReadings, as Intake) ([]schema.Unused, error)
	// PastOverrides is the count from which promises start.
	PastOverrides(ctx context.Context) (schema.PastOverrides, error)
	SetPastOverrides(ctx context.Context, by string, past schema.PastOverrides) error
	Quality(ctx context.Context, query schema.QualityQuery) (schema.Quality, error)

	// ExportCredentials records the export with a detail, and then gives the passwords.
	ExportCredentials(ctx context.Context, by, detail string, request schema.CredentialsRequest, yield func(schema.Credential) error) error
	// RevokeDevice ends the device's password and connection. ExportCredentials then gives a new password.
	RevokeDevice(ctx context.Context, by, device string) error
	// ResetDevice prepares for a device that has lost its storage, and returns its new credential.
	ResetDevice(ctx context.Context, by, device string) (schema.Credential, error)
}

// Events runs events and reports on them.
type Events interface {
	Preview(ctx context.Context, request schema.PreviewRequest) (schema.Preview, error)
	// Call returns once the event is decided, with its Limits. A refusal is a
	// decision, not an error. A request id reused for a different call is a Conflict.
	Call(ctx context.Context, by string, call schema.Call) (schema.Event, error)
	// CallSeries returns once every peak is decided, without their Limits.
	CallSeries(ctx context.Context, by string, series schema.Series) (schema.SeriesResult, error)
	// Change has one of Cancel, Confirm, Amend, Retarget and a ByMin other than zero.
	Change(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error)
	// Events lists all events, newest first, without their Limits.
	Events(ctx context.Context) ([]schema.Event, error)
	// ScopedEvents lists them oldest first, with their feeders.
	ScopedEvents(ctx context.Context) ([]control.ScopedEvent, error)
	EventStatus(ctx context.Context, id protocol.EventID) (schema.EventStatus, error)
	EventLimits(ctx context.Context, id protocol.EventID) ([]schema.Limit, error)
	Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error)
	MeterCheck(ctx context.Context, id protocol.EventID) (schema.MeterCheck, error)
	// HoldingOut lists the events that may have a holdout, and whose cuts have yet to end.
	HoldingOut(ctx context.Context) ([]protocol.EventID, error)
	Settlement(ctx context.Context, id protocol.EventID, yield func(schema.Settlement) error) error
	Evidence(ctx context.Context, id protocol.EventID, yield func(schema.Evidence) error) error
	SettlementTotal(ctx context.Context, id protocol.EventID) (schema.SettlementTotal, error)
	// Rule answers the doubt for which some of an event's rows are held. The same answer again changes nothing.
	Rule(ctx context.Context, by string, id protocol.EventID, request schema.RulingRequest, dryRun bool) (schema.Ruling, error)
	Record(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error
	// RecordInOrder is Record in the order committed, which is slower. Only the whole record has what imports changed ahead of the rest.
	RecordInOrder(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error
}

// Grid reads and acts on single transformers and homes.
type Grid interface {
	// CheckFeeder refuses a name that is no feeder's, as of the last read.
	CheckFeeder(name string) error
	// Transformers returns the query's Limit worst, by schema.Transformer.Stress.
	Transformers(ctx context.Context, query schema.TransformerQuery) ([]schema.Transformer, error)
	Ledger(ctx context.Context, transformer string, span schema.Span) (schema.Ledger, error)
	Derate(ctx context.Context, by, transformer string, derate schema.Derate) error
	// Shed makes an event on one transformer.
	Shed(ctx context.Context, by, transformer string, shed schema.Shed) (schema.Event, error)
	// Heating reports on one transformer, or on all if transformer is empty.
	Heating(ctx context.Context, transformer string, yield func(schema.Heating) error) error

	Home(ctx context.Context, home string) (schema.Home, error)
	// Release gives all of its answer but what is outstanding.
	Release(ctx context.Context, by, home string, release schema.Release) (schema.ReleaseResult, error)
	MoveHome(ctx context.Context, by, home string, move schema.Move) error
	UnenrolHome(ctx context.Context, by, home string) error
	OptOut(ctx context.Context, by, home string, optOut schema.OptOut) error
	// Outstanding counts what confirmed changes have yet to reach. A shard that does not answer is counted, and is no error.
	Outstanding(ctx context.Context, query schema.OutstandingQuery) (schema.Outstanding, error)
}

// Operations holds operators, settings and alarms.
type Operations interface {
	// Now reads the cluster's clock.
	Now() time.Time
	// Receive stamps the context of a changing request as it arrives, so that it cannot undo a later one.
	Receive(ctx context.Context) context.Context
	// Authenticate returns the holder of a token, or an Unauthenticated error.
	// It answers from local state, so that a cluster with no majority can still be inspected.
	Authenticate(ctx context.Context, token string) (schema.Operator, error)
	// CheckCaller returns an error if the request's token has ended, or if this server would not know.
	CheckCaller(ctx context.Context) error
	// Repeater names the admin whose token the request has, if that was ended by a request with this id, and may repeat it.
	Repeater(ctx context.Context, requestID string) (name string, ok bool)
	// Note records an act that leaves no row of its own. It comes before the act, so that none goes unrecorded. Under AsStep, a repeat adds no row.
	Note(ctx context.Context, by, detail string) error
	Operators(ctx context.Context) ([]schema.Operator, error)
	// PutOperator adds or replaces an operator, with a fresh token. The last admin cannot be demoted or removed.
	PutOperator(ctx context.Context, by string, operator schema.Operator) (schema.OperatorToken, error)
	RemoveOperator(ctx context.Context, by, name string) error

	// Status answers even when the cluster is down, with what this server knows.
	Status(ctx context.Context) (schema.Status, error)
	Settings(ctx context.Context) (schema.Settings, error)
	// SetSettings refuses to shorten the retention unless that is confirmed.
	SetSettings(ctx context.Context, by string, settings schema.Settings, confirmed bool) error
	SetFreeze(ctx context.Context, by string, freeze schema.Freeze) error
	Alarms(ctx context.Context) ([]schema.Alarm, error)
	AcknowledgeAlarms(ctx context.Context, by string, ids []string) error
}

// Cluster manages servers.
type Cluster interface {
	// Health answers at once, from local state.
	Health() schema.Health
	Cluster(ctx context.Context) (schema.Cluster, error)
	AddMember(ctx context.Context, by string, member schema.NewMember) (schema.Invitation, error)
	// DrainMember moves all ownership off a server and keeps it off, until called with drain false.
	DrainMember(ctx context.Context, by, name string, drain bool) error
	RemoveMember(ctx context.Context, by, name string) error
	MoveShards(ctx context.Context, by string, move schema.ShardMove) error
	SafeToStopSite(ctx context.Context, name string) (schema.SafeToStop, error)
	SafeToStop(ctx context.Context, name string) (schema.SafeToStop, error)
	// ForceGate acts on this server, and works while it is gated. Without acceptLoss it only reports.
	ForceGate(ctx context.Context, by string, acceptLoss bool) (schema.Gate, error)
	// Backup counts as taken once it is sent, or if it is tentative, at BackupSaved.
	Backup(ctx context.Context, by string, tentative bool, to io.Writer) error
	BackupSaved(ctx context.Context, by string, saved schema.BackupSaved) error
	RotateCertificates(ctx context.Context, by string) error
	SetTime(ctx context.Context, by string, word schema.TimeWord) error
	TrustClocks(ctx context.Context, by string, trust schema.TimeTrust) error
	// FinishUpgrade does nothing if the level is the latest already.
	FinishUpgrade(ctx context.Context, by string, finish schema.FinishUpgrade) (schema.Upgrade, error)

	// StartClock and InjectFault are Forbidden unless the cluster was founded for simulation.
	StartClock(ctx context.Context, by string, start schema.ClockStart) error
	InjectFault(ctx context.Context, by string, fault schema.Fault) error
}
