package virtual

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	// rampGroups start to warm up one after another, and each takes a quarter of the ramp.
	rampGroups = 10
	// The setback grows as this power of time, which keeps the cut flatter than an even growth does.
	quickening = 1.5
	// Batteries wait refillAfter, and are full again in refillFor more.
	refillAfter, refillFor protocol.Minute = 120, 390
	// anyPower is a cap that no heater reaches. It only marks the minutes of a setback.
	anyPower protocol.Watts = 1_000_000

	// The search runs on about so many homes, and halves the range of each shape's share so many times.
	searchHomes    = 6000
	searchHalvings = 4
	// A share that gives this much of its ask is more than is needed.
	ample = 1.1
)

// Setback is how the shaped-setback rival is set.
type Setback struct {
	// Share is the part of the homes that is called.
	Share float64
	// The setback grows from FirstC to LastC over the cut. The last home is back at its own setpoint Ramp later.
	FirstC, LastC float64
	Ramp          protocol.Minute
	// kwPerHome is the most that the rival promises: what these settings gave in the search.
	kwPerHome float64
}

func (s Setback) String() string {
	return fmt.Sprintf("%.0f%% of homes, set back %.1f °C rising to %.1f, and a ramp of %d minutes", 100*s.Share, s.FirstC, s.LastC, s.Ramp)
}

// at returns how far a home of the given group is set back in minute m, for a cut from start until end.
func (s *Setback) at(m, start, end, group protocol.Minute) float64 {
	switch {
	case m < start || start >= end:
		return 0
	case m < end:
		return s.FirstC + (s.LastC-s.FirstC)*math.Pow(float64(m-start)/float64(end-start), quickening)
	}
	left := float64(end+s.lasts(group)-m) / float64(max(s.Ramp/4, 1))
	return s.LastC * min(max(left, 0), 1)
}

// lasts returns how long after a cut a group is back at its own setpoint.
func (s *Setback) lasts(group protocol.Minute) protocol.Minute {
	return s.Ramp/4 + s.Ramp*3/4*group/(rampGroups-1)
}

// shape turns a plan that holds a device off into the rival's. For a heater it returns the setback that goes with it.
func (s *Setback) shape(plan *protocol.Plan, d world.Device, h *yardstickHome, events []*yardstickEvent) world.Setback {
	group := h.delay % rampGroups
	switch {
	case d.IsHeater():
		plan.Caps = during(events, s.lasts(group), anyPower)
		spans := make([][2]protocol.Minute, len(events)) // as they are now, since the device may miss a change
		for i, e := range events {
			spans[i][0], spans[i][1] = e.span()
		}
		return func(m protocol.Minute) (c float64) {
			for _, span := range spans {
				c = max(c, s.at(m, span[0], span[1], group))
			}
			return c
		}
	case d.IsBattery():
		plan.Caps, plan.Discharge = nil, nil
		for i, e := range events {
			start, end := e.span()
			start, until := max(start, plan.Discharge.End()), end+refillAfter+refillFor
			if i+1 < len(events) {
				next, _ := events[i+1].span()
				until = min(until, max(next, end))
			}
			if start >= end {
				continue
			}
			plan.Discharge = plan.Discharge.Then(start, protocol.Watts(h.Usable)*60/protocol.Watts(end-start)).Then(end, protocol.Free)
			plan.Caps = plan.Caps.Then(start, 0).Then(min(end+refillAfter, until), protocol.Watts(h.Usable)*70/protocol.Watts(refillFor)).Then(until, protocol.Free)
		}
	default:
		plan.Caps = during(events, s.lasts(group)-s.Ramp/4+h.delay/rampGroups, 0)
	}
	return nil
}

// searchSetback returns the settings with the largest firm cut, up to the ask, that pass every guard. If none does, it returns the mildest.
func searchSetback(ctx context.Context, w *world.World) (Setback, error) {
	sample := w.Scenario
	if w.Homes > searchHomes {
		sample = sample.Scaled(searchHomes / float64(w.Homes))
	}
	type trial struct {
		Setback
		passed, met bool
		err         error
	}
	var best []*trial
	for _, depth := range []float64{0.5, 0.8, 1.1, 1.5} {
		for _, ramp := range []protocol.Minute{300, 420} {
			best = append(best, &trial{Setback: Setback{FirstC: 0.5 * depth, LastC: 1.2 * depth, Ramp: ramp}})
		}
	}
	inParallel(best, func(kept *trial) {
		t := *kept
		t.Share = 1
		for halving := 1; halving <= searchHalvings+1; halving++ {
			t.kwPerHome = 0
			var result *judge.Result
			if _, result, kept.err = Run(ctx, world.New(sample), Options{Strategy: ShapedSetback, Setback: &t.Setback}); kept.err != nil {
				return
			}
			var ofAsk float64
			t.kwPerHome, ofAsk = worstFirm(result)
			t.passed, t.met = len(result.GuardsFailed) == 0 && result.PromisesHeld(), ofAsk >= 1
			if !kept.passed || t.passed && (t.met || !kept.met && t.kwPerHome > kept.kwPerHome) {
				*kept = t
			}
			if step := math.Ldexp(1, -halving); !t.passed || ofAsk > ample {
				t.Share -= step
			} else if t.Share += step; t.Share > 1 || t.met {
				return
			}
		}
	})
	chosen := slices.MaxFunc(best, func(a, b *trial) int {
		rank := func(t *trial) float64 {
			switch {
			case !t.passed:
				return -t.LastC
			case t.met:
				return math.MaxInt32 - t.Share*t.LastC // the least that does it
			}
			return max(t.kwPerHome, 0)
		}
		return cmp.Compare(rank(a), rank(b))
	})
	for _, t := range best {
		chosen.err = cmp.Or(chosen.err, t.err)
	}
	return chosen.Setback, chosen.err
}

// worstFirm returns the least firm cut of any event, in kW a home and as a share of its ask.
func worstFirm(result *judge.Result) (kw, ofAsk float64) {
	kw, ofAsk = math.MaxInt32, math.MaxInt32
	for _, e := range result.Events {
		if e.Firm != nil {
			kw, ofAsk = min(kw, *e.Firm), min(ofAsk, *e.Firm/e.Asked)
		}
	}
	return kw, ofAsk
}
