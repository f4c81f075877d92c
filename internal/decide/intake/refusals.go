package intake

import "northmere.example/rebound/schema"

// Refusals collects the readings of a feed or an import that are not used, by source and reason. The zero value is empty.
type Refusals struct {
	List   []schema.Unused
	places map[refusal]int
	// screened counts, by transformer, the readings that are listed under its house meters.
	screened map[string]int
}

type refusal struct {
	id     string
	reason Reason
}

// Add counts some readings of a source. The first finding for each reason gives the message.
func (r *Refusals) Add(id string, f Finding, readings int) {
	key := refusal{id, f.Reason}
	if _, seen := r.places[key]; !seen {
		if r.places == nil {
			r.places = map[refusal]int{}
		}
		r.places[key] = len(r.List)
		r.List = append(r.List, schema.Unused{ID: id, Reason: f.Reason.String(), Message: f.String()})
	}
	r.List[r.places[key]].Readings += readings
}
