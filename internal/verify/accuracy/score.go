package main

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const window = int(forecast.BlockMinutes)

// score is one feeder's errors. Those in percent are signed, and positive if the figure was too high.
type score struct {
	homes int
	// The forecast peak, at the call and at the end of the cut, against the twin's.
	peakAtCall, peakAtEnd float64
	// meanPeak is the same at the call, from mean draws alone, with no thermostat's phase.
	meanPeak float64
	// The worst error in 15 minutes of reported reduction, as a share of what the guard allows.
	provisional, final, heldOut float64
	bias, reduction             float64 // means over the cut, in kW a home
	outsideBand                 float64 // share of the cut's minutes
	// The error in each held home's predicted cooling over the cut, as a share of the mean cooling.
	coolingBias, coolingError float64
	// debt is the heat debt that the models show as the cut ends, over the energy that homes truly went without.
	debt   float64
	colder float64
	others []otherLoad
}

// otherLoad is one transformer's worst quarter hour of recovery, as forecast at the call.
type otherLoad struct {
	limit         float64
	excess, sigma []float64 // true less forecast, and the forecast's own error, in each block
}

func (t *trial) score() score {
	s := score{colder: t.atCall.Colder.C(), others: t.otherLoads()}
	s.coolingBias, s.coolingError = t.coolingError()
	s.debt = t.debtShown()
	first := t.world.Start.Minute()
	minutes := len(t.truths[0].Load)
	twin, cut := make([]float64, minutes), make([]float64, minutes)
	for _, truth := range t.truths {
		s.homes += truth.Homes
		for m, load := range truth.Load {
			twin[m] += float64(truth.Twins[0][m])
			for _, phase := range truth.Twins {
				cut[m] += float64(phase[m]-load) / float64(len(truth.Twins)) / 1000
			}
		}
	}
	peak, last := slices.Max(rolling(twin)), t.world.End.Minute()-1
	s.peakAtCall = 100*float64(t.atCall.Peak(first, last))/peak - 100
	s.peakAtEnd = 100*float64(t.atEnd.Peak(first, last))/peak - 100
	s.meanPeak = 100*meanPeak(t.atCall, last)/peak - 100

	cut = cut[t.start-first : t.end-first]
	s.provisional, s.final = worstError(reported(t.provisional), cut, s.homes), worstError(reported(t.final), cut, s.homes)
	if t.heldOut > 0 {
		s.heldOut = worstError(t.heldOutReduction(), cut, s.homes)
	}
	for m, truth := range cut {
		point := t.final.Points[m]
		s.bias += (point.ReductionKW - truth) / float64(len(cut)*s.homes)
		s.reduction += truth / float64(len(cut)*s.homes)
		if math.Abs(point.ReductionKW-truth) > point.ErrorKW {
			s.outsideBand += 1 / float64(len(cut))
		}
	}
	return s
}

// coolingError judges the models at the call by the first part of the cut.
func (t *trial) coolingError() (bias, spread float64) {
	var homes, cooling float64
	for i, transformer := range t.atCall.Transformers {
		for j, model := range transformer.Heaters {
			before, after := t.atStart.Transformers[i].Heaters[j], t.later.Transformers[i].Heaters[j]
			heard := t.start.Start().Sub(before.Heard) < protocol.OneMinute && (t.start+coolingMinutes).Start().Sub(after.Heard) < protocol.OneMinute
			if !heard || after.Mode != protocol.ModePlan || after.Setpoint-after.Indoor > 200 {
				continue
			}
			predicted := float64(model.NormalEnergy(t.start, t.start+coolingMinutes)) / float64(model.Capacity(t.start))
			cooled := (before.Indoor - after.Indoor).C()
			homes++
			cooling += cooled
			bias = bias + predicted - cooled
			spread += (predicted - cooled) * (predicted - cooled)
		}
	}
	return bias / cooling, math.Sqrt(spread*homes) / cooling
}

func (t *trial) debtShown() float64 {
	var shown, withheld float64
	first := t.world.Start.Minute()
	from, until := int((t.start-first)/forecast.BlockMinutes), int((t.end-first)/forecast.BlockMinutes)
	for i, transformer := range t.atEnd.Transformers {
		for j, heater := range transformer.Heaters {
			if energy := t.devices[heater.Slot].energy; until < len(energy) && heater.Mode == protocol.ModePlan {
				shown += float64(heater.Debt())
				before := &t.atStart.Transformers[i].Heaters[j]
				withheld += float64(before.Debt()+before.NormalEnergy(t.start, t.end)) - (energy[until] - energy[from])
			}
		}
	}
	return shown / withheld
}

func meanPeak(o *forecast.Outlook, last protocol.Minute) (peak float64) {
	for m := o.Start; m <= last; m += forecast.BlockMinutes {
		load := float64(o.Other[o.Block(m)])
		for _, transformer := range o.Transformers {
			for i := range transformer.Heaters {
				load += float64(transformer.Heaters[i].Normal(m))
			}
		}
		peak = max(peak, load)
	}
	return peak
}

func reported(r schema.Reduction) (kw []float64) {
	for _, point := range r.Points {
		kw = append(kw, point.ReductionKW)
	}
	return kw
}

// worstError returns the largest error in any 15 minutes, over 10% of the truth or 0.07 kW a home.
func worstError(said, truth []float64, homes int) (worst float64) {
	said = rolling(said)
	for i, kw := range rolling(truth) {
		worst = max(worst, math.Abs(said[i]-kw)/max(0.1*kw, 0.07*float64(homes)))
	}
	return worst
}

func rolling(series []float64) (means []float64) {
	for i := 0; i+window <= len(series); i++ {
		means = append(means, sum(series[i:i+window])/float64(window))
	}
	return means
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// heldOutReduction is the other way to measure: the load of transformers that got no
// plans, scaled to the rest by their ratio before the event. It is given perfect meters.
func (t *trial) heldOutReduction() []float64 {
	minutes := len(t.truths[0].Load)
	control, treated := make([]float64, minutes), make([]float64, minutes)
	for i, truth := range t.truths {
		group := treated
		if t.isHeldOut(i) {
			group = control
		}
		for m, load := range truth.Load {
			group[m] += float64(load) / 1000
		}
	}
	// The week's mean loads give a steadier ratio than the hour before the event does.
	var controlWeek, treatedWeek float64
	for i, truth := range t.truths {
		var week float64
		number, _ := world.ParseTransformer(truth.Transformer)
		for _, load := range t.world.History(number).Load {
			week += float64(load)
		}
		if t.isHeldOut(i) {
			controlWeek += week
		} else {
			treatedWeek += week
		}
	}
	var kw []float64
	for m := t.start - t.world.Start.Minute(); int(m) < minutes; m++ {
		kw = append(kw, control[m]*treatedWeek/controlWeek-treated[m])
	}
	return kw
}

// otherLoads compares each transformer's other load, in the six hours after the cut, with the forecast at the call.
func (t *trial) otherLoads() []otherLoad {
	// The true other load is the same in any run, and one with perfect links shows it.
	perfect := *t.world.Scenario
	perfect.Timeline, perfect.Grid.Feeders = perfect.Timeline[:1], slices.Clone(perfect.Grid.Feeders)
	for i := range perfect.Grid.Feeders {
		perfect.Grid.Feeders[i].UnreachablePct = new(0.0)
	}
	known := runTrial(world.New(&perfect), t.feeder, setup{noHistory: true})
	loads := make([]otherLoad, len(t.truths))
	first := t.world.Start.Minute()
	for m := t.end; m < min(t.end+360, t.world.End.Minute()-60); m += forecast.BlockMinutes {
		block := int((m - first) / forecast.BlockMinutes)
		enrolled := make([]float64, len(loads))
		for _, d := range known.devices {
			if block+1 < len(d.energy) {
				enrolled[d.transformer] += 4 * (d.energy[block+1] - d.energy[block])
			}
		}
		for i, truth := range known.truths {
			other, view := -enrolled[i], &t.atCall.Transformers[i]
			for _, load := range truth.Load[block*window:][:window] {
				other += float64(load) / float64(window)
			}
			loads[i].limit = float64(view.Limit)
			loads[i].excess = append(loads[i].excess, other-float64(view.Other[t.atCall.Block(m)]+view.Allowance[t.atCall.Block(m)]))
			loads[i].sigma = append(loads[i].sigma, float64(view.Error[t.atCall.Block(m)]))
		}
	}
	return loads
}

// reserve is the outcome of one rule for the reserve against forecast error.
type reserve struct{ meanKW, breachedPct float64 }

// tryReserve returns a rule's mean reserve, and the share of transformers whose other load ever exceeded it.
func tryReserve(loads []otherLoad, rule func(limit, sigma float64) float64) (r reserve) {
	for _, load := range loads {
		breached := false
		for i, excess := range load.excess {
			watts := rule(load.limit, load.sigma[i])
			r.meanKW += watts / 1000 / float64(len(load.excess)*len(loads))
			breached = breached || excess > watts
		}
		if breached {
			r.breachedPct += 100 / float64(len(loads))
		}
	}
	return r
}
