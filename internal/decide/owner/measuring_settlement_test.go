package owner_test

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (c *twoShards) rowOf(h *home) schema.Settlement {
	c.Helper()
	_, rows := c.figures()
	i := slices.IndexFunc(rows, func(row schema.Settlement) bool { return row.Home == h.id })
	if i < 0 {
		c.Fatalf("%s has no row", h.id)
	}
	return rows[i]
}

func TestAHomeThatKeptItsPlanUnheardIsPaid(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := newTwoShards(t)
	next := c.rig.order(2)
	c.runUntil(c.order.End + 600)
	h := c.all[0]
	h.mute, next.Start, next.End = true, c.minute(10), c.minute(40)
	c.decide(next)
	c.runUntil(next.End + 600)
	c.failOver()
	c.run(2)
	h.mute = false
	c.run(3)
	rows := c.view(owner.Query{Settlement: 2}).Settlement
	if i := slices.IndexFunc(rows, func(row schema.Settlement) bool { return row.Home == h.id }); i < 0 || rows[i].ReductionKWh < 0.3 {
		t.Errorf("%s is not paid: %+v", h.id, rows)
	}
}

// replace takes a home's thermostat off the wall, and returns the new one.
func (c *twoShards) replace(h *home) *home {
	successor := &home{id: h.id, device: h.device + "-new", indoor: h.indoor}
	c.boot(successor)
	update := c.update(successor, c.state.FindHome(h.id).Transformer)
	h.mute, h.deaf, c.homes, c.all = true, true, append(c.homes, successor), append(c.all, successor)
	c.change(update)
	return successor
}

func TestAReplacedDeviceIsNotPaidBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	c := newTwoShards(t)
	c.runUntil(c.minute(2))
	successor := c.replace(c.all[0])
	c.runUntil(c.order.End + 5)
	if report, _ := c.figures(); c.rowOf(successor).BaselineKWh > 2 || report.Homes != 12 {
		t.Errorf("the report has %d homes, and the row is %+v", report.Homes, c.rowOf(successor))
	}
}

func TestAHomeThatMovesInAFreezeIsPaid(t *testing.T) {
	t.Parallel()
	c := &twoShards{rig: newRig(t, 1, 6), other: newRig(t, 0, 0), drawn: map[*home]float64{}, version: 100}
	c.all, c.order = c.homes, c.call(1)
	c.change(&shard.Freeze{Frozen: true})
	c.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "n", Feeder: "new", WeatherZone: "z", Limit: 49_000}}}})
	c.change(c.update(c.all[0], "n"))
	if c.runUntil(c.order.End + 5); c.rowOf(c.all[0]).ReductionKWh <= 0 {
		t.Errorf("its row is %+v", c.rowOf(c.all[0]))
	}
}

func TestServersThatAreLostJustAfterACallLoseNoEnergy(t *testing.T) {
	t.Parallel()
	c := newTwoShards(t)
	c.now = c.now.Add(tick)
	c.settle()
	c.stalled = true // nothing more is committed
	c.runUntil(c.order.End + 5)
	c.failOver()
	c.runUntil(c.minute(8))
	if row := c.rowOf(c.all[0]); row.Unconfirmed {
		t.Errorf("its row is %+v", row)
	}
}

// The house's temperature when it fell silent decides for how long it heats after the override, and the models forget that.
func TestAFailoverChangesNoRowOfAHomeThatOverrodeUnheard(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	rowsWith := func(meanwhile func(*twoShards)) []schema.Settlement {
		c := newTwoShards(t)
		c.runUntil(c.order.Start - 3)
		held := slices.DeleteFunc(slices.Clone(c.all), func(h *home) bool { return h.heater.Plan() == nil })[:4]
		for _, h := range held {
			h.mute, h.deaf = true, true
		}
		c.runUntil(c.order.Start + 15)
		for _, h := range held {
			h.heater.Override(c.timer(), 0)
		}
		c.runUntil(c.order.End + 300)
		meanwhile(c)
		c.runUntil(c.minute(20))
		var rows []schema.Settlement
		for _, h := range held {
			h.mute, h.deaf = false, false
		}
		c.runUntil(c.minute(10))
		for _, h := range held {
			rows = append(rows, c.rowOf(h))
		}
		return rows
	}
	want := rowsWith(func(*twoShards) {})
	for name, meanwhile := range map[string]func(*twoShards){
		"a failover": func(c *twoShards) { c.failOver() },
		"a move to another shard": func(c *twoShards) {
			for _, h := range c.all {
				if h.mute {
					c.emigrate(h)
				}
			}
		},
	} {
		for i, got := range rowsWith(meanwhile) {
			if math.Abs(got.ActualKWh-want[i].ActualKWh) > 0.35 {
				t.Errorf("after %s, %s drew %.2f kWh in the cut, and otherwise %.2f", name, got.Home, got.ActualKWh, want[i].ActualKWh)
			}
		}
	}
}

func TestAnUnenrolledHomeCountsUntilThen(t *testing.T) {
	t.Parallel()
	c := newTwoShards(t)
	c.runUntil(c.order.Start + 15)
	h := c.all[0]
	c.change(&shard.Unenrol{Home: h.id})
	c.run(2)
	then := c.rowOf(h)
	c.runUntil(c.order.End + 5)
	if row := c.rowOf(h); then.BaselineKWh == 0 || row.BaselineKWh != then.BaselineKWh || row.ActualKWh != then.ActualKWh {
		t.Errorf("its row went from %+v to %+v", then, row)
	}
}

func TestAHomeThatOverrodeOfflineIsSettledOnItsTrueDrawUntilItWasUnenrolled(t *testing.T) {
	t.Parallel()
	drawn := func(returnsAt protocol.Minute) float64 {
		c := newTwoShards(t)
		h := c.all[0]
		c.runUntil(c.order.Start + 5)
		h.mute, h.deaf = true, true
		h.heater.Override(c.timer(), 0)
		for m := protocol.Minute(6); m <= 45; m++ {
			if c.runUntil(c.order.Start + m); m == 30 {
				c.change(&shard.Unenrol{Home: h.id})
			}
			if m == returnsAt {
				h.mute, h.deaf = false, false
			}
		}
		return c.rowOf(h).ActualKWh
	}
	if before, after := drawn(25), drawn(35); before < 0.3 || math.Abs(after-before) > 0.3*before {
		t.Errorf("it drew %.2f kWh if it returned before it left, and %.2f if after", before, after)
	}
}

func TestAChangeOfOwnerJustAfterAnOutageLeavesTheCutPaid(t *testing.T) {
	t.Parallel()
	paid := func(failsOver bool) (kWh float64) {
		r := newRig(t, 1, 8)
		order := r.call(1)
		r.run(int(order.Start - r.minute(0) - 2))
		for r.minute(0) < order.Start+20 { // no server runs
			r.now = r.now.Add(tick)
			r.each(func(h *home) { h.live(r.timer()) })
		}
		r.failOver()
		r.now = r.now.Add(tick)
		r.each(r.report)
		r.settle()
		order.Revision, order.End = order.Revision+1, r.minute(0)
		r.change(&shard.Verdict{Order: order, Stage: shard.Admitted})
		for range 4 {
			r.now = r.now.Add(tick)
			r.each(r.report)
			r.settle()
		}
		if failsOver {
			r.failOver()
		}
		r.run(10)
		r.each(func(h *home) { kWh += r.credit(h) })
		return kWh
	}
	if want, got := paid(false), paid(true); want < 1 || math.Abs(got-want) > want/10 {
		t.Errorf("homes are paid %.2f kWh, and %.2f with no second change of owner", got, want)
	}
}
