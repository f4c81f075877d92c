package views

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// Live is a shard's part of one sample of the live feed.
type Live struct {
	// For is the sample's time, and AsOf when this was read.
	For, AsOf protocol.Instant
	Sections  []LiveSection
}

// LiveSection is one section's part of that.
type LiveSection struct {
	Feeder            string
	LoadKW, DevicesKW float64
	// Unheard counts those of the Devices whose draw is not known.
	Devices, Unheard int
	Cuts             []LiveCut `json:",omitempty"`
}

// LiveCut is a section's part in an event that has begun. Its reduction and errors are as in a report, over the last minute.
type LiveCut struct {
	Event                               protocol.EventID
	Homes                               int
	ReductionKW, ErrorKW, CommonErrorKW float64
	PromisedKW, RoomKW                  float64
}

// LiveSection reads meters and reports afresh, and leaves out Cuts. It is asked for every few seconds, so it makes a survey only if there is none.
func (r *Reader) LiveSection(section int32) LiveSection {
	if len(r.survey.transformers) != len(r.state.Transformers) {
		r.surveyed()
	}
	live := LiveSection{Feeder: r.state.Sections[section].Feeder}
	for _, index := range r.state.Sections[section].Transformers {
		t := r.state.Transformers[index]
		if reading, state := r.models.Meter(t.ID, r.owner.Now()); state == forecast.MeterLive || state == forecast.MeterDark {
			live.LoadKW += reading.Load.KW()
		} else {
			live.LoadKW += r.survey.transformers[index].LoadKW
		}
		for i := range t.Ledger.Accounts {
			a := &t.Ledger.Accounts[i]
			if a.Departed {
				continue
			}
			live.Devices++
			if r.owner.Heard(a.Slot) && !r.owner.Silent(a.Slot) {
				live.DevicesKW += r.models.Latest(a.Slot).Power.KW()
			} else {
				live.Unheard++
			}
		}
	}
	return live
}
