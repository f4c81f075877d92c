package holdout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
)

// street returns so many homes, of which every fifth has a battery.
func street(homes int) (units []Unit) {
	for i := range homes {
		id := fmt.Sprintf("H-%05d", i)
		units = append(units, Unit{ID: id, Stratum: []string{"battery", "heat_pump"}[min(i%5, 1)], Homes: []string{id}})
	}
	return units
}

func TestADrawHasEachStratumsShareAndIsPartOfAnyLargerOne(t *testing.T) {
	times := map[string]int{}
	for seed := range uint64(200) {
		urn := NewUrn(seed, street(1000))
		_, few := urn.Draw(0.02)
		_, many := urn.Draw(0.1)
		batteries := 0
		for _, unit := range street(1000) {
			if slices.Contains(many, unit.ID) {
				if times[unit.ID]++; unit.Stratum == "battery" {
					batteries++
				}
			}
		}
		if len(few) != 20 || len(many) != 100 || batteries < 19 || batteries > 21 || slices.ContainsFunc(few, func(id string) bool { return !slices.Contains(many, id) }) {
			t.Fatalf("seed %d draws %v, and %v with %d batteries", seed, few, many, batteries)
		}
	}
	var chiSquared float64
	for _, unit := range street(1000) {
		chiSquared += math.Pow(float64(times[unit.ID])-20, 2) / 18
	}
	if chiSquared < 850 || chiSquared > 1150 {
		t.Errorf("homes' chances are not alike: chi-squared is %.0f for 1,000", chiSquared)
	}
}

func TestNoHomeIsLeftOutTwiceBeforeAllHaveBeenOnce(t *testing.T) {
	times := map[string]int{}
	for seed := range uint64(25) {
		units := street(500)
		for i := range units {
			units[i].Times = times[units[i].ID]
		}
		_, homes := NewUrn(seed, units).Draw(0.1)
		for _, id := range homes {
			times[id]++
		}
	}
	for _, unit := range street(500) {
		if n := times[unit.ID]; n < 2 || n > 3 {
			t.Fatalf("%s was left out of %d in 25", unit.ID, n)
		}
	}
}

func TestAHoldoutGrowsOnlyIntoRoomThatTheAskLeaves(t *testing.T) {
	for _, c := range []struct {
		homes, beside       int
		atATime, ask, share float64
	}{
		{15_000, 0, 1, 1, 0.02}, {15_000, 0, 1, 0.87, 0.053}, {15_000, 0, 1, 0.5, 0.1},
		{600_000, 0, 1, 1, 0.005}, {600_000, 0, 1, 0.1, 0.005}, {60_000, 0, 1, 0.1, 0.05},
		{1300, 0, 1, 1, 0}, {1300, 0, 1, 0.87, 0}, {1300, 0, 1, 0.5, 0.1}, {1000, 0, 1, 0.1, 0},
		{1300, 15_000, 1, 1, 0.02}, {6000, 0, 20, 1, 0}, {6000, 0, 20, 0.5, 0.1},
	} {
		if share := SizeFor(c.homes, c.beside, c.atATime).Share(1e6*c.ask, 1e6); math.Abs(share-c.share) > 0.001 {
			t.Errorf("%+v leaves out %.3f", c, share)
		}
	}
}

func TestAStratumNamesEachKindOnce(t *testing.T) {
	if got := Stratum([]*grid.Device{{Kind: grid.Resistance}, {Kind: grid.HeatPump, Strips: 5000}, {Kind: grid.Resistance}}); got != "heat_pump_with_strips+resistance" {
		t.Error(got)
	}
}

// night is a fleet whose model is out by some kW a home, and whose homes stray from their forecasts by some more.
type night struct {
	homes, every, together int
	modelOff, noise        float64
	// unseen is what house meters show in each home that is cut, and devices do not.
	unseen float64
}

const quarters = 8

// play returns the sums of each of two sections, and the kW by which the model's baseline is low in each quarter hour.
func (n night) play(r *rand.Rand) (parts [2]*Sums, truth [quarters]float64) {
	for i := range parts {
		var homes []Home
		var shared float64
		modelled := make([]float64, FirstQuarter+quarters)
		for j := range n.homes / 2 {
			h := Home{Unit: fmt.Sprint(j / max(n.together, 1)), Covariates: Covariates{Mean: 1 + 2*r.Float64()}, Periods: make([]float64, FirstQuarter), Metered: n.unseen != 0}
			if n.together > 0 && j%n.together == 0 {
				shared = n.noise * r.NormFloat64()
			}
			if j < n.homes/2/n.every {
				h.Weight = float64(n.every)
			} else {
				h.Unseen = n.unseen
			}
			h.Modelled = h.Mean + n.modelOff
			for q := range quarters {
				cycle := h.Mean + r.NormFloat64()
				drew := cycle + shared + n.noise*r.NormFloat64()
				h.Quarters, h.Periods, h.Cycle, h.Drew = append(h.Quarters, cycle), append(h.Periods, drew), h.Cycle+cycle/quarters, h.Drew+drew/quarters
				modelled[FirstQuarter+q], truth[q] = modelled[FirstQuarter+q]+h.Modelled, truth[q]+drew-h.Modelled
			}
			homes = append(homes, h)
		}
		parts[i] = Sum(homes, modelled)
		for _, kW := range modelled[FirstQuarter:] {
			parts[i].Quarters = append(parts[i].Quarters, Quarter{Minutes: 15, Baseline: kW, Reduction: kW / 2, Common: 0.02 * kW})
		}
	}
	return parts, truth
}

func meanOf(kW []float64) (mean float64) {
	for _, x := range kW {
		mean += x / float64(len(kW))
	}
	return mean
}

func TestAHoldoutIsRightWhateverTheModelSaysAndItsBandHolds(t *testing.T) {
	short.Skip(t)
	const nights = 150
	for _, n := range []night{{homes: 1200, every: 10, modelOff: 0.3, noise: 0.8}, {homes: 1200, every: 5, together: 6, modelOff: -0.3, noise: 0.3}} {
		r := rand.New(rand.NewPCG(1, 2))
		var bias, inside float64
		for range nights {
			parts, truth := n.play(r)
			e := parts[0].Plus(parts[1]).Estimate()
			if n.together > 0 && e.Precise {
				t.Fatal("a few dozen transformers give the total by themselves")
			}
			miss := e.Alone.By - meanOf(truth[:])
			if bias += miss / float64(n.homes) / nights; math.Abs(miss) <= BandWidth*e.Alone.Error {
				inside += 1.0 / nights
			}
		}
		if math.Abs(bias) > 0.01 || inside < 0.9 || inside > 0.995 {
			t.Errorf("%+v: the bias is %.3f kW a home, and the band holds in %.0f%%", n, bias, 100*inside)
		}
	}
}

func TestTheBlendIsNearerThanEitherTheModelOrTheHoldout(t *testing.T) {
	short.Skip(t)
	r := rand.New(rand.NewPCG(3, 4))
	var model, alone, blended float64
	for range 150 {
		parts, truth := night{homes: 1200, every: 10, modelOff: 0.05 * r.NormFloat64(), noise: 1.8}.play(r)
		e, gap := parts[0].Plus(parts[1]).Estimate(), meanOf(truth[:])
		model, alone, blended = model+gap*gap, alone+(e.Alone.By-gap)*(e.Alone.By-gap), blended+(e.Total.By-gap)*(e.Total.By-gap)
		if e.Precise {
			t.Fatal("so coarse a holdout gives the total by itself")
		}
	}
	if blended > 0.8*min(model, alone) {
		t.Errorf("the squared errors are %.0f for the model, %.0f for the holdout and %.0f for the blend", model, alone, blended)
	}
}

func TestHouseMetersShowWhatDevicesDoNot(t *testing.T) {
	parts, truth := night{homes: 4000, every: 10, noise: 0.5, unseen: 0.2}.play(rand.New(rand.NewPCG(5, 6)))
	e := parts[0].Plus(parts[1]).Estimate()
	if miss := (e.Total.By - meanOf(truth[:]) + 0.2*3600) / 4000; !e.Precise || e.Metered != 4000 || math.Abs(miss) > 0.03 {
		t.Errorf("the total is %.3f kW a home out: %+v", miss, e)
	}
}

func TestTooFewHomesOrFiguresInDoubtGiveNoEstimate(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	parts, _ := night{homes: 1200, every: 10, noise: 1}.play(r)
	streets, _ := night{homes: 1200, every: 10, together: 20, noise: 1}.play(r)
	doubted := &Sums{Quarters: parts[0].Quarters, Held: 500}
	for name, sums := range map[string]*Sums{"none": nil, "60 homes": parts[0], "6 streets": streets[0].Plus(streets[1]), "doubted": parts[0].Plus(parts[1]).Plus(doubted)} {
		if sums.Estimate() != nil {
			t.Errorf("%s gives an estimate", name)
		}
	}
}

func TestAFewHeldKilowattHoursDoNotVoidAHoldout(t *testing.T) {
	parts, _ := night{homes: 1200, every: 10, noise: 1}.play(rand.New(rand.NewPCG(7, 8)))
	sums := parts[0].Plus(parts[1])
	for q := range sums.Quarters {
		sums.Quarters[q].Reduction = 600
	}
	if sums.Held = 2; sums.Estimate() == nil {
		t.Error("there is no estimate")
	}
}

func TestShardsThatAreAMomentApartAddUpAsFarAsBothHaveGone(t *testing.T) {
	parts, _ := night{homes: 1200, every: 10, noise: 1}.play(rand.New(rand.NewPCG(9, 10)))
	behind := &Sums{Quarters: make([]Quarter, quarters-1)}
	for q := range behind.Quarters {
		behind.Quarters[q].Minutes = 15
	}
	whole := parts[0].Plus(parts[1])
	if e := behind.Plus(whole).Estimate(); len(e.Quarters) != quarters-1 || e.Alone.By != whole.Estimate().Alone.By {
		t.Errorf("the estimate is %+v", e)
	}
}
