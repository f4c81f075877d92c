package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"slices"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The grid. Twenty homes draw 40 kW on average, and 76 kW if all heat at once.
const (
	homesPerTransformer   = 20
	transformersPerFeeder = 5
	powerFactor           = 0.98
	historyHours          = 7 * 24

	steadyRegion = "steady" // has one event, which nobody changes
	spareRegion  = "spare"  // has none until the faults are over
	busyRegion   = "busy"

	timedRegion     = "timed"     // is busy too, and most of its thermostats are behind bridges
	followedRegion  = "followed"  // has one event, whose target keeps moving
	contestedRegion = "contested" // has two events that compete, once the faults are over
	sampledRegion   = "sampled"   // has one event, with a holdout
)

var regions = []string{steadyRegion, spareRegion, busyRegion, busyRegion, busyRegion, busyRegion}

// table is a CSV file in the making.
type table []byte

func (t *table) row(format string, args ...any) { *t = fmt.Appendf(*t, format+"\n", args...) }

// enrol lays out the grid, and imports it with its weather and a week of history.
func (r *run) enrol(ctx context.Context) error {
	switch {
	case r.winter:
		r.layOutWinter()
	case r.hubs:
		r.layOutHubs()
	default:
		r.layOut()
	}
	transformers := table("transformer_id,feeder,region,weather_zone,kva\n")
	homes := table("home_id,transformer_id,medical,account_number\n")
	devices := table("device_id,home_id,kind,rated_kw,capacity_kwh,reserve_kwh\n")
	for _, t := range r.history.Transformers {
		transformers.row("%s,%s,%s,%szone,%.0f", t.ID, t.Feeder, t.Region, r.prefix, t.Limit.KW()/powerFactor)
		for _, home := range t.Homes {
			homes.row("%s,%s,%s,%s", home.ID, cmp.Or(home.MappedTo, t.ID), map[bool]string{true: "yes", false: "no"}[home.Medical], home.Account)
			for _, d := range home.Devices {
				plate := nameplates[d.Kind]
				d.Rated = plate.rated
				devices.row("%s,%s,%s,%g,%s", d.ID, home.ID, plate.kind, plate.rated.KW(), plate.store)
			}
		}
	}
	files := map[string][]byte{schema.TableTransformers: transformers, schema.TableHomes: homes, schema.TableDevices: devices}
	result, err := r.admin.ImportFleet(ctx, files, schema.ImportOptions{})
	if err != nil {
		return err
	}
	if result.Homes.Unchanged+result.Homes.Changed > 0 {
		return fmt.Errorf("this cluster has already had seed %d; choose another", r.seed)
	}
	log.Printf("enrolled %d devices in %d homes on %d transformers", result.Devices.Added, result.Homes.Added, result.Transformers.Added)
	return r.importHistory(ctx)
}

func (r *run) layOut() {
	random := r.random("grid")
	perRound := homesPerTransformer * transformersPerFeeder * len(regions)
	for i := range (r.homes + perRound - 1) / perRound * perRound / homesPerTransformer {
		feeder := i / transformersPerFeeder
		t := &audit.Transformer{
			ID:     fmt.Sprintf("%st%d", r.prefix, i),
			Feeder: fmt.Sprintf("%sf%d", r.prefix, feeder),
			Region: r.prefix + regions[feeder%len(regions)],
			Limit:  pick(random, []protocol.Watts{50, 50, 50, 60, 75}) * 1000 * 98 / 100,
			Other:  homesPerTransformer * steadyOther,
		}
		for j := range homesPerTransformer {
			id := fmt.Sprintf("%sh%d", r.prefix, i*homesPerTransformer+j)
			home := &audit.Home{ID: id, Medical: random.Float64() < 0.02, Devices: []*audit.Device{{ID: id + "-heat"}}}
			if random.Float64() < 0.15 {
				home.Devices = append(home.Devices, &audit.Device{ID: id + "-battery", Kind: audit.Battery})
			}
			t.Homes = append(t.Homes, home)
		}
		r.history.Transformers = append(r.history.Transformers, t)
	}
	// Each busy transformer's first home is enrolled on another one, for operators to correct.
	busy := r.busy()
	for i, t := range busy {
		t.Homes[homeToMove].MappedTo = busy[(i+pick(random, []int{1, transformersPerFeeder}))%len(busy)].ID
	}
	if !r.plain {
		return
	}
	timedFeeders, followedFeeders, sampledFeeders := 2, 4, 12
	if r.quick() {
		timedFeeders, followedFeeders, sampledFeeders = 1, 1, 0
	}
	r.layOutRegion(timedRegion, timedFeeders, []audit.Kind{audit.Ecobee, audit.OpenADR, audit.Ecobee, audit.OpenADR, audit.Heater})
	r.layOutRegion(followedRegion, followedFeeders, []audit.Kind{audit.Heater})
	r.layOutRegion(contestedRegion, 1, []audit.Kind{audit.Heater})
	r.layOutRegion(sampledRegion, sampledFeeders, []audit.Kind{audit.Heater})
}

// layOutRegion adds roomy transformers, whose homes take some kinds of heater by turns.
func (r *run) layOutRegion(region string, feeders int, kinds []audit.Kind) {
	random := r.random(region)
	for i := range feeders * transformersPerFeeder {
		t := &audit.Transformer{
			ID:     fmt.Sprintf("%s%s-t%d", r.prefix, region, i),
			Feeder: fmt.Sprintf("%s%s-f%d", r.prefix, region, i/transformersPerFeeder),
			Region: r.prefix + region,
			Limit:  pick(random, []protocol.Watts{75, 100}) * 1000 * 98 / 100,
			Other:  homesPerTransformer * steadyOther,
		}
		for j := range homesPerTransformer {
			id, kind := fmt.Sprintf("%s-h%d", t.ID, j), kinds[(i+j)%len(kinds)]
			home := &audit.Home{ID: id, Medical: random.Float64() < 0.02, Devices: []*audit.Device{{ID: id + "-heat", Kind: kind}}}
			if random.Float64() < 0.15 && kind == audit.Heater && region != contestedRegion {
				home.Devices = append(home.Devices, &audit.Device{ID: id + "-battery", Kind: audit.Battery})
			}
			t.Homes = append(t.Homes, home)
		}
		r.history.Transformers = append(r.history.Transformers, t)
	}
}

// regions names all that the fleet has.
func (r *run) regions() (scope schema.Scope) {
	for _, t := range r.history.Transformers {
		if !slices.Contains(scope, t.Region) {
			scope = append(scope, t.Region)
		}
	}
	return scope
}

func (r *run) busy() []*audit.Transformer {
	return r.history.In(r.prefix + busyRegion)
}
