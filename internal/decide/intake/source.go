package intake

import (
	"math"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Trust is how far a source is believed.
type Trust uint8

// The degrees of trust.
const (
	Trusted  Trust = iota
	Suspect        // it is used only where it errs the safe way
	SetAside       // nothing is learned from it
)

// Finding is what a check found wrong, with the two figures that its reason's sentence quotes.
// The zero value means that the check passed.
type Finding struct {
	Reason   Reason  `wire:"1"`
	Seen     float32 `wire:"2"`
	Expected float32 `wire:"3"`
}

// Patience is how quickly one kind of source loses and regains trust.
type Patience struct {
	// SetAsideAfter is how long a source may stay suspect.
	SetAsideAfter protocol.Minute
	// Probation is how long a source that was set aside must behave. A suspect one must for as long as it misbehaved, if that is less.
	Probation protocol.Minute
}

// Source is the standing of one meter, forecast or device. The zero value is trusted.
type Source struct {
	Trust Trust `wire:"1"`
	// Finding is the latest thing found wrong, and Since is when the source was last trusted. Both are zero while it is.
	Finding Finding         `wire:"2"`
	Since   protocol.Minute `wire:"3"`
	foundAt protocol.Minute `wire:"4"`
}

// Judge takes the result of a source's checks. Call it only when there is evidence: silence is not good behaviour.
func (s *Source) Judge(now protocol.Minute, f Finding, p Patience) {
	if f.Reason == Sound {
		s.behave(now, p)
		return
	}
	if s.Trust == Trusted {
		s.Trust, s.Since = Suspect, now
	}
	if s.Finding, s.foundAt = f, now; now-s.Since >= p.SetAsideAfter {
		s.Trust = SetAside
	}
}

// Suspect takes a finding that is never enough to set a source aside.
func (s *Source) Suspect(now protocol.Minute, f Finding) {
	s.Judge(now, f, Patience{SetAsideAfter: math.MaxInt32})
}

// Condemn sets a source aside at once, for a finding that leaves no doubt.
func (s *Source) Condemn(now protocol.Minute, f Finding) { s.Judge(now, f, Patience{}) }

func (s *Source) behave(now protocol.Minute, p Patience) {
	probation := p.Probation
	if s.Trust == Suspect {
		probation = min(probation, s.foundAt-s.Since+1)
	}
	if now-s.foundAt >= probation {
		*s = Source{}
	}
}

// Describe returns what an operator sees of a source that is not trusted. The caller adds where it is.
func (s *Source) Describe(kind schema.SourceKind, id string, cost protocol.Watts) schema.Source {
	state := schema.SourceSuspect
	if s.Trust == SetAside {
		state = schema.SourceSetAside
	}
	return schema.Source{
		Kind: kind, ID: id, State: state, Reason: s.Finding.Reason.String(), Message: s.Finding.String(),
		Since: s.Since.Start().Time(), CostKW: cost.KW(),
	}
}
