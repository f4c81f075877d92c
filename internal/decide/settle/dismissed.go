package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The energy of a thermostat that takes timed holds is simulated, as held until it tells of an override. That can be hours late,
// and no total ever shows the mistake. So each minute's reduction is kept, to be booked again from the override's own time.

// noteWithheld adds to what a hold is taken to have withheld in minute m. Call it after record.
func (e *entry) noteWithheld(event *Event, m protocol.Minute, wattMinutes float32) {
	t := e.findTrace(event.ID)
	if t == nil || !event.Stores || !event.cuts(m) {
		return
	}
	i := int(m - event.Start)
	if i >= len(t.withheld) {
		t.withheld = append(t.withheld, make([]int16, i+1-len(t.withheld))...)
	}
	t.withheld[i] = whole16(float32(t.withheld[i]) + wattMinutes)
}

// mendDismissed corrects, once, each cut that has been booked to its end and whose override was learned late.
func (e *entry) mendDismissed(sample *forecast.Sample) {
	const usualDelay = 20 // minutes: a thermostat tells its cloud every 15
	for _, a := range e.sheet.accounts {
		t, r := e.findTrace(a.ID), e.findRow(a.ID)
		if a.final || t == nil || len(t.withheld) == 0 || r == nil || r.held != 0 {
			continue
		}
		i := slices.IndexFunc(e.episodes, func(p grid.Episode) bool { return p.Kind == grid.Overridden && p.By < a.End && p.Until > a.Start })
		if i < 0 {
			continue
		}
		if t.told = t.told || e.sheet.through <= max(e.episodes[i].By+usualDelay, a.Start+1); !t.told && e.at >= a.End.Start() {
			e.rebookOverride(&a.Event, e.episodes[i], slices.Clone(t.withheld), sample)
			e.findTrace(a.ID).withheld = nil
		}
	}
}

// rebookOverride has the heater run from an override until its air has caught up, and then draw its baseline.
// If no more than that was credited, the simulation has done so already, and it knows the house better.
func (e *entry) rebookOverride(event *Event, override grid.Episode, withheld []int16, sample *forecast.Sample) {
	from, until := max(override.By, event.Start), min(override.Until, event.End, event.Start+protocol.Minute(len(withheld)))
	var owed, total float32
	for m := event.Start; m < min(from, until); m++ {
		owed += float32(withheld[m-event.Start])
	}
	owed = max(owed-inWalls(sample, owed), 0)
	spare := sample.Scale * max(sample.Running-(sample.Normal-sample.Luck), 0)
	var missed []float32
	for m := from; m < until; m++ {
		repaid := min(owed, spare)
		watts := float32(withheld[m-event.Start]) + repaid
		missed, owed, total = append(missed, watts), owed-repaid, total+watts
	}
	if total <= 0 {
		return
	}
	p := poster{sheet: e.sheet}
	p.begin(e, sample)
	p.scale, p.variance, p.aside = 1, 0, false
	for i, watts := range missed {
		p.post(from+protocol.Minute(i), 1, 0, watts, confirmed)
	}
}
