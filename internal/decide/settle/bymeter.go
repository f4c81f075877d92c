package settle

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// A house meter less the home's devices is the rest of its load, which no plan touches. So if that seems to move in a cut
// by more than it does in measured homes, the devices' figures are out by as much.

// meteredHome is a home that stayed for the whole cut, and whose meter has been read.
type meteredHome struct {
	meter *houseMeter
	stays []*entry
}

// step returns the length of the readings that are compared.
func (h *meteredHome) step() protocol.Minute {
	if h.meter.longest > Quarter {
		return 60
	}
	return Quarter
}

// first returns when the step that has minute m began.
func (h *meteredHome) first(m protocol.Minute) protocol.Minute {
	return m - (m-quarterOf(h.meter.offset))%h.step()
}

// reading returns the watt-hours of a home's meter, and of its devices, in the step that begins in minute m.
// A cut may begin in the step in which it was called. Until the call no plan of its own held the devices, so they are taken to have drawn their baselines.
func (w *weighing) reading(h *meteredHome, m protocol.Minute) (meter, devices float32, known bool) {
	a := w.account
	beginsCut := m == h.first(a.Start)
	for quarter := m; quarter < m+h.step(); quarter += Quarter {
		wh, read := h.meter.at(quarter)
		if meter += wh; !read {
			return 0, 0, false
		}
		for _, e := range h.stays {
			t := w.traces[e]
			if t == nil {
				t = e.findTrace(a.ID)
			}
			called := e.from.Minute()
			if t != nil {
				called = max(called, min(t.began, a.Start))
			}
			wh, has := t.at(quarter)
			r, early := w.row(e, a.ID), min(max(called-quarter, 0), Quarter)
			if !has && early < Quarter || early > 0 && !beginsCut || quarter+Quarter > max(e.at.Minute(), r.through) {
				return 0, 0, false
			}
			devices += wh + r.baseline/float32(a.End-a.Start)*float32(early)/60
		}
	}
	return meter, devices, true
}

// meteredHomes lists those homes, and marks the heaters whose meters do not bear them out.
func (w *weighing) meteredHomes() (homes []meteredHome) {
	a := w.account
	if w.until < a.End.Start() {
		return nil
	}
	for _, meter := range a.meters {
		h := meteredHome{meter, w.sheet.staysOf(meter.home)}
		unfit := func(e *entry) bool {
			r := w.row(e, a.ID)
			return r == nil || !w.stayed(e) || r.held != 0 || r.presumed || r.adopted
		}
		if len(h.stays) == 0 || slices.ContainsFunc(h.stays, unfit) {
			continue
		}
		homes = append(homes, h)
		belied := w.belied(&h)
		for _, e := range h.stays {
			// Its own meter is the better witness, and what spoke against it were those figures.
			if r := *w.row(e, a.ID); belied && e.kind.Traits().Warms || r.figures == forecast.Undrawn {
				r.figures, r.defied, r.distrusted, r.unproven = forecast.Unmeasured, false, false, false
				w.rows[e] = &r
			}
		}
	}
	return homes
}

// belied reports whether a home's meter clearly moves by much less than its devices say that they do.
func (w *weighing) belied(h *meteredHome) bool {
	const fewest, leastGain, sigmas = 8, 0.6, 3
	a, step := w.account, h.step()
	// A battery moves against the rest of the load, so as to keep the meter still.
	if slices.ContainsFunc(h.stays, func(e *entry) bool { return e.kind.Traits().Supplies || w.row(e, a.ID).estimated }) {
		return false
	}
	var n, claimed, together, metered float64
	var meterWas, devicesWere float32
	var knew bool
	for m := h.first(w.from); m < a.until(); m += step {
		meter, devices, known := w.reading(h, m)
		if known && knew {
			x, y := float64(devices-devicesWere), float64(meter-meterWas)
			n, claimed, together, metered = n+1, claimed+x*x, together+x*y, metered+y*y
		}
		meterWas, devicesWere, knew = meter, devices, known
	}
	if n < fewest || claimed == 0 {
		return false
	}
	gain := together / claimed
	return gain+sigmas*math.Sqrt(max(metered-gain*together, 0)/(n-1)/claimed) < leastGain
}

// restRise returns the watts by which the rest of a home's load stood higher in the cut than in the hours beside it, and its devices' watts in those.
func (w *weighing) restRise(h *meteredHome) (watts, devicesBeside float32, known bool) {
	const fewestBeside = 3 * 60
	a, step := w.account, h.step()
	var inCut, outside float32
	var cutMinutes, outsideMinutes protocol.Minute
	for m := h.first(w.from); m < a.End+beside; m += step {
		meter, devices, read := w.reading(h, m)
		switch overlap := min(m+step, a.End) - max(m, a.Start); {
		case overlap > 0 && !read:
			return 0, 0, false
		case overlap > 0:
			inCut, cutMinutes = inCut+(meter-devices)*float32(overlap)/float32(step), cutMinutes+overlap
		case read:
			outside, outsideMinutes = outside+meter-devices, outsideMinutes+step
			devicesBeside += devices
		}
	}
	if outsideMinutes < fewestBeside {
		return 0, 0, false
	}
	return 60 * (inCut/float32(cutMinutes) - outside/float32(outsideMinutes)), 60 * devicesBeside / float32(outsideMinutes), true
}

// shareInCut returns the part of such a rise that is of the cut. A home that gave less than was supposed also had less to make up beside it.
func (w *weighing) shareInCut(h *meteredHome, devicesBeside float32) float32 {
	const least = 0.3
	var baseline, actual float32
	for _, e := range h.stays {
		r := w.row(e, w.account.ID)
		baseline, actual = baseline+r.baseline, actual+r.actual
	}
	if dip := devicesBeside*float32(w.account.End-w.account.Start) - actual; dip > baseline-actual && baseline > actual {
		return max((baseline-actual)/dip, least)
	}
	return 1
}

// leastDraw returns the fewest watt-minutes that a device can have drawn in the cut. If its meter says less, that is the rest of the house.
func (w *weighing) leastDraw(e *entry) float32 {
	if e.kind.Traits().Supplies {
		return -float32(e.rated) * float32(w.account.End-w.account.Start)
	}
	return 0
}

// correctByMeters mends the homes that lack figures of their own.
func (w *weighing) correctByMeters(homes []meteredHome) {
	a := w.account
	lacks := func(e *entry) bool {
		r := w.row(e, a.ID)
		return r.lacksFigures() && !r.void()
	}
	if !slices.ContainsFunc(homes, func(h meteredHome) bool { return slices.ContainsFunc(h.stays, lacks) }) {
		return
	}
	var usual, measured float32
	for _, h := range homes {
		if slices.ContainsFunc(h.stays, func(e *entry) bool { return !w.measured(e, w.row(e, a.ID)) }) {
			continue
		}
		if rise, _, known := w.restRise(&h); known {
			usual, measured = usual+rise, measured+1
		}
	}
	if measured < fewestInClass {
		return
	}
	for _, h := range homes {
		i := slices.IndexFunc(h.stays, lacks)
		if i < 0 {
			continue
		}
		rise, devicesBeside, known := w.restRise(&h)
		more := (rise - usual/measured) * float32(a.End-a.Start) * w.shareInCut(&h, devicesBeside)
		for j, e := range h.stays {
			if !known || !lacks(e) {
				continue
			}
			r, t := *w.row(e, a.ID), w.traceOf(e)
			if r.basis = byHouseMeter; j == i {
				w.shift(&r, t, max(more, w.leastDraw(e)-r.actual))
			}
			w.put(e, r, t)
		}
	}
}
