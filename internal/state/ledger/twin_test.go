package ledger_test

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// twin is the ledger's rule written in the plainest way: it keeps every plan and report, and counts one minute at a time.
type twin struct {
	devices  []*twinDevice
	headroom ledger.Headroom
	passed   protocol.Watts
}

// passedPeak returns the highest other load that has passed while plans have been in force.
func (w *twin) passedPeak(now protocol.Minute) (peak protocol.Watts) {
	for _, d := range w.devices {
		if slices.ContainsFunc(d.mayHold(), func(p *protocol.Plan) bool { return p != nil && p.End() > now }) {
			peak = w.passed
			for m := w.headroom.From; m < min(now, w.headroom.Until()); m++ {
				peak = max(peak, w.headroom.Other[(m-w.headroom.From)/15])
			}
		}
	}
	return peak
}

type twinDevice struct {
	ledger.Nameplate
	normal   protocol.Watts
	plans    []*protocol.Plan // every one booked and not aborted
	expired  protocol.Version
	reserved bool
	heard    []answer // committed reports
	owed     int
	owedAt   protocol.Minute
	// The device itself, and the reports that it has sent.
	answer
	sent []answer
}

type answer struct{ held, declined protocol.Version }

// mayHold returns the plans that no report has ruled out. Nil stands for none.
func (d *twinDevice) mayHold() []*protocol.Plan {
	possible := func(v protocol.Version) bool {
		return !slices.ContainsFunc(d.heard, func(a answer) bool { return v < a.held || v > a.held && v <= a.declined })
	}
	var plans []*protocol.Plan
	if possible(0) {
		plans = append(plans, nil)
	}
	for _, p := range d.plans {
		if possible(p.Version) && p.Version <= d.expired {
			plans = append(plans, nil)
		} else if possible(p.Version) {
			plans = append(plans, p)
		}
	}
	return plans
}

func (d *twinDevice) believed(normal protocol.Watts) protocol.Watts {
	if d.Kind.Supplies() {
		return normal
	}
	return max(normal, d.Rated/4)
}

// live returns what the device owes after minute m under a plan, and what it draws in that minute to catch up.
func (d *twinDevice) live(p *protocol.Plan, normal protocol.Watts, owed int, m protocol.Minute) (int, protocol.Watts) {
	normal = d.believed(normal)
	needs := int(normal) * 7 / 8
	repays := max(int(d.Rated)-needs, int(d.Rated)/8)
	most := 360 * repays
	if d.Kind.Supplies() {
		most = max(15*repays, min(most, int(d.Usable)*60*9/8))
	}
	owed = min(owed, most)
	least := 0
	if !d.Kind.Supplies() && len(p.Caps) > 0 && p.Caps[0].From == m+1 {
		least = 45 * repays
	}
	supplied := int(min(max(0, p.Discharge.At(m)), d.Rated)) * 9 / 8
	switch limit := p.Caps.At(m); {
	case limit != protocol.Free && p.Caps.At(m+1) == protocol.Free:
		return min(most, max(15*repays, owed+supplied+needs-int(min(limit, d.Rated)))), 0
	case limit != protocol.Free:
		return min(most, max(0, owed+supplied+needs-int(min(limit, d.Rated)))), 0
	case supplied > 0 || owed == 0:
		return min(most, max(least, owed+supplied)), 0
	case d.Strips > 0 && owed > min(180*int(normal), most-15*(repays+int(d.Strips)/3)):
		return max(least, owed-repays-int(d.Strips)/3), d.Rated + d.Strips
	}
	return max(least, owed-repays), d.Rated
}

func (d *twinDevice) owedUnder(p *protocol.Plan, now protocol.Minute) int {
	owed := d.owed
	for m := d.owedAt; m < now; m++ {
		owed, _ = d.live(p, d.normal, owed, m)
	}
	return owed
}

func (d *twinDevice) owes(now protocol.Minute) (owed int) {
	for _, p := range d.mayHold() {
		if p != nil {
			owed = max(owed, d.owedUnder(p, now))
		}
	}
	return owed
}

func (d *twinDevice) settle(now protocol.Minute) { d.owed, d.owedAt = d.owes(now), now }

func (d *twinDevice) expire(now protocol.Minute) {
	for _, p := range d.mayHold() {
		switch {
		case p == nil:
		case max(p.End(), p.AdoptBy) > now || d.owedUnder(p, now) > 0 || d.reserved && p == d.plans[len(d.plans)-1]:
			return
		default:
			d.expired = p.Version
		}
	}
}

func charge(plans []*protocol.Plan, normal protocol.Watts, now, m protocol.Minute) (granted, allowance protocol.Watts) {
	earliest, latest := ledger.Never, protocol.Minute(0)
	var restartLoad protocol.Watts
	free := false
	for _, p := range plans {
		if p == nil || p.End() <= now {
			free = true
			continue
		}
		free = free || p.Caps.At(m) == protocol.Free
		granted = max(granted, p.Caps.At(m))
		earliest, latest, restartLoad = min(earliest, p.Restart), max(latest, p.Restart), max(restartLoad, p.RestartLoad())
	}
	if earliest < latest && earliest <= m && m <= latest {
		granted = max(granted, restartLoad)
	}
	if free {
		allowance = max(0, normal-granted)
	}
	return granted, allowance
}

const span = 200 + ledger.LongestCatchUp // minutes that a test looks ahead

type sums struct {
	granted, allowance, wanted, total, ceiling, driven [span]protocol.Watts
	limit                                              protocol.Watts // on driven
}

func (w *twin) sums(b *ledger.Booking, withGrants bool, now protocol.Minute) (s sums) {
	var usual, start, variance float64
	s.limit = b.Headroom.Limit
	for i, d := range w.devices {
		plans, normal := d.mayHold(), d.believed(b.Normal[i])
		for _, g := range b.Grants {
			if withGrants && g.Account == i {
				plans = append(plans, g.Plan)
			}
		}
		var catchUp [span]protocol.Watts
		for _, p := range plans {
			for m, owed := protocol.Minute(0), d.owes(now); p != nil && (now+m < p.End() || owed > 0); m++ {
				var draw protocol.Watts
				owed, draw = d.live(p, b.Normal[i], owed, now+m)
				catchUp[m] = max(catchUp[m], draw)
			}
		}
		for m := range span {
			granted, allowance := charge(plans, normal, now, now+m)
			s.granted[m] += granted
			s.allowance[m] += allowance
			s.total[m] += max(granted+allowance, catchUp[m])
			s.driven[m] += max(granted, catchUp[m])
		}
		normal = min(normal, d.Rated+d.Strips)
		usual, variance = usual+float64(normal), variance+float64(normal)*float64(max(0, d.Rated-normal))
		start, s.limit = max(start, float64(d.Rated+d.Strips-normal)), max(s.limit, d.Rated+d.Strips)
	}
	usual += max(start, math.Floor(2*math.Sqrt(variance))) + float64(slices.Max(append([]protocol.Watts{w.passedPeak(now)}, b.Headroom.Other...)))
	for m := range span {
		var other protocol.Watts
		if n := len(b.Headroom.Other); n > 0 {
			block := int((now + m - b.Headroom.From) / 15)
			if other = max(0, b.Headroom.Other[min(block, n-1)]); block < n {
				s.wanted[m] = max(0, b.Headroom.Limit-other-b.Headroom.Reserve[block]-s.allowance[m])
			}
		}
		s.ceiling[m] = max(b.Headroom.Limit, protocol.Watts(usual)) - other
	}
	return s
}

// breaks returns a bound that a booking breaks, or zero.
func (w *twin) breaks(b *ledger.Booking, now protocol.Minute) ledger.Bound {
	before, after := w.sums(b, false, now), w.sums(b, true, now)
	for m := range span {
		switch raised := after.granted[m] > before.granted[m] || after.allowance[m] > before.allowance[m]; {
		case raised && after.granted[m] > after.wanted[m]:
			return ledger.Turns
		case after.total[m] > max(before.total[m], after.ceiling[m]):
			return ledger.Total
		case after.driven[m] > max(before.driven[m], after.limit):
			return ledger.Driven
		}
	}
	return 0
}
