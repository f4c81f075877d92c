package control

import (
	"fmt"
	"math"
	"strings"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Answer is what a call gets. It is worked out before it is proposed, so its rules and its words are no part of the log's format.
type Answer struct {
	Decision schema.Decision  `wire:"1"`
	Reason   string           `wire:"2"`
	Firm     commitment.Watts `wire:"3"`
	// Shaped is what a shaped call is promised, and AsShown means that it was kept to the figure that its operator confirmed.
	Shaped  commitment.Profile `wire:"950"`
	AsShown bool               `wire:"951"`
}

// Answer judges a call's last round of offers.
func (s *State) Answer(round Round, order *shard.Order, offers *Decide, now protocol.Minute) *Answer {
	if round.shaped() {
		return s.answerShaped(round, order, offers, now)
	}
	a, shown := &Answer{Firm: offers.Offer.Firm}, round.Call.ShownKW
	if order.Shed == "" && !round.Call.AllAvailable {
		a.Firm = min(a.Firm, round.Asked())
	}
	if shown != nil && *shown > 0 && a.Firm.KW() > *shown && schema.KeepsShown(shown, a.Firm.KW()) {
		a.Firm = min(a.Firm, max(1, round.Minimum(), commitment.Watts(math.Round(1000**shown))))
		offers = new(*offers)
		offers.Offer.Firm = a.Firm
	}
	if round.Call.AllAvailable {
		round.Call.AskKW = a.Firm.KW()
	}
	a.Decision, a.Reason = offers.judge(round, order, s.freeze.Frozen, now)
	if kw := a.Firm.KW(); kw >= 1 { // all of a figure that is quoted must be there to be had
		a.Reason = strings.Replace(a.Reason, "Only "+megawatts(kw), "Only "+megawatts(math.Floor(kw)), 1)
	}
	remark := func(format string, args ...any) {
		a.Reason = strings.TrimSpace(fmt.Sprintf(format, args...) + " " + a.Reason)
	}
	switch lacking := round.Minimum() - a.Firm; {
	case s.freeze.Frozen || now >= order.End:
	case a.Firm > 0 && lacking > 0 && lacking < max(1000, commitment.Watts(round.Homes)): // the usual figures might read alike
		a.Reason = fmt.Sprintf("Only %v kW can be promised, just below the minimum of %v kW", a.Firm.KW(), round.Minimum().KW()) + offers.causes()
	case a.Decision == schema.Refused:
	case !schema.KeepsShown(shown, a.Firm.KW()), shown != nil && *shown == 0 && a.Firm > 0 && order.Shed == "":
		a.Decision = schema.Refused
		a.Reason = fmt.Sprintf("It would now give %s, and not the %s that was shown. Look at the new figures, and call it again.", megawatts(a.Firm.KW()), megawatts(*shown))
	case shown != nil && a.Firm.KW() < *shown:
		remark("It gives %.1f kW, a little less than the %.1f kW that was shown.", math.Floor(10*a.Firm.KW())/10, math.Ceil(10**shown)/10)
	case a.Firm == 0:
		remark("Its homes are held, but no reduction can be promised beyond what they give already%s", offers.causes())
	}
	return a
}

// take gives the event its answer, unless something has happened since that was worked out.
func (e *event) take(d *Decide, frozen bool, now protocol.Minute) {
	a := d.Answer
	if e.decision, e.reason = a.Decision, a.Reason; frozen || now >= e.order.End {
		e.decision, e.reason = d.judge(e.round(), &e.order, frozen, now)
	}
	if e.decision == schema.Refused {
		return
	}
	if e.call.AllAvailable {
		e.call.AllAvailable, e.call.AskKW = false, a.Firm.KW()
		e.order.OwnAsk = protocol.Watts((a.Firm-1)/commitment.Watts(e.homes) + 1)
	}
	e.asShown = a.AsShown || len(a.Shaped) == 0 && a.Firm < min(d.Offer.Firm, e.round().Asked())
}

// NextEvent returns the id that the next call will get.
func (s *State) NextEvent() protocol.EventID { return s.lastEvent + 1 }
