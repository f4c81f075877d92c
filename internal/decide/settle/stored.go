package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// From level 8 a section's rows are written down as it is concluded, and every later question is answered from those.
// So nothing that moves, leaves or is learned afterwards can reach them, and neither can a change to the rules of credit.

// stored is a concluded section's settlement.
type stored struct {
	rows []storedRow `wire:"1"`
	// moved has the parts of the homes that have figures in other sections too.
	moved []Part `wire:"2"`
}

// storedRow is a Row, whose place the account has.
type storedRow struct {
	schema.Settlement `wire:"1"`
	excused           bool    `wire:"2"`
	paidElsewhere     float64 `wire:"3"`
}

// store writes down the rows of an account that has just been concluded.
func (b *Book) store(s *sheet, a *account, held forecast.Held) {
	rows, moved := s.divide(a, b.claimsIn(s, a, held), b.movers(a.ID))
	a.stored = &stored{moved: moved}
	for _, row := range rows {
		a.stored.rows = append(a.stored.rows, storedRow{row.Settlement, row.Excused, row.PaidElsewhere})
	}
}

// storedRows returns what store wrote down.
func (b *Book) storedRows(s *sheet, a *account) (rows []Row, moved []Part) {
	complete := func(row *schema.Settlement) {
		if row.Event, row.Feeder, row.Final = a.ID, "", !a.uncommitted; row.Final {
			row.Feeder = a.feederOf(row.Transformer)
		}
	}
	rows, moved = make([]Row, len(a.stored.rows)), slices.Clone(a.stored.moved)
	for i, row := range a.stored.rows {
		rows[i] = Row{Settlement: row.Settlement, Place: a.placeOf(row.Home), Excused: row.excused, PaidElsewhere: row.paidElsewhere}
		complete(&rows[i].Settlement)
	}
	for i := range moved {
		complete(&moved[i].Settlement)
		moved[i].Final = moved[i].Final && !slices.ContainsFunc(s.staysOf(moved[i].Home), func(e *entry) bool { return b.awaitsNextStay(e, a) })
	}
	return rows, moved
}

// stores reports whether an account goes by the rules of level 8.
func (a *account) stores() bool { return a.final && a.byStrata || !a.final && a.Stores }

// Stores reports whether any of an event's sections here does.
func (b *Book) Stores(id protocol.EventID) bool {
	return slices.ContainsFunc(b.sheets, func(s *sheet) bool { return s.account(id) != nil && s.account(id).stores() })
}
