package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// An offer this close to the ask differs from it only by rounding.
const wholeAskPerMille = 995

// judge answers a call from its last round of offers.
func (d *Decide) judge(round Round, order *shard.Order, frozen bool, now protocol.Minute) (schema.Decision, string) {
	firm := d.Offer.Firm
	switch {
	case frozen:
		return schema.Refused, "New plans are frozen."
	case now >= order.End:
		return schema.Refused, "The event was over before it could be decided."
	case firm <= 0 && (order.Shed == "" || d.Offer.PlannedHomes == 0):
		return schema.Refused, "No reduction can be promised" + d.causes()
	case firm < round.Minimum() && round.Call.MinKW > 0:
		return schema.Refused, fmt.Sprintf("Only %s can be promised, below the minimum of %s", megawatts(firm.KW()), megawatts(round.Call.MinKW)) + d.causes()
	case firm < round.Minimum():
		return schema.Refused, fmt.Sprintf("Only %.3f kW a home can be promised, below the minimum of %.3f", round.each(firm), round.Call.MinKWPerHome) + d.causes()
	case firm*1000 >= round.Asked()*wholeAskPerMille:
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
