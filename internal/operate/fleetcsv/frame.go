package fleetcsv

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// frame is a run of equal intervals.
type frame struct {
	start, interval protocol.Minute
	count           int
}

// frameOf returns the finest frame that every series can fill.
func frameOf(series [][]sample) frame {
	var interval, coarsest protocol.Minute = 1, 0
	var first, last, anchor protocol.Minute
	for _, samples := range series {
		if len(samples) == 0 {
			continue
		}
		own := slices.Max(usualGaps(samples))
		for hour%own != 0 {
			own++
		}
		interval = interval * own / gcd(interval, own)
		if own > coarsest {
			coarsest, anchor = own, onTheBeat(samples, own)
		}
		if first == 0 || samples[0].at < first {
			first = samples[0].at
		}
		last = max(last, samples[len(samples)-1].at)
	}
	start := anchor - ((anchor-first)/interval+1)*interval
	return frame{start, interval, int((last-start-1)/interval) + 1}
}

// onTheBeat returns the time of the first of the most samples that are whole intervals apart.
func onTheBeat(samples []sample, interval protocol.Minute) protocol.Minute {
	var count [hour]int
	for _, s := range samples {
		count[s.at%interval]++
	}
	most := slices.Max(count[:])
	return samples[slices.IndexFunc(samples, func(s sample) bool { return count[s.at%interval] == most })].at
}

// usualGaps returns the interval at which a series was being read at each of its ordered samples: that of the
// latest steady run, or else the median. A lone reading has no gaps, and must not coarsen its neighbours.
func usualGaps(samples []sample) []protocol.Minute {
	if len(samples) == 1 {
		return []protocol.Minute{1}
	}
	gaps := make([]protocol.Minute, len(samples)-1)
	for i := range gaps {
		gaps[i] = samples[i+1].at - samples[i].at
	}
	usual := make([]protocol.Minute, len(samples))
	var steady protocol.Minute
	for from, until := 0, 0; from < len(gaps); from = until {
		for until < len(gaps) && gaps[until] == gaps[from] {
			until++
		}
		fill := from + 1
		if until-from >= steadyGaps && gaps[from] <= hour {
			if steady == 0 {
				fill = 0
			}
			steady = gaps[from]
		}
		for ; fill <= until; fill++ {
			usual[fill] = steady
		}
	}
	if steady != 0 {
		return usual
	}
	slices.Sort(gaps)
	median := gaps[(len(gaps)-1)/2]
	if median > hour {
		median = gcd(median, hour)
	}
	return slices.Repeat([]protocol.Minute{median}, len(samples))
}

func gcd(a, b protocol.Minute) protocol.Minute {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func powerOf(s sample) int32       { return s.power }
func temperatureOf(s sample) int32 { return s.temperature }

func anyValued(samples []sample, value func(sample) int32) bool {
	return slices.ContainsFunc(samples, func(s sample) bool { return value(s) != grid.Missing })
}

// means averages ordered samples over a frame's intervals. It returns nil if none has a value.
// A sample covers the time since the one before, unless that is so long that some were lost.
func means[Unit ~int32](f frame, samples []sample, value func(sample) int32) []Unit {
	if !anyValued(samples, value) {
		return nil
	}
	series := slices.Repeat([]Unit{grid.Missing}, f.count)
	var sum, minutes int64
	current := protocol.Minute(-1)
	for n, length := range usualGaps(samples) {
		s := samples[n]
		if value(s) == grid.Missing {
			continue
		}
		if n > 0 && s.at-samples[n-1].at < 2*length {
			length = s.at - samples[n-1].at
		}
		for from := max(s.at-length, f.start); from < s.at; {
			i := (from - f.start) / f.interval
			if i != current {
				current, sum, minutes = i, 0, 0
			}
			part := min(s.at, f.start+(i+1)*f.interval) - from
			sum, minutes, from = sum+int64(value(s))*int64(part), minutes+int64(part), from+part
			series[i] = Unit(sum / minutes)
		}
	}
	return series
}

// counts returns how many samples with a value end in each interval, or nil if that is one for each of their means.
func (f frame) counts(samples []sample, means []protocol.Watts) []int32 {
	counts := make([]int32, len(means))
	for _, s := range samples {
		if s.power != grid.Missing {
			counts[(s.at-f.start-1)/f.interval]++
		}
	}
	for i, n := range counts {
		if n != 1 && means[i] != grid.Missing {
			return counts
		}
	}
	return nil
}
