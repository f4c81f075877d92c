package owner_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// twoShards runs an event on the feeder elm (t0 and t2). Its shard also has oak (t1), and the other shard has only ash (t9).
type twoShards struct {
	*rig
	other   *rig
	order   shard.Order
	version shard.Version
	// drawn is what each home truly drew during the cut, in watt-hours.
	drawn map[*home]float64
	all   []*home
}

func newTwoShards(t *testing.T) *twoShards {
	c := &twoShards{rig: newRig(t, 3, 6), other: newRig(t, 0, 0), drawn: map[*home]float64{}, version: 100}
	c.other.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t9", Feeder: "ash", WeatherZone: "z", Nameplate: 49_000, Limit: 49_000}}}})
	c.all, c.order = slices.Clone(c.homes), c.rig.order(1)
	c.order.Feeders = []string{"elm"}
	c.decide(c.order)
	return c
}

func (c *twoShards) runUntil(end protocol.Minute) {
	for c.minute(0) < end {
		count := func(sign float64) {
			for _, h := range c.all {
				c.drawn[h] += sign * h.drawn
			}
		}
		cutting := c.order.Cut().Has(c.minute(0))
		if cutting {
			count(-1)
		}
		c.run(1)
		if c.other.run(1); cutting {
			count(1)
		}
	}
}

func (c *twoShards) update(h *home, transformer string) *shard.Update {
	c.version++
	return &shard.Update{Version: c.version, Homes: []shard.HomeUpdate{{
		Home:    grid.Home{ID: h.id, Transformer: transformer, FloorBelow: 250},
		Devices: []grid.Device{{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump}},
	}}}
}

// emigrate moves a home to the other shard.
func (c *twoShards) emigrate(h *home) {
	slot, leaving := c.slot(h), c.update(h, "t0")
	leaving.Homes[0].Leave = c.version
	handover := c.change(leaving).Receipt.Departures[0].Handover
	c.homes[slot] = &home{mute: true, deaf: true}
	c.boot(c.homes[slot])
	arriving := c.update(h, "t9")
	arriving.Homes[0].Handover, c.other.homes = handover, append(c.other.homes, h)
	c.other.change(arriving)
}

// figures gathers the event's report and settlement as the backend does.
func (c *twoShards) figures() (schema.Reduction, []schema.Settlement) { return c.figuresOf(1) }

func (c *twoShards) figuresOf(id protocol.EventID) (report schema.Reduction, rows []schema.Settlement) {
	var moved []settle.Part
	var reports []schema.Reduction
	for _, r := range []*rig{c.rig, c.other} {
		view := r.view(owner.Query{Settlement: id})
		part := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: id}}).Reduction
		if view.Archived {
			book, err := owner.OpenArchive(r.follower.Select(id, "", ""), r.record.scan)
			if err != nil {
				c.Fatal(err)
			}
			view.Settlement, view.Moved = book.Settlements(id, nil)
			archived, _ := book.Reduction(id, schema.ReductionQuery{}, nil)
			part = &archived
		}
		if rows, moved = append(rows, view.Settlement...), append(moved, view.Moved...); part != nil {
			reports = append(reports, *part)
		}
	}
	return settle.Merge(reports...), append(rows, settle.Join(moved)...)
}

// wantOneRowAHome takes the baselines that the homes would have if none moved.
func (c *twoShards) wantOneRowAHome(when string, baselines map[string]float64) {
	c.Helper()
	report, rows := c.figures()
	var sum float64
	seen := map[string]bool{}
	for _, row := range rows {
		h := c.all[slices.IndexFunc(c.all, func(h *home) bool { return h.id == row.Home })]
		if seen[row.Home] || math.Abs(1000*row.ActualKWh-c.drawn[h]) > 60 || math.Abs(row.BaselineKWh/baselines[h.id]-1) > 0.06 {
			c.Errorf("%s: %s truly drew %.0f Wh, with a baseline of %.2f kWh, and has the row %+v", when, row.Home, c.drawn[h], baselines[h.id], row)
		}
		seen[row.Home], sum = true, sum+row.ReductionKWh
	}
	if len(rows) != 12 || report.Homes != 12 || math.Abs(sum-report.CutKWh) > 0.01 {
		c.Errorf("%s: %d rows add up to %.3f kWh; the report has %d homes and %.3f kWh", when, len(rows), sum, report.Homes, report.CutKWh)
	}
}

func TestMovedHomeKeepsOneRowAndItsOverride(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	still, baselines := newTwoShards(t), map[string]float64{}
	still.runUntil(still.order.End + 1)
	_, rows := still.figures()
	for _, row := range rows {
		baselines[row.Home] = row.BaselineKWh
	}
	rename := func(c *twoShards, ids ...int) {
		for _, i := range ids {
			row := c.state.Transformers[i].Transformer
			row.Feeder = "renamed"
			c.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
		}
	}
	for name, move := range map[string]func(*twoShards, *home){
		"on its feeder":    func(c *twoShards, h *home) { c.change(c.update(h, "t2")) },
		"out of scope":     func(c *twoShards, h *home) { c.change(c.update(h, "t1")) },
		"to another shard": (*twoShards).emigrate,
		"away and back": func(c *twoShards, h *home) {
			c.change(c.update(h, "t1"))
			c.runUntil(c.minute(3))
			c.change(c.update(h, "t0"))
		},
		"with its transformer": func(c *twoShards, _ *home) { rename(c, 0) },
		"with its feeder":      func(c *twoShards, _ *home) { rename(c, 0, 2) },
	} {
		for _, after := range []protocol.Minute{20, 70} {
			for _, failing := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d minutes in, failover %t", name, after, failing), func(t *testing.T) {
					t.Parallel()
					c := newTwoShards(t)
					h := c.all[0]
					c.runUntil(c.order.Start + after)
					if move(c, h); failing {
						c.runUntil(c.minute(1))
						c.failOver()
						c.other.failOver()
					}
					c.runUntil(c.minute(2))
					h.heater.Override(c.timer(), 0)
					c.runUntil(c.order.End + 30)
					c.wantOneRowAHome("after the cut", baselines)
					isOverride := func(e schema.Entry) bool { return e.Note.Kind == protocol.NoteOverride }
					notes := slices.Concat(c.entries(1, h.id, schema.EntryNote), c.other.entries(1, h.id, schema.EntryNote))
					overriding := c.view(owner.Query{EventStatus: 1}).EventStatus.Homes.Overriding + c.other.view(owner.Query{EventStatus: 1}).EventStatus.Homes.Overriding
					if !slices.ContainsFunc(notes, isOverride) || overriding != 1 {
						t.Errorf("the event counts %d homes as overriding, and has the notes %+v", overriding, notes)
					}
					c.runUntil(c.order.End + settle.Recovery + 5)
					c.wantOneRowAHome("once final", baselines)
				})
			}
		}
	}
}
