package migrate

import (
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	old "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/schema"
)

// A home had room for one opt-out.
func init() {
	rule(func(h *old.Home) any {
		home := fieldsOf(h, "OptOutFrom", "OptOutUntil")
		if h.OptOutFrom < h.OptOutUntil {
			home["OptOuts"] = grid.Spans{{From: h.OptOutFrom, Until: h.OptOutUntil}}
		}
		return home
	})
}

// A home had one socket for a heater and one for a battery.
func init() {
	rule(func(h *oldcontrol.HomeRow) any { return fieldsOf(h).with("Devices", devicesIn(h.Devices)) })
}

func devicesIn(sockets [2]string) []string {
	return slices.DeleteFunc(sockets[:], func(id string) bool { return id == "" })
}

// directoryOf tells operators' corrections from imported values, which shared one row.
func directoryOf(s *oldcontrol.State) fields {
	d := &s.Directory
	transformers := make([]any, len(d.Transformers.Rows))
	for i := range transformers {
		t := &d.Transformers.Rows[i]
		if transformers[i] = t; t.Limit != t.ImportedLimit {
			transformers[i] = fieldsOf(t).with("deratedTo", t.Limit)
		}
	}
	moves, sockets, byOperator := movesOf(s.Actions), socketsOfUnenrolled(d), operatorsOptOuts(s)
	homes := make([]any, len(d.Homes.Rows))
	for i := range homes {
		h := &d.Homes.Rows[i]
		sources := sourcesOf(h.Home, moves[h.ID], byOperator(&h.Home))
		if homes[i] = h; sources == nil && !h.Unenrolled {
			continue
		}
		row := fieldsOf(h).with("apart", sources)
		if homes[i] = row.with("Devices", devicesIn(h.Devices)); h.Unenrolled {
			row["Devices"] = devicesIn(sockets[h.ID])
		}
	}
	return fieldsOf(d).with("Transformers", fields{"Rows": transformers}).with("Homes", fields{"Rows": homes})
}

// sourcesOf returns nil for a home with no corrections.
func sourcesOf(home old.Home, moved move, optedOutByOperator bool) fields {
	sources := fields{}
	if optedOutByOperator && home.OptOutFrom < home.OptOutUntil {
		sources["optOuts"] = grid.Spans{{From: home.OptOutFrom, Until: home.OptOutUntil}}
		home.OptOutFrom, home.OptOutUntil = 0, 0
	}
	if moved.to == home.Transformer && moved.from != moved.to {
		sources["transformer"], home.Transformer = moved.to, moved.from
	}
	if len(sources) == 0 {
		return nil
	}
	return sources.with("imported", home)
}

// operatorsOptOuts tells from the record whether an operator made a home's opt-out. If retention may
// have dropped that row, it is taken to be an operator's, which no import ends.
func operatorsOptOuts(s *oldcontrol.State) func(*old.Home) bool {
	last := map[string]string{}
	for _, a := range s.Actions {
		if a.Verb == schema.VerbOptOut {
			last[a.Home] = a.Detail
		}
	}
	return func(h *old.Home) bool {
		detail, recorded := last[h.ID]
		if !recorded {
			return s.Settings.RetentionDays > 0
		}
		return detail == (&oldcontrol.OptOut{From: h.OptOutFrom, Until: h.OptOutUntil}).Detail()
	}
}

// move is where operators last put a home, and where an import had it before they did.
type move struct{ from, to string }

// movesOf reads operators' moves from the record, as far as retention has left it.
func movesOf(actions []oldcontrol.Action) map[string]move {
	moves := map[string]move{}
	for _, a := range actions {
		from, begins := strings.CutPrefix(a.Detail, "from transformer ")
		from, ends := strings.CutSuffix(from, " to "+a.Transformer)
		if a.Verb != schema.VerbMove || !begins || !ends {
			continue
		}
		if earlier := moves[a.Home]; earlier.to == from {
			from = earlier.from
		}
		moves[a.Home] = move{from, a.Transformer}
	}
	return moves
}

// socketsOfUnenrolled finds the newest heater and battery of each unenrolled home. Unenrolling emptied its sockets.
func socketsOfUnenrolled(d *oldcontrol.Directory) map[string][2]string {
	sockets := map[string][2]string{}
	for i := range d.Homes.Rows {
		if h := &d.Homes.Rows[i]; h.Unenrolled {
			sockets[h.ID] = [2]string{}
		}
	}
	for _, device := range d.Devices.Rows {
		pair, unenrolled := sockets[device.Home]
		if !unenrolled {
			continue
		}
		if device.Kind == old.Battery {
			pair[1] = device.ID
		} else {
			pair[0] = device.ID
		}
		sockets[device.Home] = pair
	}
	return sockets
}
