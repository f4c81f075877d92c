package fleetcsv

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A logger may write a row only when the power changes. A row then says what holds from its time on, where any other history's says what came before.

// holdBetweenChanges turns such a series into means, and reports whether it was one.
func (all *series) holdBetweenChanges(id string) bool {
	samples := all.samples[id].unpack()
	var beat protocol.Minute
	for i := 1; i < len(samples); i++ {
		beat = gcd(beat, samples[i].at-samples[i-1].at)
	}
	if !onlyChanges(samples, beat) {
		return false
	}
	// Rows that keep a beat are means whose repeats were dropped, so each also stands for the interval that it ends.
	interval, lead := beat, beat
	if beat < 5 {
		interval, lead = 15, 0
	}
	all.replace(id, heldMeans(samples, interval, lead))
	return true
}

// onlyChanges reports whether a series marks each rest with one row, and then has a gap. One that has merely lost rows has several in most rests.
func onlyChanges(samples []sample, beat protocol.Minute) bool {
	var top int32
	for _, s := range samples {
		top = max(top, s.power)
	}
	resting := func(s sample) bool { return s.power >= 0 && s.power < top/20 }
	var rests, gaps, repeats int
	for i := 1; i < len(samples); i++ {
		if before := samples[i-1]; resting(before) {
			rests++
			if resting(samples[i]) {
				repeats++
			}
			if samples[i].at-before.at > beat {
				gaps++
			}
		}
	}
	// A series that leaves out its rests has a few low rows too, where a run just touches an interval.
	const fewestRests = 10
	return rests >= fewestRests && 10*rests > len(samples) && 2*gaps > rests && 10*repeats < rests && restsAlike(samples, resting)
}

// restsAlike reports whether most rests are at one power, give or take a few watts.
func restsAlike(samples []sample, resting func(sample) bool) bool {
	const noise = 10 // watts
	values := powers(slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !resting(s) }))
	return values[len(values)*3/4]-values[0] <= noise
}

// heldMeans averages rows that each hold from so long before their time until the next begins. An interval that they do not fill has no row.
func heldMeans(samples []sample, interval, lead protocol.Minute) (whole []sample) {
	var phase protocol.Minute
	if lead > 0 {
		phase = samples[0].at % interval
	}
	var end, minutes protocol.Minute
	var sum int64
	for i, s := range samples {
		from, until := s.at-lead, s.at
		if i+1 < len(samples) && samples[i+1].at-s.at <= longestIdle {
			until = samples[i+1].at - lead
		}
		// A temperature is known only where it was written.
		temperature := s.temperature
		for from < until && s.power != grid.Missing {
			if next := from - (from-phase)%interval + interval; next != end {
				end, sum, minutes = next, 0, 0
			}
			part := min(until, end) - from
			sum, minutes, from = sum+int64(s.power)*int64(part), minutes+part, from+part
			if minutes == interval {
				whole = append(whole, sample{at: end, power: int32(sum / int64(interval)), temperature: temperature, line: s.line})
				temperature = grid.Missing
			}
		}
	}
	if whole == nil {
		return samples
	}
	return whole
}
