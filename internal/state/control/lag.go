package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Clocks that restart behind, but no earlier than the log, look right. A cancel that they date takes back minutes which
// homes have given. So it keeps its leader's timer, which shows when it was really made once the time is found.
// Until then its order is Undated, and the shards book no energy under it.

// dating is what a revision has while it is undated.
type dating struct {
	proposed Timer `wire:"1"`
	// lag is how much later than its date it was made, as far as is known.
	lag protocol.Millis `wire:"2"`
	// lost is as in Lag.
	lost bool `wire:"740,since7"`
}

func (r revision) undated() bool { return r.dating != nil }

func (e *event) undated() bool { return slices.ContainsFunc(e.revisions, revision.undated) }

// Undated lists the events whose cuts were ended on an unwitnessed time, and that wait for a Redate.
func (s *State) Undated() (ids []protocol.EventID) {
	for _, e := range s.events {
		if e.undated() {
			ids = append(ids, e.order.Event)
		}
	}
	return ids
}

// UndatedTimers returns the readings at which the undated revisions, the doubted imports and the shortened sessions were proposed.
func (s *State) UndatedTimers() (readings []Timer) {
	for _, e := range s.events {
		for i := range e.revisions {
			if r := &e.revisions[i]; r.undated() {
				readings = append(readings, r.dating.proposed)
			}
		}
	}
	for _, d := range s.accountDates.doubted {
		readings = append(readings, d.proposed)
	}
	sessions := s.sessionTimers()
	return append(readings, sessions[:min(len(sessions), sessionTimersTold)]...)
}

// Lag says how much later than its date an undated revision was made. Only a coordinator that has found the time makes one.
//
//wire:kind 630
type Lag struct {
	Event    protocol.EventID `wire:"1"`
	Revision int32            `wire:"2"`
	By       protocol.Millis  `wire:"3"`
	// Lost means that no timer knows, and that By is the most that it can be.
	Lost bool `wire:"740,since7"`
}

func (l *Lag) apply(s *State, _ *Command) (Outcome, error) {
	if e := s.event(l.Event); e != nil && int(l.Revision) <= len(e.revisions) {
		if r := e.revision(l.Revision); r.undated() {
			r.dating = &dating{r.dating.proposed, l.By, l.Lost}
		}
	}
	return Outcome{}, nil
}

// Ages says how long ago a server's timer had a reading. If that has been lost, it gives the least that it can be.
type Ages func(Timer) (age protocol.Millis, exact bool)

// Lags returns what timers show of the undated revisions, by a time that has been found, where that is news.
// One that no timer has dated is taken to have been made as late as it can have been, since homes followed the cut until then anyway.
func (s *State) Lags(now protocol.Instant, ages Ages) (lags []*Lag) {
	for _, e := range s.events {
		for i := range e.revisions {
			r := &e.revisions[i]
			if !r.undated() {
				continue
			}
			age, exact := ages(r.dating.proposed)
			// Servers' right clocks differ a little too.
			if lag := max(0, now.Add(-age).Sub(r.at)); max(lag-r.dating.lag, r.dating.lag-lag) > protocol.OneMinute {
				lags = append(lags, &Lag{Event: e.order.Event, Revision: int32(i + 1), By: lag, Lost: !exact})
			}
		}
	}
	return lags
}

// dateRevisions ends the wait of an event's undated revisions, and gives its cut the minutes that had passed when they were made.
func (s *State) dateRevisions(e *event, now protocol.Instant) {
	first := slices.IndexFunc(e.revisions, revision.undated)
	if first < 0 {
		return
	}
	before := *e
	before.revisions = e.revisions[:first]
	last, made, suspended := *e.latest(), revision{by: dispatcher, at: now, end: before.latest().end}, false
	cause := fmt.Sprintf("the change by %s was dated by clocks that were behind", last.by)
	for i := first; i < len(e.revisions); i++ {
		r, former := &e.revisions[i], made.end
		at := r.at
		if r.undated() {
			if at = at.Add(r.dating.lag); r.dating.lost {
				cause = fmt.Sprintf("no timer shows when the change by %s was made, but it was between %v and %v, and homes could not hear of it",
					r.by, readable(r.at.Add(-r.unproven).Minute()), readable(at.Minute()))
			}
			r.dating = nil
		}
		made.end, made.cancel = e.effect(r, former, min(at, now).Minute())
		made.late, suspended = made.cancel && made.end == former && former > e.order.Start, suspended || r.suspends
	}
	if s.orderChanged(e); made.end <= last.end || suspended {
		return
	}
	made.joined = before.promised().Within(commitment.Span{From: last.end, Until: made.end})
	e.revisions = append(e.revisions, made)
	s.wantYield(e)
	detail := fmt.Sprintf("%s, so the cut ends at %v instead of %v", cause, readable(made.end), readable(last.end))
	s.note(&Command{At: now, By: dispatcher}, action{verb: schema.VerbReassess, event: e.order.Event, detail: detail})
}
