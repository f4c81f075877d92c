package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/schema"
)

// A heater that burns gas has no electricity to give up. Where only its own figures or a transformer's meter can say so, some rows
// are left in doubt. Those are held, and stay so, since what a heater draws later says nothing of its fuel in the cut.

// undrawn returns the relays whose draw no transformer has carried, and whether they are too many to be just behind other transformers.
func (s *sheet) undrawn(a *account) (relays []*entry, gas bool) {
	const mostMisplaced = 0.08
	var heaters float32
	for _, e := range s.entries {
		if r := e.findRow(a.ID); r != nil && e.kind.Traits().Warms {
			if heaters++; r.figures == forecast.Undrawn {
				relays = append(relays, e)
			}
		}
	}
	return relays, len(relays) >= fewestInClass && float32(len(relays)) > mostMisplaced*heaters
}

// findGas reports whether relays here have burnt gas. A few whose draw no transformer has carried are taken to be behind other transformers.
func (w *weighing) findGas() bool {
	relays, gas := w.sheet.undrawn(w.account)
	if gas {
		return true
	}
	for _, e := range relays {
		r := *w.row(e, w.account.ID)
		r.figures, w.rows[e] = forecast.Unmeasured, &r
	}
	return false
}

// doubtFuel holds the rows whose fuel is in doubt, unless a house meter tells. Where gas has been found, that includes every
// relay that a meter speaks against: one that seldom switches takes days to be found beyond doubt.
func (w *weighing) doubtFuel(metered []meteredHome, gas bool) {
	a := w.account
	var read map[string]bool
	for _, e := range w.sheet.entries {
		found := w.row(e, a.ID)
		if found == nil || !found.fuelInDoubt && (!gas || !found.mayBurnGas) {
			continue
		}
		if read == nil {
			read = make(map[string]bool, len(metered))
			for _, h := range metered {
				read[h.meter.home] = true
			}
		}
		r := *found
		r.fuelInDoubt, w.rows[e] = r.basis != byTransformerMeter && !read[e.home], &r
		a.amend(e.transformer, totals{held: r.heldForFuel(a)}, w.until)
	}
}

// heldForFuel returns the watt-minutes that a report holds because a row's fuel is in doubt. Below level 8 it counts them.
func (r *row) heldForFuel(a *account) float64 {
	if doubt, less, _ := r.stake(a); doubt == schema.DoubtDualFuel && a.stores() {
		return less * perKWh
	}
	return 0
}
