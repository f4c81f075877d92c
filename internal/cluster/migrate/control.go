package migrate

import (
	"encoding/binary"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	old "northmere.example/rebound/internal/cluster/migrate/old/control"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/protocol"
)

type oldControl struct{ *old.State }

func newOldControl(shards int) oldState { return oldControl{old.New(shards)} }

func (s oldControl) apply(e replica.Entry, rows replica.Rows) {
	var command old.Command
	if codec.Decode(e.Data, &command) != nil {
		return // every replica refused it
	}
	oldest := s.OldestEvent()
	outcome, _ := s.Apply(&command) // whoever waited for a refusal is gone
	if decide, ok := command.Change.(*old.Decide); ok && outcome.Event != 0 {
		rows.Put(limitsKey(outcome.Event), codec.Append(nil, &decide.Limits))
	}
	if kept := s.OldestEvent(); kept > oldest {
		rows.DeleteRange(limitsKey(0), limitsKey(kept))
	}
}

func (s oldControl) convert() (wire.Message, error) {
	s.UpgradeHandovers()
	// An import that was only staged was never confirmed, and the server that staged it has gone.
	return convert[control.State](fieldsOf(s.State, "Outboxes", "Staged").with("Directory", directoryOf(s.State)).with("desired", desiredOf(s.State)).with("Events", eventsOf(s.State)))
}

// limitsKey is the row that holds an event's limits, the control group's only kind.
func limitsKey(id protocol.EventID) []byte {
	return binary.BigEndian.AppendUint32([]byte{'l'}, uint32(id))
}

func convertLimitsRow(_, value []byte) ([]byte, error) {
	return reencode[control.Limits](value, new(old.Limits))
}

func init() {
	// A fingerprint is a hash of the request's old encoding, which no retry will have.
	// Without one, a retry is known by what the request did.
	rule(func(r *old.Request) any { return fieldsOf(r, "Fingerprint") })
}
