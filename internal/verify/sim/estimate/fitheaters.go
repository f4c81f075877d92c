package estimate

import (
	"cmp"
	"context"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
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
			}
		}
	}
	x.measured = len(measured)
	if x.measured == 0 {
		x.gauge.add(float64(len(x.played) * (len(allBuilds) + fitPasses)))
		return
	}
	correctLosses := func() {
		x.live(ctx, isMeasured, func(t int, homes []*home, weeks []world.Week) {
			for i, h := range homes {
				x.correctLoss(t, h, &weeks[i], guessed[h])
			}
		})
	}
	correctLosses()
	x.findBuilds(ctx, measured)
	for range fitPasses - 1 {
		correctLosses()
	}
	x.assume(Homes, "%d played homes have a history of their heating. Its mean gives each one's heat loss, and its swings show how it is built: %s.", len(measured), buildShares(measured))
	if x.measured >= enoughMeasured {
		x.likenTheRest(measured, guessed)
	}
}

// correctLoss keeps near the first guess, since a heater that never rests would be fitted without end.
func (x *fitting) correctLoss(t int, h *home, week *world.Week, guess float64) {
	const leastX, mostX = 0.1, 3
	read, _ := x.heatingWeek(t, h)
	var readSum, livedSum float64
	for i, watts := range read {
		if !math.IsNaN(watts) {
			readSum, livedSum = readSum+watts, livedSum+week.Heating[i]
		}
	}
	// The home's other load heats it too, so its heating changes by more than its loss does.
	const damping = 0.8
	h.lossKWPerC = min(max(h.lossKWPerC*math.Pow(max(readSum, 1)/max(livedSum, 1), damping), leastX*guess), mostX*guess)
}

// findBuilds gives each home a build whose heating swings like its own. A variable-speed unit hardly swings, and
// a single-speed one swings more the slower its room cools, since its cycles then outlast an hour.
func (x *fitting) findBuilds(ctx context.Context, measured []*home) {
	// Homes of one build differ in their swings by about this factor's logarithm.
	const spread = 0.35
	likelihoods := map[*home][]float64{}
	for _, h := range measured {
		likelihoods[h] = make([]float64, len(allBuilds))
	}
	for b := range allBuilds {
		for _, h := range measured {
			h.build = allBuilds[b]
		}
		x.live(ctx, isMeasured, func(t int, homes []*home, weeks []world.Week) {
			for i, h := range homes {
				read, _ := x.heatingWeek(t, h)
				misfit := math.Log(swing(&read, &read)/swing(&weeks[i].Heating, &read)) / spread
				likelihoods[h][b] = math.Pow(1+misfit*misfit/4, -2.5) // Student's t, since some homes are like no build
			}
		})
	}
	drawBuilds(measured, likelihoods)
}

// drawBuilds finds how common each trait is in the fleet, and lets that decide where a home's own history cannot.
// A variable-speed unit hides how its room cools, so the single-speed ones speak for it.
func drawBuilds(homes []*home, likelihoods map[*home][]float64) {
	const rounds = 30
	quick, variable := 0.5, 0.5
	chances := func(h *home) (of []float64) {
		var total float64
		for i, b := range allBuilds {
			prior := map[Cooling]float64{Quickly: quick, Slowly: 1 - quick}[b.cooling] * map[HeatPumps]float64{VariableSpeed: variable, SingleSpeed: 1 - variable}[b.heatPumps]
			of, total = append(of, prior*likelihoods[h][i]), total+prior*likelihoods[h][i]
		}
		return series(nil).plus(of, 1/total)
	}
	for range rounds {
		var sum series
		for _, h := range homes {
			sum = sum.plus(chances(h), 1/float64(len(homes)))
		}
		quick, variable = 0, 0
		for i, b := range allBuilds {
			if b.cooling == Quickly {
				quick += sum[i]
			}
			if b.heatPumps == VariableSpeed {
				variable += sum[i]
			}
		}
	}
	for _, h := range homes {
		s := h.chance.Named("build")
		left := s.Float()
		for i, chance := range chances(h) {
			if left >= 0 {
				h.build, left = allBuilds[i], left-chance
			}
		}
	}
}

// swing returns how far an hour's watts usually are from the mean of its neighbours', over the hours that were read.
func swing(watts, read *[weekHours]float64) float64 {
	const faintWatts = 20
	var swings []float64
	for i := 1; i < weekHours-1; i++ {
		if !math.IsNaN(read[i-1] + read[i] + read[i+1]) {
			swings = append(swings, math.Abs(watts[i]-(watts[i-1]+watts[i+1])/2))
		}
	}
	if slices.Sort(swings); len(swings) == 0 {
		return faintWatts
	}
	return faintWatts + swings[len(swings)*2/3]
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
				like := measured[s.Below(len(measured))].build
				h.build, h.lossKWPerC = build{cmp.Or(x.Cooling, like.cooling), cmp.Or(x.HeatPumps, like.heatPumps)}, h.lossKWPerC*fitted/first
			}
		}
	}
}

func buildShares(homes []*home) string {
	var quick, pumps, variable float64
	for _, h := range homes {
		if h.cooling == Quickly {
			quick++
		}
		if h.heater.Kind == grid.HeatPump {
			if pumps++; h.heatPumps == VariableSpeed {
				variable++
			}
		}
	}
	return english.Sprintf("%.0f%% cool quickly, and %.0f%% of the heat pumps have variable speed", 100*quick/float64(len(homes)), 100*variable/max(pumps, 1))
}
