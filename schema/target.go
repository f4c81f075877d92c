package schema

import "time"

// Retarget is a new ask for the rest of a running cut.
type Retarget struct {
	AskKWPerHome float64 `json:"ask_kw_per_home,omitempty" exclusiveMinimum:"0" maximum:"100" doc:"Over the event's homes. Give this or ask_kw."`
	AskKW        float64 `json:"ask_kw,omitempty" exclusiveMinimum:"0" maximum:"1e9" doc:"The ask in all."`
	MinKWPerHome float64 `json:"min_kw_per_home,omitempty" minimum:"0" maximum:"100" doc:"Below this a raise is refused, and the target stays."`
	MinKW        float64 `json:"min_kw,omitempty" minimum:"0" maximum:"1e9" doc:"The minimum in all, in place of min_kw_per_home."`
}

// Target is the answer to a Retarget.
type Target struct {
	From       time.Time `json:"from" doc:"The first minute that new plans can reach. The target holds from then until the cut ends, or the next one."`
	AskedKW    float64   `json:"asked_kw"`
	AdmittedKW float64   `json:"admitted_kw" doc:"What is promised, and steered to. Some minutes may have less: see the event's promises. It is zero in a refusal, which leaves the target as it was."`
	Decision   Decision  `json:"decision" enum:"admitted,scaled_down,refused"`
	Reason     string    `json:"reason,omitempty" doc:"Why it was scaled down or refused, or that some later minutes have less."`
}

// PresentAsk returns the ask that stands, and its answer: the latest target's, or else the call's, which has no From.
func (e Event) PresentAsk() Target {
	if targets := e.Targets(); len(targets) > 0 {
		return targets[len(targets)-1]
	}
	return Target{AskedKW: e.AskedKW, AdmittedKW: e.AdmittedKW, Decision: e.Decision, Reason: e.Reason}
}

// Narrowing says how a raise would shrink an event's holdout.
type Narrowing struct {
	Homes int    `json:"homes" doc:"Those in the holdout now."`
	Kept  int    `json:"kept" doc:"Those that would stay in it."`
	Note  string `json:"note" doc:"What that does to the report, in words."`
}

// Targets lists those that have moved the event's ask, in order.
func (e Event) Targets() (targets []Target) {
	for _, change := range e.Changes {
		if change.Target != nil && change.Target.Decision != Refused {
			targets = append(targets, *change.Target)
		}
	}
	return targets
}
