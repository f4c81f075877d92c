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

	// Spare is what the Total bound leaves, once catching up is counted. It is negative where that is passed.
	Spare []protocol.Watts

	sums     []charge // by minute, as opened; Try keeps only driven up to date
	differs  []bool   // whether a minute, as opened, may differ from the one before
	ceilings ceilings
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
	d.tried, d.ceilings = zeroed(d.tried, len(l.Accounts)), l.ceilings(&h, normal, now)
	// Steps are entered as differences and summed once, so the cost is in steps, not in devices times minutes.
	n := int(max(0, until-now))
	d.sums = zeroed(d.sums, n+1)
	for i := range l.Accounts {
		d.old = l.Accounts[i].appendCharge(d.old[:0], nil, d.Normal(i), now, until)
		var last charge
		for _, span := range d.old {
			step := &d.sums[span.From-now]
			*step, last = step.plus(span.charge().minus(last)), span.charge()
		}
	}
	d.Room, d.Granted, d.Spare, d.differs = zeroed(d.Room, n), zeroed(d.Granted, n), zeroed(d.Spare, n), zeroed(d.differs, n)
	var sum charge
	for i := 0; i < n; {
		m := now + protocol.Minute(i)
		sum, d.differs[i] = sum.plus(d.sums[i]), true
		room, spare, granted := h.Available(m)-sum.load, d.ceiling(m)-sum.total, sum.granted
		// The same figures hold until the next step, or the next block.
		blockEnd := min(n, i+int(Block-((m-h.From)%Block+Block)%Block))
		for first := i; i < blockEnd && (i == first || d.sums[i] == charge{}); i++ {
			d.Room[i], d.Granted[i], d.Spare[i], d.sums[i] = room, granted, spare, sum
		}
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
	return d.ledger.normal(account, d.normal)
}

// AppendCharge appends an account's charge over the draft's minutes, with any plan tried for it.
func (d *Draft) AppendCharge(spans []Span, account int) []Span {
	return d.ledger.Accounts[account].appendCharge(spans, d.tried[account], d.Normal(account), d.From, d.Until())
}
