package owner

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/hotspot"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// WearPeriod is how much of a transformer's wear is filed at a time.
const WearPeriod protocol.Minute = 6 * 60

// Wear is filed with the meters, and so exactly once, but wearLead ahead of them: the hours before it are needed too, and a day is remembered.
const wearLead = 3 * WearPeriod

// UnfiledWear is the wear that is not yet in the record, which has all that came before From.
type UnfiledWear struct {
	From protocol.Minute
	Wear []record.Wear
}

// wearFiled returns the minute before which wear is filed, once the meters are filed until another.
func wearFiled(meters protocol.Minute) protocol.Minute {
	return meters/WearPeriod*WearPeriod + wearLead
}

// wearPages returns those that go with the meters of some minutes.
func (o *Owner) wearPages(from, until protocol.Minute) (pages []record.Page) {
	for start := wearFiled(from); start < wearFiled(until) && o.state.Level.Has(wire.Format5); start += WearPeriod {
		for _, page := range o.pages(start, start+WearPeriod, o.addWear) {
			page.Run += record.WearRuns
			pages = append(pages, page)
		}
	}
	return pages
}

func (o *Owner) addWear(page *record.Page, transformer int32, from, until protocol.Minute) {
	t := o.state.Transformers[transformer]
	limitAt := func(m protocol.Minute) protocol.Watts { return t.AppendLimits(nil, transformer, m, m+1)[0].Watts }
	if wear := hotspot.Wear(t.Nameplate, limitAt, o.models.Day(t.ID, o.now), from, until); wear.Read > 0 {
		wear.Transformer = transformer
		page.Wear = append(page.Wear, wear)
	}
}

// unfiledWear returns what there is of it in some minutes.
func (o *Owner) unfiledWear(from, until protocol.Minute) *UnfiledWear {
	unfiled := &UnfiledWear{From: wearFiled(o.unfiled().Meters)}
	if !o.state.Level.Has(wire.Format5) {
		unfiled.From = 0
	}
	for _, page := range o.pages(max(from, unfiled.From), min(until, o.now.Minute()), o.addWear) {
		unfiled.Wear = append(unfiled.Wear, page.Wear...)
	}
	return unfiled
}
