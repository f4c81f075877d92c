package world

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// Household is a home that is described by itself, where a scenario would draw it from a mix.
type Household struct {
	// Chance is the root of all that Type and Model leave to be drawn.
	Chance chance.Stream
	Type   scenario.HomeType
	// Model must keep the scenario's tables by hour and by temperature, which all homes share.
	Model scenario.HomeModel
}

// Street is a transformer whose homes are given one by one.
type Street struct {
	Nameplate, Limit protocol.Watts
	Metered          bool
	Enrolled, Others []*Household
}

// givenStreet has the traits of a Street's homes.
type givenStreet struct{ enrolled, others []*traits }

// Lay is New for a grid whose transformers are given. It takes them by feeder, and replaces those of the scenario's feeders, which must not be split.
func Lay(s *scenario.Scenario, feeders [][]Street) *World {
	for i, streets := range feeders {
		spec := &s.Grid.Feeders[i]
		spec.Transformers = nil
		for _, street := range streets {
			spec.Transformers = append(spec.Transformers, scenario.TransformerClass{Count: 1, HomesEach: len(street.Enrolled)})
		}
	}
	w, curves := New(s), map[curveKey][][]speed{}
	for _, streets := range feeders {
		for _, street := range streets {
			t := &w.Transformers[len(w.given)]
			t.Nameplate, t.Limit, t.Metered = street.Nameplate, street.Limit, street.Metered
			zone := w.Feeders[t.Feeder].climate
			w.given = append(w.given, givenStreet{w.settle(street.Enrolled, zone, curves), w.settle(street.Others, zone, curves)})
		}
	}
	return w
}

// curveKey lets households that share one slice of speeds share its table, which is large.
type curveKey struct {
	speeds *scenario.Speed
	zone   *climate
}

func (w *World) settle(households []*Household, zone *climate, curves map[curveKey][][]speed) (all []*traits) {
	for i, h := range households {
		kind := homeType{HomeType: h.Type}
		if speeds := h.Type.Speeds; len(speeds) > 0 {
			key := curveKey{&speeds[0], zone}
			if curves[key] == nil {
				curves[key] = tabulate(speeds, zone)
			}
			kind.curves = curves[key]
		}
		all = append(all, drawTraits(h.Chance, &h.Model, &kind, i))
	}
	return all
}

// othersOn counts a transformer's homes that are not enrolled.
func (w *World) othersOn(t int) int {
	if w.given != nil {
		return len(w.given[t].others)
	}
	return w.feederOf(t).Spec.Unenrolled
}

// Week is what one home drew in each hour of the week before the run, in watts.
type Week struct {
	Start protocol.Minute
	// Heating and Appliances are parts of Load. Appliances are its battery, water heater and car.
	Load, Heating, Appliances [historyHours]float64
}

// Weeks returns those of a transformer's homes: the enrolled ones, and then the others.
func (w *World) Weeks(t int) (weeks []Week) {
	var homes []*traits
	for _, traits := range w.homesOn(t) {
		homes = append(homes, traits)
	}
	for _, traits := range append(homes, w.neighborsOn(t)...) {
		week := Week{Start: w.calendar.first}
		pasts := w.livePast(traits, 0, w.feederOf(t).climate, &week.Load)
		for i, d := range traits.devices(0) {
			week.add(d, pasts[i])
		}
		weeks = append(weeks, week)
	}
	return weeks
}

func (w *Week) add(d Device, past grid.DeviceHistory) {
	sum := &w.Appliances
	if d.IsHeater() {
		sum = &w.Heating
	}
	for hour, watts := range past.Power {
		sum[hour] += float64(watts)
	}
}
