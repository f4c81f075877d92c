package estimate

import (
	"context"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/world"
)

// The builds that a history is compared with. A heater that cycles has each of the airs in turn, and then a house that cools slowly.
// A variable-speed heat pump hides how its room cools, so it is one build whatever its house.
const (
	slowLump    = len(airs)
	modulating  = slowLump + 1
	buildPasses = modulating + 1
)

// rhythm is how a home's heating varies from hour to hour. A variable-speed unit hardly does. One that cycles does so more, and
// more slowly, the more heat its air holds, though a cycle that fits an hour exactly shows nothing.
type rhythm struct {
	// logSwing is of an hour's usual distance from the mean of its neighbours, as a share of the nameplate.
	logSwing float64
	// echo is the correlation of that distance with the next hour's.
	echo float64
}

// rhythmOf goes by the hours of darkness that were read.
func (x *fitting) rhythmOf(h *home, watts, read *[weekHours]float64) rhythm {
	const faintShare = 0.007
	faint := faintShare * float64(h.heater.Rated)
	swings, product, square := []float64{0}, 0.0, faint*faint
	for i := 1; i < weekHours-2; i++ {
		if x.dark(i) && !math.IsNaN(departure(read, i)+departure(read, i+1)) {
			this, next := departure(watts, i), departure(watts, i+1)
			swings, product, square = append(swings, math.Abs(this)), product+this*next, square+(this*this+next*next)/2
		}
	}
	slices.Sort(swings)
	return rhythm{math.Log(faintShare + swings[len(swings)*2/3]/float64(h.heater.Rated)), product / square}
}

// departure returns how far an hour is from the mean of its neighbours.
func departure(watts *[weekHours]float64, i int) float64 {
	return watts[i] - (watts[i-1]+watts[i+1])/2
}

// likelihoodAmong returns how common a rhythm is among others.
func (r rhythm) likelihoodAmong(others []rhythm) (likelihood float64) {
	// The floor is for homes that are like no build.
	const swingWidth, echoWidth, floor, mostOthers = 0.25, 0.15, 0.002, 300
	others = others[:min(len(others), mostOthers)]
	for _, o := range others {
		swing, echo := (r.logSwing-o.logSwing)/swingWidth, (r.echo-o.echo)/echoWidth
		likelihood += math.Exp(-(swing*swing+echo*echo)/2) / float64(len(others))
	}
	return floor + likelihood
}

// peerage is what homes must share for their rhythms to be compared.
type peerage struct {
	kind          grid.Kind
	strips, rooms bool
}

func (h *home) peerage() peerage { return peerage{h.heater.Kind, h.heater.Strips > 0, h.rooms > 1} }

// findBuilds has the homes live the week in each build, and gives each home one in which its own rhythm is common.
// It is set beside all its peers, since its own cycle in the simulator may by chance fit an hour where its real one does not.
func (x *fitting) findBuilds(ctx context.Context, measured []*home) {
	place := map[*home]int{}
	for i, h := range measured {
		place[h] = i
	}
	read, lived := make([]rhythm, len(measured)), make([]rhythm, len(measured))
	likelihoods := make([][buildPasses]float64, len(measured))
	for b := buildPasses - 1; b >= 0; b-- { // so that variable-speed units keep the houses that were guessed
		tried := func(h *home) bool { return h.measured && (b != modulating || h.heater.Kind == grid.HeatPump) }
		for _, h := range measured {
			h.setBuild(b)
		}
		x.live(ctx, tried, func(t int, homes []*home, weeks []world.Week) {
			for i, h := range homes {
				watts, _ := x.heatingWeek(t, h)
				read[place[h]], lived[place[h]] = x.rhythmOf(h, &watts, &watts), x.rhythmOf(h, &weeks[i].Heating, &watts)
			}
		})
		peers := map[peerage][]rhythm{}
		for i, h := range measured {
			peers[h.peerage()] = append(peers[h.peerage()], lived[i])
		}
		inParallel(len(measured), func(i int) {
			if h := measured[i]; tried(h) {
				likelihoods[i][b] = read[i].likelihoodAmong(peers[h.peerage()])
			}
		})
	}
	drawBuilds(measured, likelihoods)
}

func (h *home) setBuild(b int) {
	switch b {
	case modulating:
		h.heatPumps = VariableSpeed
	case slowLump:
		h.build = build{Slowly, SingleSpeed}
	default:
		h.build, h.airKWhPerC = build{Quickly, SingleSpeed}, airs[b]
	}
}

// buildMix says how common each build is: houses among all homes, and variable speed among the heat pumps of each peerage.
type buildMix struct {
	houses   series
	variable map[peerage]float64
}

// chances returns how likely each build is for a home, given its own history.
func (m *buildMix) chances(h *home, likelihoods [buildPasses]float64) series {
	variable := m.variable[h.peerage()]
	chances := append(series(nil).plus(m.houses, 1-variable), variable)
	for b := range chances {
		chances[b] *= likelihoods[b]
	}
	return chances.shares()
}

// drawBuilds finds how common each build is in the fleet, and lets that decide where a home's own history cannot.
// The heaters that cycle speak for the houses of those that do not.
func drawBuilds(homes []*home, likelihoods [][buildPasses]float64) {
	// Before any history, half of the houses cool slowly. That guess counts as so many homes.
	const rounds, guessHomes = 60, 8
	guess := append(slices.Repeat(series{0.5 / float64(len(airs))}, len(airs)), 0.5)
	mix, peers := buildMix{guess, map[peerage]float64{}}, map[peerage]float64{}
	for _, h := range homes {
		if peers[h.peerage()]++; h.heater.Kind == grid.HeatPump {
			mix.variable[h.peerage()] = 0.5
		}
	}
	for range rounds {
		next := buildMix{series(nil).plus(guess, guessHomes), map[peerage]float64{}}
		for i, h := range homes {
			chances := mix.chances(h, likelihoods[i])
			next.houses = next.houses.plus(chances[:modulating], 1)
			next.variable[h.peerage()] += chances[modulating] / peers[h.peerage()]
		}
		mix = buildMix{next.houses.shares(), next.variable}
	}
	for i, h := range homes {
		s := h.chance.Named("build")
		b := mix.chances(h, likelihoods[i]).pick(s.Float())
		if b == modulating {
			h.setBuild(mix.houses.pick(s.Float()))
		}
		h.setBuild(b)
	}
}

// shares scales the values to add up to one.
func (s series) shares() series { return series(nil).plus(s, 1/(s.mean()*float64(len(s)))) }

// pick returns the index in whose share a number from 0 to 1 falls.
func (s series) pick(u float64) (i int) {
	for ; i < len(s)-1 && u >= s[i]; i++ {
		u -= s[i]
	}
	return i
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
