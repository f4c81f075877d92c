package audit

import (
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/schema"
)

const (
	tankRefill = 8*time.Hour + 30*time.Minute
	// carSlackWh is what a charger gives in half a minute, by which a home's tick may be late.
	carSlackWh = 60
)

func (v *Verdict) checkAppliances(h *History) {
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			if home.Has(Tank) {
				v.expect(home.TankDenied == 0, Appliances, "the tank of %s was denied heat under its floor, %d times", home.ID, home.TankDenied)
			}
			for _, wh := range home.CarLackedWh {
				v.expect(wh <= carSlackWh, Appliances, "the car of %s left %.0f Wh short", home.ID, wh)
			}
		}
	}
	for _, event := range h.cuts() {
		due := event.End.Add(tankRefill)
		for _, home := range h.homesIn(event) {
			if home.Has(Tank) && due.Before(h.Ended) {
				full := slices.ContainsFunc(h.hoursOf(home, Span{event.End, due}), func(hour Hour) bool { return hour.TankFull })
				v.expect(full, Appliances, "the tank of %s was not full within %s of event %d", home.ID, tankRefill, event.ID)
			}
		}
	}
}

// hoursOf returns a home's hours that a span touches.
func (h *History) hoursOf(home *Home, s Span) []Hour {
	index := func(t time.Time) int { return min(len(home.Hours), int(t.Sub(h.Winter.Start)/time.Hour)) }
	return home.Hours[index(s.From):index(s.Until.Add(time.Hour-1))]
}

// checkHubs requires an alarm for each home whose hub died while it was held. Floors, caps and loads are checked as for any home.
func (v *Verdict) checkHubs(h *History) {
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			for _, dead := range home.HubDead {
				// The hold must have begun early enough for the dispatcher to have heard of it.
				plan, held := home.Devices[0].heldAt(dead.From), true
				for m := minuteOf(dead.From.Add(-quarter)); m <= minuteOf(dead.From); m++ {
					held = held && valueAt(plan.Caps, m) == 0
				}
				if held {
					named := slices.ContainsFunc(h.Winter.Alarms, func(a schema.Alarm) bool { return a.Code == "hub_silent" && strings.Contains(a.Message, home.ID) })
					v.expect(named, Hubs, "the hub of %s died in a hold at %s, and no alarm named the home", home.ID, dayAndTime(dead.From))
				}
			}
		}
	}
}
