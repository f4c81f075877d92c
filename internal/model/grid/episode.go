package grid

import "northmere.example/rebound/protocol"

// EpisodeKind says why a device did not draw what its plan alone would explain. The most telling come last.
type EpisodeKind uint8

// The kinds.
const (
	AtFloor EpisodeKind = iota + 1
	PowerCut
	PlanForgotten
	Released   // by an operator
	Overridden // by its resident
)

// Episode is something that happened to a device, and that bears on what its home is paid.
type Episode struct {
	Kind EpisodeKind `wire:"1"`
	// It began in some minute from From through By. The two differ if the device could not date it.
	From  protocol.Minute `wire:"2"`
	By    protocol.Minute `wire:"3"`
	Until protocol.Minute `wire:"4"`
	// Presumed means that only the device's mode told of it. Of a release, it means that it came at some time up to By.
	Presumed bool `wire:"5"`
}

// Frees reports whether it is an override or a release.
func (e Episode) Frees() bool { return e.Kind == Released || e.Kind == Overridden }
