package control

// Pad changes nothing. A server stores its commit index only along with a later entry, so one that
// has applied a Pad will apply all before it again when it restarts, even while it is gated.
//
//wire:kind 220
type Pad struct{}

func (*Pad) apply(*State, *Command) (Outcome, error) { return Outcome{}, nil }
