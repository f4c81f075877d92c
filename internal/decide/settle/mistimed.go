package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// An administrator's time overrules the devices', which go on by their own until they next ask. A cut that falls between the two may be
// made whole, in part, twice or never, and its energy is booked to other minutes. Unless the book has also watched it on one time, it is
// not measured at all: it is taken as promised, and held for a ruling. journal/pay-across-leaps.md has the reasons.

// timing says whether an account's minutes were also its devices'.
type timing struct {
	// contested says that some of the cut has lain between the servers' time and that of most devices.
	contested bool `wire:"1"`
	// unwatched counts the minutes of the cut that the book passed over, or spent behind those devices.
	unwatched protocol.Minute `wire:"2"`
}

// watched reports whether so little of the cut was missed that the devices' totals fill it in.
// Over a leap they do not, and it allows only for a failover.
func (a *account) watched() bool {
	const failover = 5
	if a.leapt {
		return a.timing.unwatched <= failover
	}
	return a.timing.unwatched <= min(briefAbsence, (a.End-a.Start)/3)
}

func (a *account) mistimed() bool { return a.Holds && a.timing.contested && !a.watched() }

func (a *account) noteUnwatched(from, until protocol.Minute) {
	if !a.final {
		a.timing.unwatched += max(min(until, a.End)-max(from, a.Start), 0)
	}
}

// clocks gathers how far the devices that are in touch are ahead of the servers.
type clocks struct {
	right int
	wrong []protocol.Millis
}

func (c *clocks) add(sample *forecast.Sample, now protocol.Instant) {
	// Reports that wait in a queue can seem this far behind.
	const queued = 15 * protocol.OneMinute
	switch {
	case sample.Clockless || now.Sub(sample.At) > forecast.SilentAfter:
	case sample.ClockAhead > 0 || sample.ClockAhead < -queued:
		c.wrong = append(c.wrong, sample.ClockAhead)
	default:
		c.right++
	}
}

// ahead returns the minutes by which most are, or zero. A few wrong clocks are their devices' own fault.
func (c *clocks) ahead() protocol.Minute {
	const fewest = 3
	if len(c.wrong) < max(c.right+1, fewest) {
		return 0
	}
	slices.Sort(c.wrong)
	return protocol.Minute(c.wrong[len(c.wrong)/2] / protocol.OneMinute)
}

// noteClocks takes a minute in which most devices were so far ahead.
func (s *sheet) noteClocks(ahead protocol.Minute) {
	for _, a := range s.accounts {
		if a.final || ahead == 0 {
			continue
		}
		if !a.timing.contested && s.through+min(ahead, 0) < a.End && a.Start < s.through+max(ahead, 0) {
			a.timing.contested, s.unsaved = true, true
		}
		a.noteUnwatched(s.through-1, s.through)
	}
}

// promise is what an event's devices are taken to have given. Those that served share it by their ratings.
type promise struct {
	*account
	rows          func(*entry) *row
	rated, normal float64
}

func (s *sheet) promiseOf(a *account, rows func(*entry) *row) promise {
	p := promise{account: a, rows: rows}
	for _, e := range s.entries {
		if p.rests(e) {
			p.rated, p.normal = p.rated+float64(e.rated), p.normal+float64(e.normal)
		}
	}
	return p
}

// rests reports whether a device has a share.
func (p *promise) rests(e *entry) bool {
	r := p.rows(e)
	return r != nil && r.served && !r.freed && !r.excused && !r.late && e.rated > 0
}

// in returns the watts of one that has, in a minute of the cut. A shed's are all of its draw.
func (p *promise) in(e *entry, m protocol.Minute) float64 {
	if p.Shed {
		return p.normal * float64(e.rated) / p.rated
	}
	return float64(p.Admitted) * float64(p.promisedIn(m)) * float64(e.rated) / p.rated
}

// ahead returns the promises that come before a shed's, which has only what they leave.
func (s *sheet) ahead(shed *account) (promises []promise) {
	for _, a := range s.accounts {
		if shed.Shed && (!a.Shed || a.ID < shed.ID) && !a.Void && a.Start < shed.End && shed.Start < a.End {
			promises = append(promises, s.promiseOf(a, func(e *entry) *row { return e.findRow(a.ID) }))
		}
	}
	return promises
}

// holdAsPromised replaces a draft's figures of the cut with its promise, and holds all of that.
func (s *sheet) holdAsPromised(d *draft, until protocol.Instant) {
	a := d.account
	own, ahead := s.promiseOf(a, func(e *entry) *row { return d.row(e, a.ID) }), s.ahead(a)
	minutes := make([]float64, max(min(a.End, until.Minute())-a.Start, 0))
	blocks := map[*transformerTotals][]float64{}
	for _, e := range s.entries {
		found := d.row(e, a.ID)
		if found == nil {
			continue
		}
		r, t, whole := *found, a.totalsOf(e.transformer), 0.0
		if own.rests(e) {
			r.gave, r.defied, r.distrusted, r.unproven = true, false, false, false
			if blocks[t] == nil {
				blocks[t] = make([]float64, len(minutes)/int(forecast.BlockMinutes)+1)
			}
			for i := range minutes {
				m := a.Start + protocol.Minute(i)
				watts := own.in(e, m)
				for _, other := range ahead {
					if other.cuts(m) && other.rests(e) {
						watts = max(watts-other.in(e, m), 0)
					}
				}
				whole, minutes[i] = whole+watts, minutes[i]+watts
				blocks[t][i/int(forecast.BlockMinutes)] += watts
			}
		}
		r.held, r.elsewhere, r.basis, r.estimated = float32(whole), 0, byEstimate, true
		r.baseline = max(r.baseline, r.held)
		r.actual = r.baseline - r.held
		d.rows[e] = &r
	}
	for i, watts := range minutes {
		grown(&a.minutes, i).hold(watts)
	}
	for _, t := range a.transformers {
		t.cut, t.held = 0, 0
		for i := range int((a.End-a.Start-1)/forecast.BlockMinutes + 1) {
			var promised float64
			if i < len(blocks[t]) {
				promised = blocks[t][i]
			}
			grown(&t.blocks, i).hold(promised)
			t.cut, t.held = t.cut+promised, t.held+promised
		}
	}
}

// hold makes the reduction so many watt-minutes, which are all held.
func (t *totals) hold(reduction float64) {
	baseline := max(t.baseline, reduction)
	*t = totals{baseline: baseline, actual: baseline - reduction, variance: t.variance, held: reduction}
}
