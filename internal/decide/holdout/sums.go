package holdout

import "slices"

// Home is one of the homes from which a holdout was drawn, and for which it speaks. Power is in kW.
type Home struct {
	Home, Stratum string
	// Unit is the home itself, or its transformer if those were drawn whole.
	Unit string
	// Weight is the number of homes that it stands for. It is zero unless it is in the holdout.
	Weight float64
	Covariates
	// Metered says that its figure is its house meter's. MeterBefore is then that meter's mean in the hours before any plan acted.
	Metered     bool    `json:",omitempty"`
	MeterBefore float64 `json:",omitempty"`
	// Appliances is what its tank and its car drew in the cut. They are in no other figure.
	Appliances float64 `json:",omitempty"`
	// Drew is its mean in the cut so far, and Modelled what the model says that it would have been. Unseen is what its meter adds to both.
	Drew, Modelled, Unseen float64
	// Quarters has Cycle for each quarter hour of the cut that has begun. Periods has a holdout's draw: Before, After, and then in those.
	Quarters, Periods []float64 `json:"-"`
}

// Covariates is what was known of a home before any plan could act on it. Nothing later will do: the model
// goes on learning from the holdout, and is then right about those homes and wrong about the rest.
type Covariates struct {
	// Mean is its forecast mean draw in the cut, and Cycle the same with its thermostats run on from where they were.
	Mean, Cycle float64
	// Power is its draw at the time, and Cold the degrees by which it was below its setpoint.
	Power, Cold float64
	// Later is its forecast mean draw in the recovery.
	Later float64
}

// These are the positions in Home.Periods and Sums.Modelled. Before and After are in kWh, and the quarter hours in kW.
const (
	Before = iota
	After
	FirstQuarter
)

// The columns of a home's figures. Each quarter hour then adds its cycle and its draw.
const (
	one = iota
	mean
	cycle
	power
	cold
	later
	metered
	meterBefore
	drew
	drewByMeter
	drewBefore
	drewAfter
	fixedColumns
)

func cycleIn(q int) int { return fixedColumns + 2*q }
func drewIn(q int) int  { return fixedColumns + 2*q + 1 }

// Sums is all that an estimate needs of some sections. It names no home.
type Sums struct {
	// Homes is the number that the holdout speaks for, LeftOut the number in it, and Units the number of draws that gave those.
	Homes, LeftOut, Units int
	// All sums each column over the Homes. A column of draws has the model's baseline there. Left is the holdout's sum, by its weights.
	All, Left []float64 `json:",omitempty"`
	// Cross is the lower triangle of the products of the holdout's columns, each home's times w(w-1) for its weight w.
	// ByUnit is the same for whole units, if any has several homes.
	Cross, ByUnit []float64 `json:",omitempty"`
	// Quarters has the model's report of all the sections' homes, whether or not the holdout speaks for them.
	Quarters []Quarter `json:",omitempty"`
	// Held is the kWh of the cut that wait for a ruling. Void means that some section's cut was never made.
	Held float64 `json:",omitempty"`
	Void bool    `json:",omitempty"`
}

// Quarter is the model's report of one quarter hour of a cut, or of as much of it as has passed. Power is in kW.
type Quarter struct {
	Minutes                          float64
	Baseline, Reduction, OtherEvents float64
	// Common is the part of one standard deviation that adds up over sections, and OwnVariance the part that adds in squares.
	Common, OwnVariance float64
}

// Sum adds up one section's homes, of which those of one unit are next to each other. Modelled has the model's
// baseline for them all, by period.
func Sum(homes []Home, modelled []float64) *Sums {
	quarters := len(modelled) - FirstQuarter
	columns := cycleIn(quarters)
	s := &Sums{Homes: len(homes), All: make([]float64, columns), Left: make([]float64, columns), Cross: make([]float64, triangle(columns))}
	byUnit, unit, row := make([]float64, len(s.Cross)), make([]float64, columns), make([]float64, columns)
	for i := range homes {
		h := &homes[i]
		h.fill(row, h.Modelled)
		if addTimes(s.All, row, 1); h.Weight == 0 {
			continue
		}
		h.fill(row, h.Drew)
		row[drewBefore], row[drewAfter] = h.Periods[Before], h.Periods[After]
		for q := range quarters {
			row[drewIn(q)] = h.Periods[FirstQuarter+q]
		}
		s.LeftOut++
		addTimes(s.Left, row, h.Weight)
		addTimes(unit, row, 1)
		addProducts(s.Cross, row, h.Weight*(h.Weight-1))
		if i+1 == len(homes) || homes[i+1].Unit != h.Unit || homes[i+1].Weight == 0 {
			s.Units++
			addProducts(byUnit, unit, h.Weight*(h.Weight-1))
			clear(unit)
		}
	}
	s.All[drewBefore], s.All[drewAfter] = modelled[Before], modelled[After]
	for q := range quarters {
		s.All[drewIn(q)] = modelled[FirstQuarter+q]
	}
	if s.Units < s.LeftOut {
		s.ByUnit = byUnit
	}
	return s
}

// fill writes a home's covariates into a row, with so many kW for the whole cut.
func (h *Home) fill(row []float64, kW float64) {
	clear(row)
	row[one], row[mean], row[cycle], row[power], row[cold], row[later] = 1, h.Mean, h.Cycle, h.Power, h.Cold, h.Later
	if row[drew], row[drewByMeter] = kW, kW+h.Unseen; h.Metered {
		row[metered], row[meterBefore] = 1, h.MeterBefore
	}
	for q, kW := range h.Quarters {
		row[cycleIn(q)] = kW
	}
}

// triangle returns the length of a lower triangle of so many rows.
func triangle(rows int) int { return rows * (rows + 1) / 2 }

func addTimes(sum, row []float64, times float64) {
	for i := range sum {
		sum[i] += times * row[i]
	}
}

func addProducts(sum, row []float64, times float64) {
	for i, x := range row {
		addTimes(sum[triangle(i):triangle(i+1)], row, times*x)
	}
}

// Plus returns the sums of two sets of sections, either of which may be nil. It has only the quarter hours that both have begun.
func (s *Sums) Plus(other *Sums) *Sums {
	switch {
	case other == nil:
		return s
	case s == nil:
		return other
	}
	sum := &Sums{Homes: s.Homes + other.Homes, LeftOut: s.LeftOut + other.LeftOut, Units: s.Units + other.Units, Held: s.Held + other.Held, Void: s.Void || other.Void}
	sum.Quarters = slices.Clone(s.Quarters[:min(len(s.Quarters), len(other.Quarters))])
	for i := range sum.Quarters {
		q, more := &sum.Quarters[i], other.Quarters[i]
		q.Baseline, q.Reduction, q.OtherEvents = q.Baseline+more.Baseline, q.Reduction+more.Reduction, q.OtherEvents+more.OtherEvents
		q.Minutes, q.Common, q.OwnVariance = min(q.Minutes, more.Minutes), q.Common+more.Common, q.OwnVariance+more.OwnVariance
	}
	columns := cycleIn(len(sum.Quarters))
	sum.All, sum.Left, sum.Cross = plus(s.All, other.All, columns), plus(s.Left, other.Left, columns), plus(s.Cross, other.Cross, triangle(columns))
	if s.ByUnit != nil || other.ByUnit != nil {
		sum.ByUnit = plus(s.byUnit(), other.byUnit(), triangle(columns))
	}
	return sum
}

func (s *Sums) byUnit() []float64 {
	if s.ByUnit == nil {
		return s.Cross
	}
	return s.ByUnit
}

// plus adds the first n of two lists. Sections with no holdout have none.
func plus(a, b []float64, n int) []float64 {
	if len(a)+len(b) == 0 {
		return nil
	}
	sum := make([]float64, n)
	for _, list := range [][]float64{a, b} {
		addTimes(sum[:min(n, len(list))], list, 1)
	}
	return sum
}
