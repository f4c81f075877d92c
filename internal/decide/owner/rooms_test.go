package owner_test

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

func TestAHomeWithSeveralHeatersIsCountedAndSettledOnce(t *testing.T) {
	t.Parallel()
	const homes = 10
	r := newSilentRig(t, 1, homes)
	var rooms []grid.Device
	for i := range 4 {
		room := &home{id: r.homes[i%2].id, device: fmt.Sprint("room", i), indoor: 21}
		r.boot(room)
		r.homes, rooms = append(r.homes, room), append(rooms, grid.Device{ID: room.device, Home: room.id, Kind: grid.HeatPump, Rated: pump})
	}
	r.change(&shard.Enrol{Fleet: grid.Fleet{Devices: rooms}})
	r.run(2)
	order := r.order(1)
	order.AskPerHome = 2 * pump
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})

	drawn := map[string]float64{}
	r.run(int(order.Start - r.minute(0)))
	r.each(func(h *home) { drawn[h.id] -= h.drawn })
	r.run(int(order.End - order.Start))
	r.each(func(h *home) { drawn[h.id] += h.drawn })
	r.run(5)

	status := r.view(owner.Query{EventStatus: 1}).EventStatus
	if status.Homes.Armed != homes || status.Devices.Armed != len(r.homes) {
		t.Errorf("%d homes and %d devices were armed", status.Homes.Armed, status.Devices.Armed)
	}
	rows, report := r.view(owner.Query{Settlement: 1}).Settlement, r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction
	var sum float64
	for _, row := range rows {
		if sum += row.ReductionKWh; math.Abs(1000*row.ActualKWh-drawn[row.Home]) > 60 {
			t.Errorf("%s drew %.0f Wh in all, and has the row %+v", row.Home, drawn[row.Home], row)
		}
	}
	if len(rows) != homes || report.Homes != homes || math.Abs(sum-report.CutKWh) > 0.01 {
		t.Fatalf("%d rows add up to %.3f kWh; the report has %d homes and %.3f kWh", len(rows), sum, report.Homes, report.CutKWh)
	}
	if three, one := rows[0].BaselineKWh, rows[homes-1].BaselineKWh; three < 2*one {
		t.Errorf("a home with three heaters has a baseline of %.2f kWh, and a home with one %.2f", three, one)
	}
}
