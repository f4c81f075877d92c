package owner_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

func (c *twoShards) wantMeasured(h *home, drawn float64) {
	c.Helper()
	if row := c.rowOf(h); row.Unconfirmed || math.Abs(1000*row.ActualKWh-drawn) > 60 {
		c.Errorf("its devices have reported %.0f Wh, and its row is %+v", drawn, row)
	}
}

func TestAHomeThatLeavesAsItsShardRestartsIsMeasuredOnce(t *testing.T) {
	t.Parallel()
	c := newTwoShards(t)
	c.runUntil(c.order.Start + 20)
	cutOff(c.all, true)
	c.stalled = true
	c.runUntil(c.minute(15))
	c.failOver()
	cutOff(c.all, false)
	c.emigrate(c.all[0])
	c.runUntil(c.order.End + 5)
	c.wantMeasured(c.all[0], c.drawn[c.all[0]])
}

func TestADeviceThatIsAddedInACutCountsFromItsFirstReport(t *testing.T) {
	t.Parallel()
	c := newTwoShards(t)
	c.runUntil(c.order.Start + 20)
	h := c.all[0]
	added := &home{id: h.id, device: "added", indoor: 25, mute: true}
	c.boot(added)
	update := c.update(h, "t0")
	update.Homes[0].Devices = append(update.Homes[0].Devices, grid.Device{ID: added.device, Home: h.id, Kind: grid.HeatPump, Rated: pump})
	c.homes, c.all = append(c.homes, added), append(c.all, added)
	c.change(update)
	c.runUntil(c.minute(15))
	added.mute = false
	c.runUntil(c.order.End + 5)
	c.wantMeasured(h, c.drawn[h]+c.drawn[added])
}
