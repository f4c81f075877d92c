package host

import "testing"

func TestABacklogHoldsManySmallBatchesOrAFewLargeOnes(t *testing.T) {
	b := backlog{limit: telemetryBytes}
	for _, c := range []struct{ bytes, want int }{{128, 32_768}, {1 << 20, 8}} {
		for added := true; added; {
			added, _ = b.add(nil, c.bytes)
		}
		if got := len(b.take()); got != c.want {
			t.Errorf("it held %d batches of %d bytes, want %d", got, c.bytes, c.want)
		}
	}
}
