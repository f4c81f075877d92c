package fleetcsv

import (
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Exports write a number for a reading that they lack, and leave out rows whose number is zero.
// A mean hides either, so each series is mended before it is averaged.

// fewestJudged readings show what is ordinary in a series.
const fewestJudged = 24

// mendGaps mends each transformer's series, and notes what they lack.
func (r *Reader) mendGaps(devicesOn map[string][]string) {
	var filled, blanked, alone []string
	var placeholders int
	for _, transformer := range slices.Sorted(maps.Keys(devicesOn)) {
		meter := r.meters.samples[transformer].unpack()
		if n := blankPlaceholders(meter); n > 0 {
			r.meters.samples[transformer], blanked, placeholders = pack(meter), append(blanked, transformer), placeholders+n
		}
		if len(devicesOn[transformer]) == 0 && len(meter) >= fewestJudged && anyValued(meter, powerOf) {
			alone = append(alone, transformer)
		}
		filled = append(filled, r.fillIdleRows(devicesOn[transformer], meter)...)
	}
	note := func(ids []string, format, kind string, more ...any) {
		if len(ids) > 0 {
			r.note(format, append([]any{schema.Count(len(ids), kind), ids[0]}, more...)...)
		}
	}
	note(blanked, "The meter history of %s, such as %s, has a zero or a code amid ordinary loads. Those are taken as missing: %s.", "transformer", schema.Count(placeholders, "reading"))
	note(filled, "The history of %s, such as %s, has rows only for times of use. Its short gaps are taken as no use.", "device")
	note(alone, "No devices' history came with that of %s, such as %s. Until it is imported, their heaters' part of the load is estimated.", "transformer")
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

// blankPlaceholders blanks a meter's readings that stand for none, and counts them.
func blankPlaceholders(samples []sample) (n int) {
	values := powers(samples)
	if len(values) < fewestJudged || values[0] > 0 {
		return 0
	}
	ordinary := values[len(values)*3/4] / 4
	if ordinary <= 0 {
		return 0 // the whole meter is in doubt
	}
	// A street that exports passes through many values on its way.
	const mostCodes = 2
	distinct := slices.Compact(values)
	negatives, _ := slices.BinarySearch(distinct, 0)
	fades := fadesToZero(samples)
	suspect := func(power int32) bool {
		return power == 0 && !fades || power < 0 && power != grid.Missing && (negatives <= mostCodes || power == distinct[0] && power/2 < distinct[1])
	}
	loaded := func(i int) bool { return i >= 0 && i < len(samples) && samples[i].power > ordinary }
	for from := 0; from < len(samples); from++ {
		until := from
		for until < len(samples) && suspect(samples[until].power) {
			until++
		}
		// A whole hour of the clock with no load may be a power cut, which the forecast knows of.
		cut := until > from && samples[until-1].at/hour*hour-samples[max(from-1, 0)].at >= hour
		zeros := !cut && (loaded(from-1) || loaded(until))
		for ; from < until; from++ {
			if samples[from].power < 0 || zeros {
				samples[from].power, n = grid.Missing, n+1
			}
		}
	}
	return n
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
			given := r.devices.samples[device].valued
			r.devices.samples[device], filled = pack(whole), append(filled, device)
			r.devices.samples[device].valued = given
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

// fadesToZero reports whether a meter's load dies away before its zeros, as in an empty home. Placeholders come at any load.
func fadesToZero(samples []sample) bool {
	var loaded []sample
	var edges []int32
	for i, s := range samples {
		if s.power <= 0 {
			continue
		}
		if loaded = append(loaded, s); i > 0 && samples[i-1].power == 0 || i+1 < len(samples) && samples[i+1].power == 0 {
			edges = append(edges, s.power)
		}
	}
	return areLow(edges, loaded)
}
