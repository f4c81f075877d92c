package audit

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const sampleEvery, freshFor = 5 * time.Second, 15 * time.Second

func (v *Verdict) checkLive(h *History, events map[protocol.EventID]schema.Event) {
	qualities := map[schema.LiveQuality]int{}
	for i, sample := range h.Stream {
		qualities[sample.Fleet.Quality]++
		if i > 0 {
			v.expect(sample.At.After(h.Stream[i-1].At), Live, "the stream gave the sample of %s after that of %s", sample.At, h.Stream[i-1].At)
		}
	}
	for _, sample := range slices.Concat(h.Stream, h.Samples) {
		v.checkSample(h, sample, events)
	}
	if h.Followed != 0 {
		resumed := slices.ContainsFunc(h.Stream, func(s schema.LiveSample) bool { return s.At.After(h.Calm) && s.Fleet.Quality == schema.LiveGood })
		v.expect(resumed, Live, "after the faults, the stream gave no good sample")
		v.figure("live feed: %v", qualities)
	}
}

func (v *Verdict) checkSample(h *History, sample schema.LiveSample, events map[protocol.EventID]schema.Event) {
	fleet := sample.Fleet
	fresh := fleet.Quality != schema.LiveGood || sample.At.Sub(fleet.AsOf) <= freshFor
	v.expect(sample.At.Equal(sample.At.Truncate(sampleEvery)) && fresh, Live, "the sample of %s is %s as of %s", sample.At, fleet.Quality, fleet.AsOf)
	var targetKW float64
	for _, part := range sample.Events {
		targetKW += part.TargetKW
		event := events[part.Event]
		// Its promise is known only if nothing has changed it from about then on.
		settled := !slices.ContainsFunc(event.Changes, func(c schema.Change) bool {
			return c.At.After(sample.At.Add(-targetLead)) && c.At.Before(sample.At.Add(targetLead))
		})
		if promised := promiseAt(event, minuteOf(sample.At)); settled && fleet.Quality == schema.LiveGood {
			v.expect(math.Abs(part.TargetKW-promised) <= roundingKW, Live, "at %s event %d was promised %g kW, and the feed's target is %g", sample.At, part.Event, promised, part.TargetKW)
		}
	}
	v.expect(math.Abs(fleet.TargetKW-targetKW) <= roundingKW*float64(1+len(sample.Events)), Live, "at %s the fleet's target is %g kW, and its events' add up to %g", sample.At, fleet.TargetKW, targetKW)
	if len(sample.Feeders) > 0 {
		var loadKW, devicesKW float64
		for _, feeder := range sample.Feeders {
			loadKW, devicesKW = loadKW+feeder.LoadKW, devicesKW+feeder.DevicesKW
		}
		slack := roundingKW * float64(len(sample.Feeders))
		v.expect(math.Abs(fleet.LoadKW-loadKW) <= slack && math.Abs(fleet.DevicesKW-devicesKW) <= slack, Live, "at %s the feeders do not add up to the fleet", sample.At)
	}
	if fleet.Quality == schema.LiveGood && h.Winter == nil && sample.At.After(h.Calm) && sample.At.Before(h.Ended.Add(-time.Minute)) {
		least, most := h.trueLoadAbout(minuteOf(sample.At))
		v.expect(least <= fleet.LoadKW && fleet.LoadKW <= most, Live, "at %s the feed's load is %.0f kW, and the truth was %.0f to %.0f", sample.At, fleet.LoadKW, least, most)
	}
}

// trueLoadAbout bounds what meters, which read a moment of each minute and lag, may show in a minute.
func (h *History) trueLoadAbout(now protocol.Minute) (least, most float64) {
	const lag, tolerance = 4, 0.1
	least = math.Inf(1)
	for m := now - lag; m <= now; m++ {
		var kw float64
		for _, t := range h.Transformers {
			drawnKWh, _ := energyKWh(t.Homes, m, m+1)
			kw += 60*drawnKWh + t.Other.KW()
		}
		least, most = min(least, kw*(1-tolerance)), max(most, kw*(1+tolerance))
	}
	return least, most
}
