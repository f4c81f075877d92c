package host

import (
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
)

type caughtUp struct{ Replica }

func (caughtUp) Status() replica.Status { return replica.Status{Ready: true} }

func TestAServerThatIsStillReadingTheControlStateLeadsNothing(t *testing.T) {
	willing := make(chan bool)
	h := New(Surroundings{Scheduler: sched.Machine{}, SetWilling: func(is bool) { willing <- is }})
	h.Attach(caughtUp{})
	h.Go(func() { _ = h.standAsideUntilReady(t.Context()) })
	if <-willing {
		t.Fatal("it offered to lead before it was ready")
	}
	if close(h.synced); !<-willing {
		t.Fatal("it is ready, and still stands aside")
	}
}
