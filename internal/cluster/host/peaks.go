package host

import (
	"slices"
	"strings"
)

const bookedPeak = "bookings would take a feeder past its ceiling if they were the last; please report this: "

// logPeaks tells of what the check after bookings has found.
func (g *Shard) logPeaks(peaks []string) {
	for _, peak := range peaks {
		g.host.log.Error(bookedPeak+peak, "shard", g.id)
	}
}

// BookedPeaks returns those findings in a log, the lowest first.
func BookedPeaks(log string) (peaks []string) {
	for line := range strings.Lines(log) {
		if _, rest, found := strings.Cut(line, bookedPeak); found {
			peak, _, _ := strings.Cut(rest, `"`)
			peaks = append(peaks, peak)
		}
	}
	slices.Sort(peaks)
	return peaks
}
