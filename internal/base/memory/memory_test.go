package memory

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLeastThrottleAboveAProcessCounts(t *testing.T) {
	for groups, want := range map[string]uint64{"0::/a/b/c\n": 500, "0::/a\n": 700, "1:name=x:/a/b\n0::/a\n": 700, "0::/\n": math.MaxInt64, "10::/a\n": math.MaxInt64} {
		root := fstest.MapFS{
			"proc/self/cgroup":                {Data: []byte(groups)},
			"sys/fs/cgroup/a/memory.high":     {Data: []byte("700\n")},
			"sys/fs/cgroup/a/b/memory.high":   {Data: []byte("500\n")},
			"sys/fs/cgroup/a/b/c/memory.high": {Data: []byte("max\n")},
		}
		if got := throttledAt(root); got != want {
			t.Errorf("%q is throttled at %d", groups, got)
		}
	}
}
