package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestHouseMetersThatWereAcceptedOutlastTheOwner(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	feed := func(home string) owner.Request {
		return owner.Request{Houses: []grid.Street{{Transformer: "t0", Meters: []grid.HouseReadings{
			{Meter: home, Home: home, Transformer: "t0", Start: evening.Minute() - 120, Interval: 60, Load: []protocol.Watts{2000}},
		}}}}
	}
	r.stalled = true
	sent := []uint64{r.send(feed("h0")), r.send(feed("h1")), r.send(feed("h2"))}
	if _, answered := r.replies[sent[0]]; answered || len(r.log) != 1 {
		t.Errorf("with nothing committed, answered: %t, and %d saves are on their way", answered, len(r.log))
	}
	r.stalled = false
	r.settle()
	clear(r.loans)
	r.failOver()
	for i, id := range sent {
		reply, answered := r.replies[id]
		if again := r.ask(feed(fmt.Sprint("h", i))); !answered || reply.Err != nil || len(again.Unused) == 0 {
			t.Errorf("request %d was answered: %t, with %v, and the next owner takes its reading as new", i, answered, reply.Err)
		}
	}
}

// billedEvent runs a cut on two feeders, with an hour's recovery.
func billedEvent(t *testing.T) *rig {
	r := newRig(t, 4, 4)
	r.run(58)
	r.admit(1, 60, 60, 500)
	r.run(240)
	r.bill()
	return r
}

// bill sends a week of every home's meter.
func (r *rig) bill() {
	var readings []grid.HouseReadings
	for _, h := range r.homes {
		readings = append(readings, grid.HouseReadings{
			Meter: "m" + h.id, Home: h.id, Transformer: r.state.FindHome(h.id).Transformer,
			Start: r.minute(0)/60*60 - 7*protocol.Horizon, Interval: 60, Load: slices.Repeat([]protocol.Watts{2000}, 7*24),
		})
	}
	r.ask(owner.Request{Houses: grid.Streets(readings)})
}

func (r *rig) checked() (text string) {
	for _, c := range r.view(owner.Query{HouseChecks: 1}).HouseChecks {
		text += fmt.Sprintf("%s: %d homes, %.0f W, %.1f kW; ", c.Feeder, c.Read, c.Metered, c.Reported)
	}
	return text
}

func TestAChangeOfFeedersLeavesAPastEventsCheck(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, renamed := range []bool{false, true} {
		r := billedEvent(t)
		before, row := r.checked(), r.state.Transformers[0].Transformer
		row.Feeder = "oak"
		if r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}}); renamed {
			r.rename("ash")
		}
		for range 2 {
			r.run(20)
			if r.bill(); r.checked() != before || before == "" {
				t.Errorf("it went from %s to %s", before, r.checked())
			}
			r.failOver()
		}
	}
}

func TestAMovedHomesMeterCountsOnce(t *testing.T) {
	t.Parallel()
	r := billedEvent(t)
	before := r.checked()
	r.edit(r.homes[0], func(h *grid.Home) { h.Transformer = "t2" })
	r.run(5)
	if r.bill(); r.checked() != before {
		t.Errorf("the check went from %s to %s", before, r.checked())
	}
}
