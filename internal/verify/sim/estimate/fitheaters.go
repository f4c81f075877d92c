package estimate

import (
	"cmp"
	"context"
	"math"

	"northmere.example/rebound/internal/verify/sim/world"
)

// heatingWeek returns what a home's heaters were read to draw in each hour, and in how many they were read.
func (x *fitting) heatingWeek(t int, h *home) (watts [weekHours]float64, hours int) {
	for i := range watts {
		if watts[i] = x.readings[t].heating(h, x.start+hour(i)); !math.IsNaN(watts[i]) {
			hours++
		}
	}
	return watts, hours
}

func isMeasured(h *home) bool { return h.measured }

// fitHeaters gives each home with a history of its own its heat loss and its build.
func (x *fitting) fitHeaters(ctx context.Context) {
	var measured []*home
	guessed := map[*home]float64{}
	for t, transformer := range x.played {
		for _, h := range transformer.homes {
			if _, hours := x.heatingWeek(t, h); hours >= leastHours {
				h.measured, guessed[h], measured = true, h.lossKWPerC, append(measured, h)
				h.size, h.routine = 1, x.routineOf(t, h) // its history says more than its nameplate
			}
		}
	}
	x.measured = len(measured)
	if x.measured == 0 {
		x.gauge.add(float64(len(x.played) * (buildPasses + fitPasses)))
		return
	}
	for pass := range fitPasses {
		days := make([]daylight, len(x.played))
		x.live(ctx, isMeasured, func(t int, homes []*home, weeks []world.Week) {
			for i, h := range homes {
				x.correctLoss(t, h, &weeks[i], guessed[h], &days[t])
			}
		})
		if x.correctWindows(days); pass == 0 {
			x.findBuilds(ctx, measured)
		}
	}
	x.assume(Homes, "%d played homes have a history of their heating. Its nights give each one's heat loss, and its swings show how it is built: %s. "+
		"Any indoor temperatures give its setpoint, and a setback from 22:30 to 06:00.", len(measured), buildShares(measured))
	if x.measured >= enoughMeasured {
		x.likenTheRest(measured, guessed)
	}
}

// daylight sums the heat that the sun saved beyond what was lived, and the sun on a square metre meanwhile. One home's is too noisy to go by.
type daylight struct{ savedKWh, sunKWh float64 }

func (x *fitting) correctWindows(byTransformer []daylight) {
	const mostM2 = 10
	var all daylight
	for _, d := range byTransformer {
		all = daylight{all.savedKWh + d.savedKWh, all.sunKWh + d.sunKWh}
	}
	if all.sunKWh > 0 {
		x.windowM2 = min(max(x.windowM2+all.savedKWh/all.sunKWh, 0), mostM2)
	}
}

// correctLoss goes by the hours of darkness, and keeps near the first guess, since a heater that never rests would be fitted without end.
func (x *fitting) correctLoss(t int, h *home, week *world.Week, guess float64, d *daylight) {
	const leastX, mostX = 0.1, 3
	read, _ := x.heatingWeek(t, h)
	var dark, light struct{ read, lived, hours, sunKWh float64 }
	for i, watts := range read {
		if sum := &light; !math.IsNaN(watts) {
			if x.dark(i) {
				sum = &dark
			}
			sum.read, sum.lived, sum.hours, sum.sunKWh = sum.read+watts, sum.lived+week.Heating[i], sum.hours+1, sum.sunKWh+x.sunIn(x.hourOfDay[i])
		}
	}
	ratio := max(dark.read, 1) / max(dark.lived, 1)
	if h.nightSetbackC == 0 && dark.read > 0 { // else its mornings make up for its nights
		const usualGapC = 25 // between indoors and out, beyond what other load makes up
		heatKWhPerWh := h.lossKWPerC * ratio * usualGapC * dark.hours / dark.read
		d.savedKWh, d.sunKWh = d.savedKWh+heatKWhPerWh*(ratio*light.lived-light.read), d.sunKWh+light.sunKWh
	}
	// The home's other load heats it too, so its heating changes by more than its loss does.
	const damping = 0.8
	h.lossKWPerC = min(max(h.lossKWPerC*math.Pow(ratio, damping), leastX*guess), mostX*guess)
}

// likenTheRest builds each other home like a measured one, and corrects its loss by as much as theirs needed.
func (x *fitting) likenTheRest(measured []*home, guessed map[*home]float64) {
	var fitted, first float64
	for _, h := range measured {
		fitted, first = fitted+h.lossKWPerC, first+guessed[h]
	}
	for _, t := range x.played {
		for _, h := range t.homes {
			if s := h.chance.Named("likeness"); !h.measured {
				like := measured[s.Below(len(measured))]
				h.routine, h.airKWhPerC = like.routine, like.airKWhPerC
				h.build, h.lossKWPerC = build{cmp.Or(x.Cooling, like.cooling), cmp.Or(x.HeatPumps, like.heatPumps)}, h.lossKWPerC*fitted/first
			}
		}
	}
}
