package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// draft is an account brought up to the present: with the reports that
// have come since it was last booked, and estimates for what has yet to be reported.
type draft struct {
	account *account
	// These have what differs from the book's.
	rows   map[*entry]*row
	traces map[*entry]*trace
}

// row returns a device's row, or nil. It must not be changed.
func (d *draft) row(e *entry, id protocol.EventID) *row {
	if r, differs := d.rows[e]; differs {
		return r
	}
	return e.findRow(id)
}

func newDraft(a *account) *draft {
	return &draft{account: a, rows: map[*entry]*row{}, traces: map[*entry]*trace{}}
}

// draft brings all rows up to the present only if they are wanted. The totals are the same either way.
func (b *Book) draft(s *sheet, a *account, held forecast.Held, wantsRows bool) *draft {
	d := newDraft(a)
	if a.final {
		return d
	}
	if d.account = a.clone(); wantsRows {
		d.rows = make(map[*entry]*row, len(s.entries))
	}
	p := poster{sheet: s, only: a, into: d.account}
	var spare entry // stands in for each entry, so that the book is unchanged
	until, overrideRate := min(b.asOf(s), a.until().Start()), float32(b.source.OverrideRate(s.feeder))
	silent := b.silenceOf(s, a, held, until).start(d.account)
	b.eachUnbooked(s, a, until, func(e *entry, sample *forecast.Sample) {
		if b.standIn(&spare, e, spare.rows, sample, &p); silent[e] != nil {
			silent[e].finish(&spare, until, &p)
		} else {
			if sample.At <= until && spare.ready(sample, b.now) {
				spare.advance(sample, held, &p)
			}
			spare.estimate(sample, until, held, &p, overrideRate)
		}
		if r := spare.row(a.ID); wantsRows || r.lacksFigures() || r.void() || len(a.meters) > 0 && until >= a.End.Start() {
			d.rows[e] = new(*r)
		}
	})
	s.weigh(d, until)
	s.discountIdle(d, until)
	return d
}

// standIn turns a poster to a copy of an entry, whose rows go into a buffer.
func (b *Book) standIn(spare, e *entry, buffer []row, sample *forecast.Sample, p *poster) {
	buffer = append(buffer[:0], e.rows...)
	*spare = *e
	spare.rows = buffer
	facts := b.roll.Facts(e.slot)
	spare.hear(&facts)
	p.begin(spare, sample)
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
