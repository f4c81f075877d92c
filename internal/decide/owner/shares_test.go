package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

func TestAHomeThatChangesFeederIsNotPromisedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.order(1)
	order.Start, order.End, order.AskPerHome = r.minute(60), r.minute(120), 3000
	all := r.decide(order)
	var movers []*home
	for _, h := range r.homes {
		if r.state.FindHome(h.id).Transformer == "t0" && len(movers) < 6 {
			movers = append(movers, h)
		}
	}
	for _, h := range movers {
		r.edit(h, func(row *grid.Home) { row.Transformer = "t1" })
	}
	r.run(3)
	e := r.state.Event(1)
	if kept := e.Promised(0).Plus(e.Promised(1)).At(order.Start); kept != all {
		t.Errorf("the sections' promises come to %d W of %d", kept, all)
	}
	order.Event = 2
	if again := r.decide(order); all < 20_000 || again > all/50 {
		t.Errorf("the first call has all there is, %d W, and after six moves the next gets %d W", all, again)
	}
}
