package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
)

// A silent device may move, after an event is over, to a section that has concluded it or never measured it.
// Its row then lingers in the old section, until the device reports or has been waited for long enough.

// eachLingering visits the stays whose rows linger in an account.
func (b *Book) eachLingering(s *sheet, a *account, visit func(*entry, *forecast.Sample)) {
	for _, e := range s.entries {
		if e.left == 0 {
			continue
		}
		if r := e.findRow(a.ID); r != nil && r.lingers {
			b.source.Sample(e.slot, func(sample *forecast.Sample) { visit(e, sample) })
		}
	}
}

// tickLingering books those that have reported.
func (b *Book) tickLingering(s *sheet, a *account, held forecast.Held) {
	b.eachLingering(s, a, func(e *entry, sample *forecast.Sample) {
		facts := b.roll.Facts(e.slot)
		if e.hear(&facts); sample.At < a.until().Start() || !e.ready(sample, b.now) {
			e.noteSilence(sample, held, b.roll.Unanswered(e.slot), b.now)
			a.confirmed = min(a.confirmed, e.at.Minute())
			return
		}
		spare, p := *e, poster{sheet: s, only: a, into: a} // another event may linger from the same moment
		p.begin(&spare, sample)
		spare.advance(sample, held, &p)
		e.row(a.ID).lingers = false
	})
}

// stopLingering settles the lingering rows of devices that are leaving the book on estimates, and returns the sections that it changed.
func (b *Book) stopLingering(leaving map[grid.Slot]bool, held forecast.Held) (feeders []string) {
	for _, s := range b.sheets {
		for _, a := range s.accounts {
			b.eachLingering(s, a, func(e *entry, sample *forecast.Sample) {
				if leaving[e.slot] {
					b.estimateForGood(e, a, sample, e.left, held)
					feeders = append(feeders, s.feeder)
				}
			})
		}
	}
	return feeders
}
