package schema

import "northmere.example/rebound/protocol"

// Outstanding counts what confirmed changes have yet to reach. They are in force once all of it is zero.
type Outstanding struct {
	Reachable int `json:"reachable" doc:"Homes that are reachable, and may still hold a plan that a change has ruled out. After five minutes that is an alarm."`
	Silent    int `json:"silent" doc:"Such homes that are silent. They follow their plans until they are heard from."`
	Shards    int `json:"shards" doc:"Shards that have yet to take a change, or did not answer. Their homes may be left out of the counts."`
}

// InForce reports whether nothing is outstanding.
func (o Outstanding) InForce() bool { return o == Outstanding{} }

// Add adds another part of the fleet.
func (o *Outstanding) Add(part Outstanding) {
	o.Reachable, o.Silent, o.Shards = o.Reachable+part.Reachable, o.Silent+part.Silent, o.Shards+part.Shards
}

// OutstandingQuery narrows an Outstanding. Set at most one field.
type OutstandingQuery struct {
	Event       protocol.EventID `query:"event" doc:"Only the cancelling or shortening of this event."`
	Home        string           `query:"home"`
	Transformer string           `query:"transformer"`
}

// Confirmation answers a change that is saved, and that must still reach homes.
type Confirmation struct {
	Outstanding Outstanding `json:"outstanding"`
}

// ReleaseResult answers a Release.
type ReleaseResult struct {
	Released    bool        `json:"released" doc:"False if the home was under no plan. No override is recorded then."`
	ProtectedBy []int       `json:"protected_by,omitempty" doc:"The protection orders that may hold it again, once its present plans would have ended."`
	Outstanding Outstanding `json:"outstanding"`
}
