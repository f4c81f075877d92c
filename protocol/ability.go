package protocol

// Abilities is a set of the things that a device can do beyond version 1 of the protocol.
// A dispatcher counts only on those that a device declares, and ignores those that it does not know.
type Abilities uint32

// The abilities.
const (
	// Resumes says that once no cap applies, a thermostat calls for heat only if it would have with no plan.
	// Without it, holds and boosts leave it calling.
	Resumes Abilities = 1 << iota

	// AllAbilities is every ability of this release.
	AllAbilities Abilities = 1<<iota - 1 | Episodes | PicksUp | Fills
)

// Has reports whether a includes all of wanted.
func (a Abilities) Has(wanted Abilities) bool { return a&wanted == wanted }
