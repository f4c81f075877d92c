package reconcile

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Nothing may replan the turns that are given in a cut that stands, so they leave its promise the margins of first plans.
const (
	overshoot = 1.06
	// noisePerHeater is for thermostats that happen to be off together, up to half of the promise.
	noisePerHeater = 50
	// surelySupplied is the share of its home's forecast load that a battery is counted on to cover.
	surelySupplied = 0.9
)

// keepPromises sets the room in the minutes of the cuts that stand, before any plan is counted.
func (f *Feeder) keepPromises(promised commitment.Profile, outlook *forecast.Outlook, mean *forecast.Blocks) {
	var heaters, normal, running float64
	var ownSupply forecast.Blocks
	for i := range outlook.Transformers {
		t := &outlook.Transformers[i]
		for j := range t.Heaters {
			heaters, normal, running = heaters+1, normal+float64(t.Heaters[j].Normal(f.from)), running+float64(t.Heaters[j].Running(f.from))
		}
		for j := range t.Batteries {
			for block := range ownSupply {
				ownSupply[block] += t.Batteries[j].Supply(outlook.Start + protocol.Minute(block)*forecast.BlockMinutes)
			}
		}
	}
	// A home that overrides runs flat out, where it would have given up its normal draw.
	lostEachMinute := (outlook.OverrideRate + outlook.OverrideError) / 60 * running / max(normal, running/4, 1)
	var lost float64
	for i := range f.left {
		m := f.from + protocol.Minute(i)
		promise, block := float64(promised.At(m)), outlook.Block(m)
		if promise == 0 {
			lost = 0
			continue
		}
		lost += lostEachMinute
		aim := promise*(overshoot+lost)/max(1-float64(outlook.Unsure[block]), 0.01) + min(noisePerHeater*heaters, promise/2)
		// Plans are counted against the thermostats' mean, and in a lull there is less than that to cut.
		lull := max(0, mean[block]-outlook.Load[block]-ownSupply[block])
		f.left[i] = -protocol.Watts(min(aim, maxAim)) - lull
	}
}

// maxAim keeps sums within the range of protocol.Watts.
const maxAim = 1e9

// countSupply adds what a battery will give its home while its charge lasts, once all that has been recalled is withdrawn.
func (f *Feeder) countSupply(state *shard.State, plan *protocol.Plan, b *forecast.Battery) {
	discharge := plan.Discharge
	for _, excess := range state.Excesses(nil, b.Slot, plan, f.from) {
		discharge = excess.Withdrawn(discharge)
	}
	stock := 60 * int64(b.Stored-max(b.Reserve, plan.Reserve))
	for m := f.from; m < discharge.End() && !b.Disobeys; m++ {
		if limit := discharge.At(m); limit != protocol.Free {
			if stock -= int64(limit); stock < 0 {
				limit = 0
			}
			f.take(m, m+1, b.Supply(m)-min(limit, protocol.Watts(surelySupplied*float64(b.HomeLoad(m)))))
		}
	}
}
