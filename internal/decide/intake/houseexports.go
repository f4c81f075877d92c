package intake

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// An export belongs in a sum beside a reading of what was delivered, but not beside a net one. Either may come later,
// and again, so an export's own reading is kept for as long as its hour.

// houseReading is a mean load over some minutes.
type houseReading struct {
	from  protocol.Minute `wire:"1"`
	until protocol.Minute `wire:"2"`
	load  protocol.Watts  `wire:"3"`
}

// drawingOf returns the other channel of an export's meter, which is empty if none has come.
func (h *Billing) drawingOf(export *houseMeter) (drawing houseMeter) {
	for _, m := range h.meters {
		switch {
		case m.exported:
		case m.id == export.id:
			return m
		case m.home == export.home && MayBeOne(m.id, export.id, m.home):
			drawing = m
		}
	}
	return drawing
}

// placeExports keeps those of a request's readings that stand, and moves the kept ones into the sums or out of them.
func (h *Billing) placeExports(m *houseMeter, readings []houseReading, stand *minuteSet) {
	start, drawing := h.Start(), h.drawingOf(m)
	var counted, net, free minuteSet
	counted.fill(m.counted, start)
	net.fill(drawing.net, start)
	for hour := range free {
		free[hour] = ^uint64(0)
	}
	var kept []houseReading
	for i, r := range slices.Concat(readings, m.exports) {
		from, until := max(r.from-start, 0), min(r.until-start, HouseHours*60)
		for hour := from / 60; hour*60 < until && from < until; hour++ {
			minutes := minutesOf(from, until, hour) & free[hour]
			if i < len(readings) {
				minutes &= stand[hour]
			}
			in, out := minutes&^counted[hour]&^net[hour], minutes&counted[hour]&net[hour]
			h.hours[hour].add(r.load, in)
			h.hours[hour].remove(r.load, out)
			counted[hour], free[hour] = counted[hour]&^out|in, free[hour]&^minutes
			for span := range spansOf(minutes, start+60*hour) {
				kept = append(kept, houseReading{span.From, span.Until, r.load})
			}
		}
	}
	m.counted, m.exports = counted.spans(start), joined(kept)
}

// standing returns the minutes in which a request's exports take the place of what a meter had before it.
func (m *houseMeter) standing(start protocol.Minute, corrected *[HouseHours]bool, overtaken bool) (minutes minuteSet) {
	had := slices.Clone(m.counted)
	for i := 0; overtaken && i < len(m.exports); i++ {
		had = append(had, grid.Span{From: m.exports[i].from, Until: m.exports[i].until})
	}
	minutes.fill(had, start)
	for hour := range minutes {
		if minutes[hour] = ^minutes[hour]; corrected[hour] {
			minutes[hour] = ^uint64(0)
		}
	}
	return minutes
}

// joined puts readings in order, and makes one of equal neighbours, such as a night's zeros.
func joined(readings []houseReading) (few []houseReading) {
	slices.SortFunc(readings, func(a, b houseReading) int { return cmp.Compare(a.from, b.from) })
	for _, r := range readings {
		if last := len(few) - 1; last >= 0 && few[last].until == r.from && few[last].load == r.load {
			few[last].until = r.until
		} else {
			few = append(few, r)
		}
	}
	return few
}
