package openadr

import (
	"cmp"
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// level is a value that a signal changes to.
type level struct {
	from  time.Time
	value float64
}

// at returns the value at a time. The first and the last go on beyond the signal's ends.
func (s signal) at(t time.Time) float64 {
	value := s.value
	for _, l := range s.levels {
		if !l.from.After(t) {
			value = l.value
		}
	}
	return value
}

// within returns the signal's levels between two whole minutes, each from the next whole minute.
func (s signal) within(start, end time.Time) signal {
	part := signal{payload: s.payload, value: s.at(start), start: start, end: end}
	for _, l := range s.levels {
		if from := schema.NextMinute(l.from); from.After(start) && from.Before(end) && s.at(from) != part.at(from) {
			part.levels = append(part.levels, level{from, s.at(from)})
		}
	}
	return part
}

func (s signal) length() time.Duration { return s.end.Sub(s.start) }

// later returns the signal moved in time.
func (s signal) later(by time.Duration) signal {
	s.start, s.end, s.levels = s.start.Add(by), s.end.Add(by), slices.Clone(s.levels)
	for i := range s.levels {
		s.levels[i].from = s.levels[i].from.Add(by)
	}
	return s
}

// sameLevels reports whether another signal asks what s does for as long as it lasts, so that at most its end differs.
func (s signal) sameLevels(other signal) bool {
	a, b := s.within(other.start, other.end), other.within(other.start, other.end)
	return a.payload == b.payload && a.value == b.value && slices.EqualFunc(a.levels, b.levels, func(x, y level) bool { return x.value == y.value && x.from.Equal(y.from) })
}

// parts yields each stretch of the signal that has one value.
func (s signal) parts(yield func(signal) bool) {
	part := signal{payload: s.payload, value: s.value, start: s.start}
	for _, l := range s.levels {
		if part.end = l.from; !yield(part) {
			return
		}
		part.start, part.value = l.from, l.value
	}
	part.end = s.end
	yield(part)
}

// fill gives a call the span and the ask of a signal that is on whole minutes, for a scope with so many homes.
func (s signal) fill(call *schema.Call, homes int) error {
	var shape []schema.AskStep
	var kwMinutes float64
	for part := range s.parts {
		step := schema.AskStep{ForMin: int(part.end.Sub(part.start).Minutes())}
		switch {
		case s.payload == payloadSimple:
			step.AskKWPerHome = part.value * kwPerHomePerLevel
		case part.value < leastKW || part.value > control.MostAsked.KW()*float64(max(homes, 1)):
			return invalid("a setpoint is at least %g kW in all, and at most %g kW a home", leastKW, control.MostAsked.KW())
		default:
			step.AskKW = part.value
		}
		shape, kwMinutes = append(shape, step), kwMinutes+step.AskKW*float64(step.ForMin)
	}
	call.Start, call.DurationMin, call.Shape = s.start, int(s.end.Sub(s.start).Minutes()), shape
	// The standard has no answer that means "less than you asked", so a setpoint is met or refused.
	if call.MinKW = honouredShare * kwMinutes / float64(call.DurationMin); len(shape) == 1 {
		call.AskKW, call.AskKWPerHome, call.MinKW, call.Shape = shape[0].AskKW, shape[0].AskKWPerHome, honouredShare*shape[0].AskKW, nil
	}
	return nil
}

// intervals writes the signal with an interval for each value. One alone has the event's period.
func (s signal) intervals() (intervals []interval) {
	for part := range s.parts {
		next := interval{ID: int32(len(intervals)), Payloads: []valuesMap{payloadOf(s.payload, part.value)}}
		if len(s.levels) > 0 {
			next.Period = periodOf(part.start, part.end.Sub(part.start))
		}
		intervals = append(intervals, next)
	}
	return intervals
}

// signalFrom returns what an event asks for, with any new targets: as levels if it was sent so and they can say it, and otherwise as a setpoint.
func signalFrom(e schema.Event, payload string) signal {
	shape := e.Call.Shape
	if len(shape) == 0 {
		shape = []schema.AskStep{{AskKWPerHome: e.Call.AskKWPerHome, AskKW: e.Call.AskKW}}
	}
	var froms []time.Time
	for i, from := 0, e.Call.Start; i < len(shape); i++ {
		froms, from = append(froms, from), from.Add(time.Duration(shape[i].ForMin)*time.Minute)
	}
	for _, target := range e.Targets() {
		step, kept := schema.AskStep{AskKW: target.AskedKW}, len(froms)
		if perHome := math.Round(1000*target.AskedKW) / float64(max(e.Homes, 1)); perHome == math.Round(perHome) {
			step.AskKWPerHome = perHome / 1000
		}
		for kept > 0 && !froms[kept-1].Before(target.From) {
			kept--
		}
		shape, froms = append(shape[:kept:kept], step), append(froms[:kept], target.From)
	}
	levelOf := func(step schema.AskStep) float64 { return step.AskKWPerHome / kwPerHomePerLevel }
	if slices.ContainsFunc(shape, func(step schema.AskStep) bool { return !slices.Contains([]float64{1, 2, maxLevel}, levelOf(step)) }) {
		payload = payloadRelative
	}
	s := signal{payload: payload, start: e.Call.Start, end: e.End}
	for i, step := range shape {
		value := levelOf(step)
		if payload == payloadRelative {
			value = cmp.Or(step.AskKW, step.AskKWPerHome*float64(e.Homes))
		}
		s.levels = append(s.levels, level{froms[i], value})
	}
	return s
}
