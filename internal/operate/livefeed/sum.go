package livefeed

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// StaleAfter is when a part is stale. Its figures stand in until lostAfter, which is how far a report may lag.
	StaleAfter = 15 * protocol.Second
	lostAfter  = 5 * protocol.OneMinute
	// With over one device in unheardOneIn out of touch, figures are estimated.
	unheardOneIn = 10
)

// Event is what is known of a running event as a whole.
type Event struct {
	ID       protocol.EventID
	Phase    schema.Phase
	TargetKW float64
}

// Sum adds up the latest part of each shard, which is nil for one that has never answered. The events were last known to be so at eventsAsOf.
func Sum(at protocol.Instant, parts []*views.Live, events []Event, eventsAsOf protocol.Instant) *schema.LiveSample {
	unknown := slices.Contains(parts, nil) // such a shard may hold a part of any feeder
	fleet, feeders := &place{asOf: eventsAsOf, partial: unknown}, map[string]*place{}
	for _, part := range parts {
		if part == nil {
			continue
		}
		for _, section := range part.Sections {
			if feeders[section.Feeder] == nil {
				feeders[section.Feeder] = &place{asOf: eventsAsOf, partial: unknown}
			}
			fleet.add(at, part.AsOf, section)
			feeders[section.Feeder].add(at, part.AsOf, section)
		}
	}
	sample := &schema.LiveSample{At: at.Time(), Fleet: fleet.figures(at, events, fleet)}
	for _, e := range events {
		sample.Events = append(sample.Events, schema.LiveEvent{Event: e.ID, Phase: e.Phase, LiveCut: fleet.figures(at, []Event{e}, fleet).LiveCut})
	}
	for _, name := range slices.Sorted(maps.Keys(feeders)) {
		sample.Feeders = append(sample.Feeders, schema.LiveFeeder{Feeder: name, LiveFigures: feeders[name].figures(at, events, fleet)})
	}
	return sample
}

// Measured reports whether some part, of which any may be nil, has figures of an event.
func Measured(parts []*views.Live, id protocol.EventID) bool {
	has := func(section views.LiveSection) bool {
		return slices.ContainsFunc(section.Cuts, func(cut views.LiveCut) bool { return cut.Event == id })
	}
	return slices.ContainsFunc(parts, func(part *views.Live) bool { return part != nil && slices.ContainsFunc(part.Sections, has) })
}

// place adds up the sections of a feeder, or of the fleet.
type place struct {
	asOf              protocol.Instant
	partial           bool
	loadKW, devicesKW float64
	devices, unheard  int
	cuts              map[protocol.EventID]cut
	// roomKW adds up each section's most room for any one event, since events on the same homes share theirs.
	roomKW float64
}

// cut adds up a place's parts in one event. As in a report, errors that homes share add up, and the rest add in squares.
type cut struct {
	reductionKW, promisedKW, roomKW float64
	commonKW, ownSquared            float64
}

func (p *place) add(at, asOf protocol.Instant, section views.LiveSection) {
	if at.Sub(asOf) > lostAfter {
		p.partial = true
		return
	}
	p.asOf = min(p.asOf, asOf)
	p.loadKW, p.devicesKW = p.loadKW+section.LoadKW, p.devicesKW+section.DevicesKW
	p.devices, p.unheard = p.devices+section.Devices, p.unheard+section.Unheard
	if p.cuts == nil {
		p.cuts = map[protocol.EventID]cut{}
	}
	var roomKW float64
	for _, part := range section.Cuts {
		roomKW = max(roomKW, part.RoomKW)
		sum := p.cuts[part.Event]
		sum.reductionKW += part.ReductionKW
		sum.promisedKW += part.PromisedKW
		sum.roomKW += part.RoomKW
		sum.commonKW += part.CommonErrorKW
		sum.ownSquared += max(part.ErrorKW*part.ErrorKW-part.CommonErrorKW*part.CommonErrorKW, 0)
		p.cuts[part.Event] = sum
	}
	p.roomKW += roomKW
}

func (p *place) figures(at protocol.Instant, events []Event, fleet *place) schema.LiveFigures {
	var sum schema.LiveCut
	for _, e := range events {
		own := p.cuts[e.ID]
		// Feeders promise a little more between them than is admitted, so each has its share of that.
		if p == fleet {
			sum.TargetKW += e.TargetKW
		} else if own.promisedKW > 0 {
			share := e.TargetKW * own.promisedKW / fleet.cuts[e.ID].promisedKW
			if fleet.partial || at.Sub(fleet.asOf) > StaleAfter { // the parts that are missing, or old, are not this feeder's to give
				share = min(share, own.promisedKW)
			}
			sum.TargetKW += share
		}
		sum.ReductionKW += own.reductionKW
		sum.ErrorKW += math.Hypot(math.Sqrt(own.ownSquared), own.commonKW)
		if e.Phase == schema.Cutting {
			sum.RoomUpKW += max(0, own.roomKW)
		}
	}
	return schema.LiveFigures{
		AsOf: p.asOf.Time(), Quality: p.quality(at), LoadKW: round(p.loadKW), DevicesKW: round(p.devicesKW),
		LiveCut: schema.LiveCut{
			TargetKW: round(sum.TargetKW), ReductionKW: round(sum.ReductionKW), ErrorKW: round(sum.ErrorKW),
			RoomUpKW: round(min(sum.RoomUpKW, p.roomKW)), RoomDownKW: round(sum.TargetKW),
		},
	}
}

func (p *place) quality(at protocol.Instant) schema.LiveQuality {
	switch {
	case p.partial:
		return schema.LivePartial
	case at.Sub(p.asOf) > StaleAfter:
		return schema.LiveStale
	case p.unheard*unheardOneIn > p.devices:
		return schema.LiveEstimated
	}
	return schema.LiveGood
}

// round keeps a figure to the watt, which halves the length of a sample.
func round(kW float64) float64 { return math.Round(1000*kW) / 1000 }

func compareName(feeder schema.LiveFeeder, name string) int { return cmp.Compare(feeder.Feeder, name) }
