package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/hotspot"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Wear is filed with the meters, and so exactly once, but wearLead ahead of them: the hours before it are needed too, and a day is remembered.
const wearLead = 3 * record.WearPeriod

// UnfiledWear is the wear that is not yet in the record, which has all that came before From.
type UnfiledWear struct {
	From protocol.Minute
	Wear []record.Wear
}

// wearFiled returns the minute before which wear is filed, once the meters are filed until another.
func wearFiled(meters protocol.Minute) protocol.Minute {
	return meters/record.WearPeriod*record.WearPeriod + wearLead
}

// noteLateReading has wear filed again if a reading comes after it.
func (o *Owner) noteLateReading(reading grid.MeterReading) {
	from := reading.End.Add(-reading.Interval).Minute()
	if from >= wearFiled(o.state.Filed.Meters+60) { // the next hour's may be on its way to the log
		return
	}
	if t, known := o.state.FindTransformer(reading.Transformer); known {
		if o.filing.late == nil {
			o.filing.late = map[int32]protocol.Minute{}
		}
		o.filing.late[t] = max(min(cmp.Or(o.filing.late[t], from), from), o.now.Minute()-meterAge)
	}
}

// correctedWear returns the pages that replace those which late readings have outdated, once the meters are filed until a minute.
func (o *Owner) correctedWear(meters protocol.Minute) []record.Page {
	late := o.filing.late
	if o.filing.late = nil; late == nil {
		return nil
	}
	return o.wearPages(wearFiled(meters)-wearLead, wearFiled(meters), func(page *record.Page, t int32, from, until protocol.Minute) {
		if since, found := late[t]; found && since < until {
			o.addWear(page, t, from, until)
		}
	})
}

// wearPages is pages for whole periods of wear.
func (o *Owner) wearPages(from, until protocol.Minute, add func(page *record.Page, transformer int32, from, until protocol.Minute)) (pages []record.Page) {
	for start := from; start < until; start += record.WearPeriod {
		for _, page := range o.pages(start, start+record.WearPeriod, add) {
			page.Run += record.WearRuns
			pages = append(pages, page)
		}
	}
	return pages
}

func (o *Owner) addWear(page *record.Page, transformer int32, from, until protocol.Minute) {
	t := o.state.Transformers[transformer]
	limitAt := func(m protocol.Minute) protocol.Watts { return t.AppendLimits(nil, transformer, m, m+1)[0].Watts }
	for _, part := range hotspot.Wear(t.Nameplate, limitAt, o.models.Day(t.ID, o.now), from, until) {
		part.Transformer = transformer
		page.Wear = append(page.Wear, part)
	}
}

// importedWear returns the pages for those hours of some histories that have been filed already. The models remember the rest.
func (o *Owner) importedWear(histories []grid.History) (pages []record.Page) {
	for i := range histories {
		t, known := o.state.FindTransformer(histories[i].Transformer)
		if !known {
			continue
		}
		row := o.state.Transformers[t]
		limitAt := func(protocol.Minute) protocol.Watts { return row.Limit }
		for _, wear := range hotspot.WearInParts(row.Nameplate, limitAt, o.models.Believed(o.now, &histories[i]), 0, wearFiled(o.unfiled().Meters)) {
			wear.Transformer = t
			at := slices.IndexFunc(pages, func(p record.Page) bool { return p.Until == wear.PeriodEnd() })
			if at < 0 {
				at, pages = len(pages), append(pages, record.Page{Run: record.ImportedWear, Until: wear.PeriodEnd()})
			}
			pages[at].Wear = append(pages[at].Wear, wear)
		}
	}
	return pages
}

// unfiledWear returns each transformer's sum of it, for the quarter-hours that begin in some minutes.
func (o *Owner) unfiledWear(from, until protocol.Minute) *UnfiledWear {
	unfiled := &UnfiledWear{From: wearFiled(o.unfiled().Meters)}
	for _, page := range o.pages(max(from, unfiled.From), min(until, o.now.Minute()), o.addWear) {
		for _, part := range page.Wear {
			if last := len(unfiled.Wear) - 1; last >= 0 && unfiled.Wear[last].Transformer == part.Transformer {
				unfiled.Wear[last].Add(part)
			} else {
				unfiled.Wear = append(unfiled.Wear, part)
			}
		}
	}
	return unfiled
}
