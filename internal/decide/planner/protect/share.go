package protect

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// A feeder's limit is kept by giving each street a share of it. A share bounds only the street's mean load,
// since the streets' swings and errors mostly cancel, and one margin for the feeder covers what is left.

// CommonError is one standard deviation of the share by which every street's forecast is wrong together.
const CommonError = 0.015

// Pool sums a feeder's streets, by step.
type Pool struct {
	// Usual is its load with no plan.
	Usual    []float32
	flexible []float32
	// The variance of its load is that of other load, and that of its devices when free or when taking turns.
	other, free, inTurns []float32
	peak                 float32 // of Usual
}

// NewPool returns one with no street.
func NewPool(series func() []float32) *Pool {
	return &Pool{series(), series(), series(), series(), series(), 0}
}

// Add counts a street in.
func (p *Pool) Add(s *Street) {
	for k := range s.Steps {
		p.Usual[k] += s.Baseline[k]
		p.peak = max(p.peak, p.Usual[k])
		p.flexible[k] += s.Flexible(k)
		p.other[k] += s.Error[k] * s.Error[k]
		p.free[k] += s.usual(k).variance
		p.inTurns[k] += s.MeanTurn() * s.MeanTurn() / 4
	}
}

// spread returns one standard deviation of the feeder's load in step k, given the variance of its devices.
func (p *Pool) spread(k int, devices float32) float32 {
	common := CommonError * p.Usual[k]
	return measure.Sqrt(devices + p.other[k] + common*common)
}

// Margins returns how far under its limit the feeder is planned in step k: usually, and when its homes need the room.
func (p *Pool) Margins(k int) (usual, narrow float32) {
	spread := p.spread(k, min(p.inTurns[k], p.free[k]))
	return risk.Quantile * spread, risk.Likely / 2 * spread
}

// Give gives a street its share of a limit in step k. What the feeder has too much or too little is divided by what each street's homes could give.
func (p *Pool) Give(s *Street, k int, limit float32) {
	if s.Flexible(k) == 0 || p.flexible[k] == 0 {
		return
	}
	room := func(sigmas, devices float32) float32 { return limit - p.Usual[k] - sigmas*p.spread(k, devices) }
	share := func(sigmas float32) float32 {
		return s.Baseline[k] + max(room(sigmas, min(p.inTurns[k], p.free[k]))/p.flexible[k], -1)*s.Flexible(k)
	}
	if s.shares == nil {
		s.shares = make([]shares, len(s.Steps))
	}
	s.shares[k] = shares{given: true, limited: true, tight: room(risk.Quantile, p.free[k]) < 0, usual: share(risk.Quantile), narrow: share(risk.Likely / 2), top: p.ofPeak(s, k)}
	s.Ordered.Add(k)
}

// GivePeak is Give for a feeder that is only to make no new peak. It asks nothing of a street that draws as usual.
func (p *Pool) GivePeak(s *Street, k int) {
	if !s.Ordered.Has(k) || s.Flexible(k) == 0 || p.flexible[k] == 0 {
		return
	}
	if s.shares == nil {
		s.shares = make([]shares, len(s.Steps))
	}
	if top := p.ofPeak(s, k); !s.shared(k) || top < s.shares[k].usual {
		s.shares[k] = shares{given: true, usual: top, narrow: top, top: top}
	}
}

// ofPeak returns a street's share, in step k, of the feeder's peak with no plan.
func (p *Pool) ofPeak(s *Street, k int) float32 {
	return s.Baseline[k] + (p.peak-p.Usual[k])/p.flexible[k]*s.Flexible(k)
}

// shares is a street's part of its feeder's limit in one step.
type shares struct {
	// limited says that the feeder has a limit, and tight that this is at risk.
	given, limited, tight bool
	// narrow keeps less margin, for homes that need the room.
	usual, narrow float32
	// top is its share of the feeder's peak.
	top float32
}

// Flexible returns the load that turns could take off the street in step k.
func (s *Street) Flexible(k int) (load float32) {
	for i := range s.Units {
		if u := &s.Units[i]; u.Supply == nil && u.Unfit == resource.Fit && !u.Stopped && u.Reluctance < 1 && !u.Overriding && !u.Excluded {
			load += u.Drain[k]
		}
	}
	return load
}

func (s *Street) shared(k int) bool { return s.shares != nil && s.shares[k].given }

func (s *Street) tight(k int) bool { return s.shared(k) && s.shares[k].tight }

// toMakeUp returns what homes may draw in step k beyond their needs. Wherever a feeder's limit is over or lifted, they make up for it with no new peak,
// unless it was for an outage or a cut. A load that is always at its peak leaves no room for that, so it is passed by a little.
func (s *Street) toMakeUp(p *policy, k int, t *tally) float32 {
	if !s.Limited || s.tight(k) || s.excused() {
		return s.Limit
	}
	return max(p.meanPeak, s.Baseline[k]+makingUp*s.Flexible(k)) + s.MeanTurn() - s.Other[k] - t.drawn - (t.needed - t.granted)
}

// within returns how much of some room for turns is also in the street's share. Turns are whole, so half of one is allowed over, as often as half is left.
func (s *Street) within(p *policy, room float32, k int, t *tally) float32 {
	// Homes that wait to leave get what they need, however much the free ones draw.
	room = min(room, t.needed+max(s.MeanTurn(), s.toMakeUp(p, k, t))-t.granted)
	if !s.shared(k) {
		return room
	}
	share := s.shares[k].usual
	if p.sigmas == narrow {
		share = s.shares[k].narrow + p.ease*max(s.shares[k].top-s.shares[k].narrow, 0)
	}
	spare := share + s.MeanTurn()/2 - s.Other[k] - t.drawn
	for i := len(s.Units) - 1; i >= 0 && s.Units[i].Supply != nil; i-- {
		if c := &s.courses[i]; c.open {
			spare += c.credit - max(c.limit, 0)
		} else {
			spare += c.credit
		}
	}
	return min(room, spare)
}

// easeLeast passes a share that would leave homes cold evenly, and by as little as will do. To give up steps for it would
// take the feeder past its own peak, and transformers past their limits. It returns what try does.
func (s *Street) easeLeast(p *policy, bar float32) (chilled int) {
	p.ease = 1
	if chilled = s.try(p, bar); chilled > 0 {
		return chilled
	}
	const tries, near = 4, 0.25
	anyway, low, high := slices.Max(s.tried.Cold), float32(0), float32(1)
	// Under one limit streets are at their coldest together, so none may use another's allowance.
	bar, p.ease = max(mostCold, anyway), near
	for range tries {
		if chilled = s.try(p, bar); chilled > 0 {
			low = p.ease
		} else {
			high = p.ease
		}
		if p.ease = (low + high) / 2; p.ease > near {
			bar = anyway // a limit that the feeder cannot come near is worth nobody's comfort
		}
	}
	if p.ease = high; chilled > 0 {
		s.try(p, anyCold)
	}
	return 0
}

// surges reports whether homes that are in step would take the street past its share in step k.
func (s *Street) surges(o *Outcome, k int) bool { return s.shared(k) && o.Load[k] > s.shares[k].usual }

// beyondShare returns how far an outcome passes the street's share in step k, in turns. Where homes take turns, rounding is forgiven.
// Where they are free in a tight step, their swings count.
func (s *Street) beyondShare(o *Outcome, k int) float32 {
	if !s.shared(k) {
		return 0
	}
	const swing = 0.1
	turns := (o.Load[k] - s.shares[k].usual) / max(s.MeanTurn(), resource.LeastShare)
	switch {
	case o.Held.Has(k):
		return max(turns-0.5, 0)
	case s.tight(k):
		return max(turns, swing)
	}
	return max(turns, 0)
}
