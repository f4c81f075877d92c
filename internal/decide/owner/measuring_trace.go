package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A ledger forgets a minute once it has passed, so the owner traces each, and files them in the record (journal/keeping-past-ledgers.md).
const (
	// traceBehind is how long a traced minute stays in memory.
	traceBehind = 60
	// A ledger is traced traceAhead at a time, and again if it changes, as reading its plans costs more than summing them.
	traceAhead   = 20
	traceMinutes = traceBehind + traceAhead

	// Bookings are filed fileEvery minutes at a time, after readingLag in which their meter readings may come.
	// The two bound what an owner that dies takes with it.
	fileEvery, readingLag protocol.Minute = 5, 2
	// Meters are filed an hour at a time, when they are this old. Until then the saved models have them, and take corrections.
	meterAge protocol.Minute = 20 * 60
	// fileReach bounds the catching up after an outage or a leap of the clock.
	fileReach = 3 * protocol.Horizon
)

// trace is a transformer's last hour as this owner saw it, by minute modulo its length.
type trace [traceMinutes]window

// window is one minute of a ledger.
type window struct {
	minute                                    protocol.Minute
	booked                                    bool
	limit, other, reserve, allowance, granted protocol.Watts
}

// filing is how far the tracing and filing of a shard have come.
type filing struct {
	tracedAt protocol.Minute
	// busyUntil is the minute after the last in which anything was traced or lost.
	busyUntil protocol.Minute
	// recentAt is when the recent readings were last looked at.
	recentAt protocol.Minute
	inFlight bool
	// late has, by transformer, the earliest minute for which a reading has come since its wear was filed.
	late map[int32]protocol.Minute
}

// fill copies minute m of a draft.
func (w *window) fill(d *ledger.Draft, h *ledger.Headroom, m protocol.Minute) {
	w.minute = m
	w.other, w.reserve, w.booked = h.Parts(m)
	w.limit, w.allowance, w.granted = h.Limit, d.Allowance(m), d.Granted[m-d.From]
}

// traceLedgers notes the minute that has just begun, while there is an event. Plans that came with a home, or back after a restore, may have none.
func (o *Owner) traceLedgers() {
	if o.minute != o.filing.tracedAt+1 {
		o.noteLostMinutes()
	}
	if o.filing.tracedAt = o.minute; len(o.active) > 0 {
		o.filing.busyUntil = o.minute + 1
	}
	for i := range o.transformers {
		t, l := &o.transformers[i], o.state.Transformers[i].Ledger.Following(o.minute)
		if l.Headroom.Until() <= o.minute || len(o.active) == 0 && l.End() <= o.minute {
			continue
		}
		if o.filing.busyUntil = o.minute + 1; t.tracedUntil <= o.minute {
			t.tracedUntil = o.minute + traceAhead
			o.draft.Open(l, l.Headroom, nil, o.minute, t.tracedUntil)
			for m := o.minute; m < t.tracedUntil; m++ {
				t.trace[m%traceMinutes].fill(&o.draft, &l.Headroom, m)
			}
		}
	}
}

// noteLostMinutes follows a takeover or a stall. What plans were in force meanwhile cannot be told from those that are left.
func (o *Owner) noteLostMinutes() {
	o.filing.busyUntil = o.minute
	for i, t := range o.state.Transformers {
		o.transformers[i].lostUntil = min(t.Ledger.End(), o.minute)
		if o.state.Filed.Bookings == 0 && len(o.state.Events) > 0 { // the data is from a release that filed nothing
			o.transformers[i].lostUntil = o.minute
		}
	}
}

// unfiled returns the first minute whose bookings, and whose meters, are still to be filed.
func (o *Owner) unfiled() shard.Filed {
	now := o.now.Minute()
	resume := func(filed, age protocol.Minute) protocol.Minute {
		if filed == 0 || filed > now-age+60 { // or filed under a clock that was ahead
			return (now - protocol.Horizon) / 60 * 60
		}
		return max(filed, (now-fileReach)/60*60)
	}
	return shard.Filed{Bookings: resume(o.state.Filed.Bookings, 0), Meters: resume(o.state.Filed.Meters, meterAge)}
}

// filePast proposes the next pages that are due.
func (o *Owner) filePast() {
	if o.timeInDoubt() || o.filing.inFlight || o.filing.tracedAt != o.minute || len(o.transformers) == 0 {
		return
	}
	from, step := o.unfiled(), protocol.Minute(60)
	if o.filing.busyUntil > from.Bookings {
		step = fileEvery
	}
	due := func(from, until protocol.Minute) protocol.Minute { return max(from, min(until, record.NextDay(from))) }
	filed := shard.Filed{
		Bookings: due(from.Bookings, (o.minute-readingLag)/step*step),
		Meters:   due(from.Meters, (o.minute-meterAge)/60*60),
	}
	if filed == from && o.minute/fileEvery == o.filing.recentAt/fileEvery {
		return
	}
	file, changes := o.recentReadings()
	corrected := o.correctedWear(from.Meters)
	if o.filing.recentAt, file.Filed = o.minute, filed; filed == from && !changes && corrected == nil {
		return
	}
	file.Pages = slices.Concat(o.pages(from.Bookings, file.Filed.Bookings, o.addBookings), o.pages(from.Meters, file.Filed.Meters, o.addMeters), corrected,
		o.wearPages(wearFiled(from.Meters), wearFiled(file.Filed.Meters), o.addWear))
	o.filing.inFlight = true
	o.propose(&file, func(*shard.Result) { o.filing.inFlight = false })
}

// pages has add fill in some minutes of every transformer, and leaves out the pages that stay empty.
func (o *Owner) pages(from, until protocol.Minute, add func(page *record.Page, transformer int32, from, until protocol.Minute)) (pages []record.Page) {
	for first, n := int32(0), int32(len(o.transformers)); first < n && from < until; first += record.PageWidth {
		page := record.Page{Run: uint32(first / record.PageWidth), Until: until}
		for t := first; t < min(first+record.PageWidth, n); t++ {
			add(&page, t, from, until)
		}
		if len(page.Windows)+len(page.Lost)+len(page.Limits)+len(page.Wear) > 0 {
			pages = append(pages, page)
		}
	}
	return pages
}

func (o *Owner) addBookings(page *record.Page, transformer int32, from, until protocol.Minute) {
	t := &o.transformers[transformer]
	if lost := min(t.lostUntil, until); lost > from {
		page.Lost = append(page.Lost, record.Stretch{Transformer: transformer, From: from, Until: lost})
	}
	o.addLostReadings(page, transformer, from, until)
	for m := max(from, o.minute-traceMinutes); m < until; m++ {
		if w := &t.trace[m%traceMinutes]; w.minute == m && w.booked {
			page.Windows = append(page.Windows, o.metered(transformer, w))
		}
	}
}

func (o *Owner) metered(transformer int32, w *window) record.Window {
	filed := record.Window{
		Transformer: transformer, Minute: w.minute, Limit: w.limit, Other: w.other, Reserve: w.reserve, Allowance: w.allowance, Granted: w.granted,
	}
	if load, read := o.models.Metered(o.state.Transformers[transformer].ID, w.minute); read && w.minute < o.now.Minute() {
		filed.Meter, filed.Metered = load, true
	}
	return filed
}

// addMeters adds limits, and the meter's mean in each quarter hour that is over.
func (o *Owner) addMeters(page *record.Page, transformer int32, from, until protocol.Minute) {
	const quarter = forecast.BlockMinutes
	t := o.state.Transformers[transformer]
	page.Limits = t.AppendLimits(page.Limits, transformer, from, until)
	for m := from - from%quarter; from < until && m < until && m+quarter <= o.now.Minute(); m += quarter {
		if load, partial, read := o.models.MeteredQuarter(t.ID, m); read {
			page.Meters = append(page.Meters, record.Stretch{Transformer: transformer, From: m, Until: m + quarter, Watts: load, Partial: partial})
		}
	}
}
