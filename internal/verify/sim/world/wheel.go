package world

import (
	"northmere.example/rebound/protocol"
)

// wheelSpan is how far ahead the wheel reaches. Anything later waits on the queue of events.
const wheelSpan = 160 * protocol.Second

// reportWheel times routine reports to the nearest grain. They are nearly all of
// a run's messages, and a ring of buckets costs far less for each than a heap.
type reportWheel struct {
	grain   protocol.Millis
	next    protocol.Instant // when buckets[first] is due
	first   int
	buckets []bucket
}

type bucket struct {
	reporters []Port
	arrivals  []uplink
}

func newReportWheel(start protocol.Instant, grain protocol.Millis) reportWheel {
	return reportWheel{grain: grain, next: start, buckets: make([]bucket, wheelSpan/grain)}
}

func (w *reportWheel) grains(d protocol.Millis) int32 { return int32(max((d+w.grain/2)/w.grain, 1)) }

func (w *reportWheel) ahead(grains int32) *bucket {
	i := w.first + int(grains)
	if i >= len(w.buckets) {
		i -= len(w.buckets)
	}
	return &w.buckets[i]
}

// addReporter grows the ring for a device that reports seldom, so call it only before the wheel turns.
func (w *reportWheel) addReporter(phase, period int32, port Port) {
	if missing := int(period) + 1 - len(w.buckets); missing > 0 {
		w.buckets = append(w.buckets, make([]bucket, missing)...)
	}
	w.buckets[phase].reporters = append(w.buckets[phase].reporters, port)
}

// turnWheel delivers the delayed reports that are due, and has the devices whose turn it is make theirs.
func (p *Partition) turnWheel() {
	w := &p.reports
	due := &w.buckets[w.first]
	for i := range due.arrivals {
		u := &due.arrivals[i]
		p.arrive(&p.nodes[u.port], &u.report, u.made)
	}
	for _, port := range due.reporters {
		n := &p.nodes[port]
		later := w.ahead(n.period)
		later.reporters = append(later.reporters, port)
		if n.up {
			p.transmit(n, p.makeReport(n), p.now, true)
		} else if n.special && !n.off && n.bufferFrom != 0 && p.now >= n.bufferFrom && len(n.buffered) < maxBuffered {
			n.buffered = append(n.buffered, newUplink(port, p.now, p.makeReport(n)))
		}
	}
	due.reporters, due.arrivals = due.reporters[:0], due.arrivals[:0]
	w.first, w.next = (w.first+1)%len(w.buckets), w.next.Add(w.grain)
}
