package world

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// choice is the devices, homes or transformers that one timeline step falls on.
// Each candidate has a random rank, and the step takes exactly as many as it
// asks for, lowest first. A partition can so tell its share without asking the others.
type choice struct {
	chance  chance.Stream
	count   int
	highest uint64 // the rank of the last one taken
	// listed is for the steps that the operator must name one by one.
	listed []int
}

func (c *choice) rank(candidate int) uint64 { return uint64(c.chance.For(candidate)) }

// takes must be asked only about candidates of the step.
func (c *choice) takes(candidate int) bool { return c.count > 0 && c.rank(candidate) <= c.highest }

// stream gives the step's further random numbers for one that it takes.
func (c *choice) stream(candidate int) chance.Stream { return c.chance.For(candidate).Named("effect") }

func (c *choice) take(candidates []int, count int) {
	ranks := make([]uint64, len(candidates))
	for i, candidate := range candidates {
		ranks[i] = c.rank(candidate)
	}
	slices.Sort(ranks)
	if c.count = min(count, len(ranks)); c.count > 0 {
		c.highest = ranks[c.count-1]
	}
}

// takePct takes at least one, unless pct is zero.
func (c *choice) takePct(candidates []int, pct float64) {
	c.take(candidates, int(math.Ceil(float64(len(candidates))*pct/100-1e-9)))
}

func (c *choice) list(candidates []int) {
	c.listed = slices.DeleteFunc(candidates, func(candidate int) bool { return !c.takes(candidate) })
}

// makeChoices goes through the steps in time order, because a home can leave, or have its place corrected, only once.
func (w *World) makeChoices() {
	w.choices = make([]choice, len(w.Timeline))
	left, corrected := map[int]bool{}, map[int]bool{}
	for agenda := scenario.NewAgenda(w.Scenario); len(agenda.Left()) > 0; {
		at := agenda.Next()
		i, _ := agenda.Take(at)
		agenda.Acknowledge(i, at)
		step, c := &w.Timeline[i], &w.choices[i]
		c.chance = w.chance.Named("step").For(i)
		if step.Seed != nil {
			c.chance = w.chance.Named("seeded step").For(*step.Seed)
		}
		switch step.Do {
		case scenario.CutLinks, scenario.LoseDeviceAcks, scenario.FreezeFigures, scenario.RedeliverOldPlans, scenario.RebootDevices:
			if devices := w.devicesIn(step.Scope); step.Devices > 0 {
				c.take(devices, step.Devices)
			} else {
				c.takePct(devices, step.DevicesPct)
			}
		case scenario.OverrideWave, scenario.BatteryStormReserve:
			c.takePct(w.homesIn(step.Scope), step.HomesPct)
		case scenario.ChangeSetpoints:
			c.takePct(w.occupiedHomesIn(step.Scope), step.HomesPct)
		case scenario.FreezeMeterReadings:
			c.takePct(w.TransformersIn(step.Scope), step.TransformersPct)
		case scenario.DerateTransformers:
			c.listed = w.mostLoaded(step, w.Local(at))
		case scenario.UnenrollHomes, scenario.OptOutHomes, scenario.ExcludeHomes, scenario.ReleaseHomes:
			homes := slices.DeleteFunc(w.homesIn(step.Scope), func(home int) bool { return left[home] })
			c.take(homes, step.Homes)
			c.list(homes)
			if step.Do == scenario.UnenrollHomes {
				mark(left, c.listed)
			}
		case scenario.CorrectTransformerMap:
			homes := slices.DeleteFunc(w.homesIn(step.Scope), func(home int) bool {
				_, wrong := w.misplaced[home]
				return !wrong || corrected[home] || left[home]
			})
			c.takePct(homes, step.ErrorsPct)
			c.list(homes)
			mark(corrected, c.listed)
		}
	}
}

func mark(set map[int]bool, members []int) {
	for _, member := range members {
		set[member] = true
	}
}

// Named returns, in rising order, what an operator must name for a timeline step: the
// transformers that it derates, or the homes that it is about.
func (w *World) Named(step int) []int { return w.choices[step].listed }

// mostLoaded ranks by expected load against the limit. True load would be known only to each transformer's own partition.
func (w *World) mostLoaded(step *scenario.Step, at scenario.Time) []int {
	transformers := w.TransformersIn(step.Scope)
	if step.MostLoaded == nil || *step.MostLoaded >= len(transformers) {
		return transformers
	}
	share := map[int]float64{}
	for _, t := range transformers {
		share[t] = w.expectedKW(t, at) / w.Transformers[t].Limit.KW()
	}
	slices.SortStableFunc(transformers, func(a, b int) int { return cmp.Compare(share[b], share[a]) })
	return slices.Sorted(slices.Values(transformers[:*step.MostLoaded]))
}

// TransformersIn returns the transformers in a scope, in rising order.
func (w *World) TransformersIn(scope scenario.Scope) []int {
	var transformers []int
	for t := range w.Transformers {
		if w.Covers(scope, t) {
			transformers = append(transformers, t)
		}
	}
	return transformers
}

func (w *World) homesIn(scope scenario.Scope) []int {
	var homes []int
	for _, t := range w.TransformersIn(scope) {
		for i := range w.Transformers[t].Homes {
			homes = append(homes, w.Transformers[t].FirstHome+i)
		}
	}
	return homes
}

func (w *World) occupiedHomesIn(scope scenario.Scope) []int {
	return slices.DeleteFunc(w.homesIn(scope), func(home int) bool { return w.traitsOf(home, w.TransformerOf(home)).away })
}

func (w *World) devicesIn(scope scenario.Scope) []int {
	var devices []int
	for _, t := range w.TransformersIn(scope) {
		for home, traits := range w.homesOn(t) {
			for _, d := range traits.devices(home) {
				devices = append(devices, int(d))
			}
		}
	}
	return devices
}
