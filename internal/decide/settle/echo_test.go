package settle

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAMeterThatProvesSharedAfterACutCountsOnce(t *testing.T) {
	h := newHomes()
	h.draw = func(_ int, planned protocol.Watts) protocol.Watts { return max(planned, 200) }
	for i, step := range []struct {
		echoes    uint8
		need, kWh float64
	}{{1, 100, 0.8}, {1, 90, 0.8}, {2, 50, 0.4}, {1, 100, 0.8}} {
		h.samples[0].Echoes, h.samples[0].Need = step.echoes, float32(step.need)
		h.runUntil(end + protocol.Minute(30*i+30))
		near(t, "its credit", h.settlements()[0].ReductionKWh, step.kWh)
		near(t, "the report", h.report(1).CutKWh, 2.4+step.kWh)
	}
}
