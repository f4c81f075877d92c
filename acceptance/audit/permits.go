package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A home may be held from this long before an event's cut, until this long after.
const preheatingPermit, recoveryPermit = 8 * time.Hour, 24 * time.Hour

// A plan that is under way cannot be changed in the running minute and the three after it, or for up to twelve if its device keeps getting plans late.
const usualLead, longestLead = 4 * time.Minute, 12

func (v *Verdict) checkPermits(h *History, records map[string][]schema.Entry, events map[protocol.EventID]schema.Event) {
	for _, x := range h.Exchanges {
		switch {
		case x.InForce.IsZero():
		case x.Home != "":
			v.checkExcluded(h, x)
		default:
			v.checkGivenUp(h, x, records, events[x.Event])
		}
	}
	if h.Winter != nil {
		return // protection and pickups have permits of their own
	}
	for device, record := range records {
		var permitted Span // by any event that its plans have named so far, since a later plan keeps their recovery
		for _, e := range record {
			if e.Kind != schema.EntryPlan || len(e.Plan.Caps) == 0 {
				continue
			}
			for _, id := range e.Plan.Events {
				permitted = permitted.join(permitOf(events[id]))
			}
			v.expect(permitted.covers(e.Plan.Caps[0].From.Start().Time()) && permitted.covers((endOf(e.Plan.Caps)-1).Start().Time()), Permits,
				"%s: plan %d holds it outside the permits of its events", device, e.Plan.Version)
		}
	}
}

// permitOf goes by the latest end that the cut has ever had.
func permitOf(event schema.Event) Span {
	cut := Span{event.Call.Start, event.Call.Start.Add(time.Duration(event.Call.Length()) * time.Minute)}
	for _, c := range event.Changes {
		cut = cut.join(Span{cut.From, c.End})
	}
	return Span{cut.From.Add(-preheatingPermit), cut.Until.Add(recoveryPermit)}
}

func (s Span) join(other Span) Span {
	if s.From.IsZero() || other.From.Before(s.From) {
		s.From = other.From
	}
	if other.Until.After(s.Until) {
		s.Until = other.Until
	}
	return s
}

// checkExcluded requires a home that has opted out or left to be truly free, once it is no longer shown as outstanding.
func (v *Verdict) checkExcluded(h *History, x *Exchange) {
	for _, d := range h.home(x.Home).Devices {
		held := slices.ContainsFunc(d.Draws, func(draw Draw) bool {
			freeBy := min(d.plan(draw.Following).AdoptBy, minuteOf(x.InForce)+longestLead)
			return draw.At.After(x.InForce.Add(usualLead)) && minuteOf(draw.At) >= freeBy && d.withheld(draw)
		})
		for at := x.InForce.Add(longestLead * time.Minute); d.timed() && at.Before(h.Ended); at = at.Add(time.Minute) {
			held = held || d.OffsetAt(at) > 0
		}
		v.expect(!held, Permits, "the %s of %s was said to be in force at %s, and %s was held after that", x.Verb, x.Home, x.InForce, d.ID)
	}
}

// checkGivenUp requires that, once a cancel or a shortening is shown as in force, no plan from before it keeps a device off in the minutes that were given up.
func (v *Verdict) checkGivenUp(h *History, x *Exchange, records map[string][]schema.Entry, event schema.Event) {
	i := slices.IndexFunc(event.Changes, func(c schema.Change) bool { return c.RequestID == x.RequestID })
	if i < 0 || slices.ContainsFunc(event.Changes[i:], func(c schema.Change) bool { return c.ByMin > 0 }) {
		return // it changed nothing, or the minutes were taken back
	}
	givenUp := Span{event.Changes[i].End, event.Call.Start.Add(time.Duration(event.Call.Length()) * time.Minute)}
	if i > 0 {
		givenUp.Until = event.Changes[i-1].End
	}
	for _, home := range h.homesIn(event) {
		for _, d := range home.Devices {
			stale := slices.IndexFunc(d.Draws, func(draw Draw) bool {
				if !draw.At.After(x.InForce.Add(usualLead)) || !givenUp.covers(draw.At) || !d.withheld(draw) {
					return false
				}
				return slices.ContainsFunc(records[d.ID], func(e schema.Entry) bool {
					return e.Kind == schema.EntryPlan && e.Plan.Version == draw.Following && e.At.Before(x.Attempts[0].Sent.Add(-h.clockTolerance())) &&
						slices.Equal(e.Plan.Events, []protocol.EventID{event.ID}) && e.Plan.CutEnd > minuteOf(draw.At)
				})
			})
			v.expect(stale < 0, Permits, "%s of event %d was said to be in force at %s, and %s was then still cut by an older plan", x.RequestID, event.ID, x.InForce, d.ID)
		}
	}
}
