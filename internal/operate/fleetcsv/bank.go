package fleetcsv

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// bank is the single-phase units that share a transformer's id, each in a row with its phase.
type bank struct {
	position int // among the rows
	phases   []string
	// weakest has the least rating and limit of any unit.
	weakest grid.TransformerRow
}

// bankFactor gives a bank's rating in units of its weakest, by their number. Two are an open delta.
var bankFactor = [...]float64{1: 1, 2: math.Sqrt(3), 3: 3}

// addPhase adds a row that names its phase. A balanced load divides equally, so the weakest unit bounds the bank.
func (r *Reader) addPhase(row *row, unit grid.TransformerRow, phase string) {
	b := r.banks[unit.ID]
	if b == nil {
		row.uniqueID()
		r.banks[unit.ID] = &bank{position: len(r.rows.Transformers), phases: []string{phase}, weakest: unit}
		r.rows.Transformers = append(r.rows.Transformers, unit)
		return
	}
	if slices.Contains(b.phases, phase) || len(b.phases) == len(bankFactor)-1 {
		row.uniqueID()
		return
	}
	rest, w := unit, &b.weakest
	rest.Rating, rest.Limit = w.Rating, w.Limit
	if rest != *w {
		row.fail("the phases of a bank may differ only in kva and limit_kw; make the rest agree with line %d, or give each phase an id of its own", r.lines[row.table][unit.ID])
		return
	}
	b.phases, w.Rating, w.Limit = append(b.phases, phase), min(w.Rating, unit.Rating), min(w.Limit, unit.Limit)
	whole, factor := &r.rows.Transformers[b.position], bankFactor[len(b.phases)]
	whole.Rating, whole.Limit = scaled[grid.VoltAmps](float64(w.Rating), factor), scaled[protocol.Watts](float64(w.Limit), factor)
}

// noteBanks says how each was taken.
func (r *Reader) noteBanks() {
	for _, t := range r.rows.Transformers {
		if b := r.banks[t.ID]; b != nil && len(b.phases) > 1 {
			r.note("%s is a bank of %d phases, taken as %g kVA by its smallest unit. If its homes are on single phases, give each phase an id of its own.",
				t.ID, len(b.phases), float64(t.Rating)/1000)
		}
	}
}
