package control

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/schema"
)

// didTheSame reports whether a request that a release before the fourth took could have been this change.
// It has no fingerprint, so that is judged by what it left in its event or in the record.
func (s *State) didTheSame(r *request, change Change) bool {
	at := slices.IndexFunc(s.actions, func(a action) bool { return a.requestID == r.id })
	if at < 0 {
		return true // nothing is left to tell them apart, and none may take effect twice
	}
	did, e := &s.actions[at], s.event(r.outcome.Event)
	switch asked := change.(type) {
	case *Call:
		return e != nil && (did.verb == schema.VerbCall || did.verb == schema.VerbShed) && e.call.sameAs(asked)
	case *Revise:
		if e == nil || asked.Event != r.outcome.Event || asked.Cancel {
			return asked.Event == r.outcome.Event && did.verb == schema.VerbCancel
		}
		return slices.ContainsFunc(e.revisions[1:], func(v revision) bool { return v.requestID == r.id && v.byMin == asked.ByMin && !v.cancel })
	case *FreeHome:
		return did.verb == schema.VerbRelease && did.detail == fmt.Sprintf("home %s: %s", asked.Home, asked.Reason)
	case *Derate:
		return did.verb == schema.VerbDerate && did.transformer == asked.Transformer &&
			(asked.Limit == 0 || strings.HasSuffix(did.detail, fmt.Sprintf(" to %g kW", asked.Limit.KW())))
	}
	return false
}

// sameAs compares a call as it was recorded with one that is asked.
func (k *Call) sameAs(asked *Call) bool {
	recorded := *k
	if k.Shed != "" || k.Start.Equal(asked.Start) {
		recorded.Start = asked.Start
	}
	return fingerprint(&recorded) == fingerprint(asked)
}
