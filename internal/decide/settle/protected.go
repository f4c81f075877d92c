package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// protection is the mean, over the minutes of a cut that a device has yet to book, of the shares that protection would have withheld anyway.
type protection struct {
	transformer, feeder, minutes float32
	// since, if no such minute was watched, is when the orders began whose present shares stand in.
	since protocol.Minute
}

// SetProtectedSince says when the orders began that now hold homes on a feeder.
func (b *Book) SetProtectedSince(feeder string, since protocol.Minute) {
	for _, s := range b.sheets {
		if s.feeder == feeder {
			s.protectedSince = since
		}
	}
}

// SetApart names the transformers of a feeder that only protection steers in an event's cut. They draw what they would with no event.
func (b *Book) SetApart(feeder string, id protocol.EventID, transformers map[string]bool) {
	if s := b.sheet(feeder); s != nil && s.account(id) != nil {
		s.account(id).apart = transformers
	}
}

func (p *protection) add(sample *forecast.Sample) {
	p.minutes++
	p.transformer += (sample.ForTransformer - p.transformer) / p.minutes
	p.feeder += (sample.ForFeeder - p.feeder) / p.minutes
}

// share returns protection's part of what was withheld in minute m. A cut of some transformers is measured
// at those, so it is not set against the turns that it spares the rest of a protected feeder.
func (p protection) share(targets []target, m protocol.Minute) float32 {
	if m < p.since {
		return 0
	}
	if p.feeder > p.transformer && slices.ContainsFunc(targets, func(t target) bool { return t.event.Only == nil && t.event.cuts(m) }) {
		return p.feeder
	}
	if p.transformer > 0 && slices.ContainsFunc(targets, func(t target) bool { return t.event.cuts(m) }) {
		return p.transformer
	}
	return 0
}

func (e *Event) cuts(m protocol.Minute) bool { return m >= e.Start && m < e.End }
