package reconcile

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// The no-event peak that a recovery keeps under is that of the hours around it.
const peakBefore, peakAfter protocol.Minute = 4 * 60, 8 * 60

// Feeder is what a section can still draw in each minute before it passes its peak on a night with no event.
// It serves for the minute in which it was made, and counts the turns that are given meanwhile.
type Feeder struct {
	allotment
	heaters int
}

// NewFeeder counts the plan that each device is expected to follow, since the ceiling guards no promise.
func NewFeeder(state *shard.State, outlook *forecast.Outlook, now protocol.Minute) *Feeder {
	f := &Feeder{allotment: allotment{from: now, left: make([]protocol.Watts, protocol.Horizon)}}
	peak := outlook.Peak(now-peakBefore, now+peakAfter)
	for i := range f.left {
		f.left[i] = peak - outlook.Load[outlook.Block(now+protocol.Minute(i))]
	}
	for i := range outlook.Transformers {
		t := &outlook.Transformers[i]
		f.heaters += len(t.Heaters)
		for j := range t.Heaters {
			if a := state.Account(t.Heaters[j].Slot); a != nil {
				f.count(a.Newest(), t.Heaters[j].NoEvent)
			}
		}
		for j := range t.Batteries {
			if a := state.Account(t.Batteries[j].Slot); a != nil {
				f.count(a.Newest(), func(protocol.Minute) protocol.Watts { return 0 })
			}
		}
	}
	return f
}

// count puts a plan's caps in place of what its device would draw with no event.
func (f *Feeder) count(plan *protocol.Plan, noEvent func(protocol.Minute) protocol.Watts) {
	if plan == nil {
		return
	}
	for i, step := range plan.Caps {
		for m := max(step.From, f.from); step.Watts != protocol.Free && m < plan.Caps[i+1].From; {
			until := min(plan.Caps[i+1].From, (m/forecast.BlockMinutes+1)*forecast.BlockMinutes)
			f.take(m, until, step.Watts-noEvent(m))
			m = until
		}
	}
}

// lend moves a transformer's part of the room into an allotment, or one turn if that is more and there is any.
func (f *Feeder) lend(to *allotment, heaters int, turn protocol.Watts) {
	to.from, to.left = f.from, to.left[:0]
	for i, left := range f.left {
		part := min(left, max(turn, protocol.Watts(int64(left)*int64(heaters)/int64(max(1, heaters, f.heaters)))))
		to.left, f.left[i] = append(to.left, part), left-part
	}
}

func (f *Feeder) takeBack(from *allotment) {
	for i, left := range from.left {
		f.left[i] += left
	}
	from.left = from.left[:0]
}

// allotment is the watts that can be added in each minute. One with no minutes bounds nothing.
type allotment struct {
	from protocol.Minute
	left []protocol.Watts
}

func (a *allotment) span(from, until protocol.Minute) []protocol.Watts {
	within := func(m protocol.Minute) int { return min(max(0, int(m-a.from)), len(a.left)) }
	return a.left[within(from):within(max(from, until))]
}

func (a *allotment) take(from, until protocol.Minute, w protocol.Watts) {
	left := a.span(from, until)
	for i := range left {
		left[i] -= w
	}
}

// fits reports whether the minutes that caps hold off can be given a turn.
func (a *allotment) fits(caps protocol.Schedule, from, until protocol.Minute, turn protocol.Watts) bool {
	for i, left := range a.span(from, until) {
		if left < turn && caps.At(from+protocol.Minute(i)) == 0 {
			return false
		}
	}
	return true
}

// give counts a turn in the minutes that caps hold off.
func (a *allotment) give(caps protocol.Schedule, from, until protocol.Minute, turn protocol.Watts) {
	for m := from; m < until; m++ {
		if caps.At(m) == 0 {
			a.take(m, m+1, turn)
		}
	}
}
