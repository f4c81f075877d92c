package server

import (
	"math"
	"testing"
)

func TestTheHeapIsKeptWellUnderAHardLimit(t *testing.T) {
	for _, c := range []struct {
		setting string
		allowed uint64
		needed  bool
	}{{"", 1000, true}, {"", math.MaxInt64, false}, {"900", 1000, false}, {"off", 1000, false}} {
		if got, needed := heapLimit(c.setting, c.allowed); needed != c.needed || needed && got != 600 {
			t.Errorf("%+v: got %d and %v", c, got, needed)
		}
	}
}
