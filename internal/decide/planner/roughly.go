package planner

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Roughly is Propose for about the Capacity alone, and any Drag. A section that has a sample makes that sample's offer in place of its own.
func Roughly(p Problem, order Ask) Offer {
	p.rough, order.Ask = true, everything
	return Propose(p, order)
}

// sampleCapacity returns about the section's capacity, or zero if it has no sample to tell from.
func (f *firstRounds) sampleCapacity() protocol.Watts {
	at := pitch{aim: everything, sized: true}
	whole := f.open(at)
	defer whole.close()
	r := *whole
	var share float32
	if r.Section, share = whole.Sample(); share == 0 {
		return 0
	}
	r.sites = make([]site, len(r.Sites))
	for i := range r.sites {
		r.sites[i] = whole.sites[slices.IndexFunc(whole.sites, func(s site) bool { return s.position == r.Sites[i].Position })]
		r.sites[i].Site = &r.Sites[i]
	}
	r.SizeUnless(1, func() bool { return true })
	if r.hasNotice(r.newOrder()) {
		r.simulateLater()
		return protocol.Watts(float32(r.offer(at).Capacity) / share)
	}
	return protocol.Watts(float32(r.firstPlans(at).Capacity) / share)
}
