package cluster_test

import (
	"io"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/cluster"
)

// Expected to fail: faults that are still open. Once one is mended, assert that its seed passes.
func TestSomeSeedsStillLeaveAChangeUndone(t *testing.T) {
	for _, c := range []struct {
		run   func(uint64, io.Writer) (cluster.Result, error)
		seed  uint64
		fault string
	}{
		{cluster.RunRestores, 9801265, "that nobody has confirmed since the restore"},
	} {
		switch _, err := c.run(c.seed, nil); {
		case err == nil:
			t.Errorf("seed %d passes: if the fault is mended, take it out of the README's known issues, and if not, find a seed that shows it", c.seed)
		case !strings.Contains(err.Error(), c.fault):
			t.Errorf("seed %d fails in another way: %v", c.seed, err)
		}
	}
}
