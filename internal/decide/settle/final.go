package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// An account is concluded in memory, and its figures are fixed from then on, with all that their
// credit rests on. But no row is called final until that is committed, since a new owner might conclude otherwise.

// refed is a transformer that was on another feeder than its section's when an account was concluded.
type refed struct {
	transformer string `wire:"1"`
	feeder      string `wire:"2"`
}

// concludeDue concludes the accounts whose devices have all reported past their end, or have been waited for long enough.
func (b *Book) concludeDue(sheets []*sheet, held forecast.Held) {
	passed, concluded := b.now.Add(-b.unproven).Minute(), map[protocol.EventID][]*account{}
	for _, s := range sheets {
		for _, a := range s.accounts {
			waited := passed - a.until() - b.missed(a.ID)
			heard := min(a.confirmed, passed) >= a.until() || waited >= Patience
			if !a.final && !a.Undated && !a.StandsIn && heard && (waited >= MeterPatience || !s.awaitsMeters(a)) {
				b.conclude(s, a, held)
				concluded[a.ID] = append(concluded[a.ID], a)
			}
		}
	}
	for id, accounts := range concluded {
		pools := poolsOf(b.claims(id, held))
		for _, a := range accounts {
			if a.share = pools[a].sure.share(); a.byStrata {
				a.heldShare = pools[a].held.share()
				b.store(b.sheet(a.Feeder), a, held)
			}
		}
	}
}

// missed returns for how long no owner listened for an event's silent devices. A section that has taken some over was not there to count.
func (b *Book) missed(id protocol.EventID) (missed protocol.Minute) {
	for _, s := range b.sheets {
		if a := s.account(id); a != nil {
			missed = max(missed, a.missed)
		}
	}
	return missed
}

// conclude fixes an account's rows, on estimates for whatever has not been reported.
func (b *Book) conclude(s *sheet, a *account, held forecast.Held) {
	b.eachUnbooked(s, a, a.until().Start(), func(e *entry, sample *forecast.Sample) {
		b.estimateForGood(e, a, sample, a.until().Start(), held)
	})
	for _, e := range s.entries {
		r := e.findRow(a.ID)
		if r == nil {
			continue
		}
		r.judge(&a.Event, b.roll.Facts(e.slot).Episodes, b.roll.Role(e.slot, a.ID))
		if now := (refed{e.transformer, b.roll.Feeder(e.transformer)}); now.feeder != s.feeder && !slices.Contains(a.refed, now) {
			a.refed = append(a.refed, now)
		}
	}
	d := newDraft(a)
	s.weigh(d, a.until().Start())
	s.discountIdle(d, a.End.Start())
	s.keep(d)
	s.closeSample(a)
	a.byStrata = a.Stores
	a.final, a.pooled, a.byCut, a.evidenced, a.uncommitted = true, true, true, true, true
}

// feederOf returns the feeder under which a concluded account settled a transformer's homes, or nothing if it did not keep that.
func (a *account) feederOf(transformer string) string {
	for _, r := range a.refed {
		if r.transformer == transformer {
			return r.feeder
		}
	}
	if !a.pooled {
		return ""
	}
	return a.Feeder
}

// Committed says that what Archive gave for an event and a section is in the record.
func (b *Book) Committed(id protocol.EventID, feeder string) {
	if s := b.sheet(feeder); s != nil && s.account(id) != nil {
		s.account(id).uncommitted = false
	}
}
