package virtual

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	// rampGroups start to warm up one after another, and each takes a quarter of the ramp.
	rampGroups = 10
	// Batteries wait refillAfter, and are full again in refillFor more.
	refillAfter, refillFor protocol.Minute = 180, 345
	// anyPower is a cap that no heater reaches. It only marks the minutes of a setback.
	anyPower protocol.Watts = 1_000_000

	// The search runs on about so many homes, and halves the range of each shape's share so many times.
	searchHomes    = 6000
	searchHalvings = 4
	// So many homes show which course keeps a cut flat.
	courseHomes = 1500
	// A share that gives this much of its ask is more than is needed.
	ample = 1.1
)

// depths are those that the search tries. Homes must be within a degree of normal after six hours, so only a shallow setback can have a longer ramp.
var depths = []struct {
	lastC float64
	ramps []protocol.Minute
}{
	{0.6, []protocol.Minute{420, 600}},
	{0.8, []protocol.Minute{420, 600}},
	{1, []protocol.Minute{420, 510}},
	{1.3, []protocol.Minute{360, 420}},
	{1.8, []protocol.Minute{300}},
}

// Setback is how the shaped-setback rival is set.
type Setback struct {
	// Share is the part of the homes that is called.
	Share float64
	// The setback grows from FirstC to LastC over the cut, as time to the power Growth. The last home is back at its own setpoint Ramp later.
	FirstC, LastC, Growth float64
	Ramp                  protocol.Minute
	// kwPerHome is the most that the rival promises: what these settings gave in the search.
	kwPerHome float64
}

func (s Setback) String() string {
	return fmt.Sprintf("%.0f%% of homes, set back %.1f °C rising to %.1f as time to the power %g, and a ramp of %d minutes", 100*s.Share, s.FirstC, s.LastC, s.Growth, s.Ramp)
}

// at returns how far a home of the given group is set back in minute m, for a cut from start until end.
func (s *Setback) at(m, start, end, group protocol.Minute) float64 {
	switch {
	case m < start || start >= end:
		return 0
	case m < end:
		return s.FirstC + (s.LastC-s.FirstC)*math.Pow(float64(m-start)/float64(end-start), s.Growth)
	}
	left := float64(end+s.lasts(group)-m) / float64(max(s.Ramp/4, 1))
	return s.LastC * min(max(left, 0), 1)
}

// lasts returns how long after a cut a group is back at its own setpoint.
func (s *Setback) lasts(group protocol.Minute) protocol.Minute {
	return s.Ramp/4 + s.Ramp*3/4*group/(rampGroups-1)
}

// spareFirst moves the homes whose batteries have spare charge to the front, and counts them. They give most, and rebound least.
func spareFirst(prospects []world.Prospect) (count int) {
	for i := range prospects {
		if prospects[i].Spare > 0 {
			prospects[i], prospects[count] = prospects[count], prospects[i]
			count++
		}
	}
	return count
}

// shape turns a plan that holds a device off into the rival's. For a heater it returns the setback that goes with it.
func (s *Setback) shape(plan *protocol.Plan, d world.Device, h *yardstickHome, events []*yardstickEvent) world.Setback {
	group := h.delay % rampGroups
	switch {
	case d.IsHeater() && h.Spare > 0:
		plan.Caps = nil // its battery covers it, and has a rebound of its own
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
		if plan.Caps, plan.Discharge = nil, nil; h.Spare == 0 {
			return nil // any order would only hold back what it supplies anyway
		}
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
			plan.Discharge = plan.Discharge.Then(start, protocol.Watts(h.Spare)*60/protocol.Watts(end-start)).Then(end, protocol.Free)
			plan.Caps = plan.Caps.Then(start, 0).Then(min(end+refillAfter, until), protocol.Watts(h.Spare)*70/protocol.Watts(refillFor)).Then(until, protocol.Free)
		}
	default:
		plan.Caps = during(events, s.lasts(group)-s.Ramp/4+h.delay/rampGroups, 0)
	}
	return nil
}

// searchSetback returns the settings with the largest firm cut, up to the ask, that pass every guard. If none does, it returns the mildest.
func searchSetback(ctx context.Context, w *world.World) (Setback, error) {
	var best []*setbackTrial
	for _, depth := range depths {
		course, err := flattestCourse(ctx, w, depth.lastC)
		if err != nil {
			return Setback{}, err
		}
		for _, course.Ramp = range depth.ramps {
			best = append(best, &setbackTrial{Setback: course})
		}
	}
	sample := sampleOf(w, searchHomes)
	inParallel(best, func(kept *setbackTrial) {
		t := *kept
		for halving := 1; halving <= searchHalvings+1; halving++ {
			if t.play(ctx, sample); t.err != nil {
				*kept = t
				return
			}
			if !kept.passed || t.passed && (t.ofAsk >= 1 || kept.ofAsk < 1 && t.kwPerHome > kept.kwPerHome) {
				*kept = t
			}
			if step := math.Ldexp(1, -halving); !t.passed || t.ofAsk > ample {
				t.Share -= step
			} else if t.Share += step; t.Share > 1 || t.ofAsk >= 1 {
				return
			}
		}
	})
	return bestOf(best, func(t *setbackTrial) float64 {
		switch {
		case !t.passed:
			return -t.LastC
		case t.ofAsk >= 1:
			return math.MaxInt32 - t.Share*t.LastC // the least that does it
		}
		return max(t.kwPerHome, 0)
	})
}

// flattestCourse returns the way to reach a depth that gives the first cut most firm kW, with every home called.
// Air that cools ahead of its walls needs a setback that grows early, and a house that cools as one lump needs one that grows late.
func flattestCourse(ctx context.Context, w *world.World, lastC float64) (Setback, error) {
	sample := sampleOf(w, courseHomes)
	if i := slices.IndexFunc(sample.Timeline, func(step scenario.Step) bool { return step.Do == scenario.CallEvent && step.DurationMin > 0 }); i >= 0 {
		call := &sample.Timeline[i]
		sample.End = min(sample.End, sample.Instant(call.Start).Add(protocol.Millis(call.DurationMin+1)*protocol.OneMinute))
	}
	var trials []*setbackTrial
	for _, first := range []float64{0.3, 0.42, 0.55} {
		for _, growth := range []float64{0.6, 1, 1.5, 2.2} {
			trials = append(trials, &setbackTrial{Setback: Setback{Share: 1, FirstC: first * lastC, LastC: lastC, Growth: growth}})
		}
	}
	inParallel(trials, func(t *setbackTrial) { t.play(ctx, sample) })
	return bestOf(trials, func(t *setbackTrial) float64 { return t.kwPerHome })
}

// sampleOf returns a copy of a world's scenario, with about so many homes at most.
func sampleOf(w *world.World, homes float64) *scenario.Scenario {
	return w.Scaled(min(homes/float64(w.Homes), 1))
}

// setbackTrial is what some settings gave. ofAsk is their firm cut as a share of the ask.
type setbackTrial struct {
	Setback
	passed bool
	ofAsk  float64
	err    error
}

func (t *setbackTrial) play(ctx context.Context, s *scenario.Scenario) {
	var result *judge.Result
	t.kwPerHome = 0
	if _, result, t.err = Run(ctx, world.New(s), Options{Strategy: ShapedSetback, Setback: &t.Setback}); t.err == nil {
		t.kwPerHome, t.ofAsk = worstFirm(result)
		t.passed = len(result.GuardsFailed) == 0 && result.PromisesHeld()
	}
}

func bestOf(trials []*setbackTrial, rank func(*setbackTrial) float64) (Setback, error) {
	for _, t := range trials {
		if t.err != nil {
			return Setback{}, t.err
		}
	}
	return slices.MaxFunc(trials, func(a, b *setbackTrial) int { return cmp.Compare(rank(a), rank(b)) }).Setback, nil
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
