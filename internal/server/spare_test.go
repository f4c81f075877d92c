package server

import "testing"

func TestOnlyASlowCollectionHasSpareProcessors(t *testing.T) {
	for _, c := range []struct {
		liveGiB       uint64
		cores, wanted int
	}{{1, 8, 8}, {10, 8, 32}, {3, 20, 20}, {1, 2, 8}} {
		if got := (heap{live: c.liveGiB << 30}).processors(c.cores); got != c.wanted {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
