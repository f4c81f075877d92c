package main

import (
	"fmt"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/protocol"
)

// Each region of a winter run tries one thing, so that a finding has one cause.
const (
	peaksRegion     = "peaks"     // a series of events, on homes with tanks, cars and house meters
	hubsRegion      = "hubs"      // events on homes behind hubs, some of which die
	tiredRegion     = "tired"     // more events than its programme allows
	protectedRegion = "protected" // tight transformers under an order
	darkRegion      = "dark"      // the same, with two power cuts
	limitedRegion   = "limited"   // a limit in kW, by the API
	openADRRegion   = "openadr"   // the same by OpenADR
	ratedRegion     = "rated"     // the same by a substation's rating
)

// With no appliances, twenty homes draw 53 kW on average at the evening's peak, give or take 7.
var winterGrid = []struct {
	region                 string
	feeders, transformers  int // of each feeder
	kva                    []protocol.Watts
	batteries, tanks, cars float64
}{
	{peaksRegion, 2, 25, []protocol.Watts{85, 100, 100}, 0.15, 0.5, 0.2},
	{hubsRegion, 2, 5, []protocol.Watts{60, 75}, 0, 0, 0},
	{tiredRegion, 2, 3, []protocol.Watts{75}, 0.15, 0, 0},
	{protectedRegion, 3, 5, []protocol.Watts{60}, 0.1, 0, 0},
	{darkRegion, 2, 5, []protocol.Watts{65}, 0, 0.25, 0},
	{limitedRegion, 4, 5, []protocol.Watts{100}, 0.1, 0, 0},
	{openADRRegion, 4, 5, []protocol.Watts{100}, 0.1, 0, 0},
	{ratedRegion, 3, 5, []protocol.Watts{100}, 0.1, 0, 0},
}

// Every server is down as the second power cut ends.
var powerCuts = audit.Spans{{From: hour(10), Until: hour(11.5)}, {From: hour(23.5), Until: hour(25)}}

// One hub on each transformer dies in the evening's cut.
var hubDeath = audit.Spans{{From: hour(18), Until: hour(23)}}

func (r *run) layOutWinter() {
	random, homes := r.random("grid"), 0
	for _, part := range winterGrid {
		for i := range part.feeders * part.transformers {
			t := &audit.Transformer{
				ID:     fmt.Sprintf("%s%s-t%d", r.prefix, part.region, i),
				Feeder: fmt.Sprintf("%s%s-f%d", r.prefix, part.region, i/part.transformers),
				Region: r.prefix + part.region,
				Limit:  pick(random, part.kva) * 1000 * 98 / 100,
			}
			if part.region == darkRegion {
				t.Dark = powerCuts
			}
			for j := range homesPerTransformer {
				id := fmt.Sprintf("%sh%04d", r.prefix, homes)
				home := &audit.Home{ID: id, Account: fmt.Sprint("A", homes/2), Medical: random.Float64() < 0.02, Devices: []*audit.Device{{ID: id + "-heat"}}}
				if part.region == hubsRegion {
					if home.Devices[0].Kind = audit.HubHeater; j == firstOrdinaryHome {
						home.HubDead = hubDeath
					}
				}
				add := func(kind audit.Kind, share float64) {
					if random.Float64() < share {
						home.Devices = append(home.Devices, &audit.Device{ID: id + "-" + string(kind), Kind: kind})
					}
				}
				add(audit.Tank, part.tanks)
				add(audit.Charger, part.cars)
				add(audit.Battery, part.batteries)
				t.Homes, homes = append(t.Homes, home), homes+1
			}
			r.history.Transformers = append(r.history.Transformers, t)
		}
	}
}
