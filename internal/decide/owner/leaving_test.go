package owner_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestASilentHomeThatMovesAsItLeavesIsSettledOnItsTrueDraw(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	unenrol := func(r *rig, h *home) { r.change(&shard.Unenrol{Home: h.id}) }
	for name, leave := range map[string]func(*twoShards, *home){
		"to another shard": func(c *twoShards, h *home) {
			c.emigrate(h)
			unenrol(c.other, h)
		},
		"to another feeder": func(c *twoShards, h *home) {
			c.change(c.update(h, "t1"))
			unenrol(c.rig, h)
		},
		"with its transformer": func(c *twoShards, h *home) {
			unenrol(c.rig, h)
			c.runUntil(c.minute(2))
			row := c.state.Transformers[0].Transformer
			row.Feeder = "oak"
			c.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTwoShards(t)
			h := c.all[0]
			c.runUntil(c.order.Start + 5)
			h.mute, h.deaf = true, true
			h.heater.Override(c.timer(), 0)
			c.runUntil(c.order.Start + 30)
			drawn := c.drawn[h] / 1000
			leave(c, h)
			c.runUntil(c.order.Start + 35)
			h.mute, h.deaf = false, false
			c.runUntil(c.order.End + settle.Recovery + 5)
			if row := c.rowOf(h); drawn < 0.3 || math.Abs(row.ActualKWh-drawn) > 0.3*drawn || row.Unconfirmed || !row.Final {
				t.Errorf("it drew %.2f kWh before it left, and has the row %+v", drawn, row)
			}
		})
	}
}

func TestAHomeThatIsEnrolledAgainIsNotSettledForItsTimeOut(t *testing.T) {
	t.Parallel()
	for name, failsOver := range map[string]bool{"one owner": false, "two owners": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTwoShards(t)
			h := c.all[0]
			c.runUntil(c.order.End - 20)
			c.change(&shard.Unenrol{Home: h.id})
			c.runUntil(c.order.End + 2)
			then := c.rowOf(h)
			if failsOver {
				c.failOver()
			}
			c.change(c.update(h, "t0"))
			c.runUntil(c.order.End + 10)
			row := c.rowOf(h)
			if then.ReductionKWh <= 0 || row.BaselineKWh != then.BaselineKWh || row.ActualKWh != then.ActualKWh || row.ReductionKWh != then.ReductionKWh || row.Unconfirmed {
				t.Errorf("its row went from %+v to %+v", then, row)
			}
		})
	}
}

func TestASilentHomeCountsOnlyUntilItIsUnenrolled(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	type story struct{ silentFirst, enrolledAgain, failsOver bool }
	baseline := func(s story, returns bool) float64 {
		c := newTwoShards(t)
		h := c.all[0]
		c.runUntil(c.order.Start + 5)
		h.mute, h.deaf = s.silentFirst, s.silentFirst
		c.runUntil(c.order.Start + 20)
		c.change(&shard.Unenrol{Home: h.id})
		c.runUntil(c.order.Start + 25)
		h.mute, h.deaf = true, true
		if c.runUntil(c.order.End + 2); s.enrolledAgain {
			c.change(c.update(h, "t0"))
		}
		if s.failsOver {
			c.failOver()
		}
		c.runUntil(c.order.End + 10)
		h.mute, h.deaf = !returns, !returns
		c.runUntil(c.order.End + settle.Recovery + settle.Patience + 5)
		return c.rowOf(h).BaselineKWh
	}
	want := baseline(story{}, true)
	for _, s := range []story{{true, false, false}, {true, false, true}, {false, true, false}, {true, true, false}, {true, true, true}} {
		if got := baseline(s, s.enrolledAgain); want <= 0 || math.Abs(got/want-1) > 0.2 {
			t.Errorf("%+v: its baseline is %.2f kWh, and %.2f if it was in touch as it left", s, got, want)
		}
	}
}

func TestASilentHomeThatIsUnenrolledByMistakeLosesOnlyItsTimeOut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	paid := func(outFrom, outFor protocol.Minute) float64 {
		c := newTwoShards(t)
		h := c.all[0]
		c.runUntil(c.order.Start - 8)
		h.mute, h.deaf = true, true
		if c.runUntil(c.order.Start + outFrom); outFor > 0 {
			c.change(&shard.Unenrol{Home: h.id})
			c.runUntil(c.minute(outFor))
			c.change(c.update(h, "t0"))
			c.runUntil(c.minute(2))
			c.failOver()
		}
		c.runUntil(c.order.End + 10)
		h.mute, h.deaf = false, false
		c.runUntil(c.order.End + settle.Recovery + 5)
		return c.rowOf(h).ReductionKWh
	}
	want := paid(0, 0)
	for _, outFrom := range []protocol.Minute{-4, 10} {
		if got := paid(outFrom, 2); want <= 0 || got < 0.85*want || got > 1.05*want {
			t.Errorf("out from minute %d for two minutes, it is paid for %.2f kWh of %.2f", outFrom, got, want)
		}
	}
}

func TestAnEnrolmentJustBeforeAnOutageKeepsItsDate(t *testing.T) {
	t.Parallel()
	paid := func(leaves bool) float64 {
		c := newTwoShards(t)
		h := c.all[0]
		c.runUntil(c.order.Start - 8)
		h.mute, h.deaf = true, true
		if c.runUntil(c.order.Start + 5); leaves {
			c.change(&shard.Unenrol{Home: h.id})
			c.runUntil(c.minute(2))
			c.change(c.update(h, "t0"))
		}
		for c.minute(0) < c.order.End-5 { // no server runs
			c.now = c.now.Add(tick)
			c.each(func(h *home) { h.live(c.timer()) })
		}
		c.failOver()
		c.run(15)
		h.mute, h.deaf = false, false
		c.run(15)
		return c.rowOf(h).ReductionKWh
	}
	if want, got := paid(false), paid(true); want <= 0 || got < 0.85*want {
		t.Errorf("it is paid for %.2f kWh of %.2f", got, want)
	}
}
