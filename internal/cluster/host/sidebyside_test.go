package host

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestTakeoversTogetherUseHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		var takeovers sync.WaitGroup
		each, finish := sideBySide(8), make(chan struct{})
		for range 10 {
			takeovers.Go(func() {
				each(12, func(int) {
					begun.Add(1)
					<-finish
				})
			})
		}
		synctest.Wait()
		atOnce := begun.Load()
		close(finish)
		if takeovers.Wait(); atOnce != 4 || begun.Load() != 120 {
			t.Errorf("%d sections were read at once, and %d in all", atOnce, begun.Load())
		}
	})
}
