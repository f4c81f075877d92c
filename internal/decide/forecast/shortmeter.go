package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A meter that reads a few percent low looks like a quiet street, and devices misjudge their own watts by as much.
// Only a second measure of the same load shows it: a transformer carries at least what its homes are billed for.

// checkAgainstHouses finds how far the homes' meters stood above the transformer's own, in the last day's worth of hours that both read.
func (t *transformer) checkAgainstHouses(sum *intake.HouseSum, from protocol.Minute) {
	b := t.billing
	var shares []float32
	for i := len(sum.Known) - 1; i >= 0 && len(shares) < hoursPerDay && sum.Read > sum.Homes-0.5; i-- {
		start := from + protocol.Minute(60*i)
		if h := t.kept.find(start); sum.Known[i] && h != nil && h.load > 0 && h.load != b.taughtAt(start) {
			shares = append(shares, sum.Value[i]/watts(h.load)-1)
		}
	}
	if b.unmetered = 0; len(shares) >= hoursPerDay/4 {
		slices.Sort(shares)
		b.unmetered = shares[len(shares)/2]
	}
}

// meterError returns the share by which house meters show the section's own meters to read high, all alike.
func (s *section) meterError() float32 {
	const fewest, losses = 3, 0.03
	var errors []float32
	for _, t := range s.transformers {
		if b := t.billing; b != nil && b.unmetered != 0 && s.sweptAt.Minute()-b.summedAt <= profileDays*protocol.Horizon {
			errors = append(errors, 1/max(1+b.unmetered, 0.5)-1)
		}
	}
	if len(errors) == 0 || len(errors) < min(fewest, len(s.transformers)) {
		return 0
	}
	slices.Sort(errors)
	common := min(max(errors[len(errors)/4], 0), errors[len(errors)-1-len(errors)/4])
	if max(common, -common) < losses {
		return 0
	}
	return common
}

// compareHistories finds the share by which each transformer's history is surely short. Devices that misjudge their watts
// move all the histories' scales alike, so one that is below its neighbours' reads low.
func (s *section) compareHistories() {
	const fewest = 3
	var scales []float32
	highest := make([]float32, len(s.transformers))
	for i, t := range s.transformers {
		if scale, most, known := intake.PastScale(t.forChecks(t.kept.hours, (*keptHour).judged)); known && !slices.ContainsFunc(t.kept.hours, func(h keptHour) bool { return h.shelved }) {
			scales, highest[i] = append(scales, scale), most
		}
	}
	slices.Sort(scales)
	for i, t := range s.transformers {
		if t.pastShort = 0; len(scales) >= fewest && highest[i] > 0 {
			t.pastShort = max(min(scales[len(scales)/2], 1)/(highest[i]+scaleFloor)-1, 0)
		}
	}
}

// allowForLowMeter keeps that much under the limit. It is no expected load, since a home on the wrong transformer looks the same.
func (t *transformer) allowForLowMeter(view *Transformer, now protocol.Minute) {
	var short float32
	if t.meter.state(now.Start()) != MeterLive {
		short = t.pastShort
	}
	if b := t.billing; b != nil && now-b.summedAt <= profileDays*protocol.Horizon {
		short = max(short, b.unmetered)
	}
	if short == 0 {
		return
	}
	var enrolled float32
	for _, slot := range t.slots {
		enrolled += t.section.models.devices[slot].normal
	}
	for block, other := range view.Other {
		view.Hidden[block] += protocol.Watts(min(short*max(float32(other)+enrolled, 0), mostAllowance*t.site.Rating))
	}
}
