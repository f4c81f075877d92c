package migrate

import (
	"errors"

	oldforecast "northmere.example/rebound/internal/cluster/migrate/old/forecast"
	oldsettle "northmere.example/rebound/internal/cluster/migrate/old/settle"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
)

// A section holds what its owner last saved of its forecast and its settlement.
func init() {
	// Restarts are now known by the uptime.
	rule(func(d *oldforecast.Device) any { return fieldsOf(d, "Boots") })
	// Every home that held a plan was credited.
	rule(func(r *oldsettle.Row) any { return fieldsOf(r).with("gave", r.Served) })
	// Nothing said which homes had moved.
	rule(func(e *oldsettle.Entry) any { return fieldsOf(e).with("roams", true) })
	// What was final has been paid as it stood.
	rule(func(a *oldsettle.Account) any { return fieldsOf(a).with("credited", a.Final) })
	rule(func(s *old.Section) any {
		return fieldsOf(s).
			with("Models", either(orUnreadable(reencode[forecast.Saved](s.Models, new(oldforecast.Saved))))).
			with("Totals", either(convertSheet(s.Totals)))
	})
}

// convertSheet converts running totals, or a final settlement.
func convertSheet(encoded []byte) ([]byte, error) {
	return orUnreadable(reencode[settle.Saved](encoded, new(oldsettle.Sheet)))
}

// orUnreadable keeps what the earlier release could not read unreadable. That raised an alarm, and stopped no server.
func orUnreadable(converted []byte, err error) ([]byte, error) {
	if errors.Is(err, store.ErrDamaged) {
		return []byte{0}, nil
	}
	return converted, err
}
