package fleetcsv

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// bank is the single-phase units that share a transformer's id, each in a row with its phase.
type bank struct {
	position int // among the rows
	phases   []string
	// weakest has the least rating and limit of any unit.
	weakest grid.TransformerRow
	// unrated has the ratings of those that have no limit.
	unrated []grid.VoltAmps
}

// notOnePhase matches what exports write for a whole transformer, or for a phase that they do not know.
var notOnePhase = regexp.MustCompile(`^(none|unk(nown)?|tbd|0|all|abc|(3|three) ?ph(ase)?)$`)

// bankFactor gives a bank's rating in units of its weakest, by their number. Two are an open delta.
var bankFactor = [...]float64{1: 1, 2: math.Sqrt(3), 3: 3}

// addPhase adds a row that names its phase. A balanced load divides equally, so the weakest unit bounds the bank.
func (r *Reader) addPhase(row *row, unit grid.TransformerRow, phase string) {
	b := r.banks[unit.ID]
	if b == nil {
		row.uniqueID()
		b = &bank{position: len(r.rows.Transformers), weakest: unit}
		b.add(unit, phase)
		r.banks[unit.ID], r.rows.Transformers = b, append(r.rows.Transformers, b.whole())
		return
	}
	if slices.Contains(b.phases, phase) || len(b.phases) == len(bankFactor)-1 {
		row.uniqueID()
		return
	}
	rest, w := unit, &b.weakest
	rest.Rating, rest.Limit = w.Rating, w.Limit
	switch first := r.lines[row.table][unit.ID]; {
	case (rest.Blank ^ w.Blank).Has(grid.KVACell | grid.LimitCell):
		row.fail("give kva and limit_kw for every phase or none of a bank, as line %d does; the limit_kw of a unit that has no rating is none", first)
	case rest != *w:
		row.fail("the phases of a bank may differ only in kva and limit_kw; make the rest agree with line %d, or give each phase an id of its own", first)
	default:
		b.add(unit, phase)
		r.rows.Transformers[b.position] = b.whole()
	}
}

func (b *bank) add(unit grid.TransformerRow, phase string) {
	w := &b.weakest
	b.phases, w.Rating, w.Limit = append(b.phases, phase), min(w.Rating, unit.Rating), leastGiven(w.Limit, unit.Limit)
	if unit.Limit == 0 {
		b.unrated = append(b.unrated, unit.Rating)
	}
}

// leastGiven is min, where zero is no value.
func leastGiven(a, b protocol.Watts) protocol.Watts { return cmp.Or(min(a, b), max(a, b)) }

func (b *bank) whole() grid.TransformerRow {
	whole, factor := b.weakest, bankFactor[len(b.phases)]
	whole.Rating, whole.Limit = scaled[grid.VoltAmps](float64(whole.Rating), factor), scaled[protocol.Watts](float64(whole.Limit), factor)
	whole.Phases = strings.ToUpper(strings.Join(slices.Sorted(slices.Values(b.phases)), " "))
	if whole.Limit != 0 && len(b.unrated) > 0 {
		whole.PartlyRated, whole.Unrated = true, scaled[grid.VoltAmps](float64(slices.Min(b.unrated)), factor)
	}
	return whole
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
