package ledger

import (
	"math"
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
	// SpendsReserve lets homes go back to their normal draw out of the reserve, in minutes in which no turn is added. Open clears it.
	SpendsReserve bool

	sums     []charge // by minute, as opened; Try keeps only driven up to date
	differs  []bool   // whether a minute, as opened, may differ from the one before
	ceilings ceilings
	ledger   *Ledger
	headroom Headroom
	normal   []protocol.Watts
	tried    []*protocol.Plan // by account
	entries  []entry          // by account
	// The rest is scratch.
	old, new []Span
	changes  []change
}

// entry is what a draft knows of one account, so that trying a plan costs one walk through that plan, and taking it back none.
type entry struct {
	// opened is its charge with no plan tried, and added what the tried one adds to that.
	opened []Span
	added  []change
	debt   Debt
}

// Open works out the sums of l from now until the given minute, under a
// forecast. Normal is in the order of l.Accounts; nil means the committed figures.
func (d *Draft) Open(l *Ledger, h Headroom, normal []protocol.Watts, now, until protocol.Minute) {
	d.open(l, h, normal, now, until, func(int) *entry { return nil })
}

// openAfter is Open for the ledger that some grants make of another draft's. It works out only the charges that they may change.
func (d *Draft) openAfter(before *Draft, l *Ledger, grants []Grant) {
	d.open(l, before.headroom, before.normal, before.From, before.Until(), func(account int) *entry {
		if len(grants) > 0 && grants[0].Account == account {
			grants = grants[1:]
			return nil
		}
		return &before.entries[account]
	})
}

// open asks known for each account in turn, and works out those for which it returns nil.
func (d *Draft) open(l *Ledger, h Headroom, normal []protocol.Watts, now, until protocol.Minute, known func(account int) *entry) {
	d.From, d.ledger, d.headroom, d.normal, d.SpendsReserve = now, l, h, normal, false
	d.tried, d.ceilings = zeroed(d.tried, len(l.Accounts)), l.ceilings(&h, normal, now)
	// Steps are entered as differences and summed once, so the cost is in steps, not in devices times minutes.
	n := int(max(0, until-now))
	d.sums = zeroed(d.sums, n+1)
	d.entries = slices.Grow(d.entries[:0], len(l.Accounts))[:len(l.Accounts)]
	for i := range l.Accounts {
		a, e := &l.Accounts[i], &d.entries[i]
		if same := known(i); same != nil {
			e.debt, e.opened = same.debt, append(e.opened[:0], same.opened...)
		} else {
			e.debt = a.Debt(d.Normal(i), now)
			e.opened = a.appendChargeOf(e.opened[:0], a.Plans, nil, &e.debt, now, until)
		}
		e.added = e.added[:0]
		var last charge
		for j := range e.opened {
			span := &e.opened[j] // a copy would stall the processor
			step, next := &d.sums[span.From-now], span.charge()
			*step, last = step.plus(next.minus(last)), next
		}
	}
	d.Room, d.Granted, d.Spare, d.differs = zeroed(d.Room, n), zeroed(d.Granted, n), zeroed(d.Spare, n), zeroed(d.differs, n)
	var sum charge
	sums := d.sums[:n]
	for i := 0; i < n; {
		m := now + protocol.Minute(i)
		sum, d.differs[i] = sum.plus(d.sums[i]), true
		room, spare := h.Available(m)-sum.load, d.ceiling(m)-sum.total
		// The same figures hold until the next step, or the next block.
		blockEnd := min(n, i+int(Block-((m-h.From)%Block+Block)%Block))
		end := i + 1
		for end < blockEnd && sums[end].none() {
			end++
		}
		fill(d.Room[i:end], d.Granted[i:end], d.Spare[i:end], sums[i:end], room, spare, sum)
		i = end
	}
}

// fill is a function of its own so that its loop has the processor's registers to itself.
//
//go:noinline
func fill(rooms, grants, spares []protocol.Watts, sums []charge, room, spare protocol.Watts, sum charge) {
	rooms, grants, spares = rooms[:len(sums)], grants[:len(sums)], spares[:len(sums)]
	for i := range sums {
		rooms[i], grants[i], spares[i], sums[i] = room, sum.granted, spare, sum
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

// Wanted returns the headroom in minute m, which the draft must cover.
func (d *Draft) Wanted(m protocol.Minute) protocol.Watts {
	return max(0, d.Room[m-d.From]+d.Granted[m-d.From])
}

// Spendable returns how much of the reserve homes may have in minute m, for their normal draw.
func (d *Draft) Spendable(m protocol.Minute) protocol.Watts {
	if i := m - d.From; !d.SpendsReserve || d.Granted[i] != d.sums[i].granted {
		return 0
	}
	_, reserve, _ := d.headroom.Parts(m)
	return reserve
}

// Allowance returns what is set aside in minute m for devices that may have no cap.
func (d *Draft) Allowance(m protocol.Minute) protocol.Watts {
	return d.headroom.Available(m) - d.Room[m-d.From] - d.Granted[m-d.From]
}

// AtRisk returns how much of what is granted in minute m no longer fits.
func (d *Draft) AtRisk(m protocol.Minute) protocol.Watts {
	return max(0, d.Granted[m-d.From]-d.Wanted(m))
}

// AppendCharge appends an account's charge over the draft's minutes, with any plan tried for it.
func (d *Draft) AppendCharge(spans []Span, account int) []Span {
	return d.ledger.Accounts[account].appendCharge(spans, d.tried[account], d.Normal(account), d.From, d.Until())
}

// Tried returns the plan that Try last accepted for an account, or nil.
func (d *Draft) Tried(account int) *protocol.Plan { return d.tried[account] }

// Try adds p as an account's next plan if it fits, in place of any tried
// before. If not, it returns the first minute that lacks room and changes
// nothing. It reads only p's schedules, restart slots and pickup, and keeps p.
// The draft must reach LongestCatchUp past p's end.
func (d *Draft) Try(account int, p *protocol.Plan) (full protocol.Minute, fits bool) {
	if max(p.End(), d.From)+LongestCatchUp > d.Until() || d.ledger.Accounts[account].checkHold(p, d.Normal(account)) != nil {
		return d.Until(), false
	}
	if over, broken := d.overExports(account, p); broken {
		return over.Minute, false
	}
	if m, found := d.firstUndercut(account, p, d.tried); found {
		return m, false
	}
	a, e := &d.ledger.Accounts[account], &d.entries[account]
	d.new = a.appendChargeOf(d.new[:0], nil, p, &e.debt, d.From, d.Until())
	d.changes = appendChanges(d.changes[:0], e.opened, d.new)
	d.add(e.added, -1)
	over, broken := d.firstBreach(d.changes)
	if !broken {
		d.add(d.changes, 1)
		if over, broken = d.overTakes(a, p, d.Normal(account)); broken {
			d.add(d.changes, -1)
		}
	}
	if broken {
		d.add(e.added, 1)
		return over.Minute, false
	}
	d.tried[account], e.added, d.changes = p, d.changes, e.added
	return 0, true
}

// firstBreach returns the first bound that some changes would break, if any.
func (d *Draft) firstBreach(changes []change) (e OverbookedError, broken bool) {
	for _, c := range changes {
		for m := d.firstTight(c); m < c.until; m++ {
			if e, broken = d.breach(m, c.charge); broken {
				return e, true
			}
		}
	}
	return e, false
}

// Undo takes back the plan tried for an account, if any.
func (d *Draft) Undo(account int) {
	e := &d.entries[account]
	d.add(e.added, -1)
	d.tried[account], e.added = nil, e.added[:0]
}

// compare lists the minutes in which p would raise an account's charge.
func (d *Draft) compare(a *Account, p *protocol.Plan, normal protocol.Watts) []change {
	d.old = a.appendCharge(d.old[:0], nil, normal, d.From, d.Until())
	d.new = a.appendCharge(d.new[:0], p, normal, d.From, d.Until())
	return appendChanges(nil, d.old, d.new)
}

// firstTight returns the first minute of a change in which it may break a bound, or else its end.
func (d *Draft) firstTight(c change) protocol.Minute {
	from, until := c.from-d.From, c.until-d.From
	room, spare, sums, driven := d.Room[from:until], d.Spare[from:until], d.sums[from:until], d.headroom.Limit-c.driven
	if c.granted <= 0 && c.load <= 0 {
		c.load = math.MinInt32
	}
	for i := range room {
		if c.load > room[i] || c.total > spare[i] || sums[i].driven > driven {
			return c.from + protocol.Minute(i)
		}
	}
	return c.until
}

func (d *Draft) add(changes []change, sign protocol.Watts) {
	for _, c := range changes {
		from, until := c.from-d.From, c.until-d.From
		room, granted, spare, sums := d.Room[from:until], d.Granted[from:until], d.Spare[from:until], d.sums[from:until]
		added := charge{sign * c.granted, sign * c.load, sign * c.total, sign * c.driven}
		for i := range room {
			room[i] -= added.load
			granted[i] += added.granted
			spare[i] -= added.total
			sums[i].driven += added.driven
		}
	}
}
