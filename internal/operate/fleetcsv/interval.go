package fleetcsv

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// mostAhead allows for a wrong zone, but not for a wrong month or year.
	mostAhead = 24 * hour
	// steadyGaps equal gaps in a row are a meter's interval, and not readings that were lost.
	steadyGaps = 6
)

// toMeans makes ordered samples the mean power of intervals that end at their times, and faults those that cannot be.
func (r *Reader) toMeans(all *series, ids []string) {
	finest := protocol.Minute(math.MaxInt32)
	for _, samples := range all.samples {
		finest = min(finest, shortestGap(samples.unpack()))
	}
	for _, id := range ids {
		samples := all.samples[id].unpack()
		fault := func(s sample, format string, args ...any) { r.fault(all.table, int(s.line), id, format, args...) }
		interval := shortestGap(samples)
		if interval > hour {
			interval = finest // it is sparse, so it is taken to be read as the others are
		}
		if !all.starts && endsAMinuteShort(samples, interval) {
			for i := range samples {
				samples[i].at++
			}
			all.samples[id] = pack(samples)
		}
		switch last := samples[len(samples)-1]; {
		case r.now != 0 && last.at > r.now+mostAhead:
			fault(last, "it is dated %s, which has yet to come; check the year, and the option date_order", stamp(last.at))
		case interval > hour && len(samples) > 2:
			fault(samples[1], "its rows are %d minutes or more apart; export intervals of an hour or less", interval)
		case !all.energy && !all.starts:
		case interval > hour:
			fault(last, "there are too few rows to tell how long an interval is; give more, or give kW by interval_end")
		default:
			if at := changeOfInterval(samples, interval, all.energy); at >= 0 {
				fault(samples[at], "its interval is %d minutes here and %d elsewhere; import the two periods separately", samples[at].at-samples[at-1].at, interval)
			}
			all.rescale(samples, interval)
			all.samples[id] = pack(samples)
		}
	}
}

// endsAMinuteShort reports whether every interval is labelled with its last minute, such as 00:59 or 00:14.
func endsAMinuteShort(samples []sample, interval protocol.Minute) bool {
	const beat = 5 // every usual interval and offset is a multiple of it
	return interval%beat == 0 && !slices.ContainsFunc(samples, func(s sample) bool { return (s.at+1)%beat != 0 })
}

func (all *series) rescale(samples []sample, interval protocol.Minute) {
	for i := range samples {
		s := &samples[i]
		if all.starts {
			s.at += interval
		}
		if all.energy && s.power != grid.Missing {
			s.power = int32(max(-math.MaxInt32, min(int64(s.power)*int64(hour)/int64(interval), math.MaxInt32)))
		}
	}
}

func shortestGap(samples []sample) protocol.Minute {
	shortest := protocol.Minute(math.MaxInt32)
	for i := 1; i < len(samples); i++ {
		shortest = min(shortest, samples[i].at-samples[i-1].at)
	}
	return shortest
}

// changeOfInterval returns a sample that ends a steady run of longer intervals, or -1. If exact, so does one that is out of step.
func changeOfInterval(samples []sample, interval protocol.Minute, exact bool) int {
	run, length := 0, interval
	for i := 1; i < len(samples); i++ {
		if gap := samples[i].at - samples[i-1].at; gap != length {
			run, length = 0, gap
		}
		if run++; run == steadyGaps && length != interval || exact && length <= hour && length%interval != 0 {
			return i
		}
	}
	return -1
}
