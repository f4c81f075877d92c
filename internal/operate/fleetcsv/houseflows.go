package fleetcsv

import (
	"regexp"
	"slices"

	"northmere.example/rebound/schema"
)

// flow is what a channel counts. It ends the id of its series.
type flow string

const (
	delivered flow = ""
	received  flow = " (received)"
	net       flow = " (net)"
)

var (
	drawnWords    = regexp.MustCompile(`^(|1|e1|d|in)$|deliver|del$|forward|fwd|import|^k?wh?$`)
	usedWords     = regexp.MustCompile(`consum|usage`)
	exportedWords = regexp.MustCompile(`^(b1|r|out)$|receiv|rec$|revers|rev$|generat|export|surplus`)
)

// flowOf reads a row's direction, under a header that says so much.
func flowOf(direction string, headed flow) (_ flow, known bool) {
	switch folded := fold(direction); {
	case exportedWords.MatchString(folded):
		return received, true
	case drawnWords.MatchString(folded): // such as "Net Delivered", which is one channel of a net meter
		return headed, true
	case usedWords.MatchString(folded):
		if saysNet(direction) || netHeader.MatchString(folded+"kwh") {
			return net, true
		}
		return headed, true
	}
	return net, saysNet(direction)
}

// checkExports refuses exported energy beside a register if it hardly ever falls, since it may then be a register too.
func (h *houseFiles) checkExports(ids []string) error {
	var steps, falls int
	for _, id := range ids {
		if c := h.channels[id]; h.register && c.flow == received && c.energy {
			samples := slices.DeleteFunc(h.samples[id].unpack(), sample.blank)
			for i := 1; i < len(samples); i++ {
				if samples[i-1].power != 0 {
					steps++
				}
				if samples[i].power < samples[i-1].power {
					falls++
				}
			}
		}
	}
	if falls*readingsPerWildValue >= steps {
		return nil
	}
	return schema.Errorf(schema.Invalid, "%s: the exports beside register_kwh do not fall, so they may be a running total too; give them as mean kW, or in rows of their own with the direction received", h.table)
}
