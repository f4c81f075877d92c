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
	for _, id := range ids {
		samples := all.samples[id].unpack()
		if snapToBeat(samples) {
			all.samples[id] = pack(samples)
		}
		finest = min(finest, shortestGap(samples))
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
		near, last := nearReadings(samples)
		if len(near) < len(samples) {
			samples, all.samples[id] = near, pack(near)
		}
		switch {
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

// nearReadings drops the blank rows that are over an hour before the first reading, or after the last. Nearer ones show how long an interval is.
func nearReadings(samples []sample) (near []sample, last sample) {
	first := samples[slices.IndexFunc(samples, func(s sample) bool { return !s.blank() })]
	for _, s := range samples {
		if !s.blank() {
			last = s
		}
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return s.at < first.at-hour || s.at > last.at+hour }), last
}

// snapToBeat moves the stamps of a logger that reads its meter a little early or late, and reports whether it moved any.
// It leaves a series alone unless nearly all of it keeps one beat.
func snapToBeat(samples []sample) (moved bool) {
	beat := usualBeat(samples)
	if beat == 0 {
		return false
	}
	anchor := onTheBeat(samples, beat) % beat
	nearest := func(s sample) (protocol.Minute, bool) {
		off := (s.at-anchor+beat/2)%beat - beat/2
		return s.at - off, max(off, -off) <= leeway(beat)
	}
	strays := 0
	for _, s := range samples {
		if _, near := nearest(s); !near {
			strays++
		}
	}
	if 10*strays > len(samples) {
		return false
	}
	for i, s := range samples {
		if at, near := nearest(s); near && at != s.at && (i == 0 || samples[i-1].at < at) && (i+1 == len(samples) || at < samples[i+1].at) {
			samples[i].at, moved = at, true
		}
	}
	return moved
}

// leeway is how far from its beat a stamp may be.
func leeway(beat protocol.Minute) protocol.Minute { return min(max(beat/7, 1), 4) }

// usualBeat returns the meters' interval that most gaps are near, or zero.
func usualBeat(samples []sample) protocol.Minute {
	for _, beat := range []protocol.Minute{15, 60, 30, 5, 10, 20} {
		near := 0
		for i := 1; i < len(samples); i++ {
			if off := samples[i].at - samples[i-1].at - beat; max(off, -off) <= leeway(beat) {
				near++
			}
		}
		if near >= steadyGaps && 2*near > len(samples) {
			return beat
		}
	}
	return 0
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
