package coordinator

import (
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// importer is the slice of an import that was last proposed, and when to repeat it.
type importer struct {
	proposed control.ContinueImport
	repeatAt protocol.Millis
}

// continueImport proposes a slice only once the last has been applied, so any other command waits for one at most.
func (k *Coordinator) continueImport() {
	if !k.state.Importing() {
		return
	}
	if next := k.state.NextSlice(); next != k.importer.proposed || k.timer >= k.importer.repeatAt {
		k.importer = importer{next, k.timer + lostAfter}
		k.propose(&next)
	}
}
