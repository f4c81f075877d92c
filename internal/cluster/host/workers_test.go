package host

import (
	"testing"
	"time"
)

func TestAWorkerThatKeepsFailingWaitsLongerEachTime(t *testing.T) {
	var s sighted
	for _, want := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		now := s.settled + time.Second
		if s.noteReturn(now); s.settled-now != want*time.Second {
			t.Errorf("it waits %v, want %d s", s.settled-now, want)
		}
	}
	if s.noteReturn(s.settled + time.Hour); s.probation != workerSettles {
		t.Errorf("after an hour's good work it waits %v", s.probation)
	}
}
