package cli

import (
	"strings"

	"northmere.example/rebound/schema"
)

// outstanding adds a line for what changes have yet to reach, if anything.
func (p page) outstanding(o schema.Outstanding) {
	var parts []string
	if o.Reachable > 0 {
		parts = append(parts, schema.Count(o.Reachable, "reachable home"))
	}
	if o.Silent > 0 {
		parts = append(parts, schema.Count(o.Silent, "silent home"))
	}
	if o.Shards > 0 {
		parts = append(parts, "the homes of "+schema.Count(o.Shards, "shard"))
	}
	if len(parts) > 0 {
		p.row("Outstanding", "not yet in force in "+strings.Join(parts, ", "))
	}
}

// restricted is done for a change that may have to take plans back from homes.
func (s *session) restricted(err error, subject schema.OutstandingQuery, format string, args ...any) error {
	if err != nil {
		return err
	}
	outstanding, err := s.Outstanding(s.ctx, subject)
	if err != nil {
		outstanding.Shards = 1 // the change is made all the same
	}
	return s.show(map[string]any{"done": true, "outstanding": outstanding}, nil, func(p page) {
		p.line(format, args...)
		p.outstanding(outstanding)
	})
}
