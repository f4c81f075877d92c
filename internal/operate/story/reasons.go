package story

import (
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// LetGo gives withdrawal as the reason for what is left of an excluded home's plans. They may run until there is room to end them, but serve no order.
func LetGo(home *schema.Home, now time.Time) {
	for i := range home.Devices {
		var reasons []schema.HeldFor
		for _, r := range home.Devices[i].HeldFor {
			if r.Reason != schema.ForPickup && (home.Unenrolled || home.Medical || optedOutAt(home, r.From, now)) {
				r = schema.HeldFor{Reason: schema.ForWithdrawal, From: r.From, Until: r.Until}
			}
			if last := len(reasons) - 1; last >= 0 && r.Reason == schema.ForWithdrawal && reasons[last].Reason == r.Reason && reasons[last].Event == r.Event && !r.From.After(reasons[last].Until) {
				reasons[last].Until = slices.MaxFunc([]time.Time{reasons[last].Until, r.Until}, time.Time.Compare)
			} else {
				reasons = append(reasons, r)
			}
		}
		home.Devices[i].HeldFor = reasons
	}
}

// optedOutAt reports whether an opt-out that has begun lasts past some time.
func optedOutAt(home *schema.Home, at, now time.Time) bool {
	return slices.ContainsFunc(home.OptOuts, func(o schema.OptOut) bool {
		return !o.From.After(now) && (o.Until.IsZero() || o.Until.After(at) && o.Until.After(now))
	})
}

// describeReasons says what a device's acknowledged plan holds it for from now on, and on whose orders.
func (t Teller) describeReasons(d schema.DeviceState, now time.Time) (sentences []string) {
	var orders []string
	for _, r := range d.HeldFor {
		when := "Until " + t.clock(r.Until)
		if r.From.After(now) {
			when = fmt.Sprintf("From %s to %s", t.clock(r.From), t.clock(r.Until))
		}
		sentences = append(sentences, fmt.Sprintf("%s it %s.", when, describeReason(r)))
		if order := describeOrder(r); order != "" && !slices.Contains(orders, order) {
			orders = append(orders, order)
		}
	}
	return append(sentences, orders...)
}

func describeReason(r schema.HeldFor) string {
	event := named("event", int(r.Event), r.Name)
	if r.Lost {
		event = "an event that a restore has lost"
	}
	order := "a protection order that has ended"
	if r.Protection != 0 {
		order = named("protection order", r.Protection, r.Name)
	}
	switch {
	case r.Reason == schema.ForPreheating:
		return "is being made ready for " + event
	case r.Reason == schema.ForCut && r.Emergency:
		return "serves an emergency cut on its transformer, as " + event
	case r.Reason == schema.ForCut:
		return "serves the cut of " + event
	case r.Reason == schema.ForRecovery && r.Event != 0:
		return "takes turns with its neighbours to recover from " + event
	case r.Reason == schema.ForRecovery && r.Protection == 0:
		return "takes turns that are left from an order that is over"
	case r.Reason == schema.ForRecovery:
		return "is let go in its turn, after " + order
	case r.Reason == schema.ForProtection && r.LimitKW != 0:
		return fmt.Sprintf("takes turns to keep its area under %.0f kW, and its transformer under its limit, for %s", r.LimitKW, order)
	case r.Reason == schema.ForProtection:
		return "takes turns to keep its transformer and its feeder under their limits, for " + order
	case r.Reason == schema.ForPickup:
		return "takes turns after a power cut, so that homes do not all restart together, for " + order
	case r.Reason == schema.ForLeaving:
		return "takes turns until there is room to let it go, since it was preheated for " + event + " before that was cancelled"
	case r.Event != 0:
		return "still has a plan for minutes that " + event + " has given up, which is being withdrawn"
	}
	return "is being let go: it still has a plan from which the home is now excluded, which is being withdrawn"
}

// describeOrder says who gave the order behind a reason, and who ended it. It is empty if that is not known.
func describeOrder(r schema.HeldFor) string {
	if r.By == "" {
		return ""
	}
	text, ended := fmt.Sprintf("Event %d was called by %s", r.Event, r.By), "cancelled"
	if r.Event == 0 {
		text, ended = fmt.Sprintf("Protection order %d was given by %s", r.Protection, r.By), "ended"
	}
	if r.EndedBy != "" {
		text += fmt.Sprintf(", and %s by %s", ended, r.EndedBy)
	}
	return text + "."
}

func named(kind string, id int, name string) string {
	if name == "" {
		return fmt.Sprintf("%s %d", kind, id)
	}
	return fmt.Sprintf("%s %d (%s)", kind, id, name)
}
