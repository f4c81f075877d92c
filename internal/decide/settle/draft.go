package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// draft is an account brought up to the present: with the reports that
// have come since it was last booked, and estimates for what has yet to be reported.
type draft struct {
	account *account
	rows    map[*entry]row // those that differ from the book's; nil if they are not wanted
}

func (b *Book) draft(s *sheet, a *account, held forecast.Held, rows map[*entry]row) draft {
	d := draft{account: a, rows: rows}
	if a.final {
		return d
	}
	d.account = a.clone()
	p := poster{sheet: s, only: a, into: d.account}
	var spare entry // stands in for each entry, so that the book is unchanged
	var spareRows []row
	until, overrideRate := min(b.asOf(s), a.until().Start()), float32(b.source.OverrideRate(s.feeder))
	b.eachUnbooked(s, a, until, func(e *entry, sample *forecast.Sample) {
		spare, spareRows = *e, append(spareRows[:0], e.rows...)
		facts := b.roll.Facts(e.slot)
		spare.rows = spareRows
		spare.hear(&facts)
		p.begin(&spare, sample)
		if sample.At <= until && spare.ready(sample, b.now) {
			spare.advance(sample, held, &p)
		}
		spare.estimate(sample, until, held, &p, overrideRate)
		if d.rows != nil {
			d.rows[e] = *spare.row(a.ID)
		}
	})
	s.discountIdle(d.account, until)
	return d
}

// asOf returns the moment up to which a sheet's figures are given.
func (b *Book) asOf(s *sheet) protocol.Instant {
	if len(s.entries) == 0 {
		return s.through.Start() // it has yet to look at its devices
	}
	return max(b.now, s.through.Start())
}

// eachUnbooked visits the devices of a sheet that an account has not booked until a moment.
func (b *Book) eachUnbooked(s *sheet, a *account, until protocol.Instant, visit func(*entry, *forecast.Sample)) {
	b.eachLingering(s, a, visit)
	b.source.Samples(s.feeder, func(sample *forecast.Sample) {
		if e := b.find(s, sample.Slot); e != nil && e.at < until {
			visit(e, sample)
		}
	})
}
