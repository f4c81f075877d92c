package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCollectorIsGivenRoomAtOnceAndUntilABurstEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, busyWork = 200_000, 200_000 / busyShare
		c, changes := newCollector(func() int { return connections }), make(chan string, 10)
		go c.watch(t.Context(), func() { changes <- "busy" }, func() { changes <- "calm" })
		step := func(work int, wait time.Duration, want string) {
			t.Helper()
			for range work {
				c.note()
			}
			time.Sleep(wait)
			synctest.Wait()
			got := ""
			for len(changes) > 0 {
				got += <-changes
			}
			if got != want {
				t.Errorf("after %d logins and %v: got %q, want %q", work, wait, got, want)
			}
		}
		step(busyWork-1, workPeriod, "")
		step(busyWork-1, 0, "")
		step(1, 0, "busy")
		step(0, workPeriod, "")
		step(5*busyWork, workPeriod, "")
		step(busyWork-1, workPeriod, "calm")
		step(0, 10*workPeriod, "")
	})
}
