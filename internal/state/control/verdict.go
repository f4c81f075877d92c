package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// WholeAskPerMille is how close to the ask an offer is that differs from it only by rounding.
const WholeAskPerMille = 995

// judge answers a call from its last round of offers.
func (d *Decide) judge(round Round, order *shard.Order, frozen bool, now protocol.Minute) (schema.Decision, string) {
	decision, reason := d.weigh(round, order, frozen, now)
	if late := int(d.Offer.From - order.Start); decision != schema.Refused && late > 0 {
		reason = strings.TrimSpace(fmt.Sprintf("%s Nothing is promised for the first %s, since new plans take %d to reach homes.", reason, schema.Count(late, "minute"), shard.Notice))
	}
	return decision, reason
}

func (d *Decide) weigh(round Round, order *shard.Order, frozen bool, now protocol.Minute) (schema.Decision, string) {
	firm := d.Offer.Firm
	switch {
	case frozen:
		return schema.Refused, "New plans are frozen."
	case now >= order.End:
		return schema.Refused, "The event was over before it could be decided."
	case firm <= 0 && now+shard.Notice >= order.End:
		return schema.Refused, fmt.Sprintf("It would be over before new plans could reach homes, which takes %d minutes.", shard.Notice)
	case firm <= 0 && (order.Shed == "" || d.Offer.PlannedHomes == 0):
		return schema.Refused, "No reduction can be promised" + d.causes()
	case firm < round.Minimum() && round.Call.MinKW > 0:
		return schema.Refused, fmt.Sprintf("Only %s can be promised, below the minimum of %s", megawatts(firm.KW()), megawatts(round.Call.MinKW)) + d.causes()
	case firm < round.Minimum():
		return schema.Refused, fmt.Sprintf("Only %.3f kW a home can be promised, below the minimum of %.3f", round.each(firm), round.Call.MinKWPerHome) + d.causes()
	case firm*1000 >= round.Asked()*WholeAskPerMille:
		return schema.Admitted, ""
	case round.Call.AskKW > 0:
		return schema.ScaledDown, fmt.Sprintf("Only %s of the %s can be promised", megawatts(firm.KW()), megawatts(round.Call.AskKW)) + d.causes()
	}
	return schema.ScaledDown, fmt.Sprintf("Only %.3f of the %.3f kW a home can be promised", round.each(firm), round.Call.AskKWPerHome) + d.causes()
}

// megawatts words a total in the unit in which operators type one, to the kilowatt.
func megawatts(kW float64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.3f", kW/1000), "0"), ".") + " MW"
}

// Foresee returns the answer that a call would get now, if its offers were those of a preview.
func (s *State) Foresee(round Round, order *shard.Order, offers *Decide, now protocol.Minute) (schema.Decision, string) {
	if order.Start > now+s.MaxNotice() {
		return schema.Refused, fmt.Sprintf("The start is over %d hours ahead, so it cannot be called yet.", s.MaxNotice()/60)
	}
	answer := s.Answer(round, order, offers, now)
	return answer.Decision, answer.Reason
}

// Beside describes the events that the shards' offers were judged with, since they spend the same homes' heat, oldest first.
func (s *State) Beside(offer *commitment.Offer, now protocol.Instant) (events []schema.Event) {
	for _, id := range offer.Beside {
		if e := s.event(id); e != nil {
			events = append(events, e.view(now))
		}
	}
	return events
}

// causes ends a sentence with the limits that bound, the commonest first.
func (d *Decide) causes() string {
	counts := d.Limits.ByReason()
	var parts []string
	for _, reason := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }) {
		parts = append(parts, fmt.Sprintf("on %s, %s", schema.Count(counts[reason], "transformer"), schema.ExplainReason(reason)))
	}
	if d.Missing > 0 {
		parts = append(parts, schema.Count(d.Missing, "shard")+" made no offer in time")
	}
	if len(parts) == 0 {
		return "."
	}
	return ": " + strings.Join(parts, "; ") + "."
}

// ByReason counts the transformers that each reason limited.
func (l Limits) ByReason() map[string]int {
	counts := map[string]int{}
	for i := range l {
		counts[l[i].Reason]++
	}
	return counts
}
