package server

import (
	"math"
	"testing"
)

func TestTheHeapIsKeptWellUnderAHardLimit(t *testing.T) {
	const none = math.MaxInt64
	for _, c := range []struct {
		given, want  int64
		data, cgroup uint64
	}{{none, 600, 1000, 0}, {none, 300, 1000, 500}, {none, none, math.MaxUint64, 0}, {900, 900, 1000, 0}} {
		if got := heapLimit(c.given, c.data, c.cgroup); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
