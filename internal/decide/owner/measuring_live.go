package owner

import (
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// live reads the shard's part of a sample once, however many servers ask for it, so that they all give the same.
func (o *Owner) live(at protocol.Instant) *views.Live {
	if o.lastLive != nil && o.lastLive.For == at {
		return o.lastLive
	}
	o.lastLive = &views.Live{For: at, AsOf: o.now}
	for _, s := range o.sections {
		part := o.views.LiveSection(s.index)
		for _, e := range o.active {
			if e.Stage != shard.Admitted || e.Start > at.Minute() {
				continue
			}
			if report, has := o.book.Reduction(e.Event, schema.ReductionQuery{Feeder: part.Feeder}, o.lastPlan); has {
				cut := lastMinute(&report)
				if steer := o.steerOf(e.Event); at.Minute() < e.End {
					cut.ReductionKW += steer.partOf(steer.Blend, &report)
				}
				cut.PromisedKW, cut.RoomKW = e.Promised(s.index).At(at.Minute()).KW(), s.roomUp(e).KW()
				part.Cuts = append(part.Cuts, cut)
			}
		}
		o.lastLive.Sections = append(o.lastLive.Sections, part)
	}
	return o.lastLive
}

// lastMinute returns the means over the last 60 seconds of a report. The time before its first point counts as no reduction.
func lastMinute(report *schema.Reduction) views.LiveCut {
	cut, from := views.LiveCut{Event: report.Event, Homes: report.Homes}, report.AsOf.Add(-time.Minute)
	for _, p := range slices.Backward(report.Points) {
		length := time.Duration(p.Minutes) * time.Minute
		share := (min(report.AsOf.Sub(p.At), length) - max(from.Sub(p.At), 0)).Minutes()
		if share <= 0 {
			break
		}
		cut.ReductionKW += share * p.ReductionKW
		cut.ErrorKW += share * p.ErrorKW
		cut.CommonErrorKW += share * p.CommonErrorKW
	}
	return cut
}
