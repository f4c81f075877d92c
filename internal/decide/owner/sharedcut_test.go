package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// battery is one in a home of the rig, whose other load is steady.
type battery struct {
	device.Battery
	slot                    grid.Slot
	home                    *home
	store                   device.RAMStore
	power                   protocol.Watts
	stored, drawn, supplied float64
	// away loses all that it sends and is sent.
	away bool
	// givesGridFlow adds its own power to the load that it reports.
	givesGridFlow bool
	// backup is a reserve that its resident has raised, and fillsAt the power at which it charges to that.
	backup  protocol.WattHours
	fillsAt protocol.Watts
	// supplyLimit is its owner's, if they have set one.
	supplyLimit protocol.Watts
}

func (r *rig) addBatteries(homes []*home) { r.addBatteriesOf(homes, device.BatterySpec{Rated: 3000}) }

func (r *rig) addBatteriesOf(homes []*home, spec device.BatterySpec) {
	var fleet grid.Fleet
	for _, h := range homes {
		b := &battery{slot: grid.Slot(len(r.homes) + len(r.batteries)), home: h, stored: 9000}
		var err error
		boot := device.Boot{Timer: r.timer(), Tick: tick, Store: &b.store, Memory: b.store.Memory, Clock: r.now, ClockError: protocol.Second}
		if b.Battery, err = device.NewBattery(spec, boot); err != nil {
			r.Fatal(err)
		}
		r.batteries = append(r.batteries, b)
		fleet.Devices = append(fleet.Devices, grid.Device{ID: "battery-" + h.id, Home: h.id, Kind: grid.Battery, Rated: spec.Rated, Capacity: 10_000, Reserve: 2000, RoundTripPct: 100, MayExport: spec.MayExport})
	}
	r.change(&shard.Enrol{Fleet: fleet})
}

func (b *battery) homeLoad() protocol.Watts { return 800 + b.home.power }

func (b *battery) live(r *rig) {
	charge := device.Charge{Stored: protocol.WattHours(b.stored), Resting: 9000, Reserve: max(2000, b.backup), HomeLoad: b.homeLoad()}
	if charge.Stored < b.backup {
		b.power = b.Follow(r.timer(), charge, b.fillsAt)
	} else {
		b.power = b.Step(r.timer(), charge)
	}
	if b.supplyLimit > 0 {
		b.power = max(b.power, -b.supplyLimit)
	}
	energy := float64(b.power) * float64(tick) / float64(protocol.Hour)
	b.stored, b.drawn, b.supplied = b.stored+energy, b.drawn+max(0, energy), b.supplied+max(0, -energy)
	b.report(r)
}

func (b *battery) report(r *rig) {
	report := protocol.Report{
		Power: b.power, Drawn: protocol.WattHours(b.drawn), Supplied: protocol.WattHours(b.supplied),
		Stored: protocol.WattHours(b.stored), Reserve: max(2000, b.backup), HomeLoad: b.homeLoad(), SupplyLimit: b.supplyLimit,
	}
	if b.givesGridFlow {
		report.HomeLoad += b.power
	}
	if b.FillReport(r.timer(), &report); !b.away {
		r.owner.Report(r.now, b.slot, &report)
	}
}

func (b *battery) receive(r *rig, d *protocol.Downlink) {
	if !b.away && b.Receive(r.timer(), d) {
		b.report(r)
	}
}

// drawnBy returns what all devices draw in each quarter of an hour between two minutes, which it lets pass.
func (r *rig) drawnBy(from, until protocol.Minute) (quarters []protocol.Watts) {
	total := func() (wattHours float64) {
		r.each(func(h *home) { wattHours += h.drawn })
		for _, b := range r.batteries {
			wattHours += b.drawn - b.supplied
		}
		return wattHours
	}
	for r.run(int(from - r.minute(0))); r.minute(0) < until; {
		before := total()
		r.run(15)
		quarters = append(quarters, protocol.Watts(4*(total()-before)))
	}
	return quarters
}

func TestCancelInAFreezeLeavesAnOverlappingPromiseWhole(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		standing, cancelled protocol.Watts
		batteries           int
		length              protocol.Minute
	}{{700, 50, 0, 90}, {400, 400, 0, 180}, {150, 700, 0, 180}, {200, 900, 160, 90}, {600, 600, 100, 120}, {900, 100, 100, 90}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			call := func() (r *rig, standing, cancelled shard.Order) {
				r = newTown(t)
				r.addBatteries(r.homes[:c.batteries])
				r.run(15)
				standing, cancelled = r.admit(1, 12, c.length, c.standing), r.admit(2, 12, c.length, c.cancelled)
				r.run(3)
				r.freeze()
				return r, standing, cancelled
			}
			r, standing, cancelled := call()
			r.endCut(cancelled)
			if r.run(5); !r.outstanding(schema.OutstandingQuery{}).InForce() {
				t.Errorf("outstanding: %+v", r.outstanding(schema.OutstandingQuery{}))
			}
			both, _, _ := call()
			cuts, withBoth := newTown(t).drawnBy(standing.Start, standing.End), both.drawnBy(standing.Start, standing.End)
			var givenBack protocol.Watts
			for i, drawn := range r.drawnBy(standing.Start, standing.End) {
				cuts[i], givenBack = cuts[i]-drawn, givenBack+(drawn-withBoth[i])/protocol.Watts(len(cuts))
			}
			t.Logf("cut by quarter hour: %v; %d W were given back", cuts, givenBack)
			if slices.Min(cuts) < 200*c.standing {
				t.Error("the promise is broken")
			}
			if c.cancelled >= c.standing && givenBack < 200*c.cancelled/2 {
				t.Error("most of the cancelled cut is still made")
			}
		})
	}
}
