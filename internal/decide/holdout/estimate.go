package holdout

import (
	"math"
	"slices"

	"northmere.example/rebound/schema"
)

const (
	// BandWidth is a band's half width, in standard deviations.
	BandWidth = 2
	// ridge is how many homes' worth of doubt pulls each slope towards zero. It keeps covariates that are alike from cancelling.
	ridge = 2
	// floorKW is one standard deviation, for each home, of the errors that are not the draw's, such as the filling of gaps. floorKWh is the same outside the cut.
	floorKW, floorKWh = 0.005, 0.015
	// preciseKW is the standard deviation, for each home, up to which a holdout gives the total by itself. A coarser one is further out than the blend.
	preciseKW = 0.035
	// wrongWatts is one standard deviation of the share by which devices' watts are out together. Only house meters can show that.
	wrongWatts = 0.03
)

// Correction is what the holdout adds to the model's baseline for a period, and one standard deviation of the corrected figure.
type Correction struct {
	By, Error float64
	// Own is the share of it that is the event's, where others cut the same homes.
	Own float64
}

// Estimate is what a holdout says of an event. Power is in kW.
type Estimate struct {
	// Homes and LeftOut are as in Sums. Metered of the first go by their house meters.
	Homes, LeftOut, Metered int
	// Alone is the holdout's own, for the mean of the cut so far.
	Alone Correction
	// Unspoken is the part of its error that is the model's, for the homes and appliances that it does not speak for.
	Unspoken float64
	// Quarters is the blend of holdout and model, and Blended their mean.
	Quarters []Correction
	Blended  Correction
	// Total is for a cut that is over. It is Alone if that is Precise, and otherwise Blended with what house meters add.
	Total   Correction
	Precise bool
	// Before and After are blends too, in kWh.
	Before, After Correction
}

// Estimate returns nil if the sums are nil, or if too few homes have been left out to say anything.
func (s *Sums) Estimate() *Estimate {
	if s == nil || s.doubted() || s.LeftOut < schema.FewestLeftOut || s.Units < fewestUnits || len(s.Quarters) == 0 || len(s.All) < cycleIn(len(s.Quarters)) {
		return nil
	}
	e := &Estimate{Homes: s.Homes, LeftOut: s.LeftOut, Metered: int(math.Round(s.All[metered]))}
	fits := make([]fit, len(s.Quarters))
	for q := range fits {
		fits[q] = s.fit(drewIn(q), mean, cycleIn(q), power, cold)
	}
	e.Quarters, e.Blended = s.blend(fits)
	all, model, unspoken := s.means()
	whole := s.fit(drew, mean, cycle, power, cold)
	if e.Total = e.Blended; e.Metered > 0 {
		byDevices := whole
		whole = s.fit(drewByMeter, mean, cycle, power, cold, metered, meterBefore)
		unseen := shrunk(s.correction(whole.less(byDevices)), wrongWatts*all.Reduction)
		e.Total.By, e.Total.Error = e.Total.By+unseen.By, inSquares(e.Total.Error, unseen.Error)
	}
	e.Alone, e.Unspoken = s.correction(whole), unspoken
	if e.Precise = s.Units >= schema.FewestLeftOut && e.Alone.Error <= preciseKW*float64(s.Homes); e.Precise {
		e.Total = e.Alone
	}
	floor, unmetered := floorKW*float64(s.Homes), wrongWatts*(1-float64(e.Metered)/float64(s.Homes))
	for q := range e.Quarters {
		e.Quarters[q].Error = inSquares(e.Quarters[q].Error, floor, s.unspoken(q), unmetered*s.Quarters[q].Reduction)
	}
	e.Blended.Error, e.Total.Error = inSquares(e.Blended.Error, unmetered*all.Reduction), inSquares(e.Total.Error, unmetered*all.Reduction)
	for _, c := range []*Correction{&e.Alone, &e.Blended, &e.Total} {
		c.Own, c.Error = all.own(), inSquares(c.Error, floor, unspoken)
	}
	// The model is taken to be out by the same share of its baseline outside the cut as in it.
	share := model / max(math.Abs(s.All[drew]), model)
	e.Before = shrunk(s.correction(s.fit(drewBefore, mean, cycle, power, cold)), share*s.All[drewBefore])
	e.After = shrunk(s.correction(s.fit(drewAfter, mean, later, power, cold)), share*s.All[drewAfter])
	for _, c := range []*Correction{&e.Before, &e.After} {
		c.Error = inSquares(c.Error, floorKWh*float64(s.Homes))
	}
	return e
}

// doubted reports whether too much waits for a ruling for the rest to be compared. A few silent homes do not void a holdout.
func (s *Sums) doubted() bool {
	const mostHeld = 0.05 // of the reduction that is not
	var kWh float64
	for _, q := range s.Quarters {
		kWh += math.Abs(q.Reduction) * q.Minutes / 60
	}
	return s.Void || s.Held > mostHeld*kWh
}

// inSquares adds up errors that are independent.
func inSquares(errors ...float64) float64 { return math.Sqrt(dot(errors, errors)) }

// means returns the model's report of the cut so far, and its errors for the homes that the holdout speaks for and for the rest.
func (s *Sums) means() (all Quarter, spoken, unspoken float64) {
	for _, q := range s.Quarters {
		all.Minutes += q.Minutes
	}
	for i, q := range s.Quarters {
		share := q.Minutes / all.Minutes
		all.Reduction, all.OtherEvents = all.Reduction+share*q.Reduction, all.OtherEvents+share*q.OtherEvents
		spoken, unspoken = spoken+share*s.doubt(i), unspoken+share*s.unspoken(i)
	}
	return all, spoken, unspoken
}

// own returns the event's share of what all events took off its homes.
func (q Quarter) own() float64 {
	if q.OtherEvents == 0 {
		return 1
	}
	own, others := math.Abs(q.Reduction), math.Abs(q.OtherEvents)
	return own / (own + others)
}

// spoken returns the share of the model's baseline in a quarter hour that is of the homes which the holdout speaks for.
func (s *Sums) spoken(q int) float64 {
	if s.Quarters[q].Baseline <= 0 {
		return 1
	}
	return min(max(s.All[drewIn(q)]/s.Quarters[q].Baseline, 0), 1)
}

// modelError returns one standard deviation of the model's report, for a share of the homes.
func (q Quarter) modelError(share float64) float64 {
	return math.Sqrt(share*share*q.Common*q.Common + share*max(q.OwnVariance, 0))
}

// unspoken returns the model's error for the other homes.
func (s *Sums) unspoken(q int) float64 { return s.Quarters[q].modelError(1 - s.spoken(q)) }

// fit is a regression of one column on some others. A home's residual is the sum of those columns times their factors.
type fit struct {
	columns []int
	factors []float64
}

func (s *Sums) fit(y int, covariates ...int) fit {
	const leastSpread = 1e-9 // of a covariate that is the same in every home
	x, cross := append([]int{one}, covariates...), matrix(s.Cross)
	slopes := factorise(len(x), func(i, j int) float64 {
		entry := cross.at(x[i], x[j])
		if i == j && i > 0 {
			spread := max(entry-cross.at(one, x[i])*cross.at(one, x[i])/cross.at(one, one), 0)
			entry += ridge*spread/float64(s.LeftOut) + leastSpread*cross.at(one, one)
		}
		return entry
	}).solve(func(i int) float64 { return cross.at(x[i], y) })
	for i := range slopes {
		slopes[i] = -slopes[i]
	}
	return fit{append(x, y), append(slopes, 1)}
}

// less returns the fit whose residuals are the difference of two fits'.
func (f fit) less(other fit) fit {
	f.columns, f.factors = slices.Concat(f.columns, other.columns), slices.Clone(f.factors)
	for _, factor := range other.factors {
		f.factors = append(f.factors, -factor)
	}
	return f
}

// gap returns by how much the holdout's baseline is above the model's: its own total, adjusted for how its covariates differ from everyone's.
func (s *Sums) gap(f fit) (gap float64) {
	for i, column := range f.columns {
		gap += f.factors[i] * (s.Left[column] - s.All[column])
	}
	return gap
}

// covariance returns that of two gaps. Fitted residuals are too small, and the slopes have an error of their own.
func (s *Sums) covariance(a, b fit) (sum float64) {
	cross := matrix(s.byUnit())
	for i, x := range a.columns {
		for j, y := range b.columns {
			sum += a.factors[i] * b.factors[j] * cross.at(x, y)
		}
	}
	n, k, units := float64(s.LeftOut), float64(len(a.columns)-1), float64(s.Units)
	return sum * (n + k) / (n - k) * units / (units - 1)
}

func (s *Sums) correction(f fit) Correction {
	return Correction{By: s.gap(f), Error: math.Sqrt(max(s.covariance(f, f), 0)), Own: 1}
}
