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

// holdAsPromised replaces a draft's figures of the cut with its promise, and holds all of that. The devices that served share it by their ratings.
func (s *sheet) holdAsPromised(d *draft, until protocol.Instant) {
	a := d.account
	served := func(r *row) bool { return r.served && !r.freed && !r.excused && !r.late }
	var rated, normal float64
	for _, e := range s.entries {
		if r := d.row(e, a.ID); r != nil && served(r) {
			rated, normal = rated+float64(e.rated), normal+float64(e.normal)
		}
	}
	peak := float64(a.Admitted)
	if a.Shed || rated == 0 {
		peak = normal
	}
	var whole float64
	blocks := make([]float64, (a.End-a.Start-1)/forecast.BlockMinutes+1)
	for i := range min(a.End, until.Minute()) - a.Start {
		promised := peak * float64(a.promisedIn(a.Start+i))
		grown(&a.minutes, int(i)).hold(promised)
		whole, blocks[i/forecast.BlockMinutes] = whole+promised, blocks[i/forecast.BlockMinutes]+promised
	}
	shares := map[*transformerTotals]float64{}
	for _, e := range s.entries {
		if found := d.row(e, a.ID); found != nil {
			r, share := *found, 0.0
			if served(&r) && rated > 0 {
				share, r.gave, r.defied, r.distrusted, r.unproven = float64(e.rated)/rated, true, false, false, false
			}
			r.held, r.elsewhere, r.basis, r.estimated = float32(share*whole), 0, byEstimate, true
			r.baseline = max(r.baseline, r.held)
			r.actual = r.baseline - r.held
			d.rows[e] = &r
			shares[a.totalsOf(e.transformer)] += share
		}
	}
	for _, t := range a.transformers {
		t.cut, t.held = shares[t]*whole, shares[t]*whole
		for i, promised := range blocks {
			grown(&t.blocks, i).hold(shares[t] * promised)
		}
	}
}

// hold makes the reduction so many watt-minutes, which are all held.
func (t *totals) hold(reduction float64) {
	baseline := max(t.baseline, reduction)
	*t = totals{baseline: baseline, actual: baseline - reduction, variance: t.variance, held: reduction}
}
