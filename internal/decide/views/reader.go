// Package views answers an operator's questions about one shard: its status, alarms, transformers, ledgers and homes.
// It reads the replicated state, the models and what the shard's owner has heard, and changes none of them.
package views

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Reader makes the views of one shard, for one owner. It is not safe for concurrent use.
type Reader struct {
	state  *shard.State
	models *forecast.Models
	owner  Owner

	survey survey
	draft  ledger.Draft
}

// New returns a reader of a shard's state and models.
func New(state *shard.State, models *forecast.Models, owner Owner) *Reader {
	return &Reader{state: state, models: models, owner: owner}
}

// Owner is what only a shard's owner knows.
type Owner interface {
	// Now is the time of the call in progress, and Started that of the takeover.
	Now() protocol.Instant
	Started() protocol.Instant
	// Arming reports whether a call is being booked or delivered, which a new survey would hold up.
	Arming() bool
	// ModelsLost returns why saved models could not be read, if they could not.
	ModelsLost() error
	// Heard reports whether a device has reported to this owner, and Silent whether it is known to be out of touch.
	Heard(slot grid.Slot) bool
	Silent(slot grid.Slot) bool
	// Held returns the last plan that a device acknowledged, and Offered whether it has one to answer.
	Held(slot grid.Slot) *protocol.Plan
	Offered(slot grid.Slot) bool
	// Fault, Forgetful and RefusesPlans say what is wrong with a device.
	Fault(slot grid.Slot) protocol.Fault
	Forgetful(slot grid.Slot) bool
	RefusesPlans(slot grid.Slot) bool
	// MayBeForgetful and MayRefusePlans say that it has yet to show otherwise.
	MayBeForgetful(slot grid.Slot) bool
	MayRefusePlans(slot grid.Slot) bool
	// Stranded reports whether its hub fell silent while a plan restrained it.
	Stranded(slot grid.Slot) bool
	// Enrolled counts a transformer's homes, and CountHomes those in which some device passes a test.
	// Unkept is for how long a transformer is expected to pass its limit, if it is known to be protected.
	Unkept(transformer int32) (minutes protocol.Minute, protected bool)
	// FeederAlarms says which feeders are expected to pass the limit of an order.
	FeederAlarms() []schema.Alarm
	Enrolled(transformer int32) int
	CountHomes(transformer int32, test func(grid.Slot) bool) int
	// Active reports whether an event's cut or plans have yet to end, and Progress how much of its promise is booked.
	Active(e *shard.Event) bool
	Progress(e *shard.Event) *commitment.Offer
	// Late counts the homes that are expected to recover late from an event.
	Late(id protocol.EventID) int
	// Outstanding counts the homes in which some change is not in force, and OverdueAlarms says where that has taken too long.
	Outstanding(q schema.OutstandingQuery) schema.Outstanding
	OverdueAlarms() []schema.Alarm
	// LedgerChanges counts the changes to a transformer's ledger.
	LedgerChanges(transformer int32) uint64
	// Unmet lists a transformer's devices in which some change is not in force.
	Unmet(transformer int32) []grid.Slot
	// Unfiled returns those minutes of a transformer's ledger that are not in the record: the latest, and all to come.
	Unfiled(transformer int32, from, until protocol.Minute) record.Page
}
