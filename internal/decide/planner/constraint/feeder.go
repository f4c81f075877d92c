package constraint

import (
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// burstiness is one standard deviation of a quarter-hour's other load, in multiples of its roughness by the hour.
	burstiness = 3.0
	// ceilingPlay is the share by which a feeder's load may pass its ceiling by chance. The guard allows 3%.
	ceilingPlay = 0.02
	// farError is the share by which a peak that is many hours off may fall short of its forecast.
	farError = 0.03
	// peakLuck is the standard deviations by which the true peak is counted on to pass that of the forecast.
	peakLuck = 0.5
	// SmallFeeder is the number of homes below which the peak with no event is set by thermostats that happen to be on together.
	// It lies about coincidentTurns heaters above the peak of the mean.
	SmallFeeder, coincidentTurns = 800, 2
	// FewHomes is the number below which a peak is only a matter of which happen to be on together, with no event too.
	FewHomes = 50
	// The no-event peak is looked for from peakBefore the first cut until peakAfter
	// the present one, or until the step in question if that is later.
	peakBefore, peakAfter protocol.Minute = 60, 8 * 60
	// The ceiling may rise towards a peak that comes within sameDay of the cut, as the evening's does after a morning cut.
	sameDay protocol.Minute = 11 * 60
)

// Feeder describes a whole section.
type Feeder struct {
	Homes int
	// Baseline is its load with no event, by step.
	Baseline []float32
	// Peak is the no-event peak that its ceiling rests on, scaled as its events allow, by step.
	Peak []float32
	// Lift is how far the load to come lies above its ceiling, by step. Only homes that are due may use that, and it is no reason for a deeper cut.
	Lift []float32
	// Risen is the part of its ceiling that rests on a peak which is more than eight hours after the cut, by step.
	Risen []float32
	// Beyond is how far a peak before debts are judged lies above its ceiling. A cut is sized without that, so it is left for one that goes badly.
	Beyond []float32

	// LargestTurn is the step in which its load can be steered.
	LargestTurn float32

	// variance is that of its thermostats' load, and outside the part of it that no order is measured on.
	variance, outside float32
}

// Add counts a transformer in.
func (d *Feeder) Add(t *Transformer, homes int) {
	d.Homes, d.variance, d.LargestTurn = d.Homes+homes, d.variance+t.Swing()*t.Swing(), max(d.LargestTurn, t.MeanTurn())
	for k, load := range t.Baseline {
		d.Baseline[k] += load
	}
}

// Swing returns one standard deviation of its load with no event, from thermostats being on or off.
func (d *Feeder) Swing() float32 { return measure.Sqrt(max(0, d.variance-d.outside)) }

// LeaveOut takes a transformer that no order covers out of the swing. It still counts under the ceiling.
func (d *Feeder) LeaveOut(t *Transformer) { d.outside += t.Swing() * t.Swing() }

// Doubted returns the part of its ceiling in step k that a cut must not count on. The no-event peak is only a forecast.
func (d *Feeder) Doubted(k int) float32 { return ceilingPlay / 4 * d.Baseline[k] }

// Ceiling returns the most that the section should draw in each step outside a cut, given the percentage of its no-event peak that is allowed in a minute.
//
// The margin follows other load, which is what comes in bursts. So it is widest near the peak, and leaves most of the night's room.
func (d *Feeder) Ceiling(f *Frame, pctAt func(protocol.Minute) int32) []float32 {
	ceiling, share := f.Series(), burstiness*f.roughness(f.CutEnd())
	sigma := func(other float32) float32 { return measure.Sqrt(share*other*share*other + d.variance) }
	for k, step := range f.Steps {
		from, until := f.Steps[0].From, step.Until
		if step.Cut != nil {
			from, until = f.Cuts[0].Start-peakBefore, max(until, step.Cut.End+peakAfter)
		}
		var kept float32
		pct := pctAt(step.From)
		peak := f.peak(from, until)
		if f.uncut(k) {
			peak = max(peak, measure.KW(f.Outlook.UnprovenPeak(from, until)))
		}
		d.Peak[k] = peak * float32(max(pct, 100)) / 100
		if ceiling[k] = peak * float32(pct) / 100; d.Homes < SmallFeeder {
			ceiling[k] += coincidentTurns * d.LargestTurn
		} else {
			margin := risk.Quantile*sigma(f.Mean(&f.Outlook.Other, k)) - peakLuck*measure.Sqrt(d.variance) - ceilingPlay*peak
			// Bursts come with no event too, so a load that stays a little above the no-event load passes its peak by no more than that.
			if margin > ceilingPlay*peak && step.Cut != nil && !step.Ahead() && step.From < step.Cut.End+peakAfter {
				margin = min(margin, (1-ceilingPlay)*peak-d.proven(f, k)+risk.Likely*measure.Sqrt(d.variance))
			}
			// Preheating is a choice, and the peak that it stays under is yet to come. So it leaves the play for an error in that forecast.
			if step.Cut != nil && step.From < f.Cuts[0].Start {
				margin = max(margin, ceilingPlay*peak)
			}
			// Timers switch many loads at once, and may do so a quarter of an hour sooner or later than is forecast.
			sudden := f.peak(step.From-FineStep, step.Until+FineStep-1) - f.peak(step.From, step.Until-1)
			kept = max(0, margin) + max(0, sudden-ceilingPlay*peak)
			ceiling[k] -= kept
		}
		// Staying under the no-event load would be a second cut. It is made only if the operator asked for that.
		if pct >= 100 {
			ceiling[k] = max(ceiling[k], d.proven(f, k))
			if coming := min(d.coming(f, k), (1-farError)*f.peak(step.From, step.From+peakAfter)); coming > ceiling[k] {
				// The peak until then is no distant one. With more to come, it needs no margin either.
				allowed := max(f.peak(from, min(step.From, step.Cut.End+sameDay)), (1-farError)*f.peak(from, step.Cut.End+sameDay))
				d.Risen[k] = max(0, min(coming, allowed)-ceiling[k])
				ceiling[k] += d.Risen[k]
				d.Lift[k] = coming - ceiling[k]
			}
			if step.Cut != nil && !step.Ahead() {
				d.Beyond[k] = max(0, (1-farError)*f.peak(step.From, step.Cut.End+commitment.Recovery+FineStep)-kept-ceiling[k])
			}
		}
	}
	return ceiling
}

// proven returns the load with no event in step k, as far as a ceiling may rest on it.
func (d *Feeder) proven(f *Frame, k int) float32 {
	return d.Baseline[k] - f.unproven(&f.Outlook.Unproven, k)
}

// coming returns how far a recovery may rise in step k towards the load of the next hours. Held under a rising load, it could only end
// in the next peak, on top of it. It gets that room well ahead, and close to the peak only if its homes must then leave.
func (d *Feeder) coming(f *Frame, k int) float32 {
	step := &f.Steps[k]
	if step.Cut == nil || step.Ahead() {
		return 0
	}
	var sum, hours, laterSum, laterHours, highest float32
	for ; k < len(f.Steps) && f.Steps[k].From < step.From+peakAfter; k++ {
		next, load := &f.Steps[k], d.proven(f, k)
		if sum, hours = sum+load*next.Hours, hours+next.Hours; step.From >= step.Cut.Settled() {
			highest = max(highest, sum/hours)
		}
		if next.From >= step.From+FineMargin {
			laterSum, laterHours = laterSum+load*next.Hours, laterHours+next.Hours
		}
	}
	return max(highest, laterSum/max(laterHours, 1))
}
