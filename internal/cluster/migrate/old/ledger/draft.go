package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Draft is a ledger's sums, minute by minute, on which new plans can be tried.
// Plans that Try accepts one by one, Bookkeeper.Book accepts together. A draft
// never changes its ledger, and reuses its memory when opened again.
type Draft struct {
	// From is the minute of the first element of Room and Granted.
	From protocol.Minute
	// Room is available less granted less allowance. It is negative where the
	// transformer is expected to pass its limit. Read it; Try changes it.
	Room []protocol.Watts
	// Granted is the sum of the devices' charges.
	Granted []protocol.Watts

	ledger   *Ledger
	headroom Headroom
	normal   []protocol.Watts
	tried    []*protocol.Plan // by account
	old      []Span
}

// Open works out the sums of l from now until the given minute, under a
// forecast. Normal is in the order of l.Accounts; nil means the committed figures.
func (d *Draft) Open(l *Ledger, h Headroom, normal []protocol.Watts, now, until protocol.Minute) {
	d.From, d.ledger, d.headroom, d.normal = now, l, h, normal
	d.tried = zeroed(d.tried, len(l.Accounts))
	// Steps are entered as differences and summed once, so the cost is in steps, not in devices times minutes.
	n := int(max(0, until-now))
	room, granted := zeroed(d.Room, n+1), zeroed(d.Granted, n+1)
	for m := max(now, h.From); m < min(until, h.Until()); {
		next := min(until, m+Block-(m-h.From)%Block)
		available := h.Available(m)
		room[m-now] += available
		room[next-now] -= available
		m = next
	}
	for i := range l.Accounts {
		d.old = l.Accounts[i].AppendCharge(d.old[:0], nil, now, until)
		normal := d.Normal(i)
		for _, span := range d.old {
			load := span.Load(normal)
			room[span.From-now] -= load
			room[span.Until-now] += load
			granted[span.From-now] += span.Granted
			granted[span.Until-now] -= span.Granted
		}
	}
	var roomSum, grantedSum protocol.Watts
	d.Room, d.Granted = room[:n], granted[:n]
	for i := range d.Room {
		roomSum += room[i]
		grantedSum += granted[i]
		room[i], granted[i] = roomSum, grantedSum
	}
}

func zeroed[T any](s []T, n int) []T {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

// Until returns the minute after the last one covered.
func (d *Draft) Until() protocol.Minute { return d.From + protocol.Minute(len(d.Room)) }

// Normal returns the normal draw that the draft assumes for an account.
func (d *Draft) Normal(account int) protocol.Watts {
	if d.normal == nil {
		return d.ledger.Accounts[account].Normal
	}
	return d.normal[account]
}
