package audit

import (
	"math"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// meterRoundingKW allows for readings that are sent to the watt.
const meterRoundingKW = 0.001

// checkMeters compares what `rebound event check` said with the true load.
func (v *Verdict) checkMeters(h *History, events map[protocol.EventID]schema.Event) {
	v.expect(h.Winter.Unread.Verdict == schema.MetersWaiting, Meters, "with no readings of the cut, the verdict was %q", h.Winter.Unread.Verdict)
	for _, check := range h.Winter.Checks {
		event := events[check.Event]
		l := h.loadOf(h.under(event)...)
		whole := float64(check.HomesRead) == l.homes && check.From.Equal(event.Call.Start) && check.Until.Equal(event.End) && len(check.Hours) > 0
		if !v.expect(whole, Meters, "the check of event %d is %q, with %d of %.0f homes read", event.ID, check.Verdict, check.HomesRead, l.homes) {
			continue
		}
		for _, hour := range check.Hours {
			kw := l.mean(Span{hour.At, hour.At.Add(time.Hour)}).KW
			v.expect(math.Abs(hour.LoadKW-kw) <= meterRoundingKW*l.homes, Meters, "the meters read %.1f kW from %s, and the check has %.1f", kw, dayAndTime(hour.At), hour.LoadKW)
		}
		// Its error is two standard deviations, which one sound check in twenty passes. This allows three.
		trueKW := l.mean(Span{check.From, check.Until}).reduction()
		v.expect(math.Abs(check.MeteredKW-trueKW) <= 1.5*check.ErrorKW, Meters, "event %d gave %.0f kW, and is metered at %.0f ± %.0f", event.ID, trueKW, check.MeteredKW, check.ErrorKW)
		due := schema.MetersAgree
		if gap := check.MeteredKW - check.ReportedKW; gap > check.ErrorKW {
			due = schema.MetersShowMore
		} else if -gap > check.ErrorKW {
			due = schema.MetersShowLess
		}
		v.expect(check.Verdict == due, Meters, "event %d has the verdict %q, where its figures say %q", event.ID, check.Verdict, due)
		v.figure("event check %d: %s; reported %.0f kW, metered %.0f ± %.0f, true %.0f", event.ID, check.Verdict, check.ReportedKW, check.MeteredKW, check.ErrorKW, trueKW)
	}
}
