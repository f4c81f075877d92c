package settle

import (
	"cmp"
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// bandWidth is the error band's half width, in standard deviations.
	bandWidth = 2
	// estimateError is the share by which the estimates for silent devices may be out together.
	estimateError = 0.1
)

// doubt is the shares by which a section's baseline and its reduction may be out as a whole: one standard deviation of each.
type doubt struct {
	baseline  float32 `wire:"1"`
	reduction float32 `wire:"2"`
}

// formerDoubt is what an account that has none was reported with.
var formerDoubt = doubt{baseline: 0.02}

// loadSum adds up the normal draw of an account's devices, and their doubts weighted by it.
type loadSum struct {
	watts float32
	doubt
	bystanders
}

func (l *loadSum) add(sample *forecast.Sample) {
	watts := sample.Scale * max(sample.Normal, 0)
	l.watts, l.baseline, l.reduction = l.watts+watts, l.baseline+watts*sample.Doubt.Baseline, l.reduction+watts*sample.Doubt.Reduction
}

// takeLoad takes a minute's sum. The doubt is the mean over the cut, so that what is learned later does not narrow a past band.
func (a *account) takeLoad(l loadSum, now protocol.Minute) {
	share := 1 / float32(max(now-a.Start, 1))
	if a.load = l.watts; a.doubt == (doubt{}) {
		share = 1
	} else if now > a.End {
		return
	}
	if l.watts > 0 && !a.final {
		a.doubt.baseline += share * (l.baseline/l.watts - a.doubt.baseline)
		a.doubt.reduction += share * (l.reduction/l.watts - a.doubt.reduction)
	}
}

// of returns the part of a point's band that does not average out over homes.
func (d doubt) of(p schema.ReductionPoint) float64 {
	d = cmp.Or(d, formerDoubt)
	baseline, reduction, estimate := float64(d.baseline)*p.BaselineKW, float64(d.reduction)*p.ReductionKW, estimateError*p.UnconfirmedKW
	return bandWidth * math.Sqrt(baseline*baseline+reduction*reduction+estimate*estimate)
}

func band(p schema.ReductionPoint, ownVariance float64) float64 {
	return math.Hypot(bandWidth*math.Sqrt(max(ownVariance, 0)), p.CommonErrorKW)
}

func ownVariance(p schema.ReductionPoint) float64 {
	return (p.ErrorKW*p.ErrorKW - p.CommonErrorKW*p.CommonErrorKW) / (bandWidth * bandWidth)
}
