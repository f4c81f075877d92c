package intake

import "northmere.example/rebound/internal/model/grid"

// What can be wrong with billing meters.
const (
	HousesRepeated Reason = iota + 160
	HousesFew
	HousesStale
	HouseUnplaced
	HousesOvertaken
	HousesUnreadHours
)

var houseReasons = map[Reason]wording{
	HousesRepeated:    {"repeated", "These meters' readings for these times are counted already. To correct an hour, send all of the transformer's meters for it in one request."},
	HousesOvertaken:   {"overtaken", "A request that was sent later has been taken, so this one corrects nothing that is counted."},
	HousesFew:         {"few_meters", "At most %.0[1]f of its %.0[2]f homes have been read in any hour, and half must be. Send the other homes' readings too, or correct other_homes."},
	HousesStale:       {"stale", "Its homes' newest readings are %.0[1]f hours old, so its margin is growing. Check the feed."},
	HousesUnreadHours: {"unread_hours", "For %.0[1]f hours of the day, too few of its homes have ever had a sound reading, so the load then is a guess. The answers to the imports name the meters."},
	HouseUnplaced:     {"unplaced", "It has no transformer, and no enrolled home. Give one of them."},
}

// AddHours adds what was refused of some hourly sums, as the share of their streets' readings that those hours stand for.
func (r *Refusals) AddHours(refused Refusals, sums []grid.History, streets []grid.Street) {
	if len(refused.List) == 0 {
		return
	}
	readings, hours := map[string]int{}, map[string]int{}
	for _, street := range streets {
		readings[street.Transformer] -= r.screened[street.Transformer]
		for i := range street.Meters {
			readings[street.Transformer] += street.Meters[i].Count()
		}
	}
	for _, u := range r.List {
		readings[u.ID] -= u.Readings
	}
	for _, sum := range sums {
		for i := range sum.Load {
			hours[sum.Transformer] += sum.ReadingsIn(i)
		}
	}
	for _, u := range refused.List {
		u.Readings = readings[u.ID] * u.Readings / max(hours[u.ID], u.Readings, 1)
		r.List = append(r.List, u)
	}
}
