// Package world simulates everything outside the dispatcher: homes, their
// devices and residents, the links, the meters and the weather.
//
// A World holds what every part of a run can work out from the scenario alone.
// A Partition simulates the homes of some of its transformers, and talks to the
// dispatcher only through a Network. Partitions share nothing that changes, and
// every random number is keyed by the seed and by the home or link it is for,
// so a home behaves the same in any partition, process or mode.
package world

import (
	"slices"
	"sort"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// World is the fixed layout of a run. It is safe for concurrent use.
type World struct {
	*scenario.Scenario
	Feeders      []Feeder
	Transformers []Transformer
	// Homes counts the enrolled homes, which are numbered from 0 in the order of their transformers.
	Homes int
	// Version1 puts every device on version 1 of the protocol, whatever the scenario says.
	Version1 bool
	// Cloud, if set, leaves timed thermostats to a real bridge.
	Cloud Cloud

	chance   chance.Stream
	calendar calendar
	// misplaced gives the transformer on which the utility's map wrongly puts a home, and strays is its inverse.
	misplaced map[int]int
	strays    map[int][]int
	choices   []choice // by timeline step
	cutsPower bool     // whether any step does

	given []givenStreet // by transformer; nil unless Lay made the world
}

// Feeder is one feeder, after splitting.
type Feeder struct {
	Name string
	// Spec is the scenario's entry, which the parts of a split feeder share.
	Spec *scenario.Feeder
	// Its transformers are those from First up to but not including End.
	First, End int
	Homes      int

	climate          *climate
	mix, neighborMix mix
}

// Transformer is one transformer, with the enrolled homes that it truly serves.
type Transformer struct {
	Feeder           int
	Nameplate, Limit protocol.Watts
	FirstHome, Homes int
	Metered          bool
}

// New lays out a scenario's grid.
func New(s *scenario.Scenario) *World {
	w := &World{Scenario: s, chance: chance.New(s.Seed), calendar: newCalendar(s)}
	climates := map[string]*climate{}
	for i := range s.Grid.Feeders {
		spec := &s.Grid.Feeders[i]
		if climates[spec.WeatherZone] == nil {
			climates[spec.WeatherZone] = w.newClimate(spec.WeatherZone)
		}
		w.addFeeders(spec, climates[spec.WeatherZone])
	}
	w.misplaceHomes()
	w.makeChoices()
	w.cutsPower = slices.ContainsFunc(s.Timeline, func(step scenario.Step) bool { return step.Do == scenario.GridOutage })
	return w
}

// addFeeders deals each class of transformer evenly among the parts of a feeder.
func (w *World) addFeeders(spec *scenario.Feeder, climate *climate) {
	names := spec.Names()
	dealt := make([][]scenario.TransformerClass, len(names))
	next := 0
	for _, class := range spec.Transformers {
		for range class.Count {
			dealt[next] = append(dealt[next], class)
			next = (next + 1) % len(names)
		}
	}
	mix, neighborMix := w.newMix(spec.HomeMix, climate), w.newMix(spec.UnenrolledMix, climate)
	for i, name := range names {
		feeder := Feeder{Name: name, Spec: spec, First: len(w.Transformers), climate: climate, mix: mix, neighborMix: neighborMix}
		for _, class := range dealt[i] {
			w.addTransformer(class)
			feeder.Homes += class.HomesEach
		}
		if feeder.End = len(w.Transformers); feeder.End > feeder.First {
			w.Feeders = append(w.Feeders, feeder)
		}
	}
}

func (w *World) addTransformer(class scenario.TransformerClass) {
	nameplate := class.KVA * w.Grid.PowerFactor
	metered := w.chance.Named("metered").For(len(w.Transformers))
	w.Transformers = append(w.Transformers, Transformer{
		Feeder: len(w.Feeders), Nameplate: watts(nameplate), Limit: watts(nameplate * w.Grid.LimitX),
		FirstHome: w.Homes, Homes: class.HomesEach, Metered: !metered.Percent(w.Grid.Meters.MissingPct),
	})
	w.Homes += class.HomesEach
}

// misplaceHomes puts some homes, on the utility's map, on another transformer of their feeder.
func (w *World) misplaceHomes() {
	w.misplaced, w.strays = map[int]int{}, map[int][]int{}
	root := w.chance.Named("map")
	for t, transformer := range w.Transformers {
		feeder := &w.Feeders[transformer.Feeder]
		size := feeder.End - feeder.First
		for home := transformer.FirstHome; home < transformer.FirstHome+transformer.Homes; home++ {
			if stream := root.For(home); size > 1 && stream.Percent(w.Grid.WrongHomesPct) {
				wrong := feeder.First + (t-feeder.First+1+stream.Below(size-1))%size
				w.misplaced[home], w.strays[wrong] = wrong, append(w.strays[wrong], home)
			}
		}
	}
}

// Strays returns the homes that the utility's map wrongly puts on a transformer.
func (w *World) Strays(transformer int) []int { return w.strays[transformer] }

// TransformerOf returns the transformer that truly serves a home.
func (w *World) TransformerOf(home int) int {
	return sort.Search(len(w.Transformers), func(t int) bool { return w.Transformers[t].FirstHome > home }) - 1
}

func (w *World) feederOf(transformer int) *Feeder {
	return &w.Feeders[w.Transformers[transformer].Feeder]
}

// Covers reports whether a scope covers a transformer.
func (w *World) Covers(scope scenario.Scope, transformer int) bool {
	return w.feederOf(transformer).In(scope) || slices.Contains(scope, TransformerID(transformer))
}

// In reports whether a scope covers the whole feeder.
func (f *Feeder) In(scope scenario.Scope) bool {
	for _, name := range scope {
		if name == f.Name || name == f.Spec.Name || name == f.Spec.Region {
			return true
		}
	}
	return len(scope) == 0
}

// Part returns the transformers of part i of n, counted from 0: a run of them with about an nth of the homes.
func (w *World) Part(i, n int) []int {
	var part []int
	for t, transformer := range w.Transformers {
		if min(transformer.FirstHome*n/w.Homes, n-1) == i {
			part = append(part, t)
		}
	}
	return part
}

// Fleet returns the enrolment data for some transformers and the homes that they
// truly serve. A misplaced home may name a transformer outside them.
func (w *World) Fleet(transformers []int) grid.Fleet {
	var fleet grid.Fleet
	for _, t := range transformers {
		fleet.Transformers = append(fleet.Transformers, w.transformerRow(t))
		for home, traits := range w.homesOn(t) {
			mapped, wrong := w.misplaced[home]
			if !wrong {
				mapped = t
			}
			fleet.Homes = append(fleet.Homes, grid.Home{ID: HomeID(home), Transformer: TransformerID(mapped), FloorBelow: traits.floorBelow})
			fleet.Devices = traits.appendNameplates(fleet.Devices, home)
		}
	}
	return fleet
}

// transformerRow returns a transformer's enrolment data at the start of the run.
func (w *World) transformerRow(t int) grid.Transformer {
	transformer, feeder := &w.Transformers[t], w.feederOf(t)
	return grid.Transformer{
		ID: TransformerID(t), Feeder: feeder.Name, Region: feeder.Spec.Region, WeatherZone: feeder.Spec.WeatherZone,
		Nameplate: transformer.Nameplate, Limit: transformer.Limit, OtherHomes: int32(w.othersOn(t)),
	}
}
