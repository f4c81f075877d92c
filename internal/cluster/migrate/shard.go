package migrate

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/cluster/replica"
)

type oldShard struct{ *old.State }

func newOldShard() oldState { return oldShard{old.New()} }

func (s oldShard) apply(e replica.Entry, rows replica.Rows) {
	var command old.Command
	if codec.Decode(e.Data, &command) == nil { // or else every replica refused it
		s.Apply(&command, e.Term, e.Index).Record.WriteTo(rows)
	}
}

func (s oldShard) convert() (wire.Message, error) {
	s.Upgrade()
	dropEmigrants(s.State)
	state, err := convert[shard.State](fieldsOf(s.State, "Format", "Sequence", "RetentionDays"))
	if err == nil {
		assumeDebts(state)
		inferMandates(state)
	}
	return state, err
}
