package fleetcsv

import (
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Exports leave out rows whose number is zero, or is that of the row before. A mean would hide that, so each series is made whole before it is averaged.

// fewestJudged readings show what is ordinary in a series.
const fewestJudged = 24

// mendGaps puts back the rows that each transformer's series leave out, screens its meter, and notes what they lack.
func (r *Reader) mendGaps(devicesOn map[string][]string) {
	var filled, held, alone []string
	for _, transformer := range slices.Sorted(maps.Keys(devicesOn)) {
		if r.meters.holdBetweenChanges(transformer) {
			held = append(held, transformer)
		}
		meter := r.screenMeter(transformer)
		if len(devicesOn[transformer]) == 0 && len(meter) >= fewestJudged && anyValued(meter, powerOf) {
			alone = append(alone, transformer)
		}
		for _, device := range devicesOn[transformer] {
			if r.devices.holdBetweenChanges(device) {
				held = append(held, device)
			}
		}
		filled = append(filled, r.fillIdleRows(devicesOn[transformer], meter)...)
	}
	note := func(ids []string, format, kind string) {
		if len(ids) > 0 {
			r.note(format, schema.Count(len(ids), kind), ids[0])
		}
	}
	note(held, "The history of %s, such as %s, has a row only when the power changes. Each row is taken to hold until the next.", "source")
	note(filled, "The history of %s, such as %s, has rows only for times of use. Its short gaps are taken as no use.", "device")
	note(alone, "No devices' history came with that of %s, such as %s. Until it is imported, their heaters' part of the load is estimated.", "transformer")
}

// screenMeter blanks those of a transformer's readings that no load can have made, and returns its series. The shards see only means, and could not.
func (r *Reader) screenMeter(transformer string) []sample {
	samples := r.meters.samples[transformer].unpack()
	if len(samples) == 0 {
		return nil
	}
	readings, places := make([]intake.Interval, 0, len(samples)), make([]int, 0, len(samples))
	for i, length := range usualGaps(samples) {
		if s := samples[i]; s.power != grid.Missing {
			if i > 0 {
				length = min(length, s.at-samples[i-1].at)
			}
			readings, places = append(readings, intake.Interval{From: s.at - length, Until: s.at, Load: protocol.Watts(s.power)}), append(places, i)
		}
	}
	aside := intake.ScreenTransformer(readings)
	for _, stretch := range aside {
		r.unused.Add(transformer, stretch.Finding, stretch.Until-stretch.From)
		for _, i := range places[stretch.From:stretch.Until] {
			samples[i].power = grid.Missing
		}
	}
	if aside != nil {
		r.meters.replace(transformer, samples)
	}
	return samples
}

// replace gives an id mended samples. They count as the readings that the file had.
func (all *series) replace(id string, samples []sample) {
	given := all.samples[id].valued
	all.samples[id] = pack(samples)
	all.samples[id].valued = given
}

// powers returns the samples' powers, least first.
func powers(samples []sample) (values []int32) {
	for _, s := range samples {
		if s.power != grid.Missing {
			values = append(values, s.power)
		}
	}
	slices.Sort(values)
	return values
}

// longestIdle is the longest gap that is taken for a rest, and not for a lost link.
const longestIdle = 12 * hour

// fillIdleRows puts back the zeros that an export has left out, and returns the devices that lacked them.
func (r *Reader) fillIdleRows(devices []string, meter []sample) (filled []string) {
	var drawn float64
	all := make([][]sample, len(devices))
	for i, device := range devices {
		all[i] = r.devices.samples[device].unpack()
		drawn += meanPower(all[i])
	}
	// If the gaps were like the rest, these devices would have drawn more than their meter.
	overdrawn := anyValued(meter, powerOf) && drawn > meanPower(meter)
	for i, device := range devices {
		if slices.ContainsFunc(all[i], func(s sample) bool { return s.power == 0 }) {
			continue
		}
		if whole, edges := withIdleRows(all[i]); gapsAreRests(all[i], edges, overdrawn) {
			r.devices.replace(device, whole)
			filled = append(filled, device)
		}
	}
	return filled
}

func meanPower(samples []sample) float64 {
	var sum, n float64
	for _, s := range samples {
		if s.power != grid.Missing {
			sum, n = sum+float64(s.power), n+1
		}
	}
	return sum / max(n, 1)
}

// withIdleRows returns a series with zeros in its short gaps, and the powers on either side of those.
func withIdleRows(samples []sample) (whole []sample, edges []int32) {
	interval, last := shortestGap(samples), -1
	for i, s := range samples {
		if i > 0 && s.at-samples[i-1].at <= longestIdle {
			for at := samples[i-1].at + interval; at+interval <= s.at; at += interval {
				whole = append(whole, sample{at: at, power: grid.Missing, temperature: grid.Missing, line: s.line})
			}
		}
		if whole = append(whole, s); s.power == grid.Missing {
			continue
		}
		if gap := whole[last+1 : len(whole)-1]; last >= 0 && len(gap) > 0 && s.at-whole[last].at <= longestIdle {
			for k := range gap {
				gap[k].power = 0
			}
			edges = append(edges, whole[last].power, s.power)
		}
		last = len(whole) - 1
	}
	return whole, edges
}

// gapsAreRests tells a device that was resting from one whose rows were lost. It starts and stops
// part of the way through an interval, so those beside a rest are low. Those beside a lost row are like any other.
func gapsAreRests(samples []sample, edges []int32, overdrawn bool) bool {
	const fewestEdges, standby = 10, 50 // watts
	if len(edges) < fewestEdges {
		return false
	}
	values := powers(samples)
	if values[len(values)/10] < standby && values[len(values)/2] > 4*standby {
		return false // it has rows for its rests
	}
	if areLow(edges, samples) {
		return true
	}
	if idles(samples, values[len(values)*9/10]/10) {
		return false
	}
	mostlyGaps := float64(len(values)) < 0.75*float64((samples[len(samples)-1].at-samples[0].at)/shortestGap(samples))
	// One that comes near zero again and again must sometimes reach it.
	fades := float64(values[len(values)/40]) < meanPower(samples)/5
	flatOut := 10*values[len(values)/4] > 9*values[len(values)-1] && len(edges) < len(values)*2/3
	return fades || mostlyGaps && (overdrawn || flatOut)
}

// areLow reports whether some of a series' powers are lower than chance would make them.
func areLow(edges []int32, samples []sample) bool {
	var beside, square float64
	mean, values := meanPower(samples), powers(samples)
	for _, power := range edges {
		beside += float64(power) / float64(len(edges))
	}
	for _, power := range values {
		square += (float64(power) - mean) * (float64(power) - mean) / float64(len(values))
	}
	const sigmas = 5 // the two sides of one gap are much alike
	return len(edges) > 0 && mean-beside > sigmas*math.Sqrt(square/float64(len(edges))+1)
}

// idles reports whether a series often stays under a low power from one row to the next, as on standby.
func idles(samples []sample, low int32) bool {
	interval, stays := shortestGap(samples), 0
	for i := 1; i < len(samples); i++ {
		a, b := samples[i-1], samples[i]
		if b.at-a.at == interval && a.power != grid.Missing && b.power != grid.Missing && max(a.power, b.power) < low {
			stays++
		}
	}
	return 30*stays > len(samples)
}
