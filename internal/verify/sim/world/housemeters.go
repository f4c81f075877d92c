package world

import (
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// BillingNetwork is a Network that takes billing meters' readings. Any other is sent none.
type BillingNetwork interface {
	HouseMeters(now protocol.Instant, readings []grid.HouseReadings)
}

// A metering system passes readings on once an hour, in intervals of whole minutes.
const collectionMinutes protocol.Minute = 60

// billingMeter is one home's, with the intervals that it has yet to hand over.
type billingMeter struct {
	grid.HouseReadings
	wattTicks int64
}

// houseTerms returns the billing meters' interval and lag. The interval is zero if there are none, or they are read too seldom for the dispatcher to take.
func (w *World) houseTerms() (interval protocol.Minute, lag protocol.Millis) {
	spec := w.Grid.Meters.Houses
	if spec == nil || spec.IntervalS > 3600 {
		return 0, 0
	}
	return protocol.Minute(max(math.Round(spec.IntervalS/60), 1)), scenario.Seconds(spec.LagS)
}

// billingMeters names the meters behind a transformer, as the utility's map places them: its enrolled homes', and then the others'.
func (w *World) billingMeters(t int) (meters []grid.HouseReadings, of []*traits) {
	for home, traits := range w.homesOn(t) {
		mapped, wrong := w.misplaced[home]
		if !wrong {
			mapped = t
		}
		meters, of = append(meters, grid.HouseReadings{Meter: HomeID(home), Home: HomeID(home), Transformer: TransformerID(mapped)}), append(of, traits)
	}
	for _, traits := range w.neighborsOn(t) {
		meters, of = append(meters, grid.HouseReadings{Meter: fmt.Sprintf("%s-m%d", TransformerID(t), len(meters)), Transformer: TransformerID(t)}), append(of, traits)
	}
	return meters, of
}

// housePasts returns the week before the run of each billing meter behind a transformer, and how many of its hours have reached the utility as the run starts.
func (w *World) housePasts(t int) (meters []grid.HouseReadings, arrived int) {
	interval, lag := w.houseTerms()
	if interval == 0 {
		return nil, 0
	}
	meters, of := w.billingMeters(t)
	for i := range meters {
		var load [historyHours]float64
		w.livePast(of[i], 0, w.feederOf(t).climate, &load)
		meters[i].Start, meters[i].Interval, meters[i].Load = w.calendar.first, 60, make([]protocol.Watts, historyHours)
		for hour, mean := range load {
			meters[i].Load[hour] = protocol.Watts(math.Round(mean))
		}
	}
	return meters, min(int(max(w.Start.Add(-lag).Minute()-w.calendar.first, 0)/60), historyHours)
}

// HouseHistory returns what the utility has, as the run starts, of the billing meters that are truly behind a transformer.
func (w *World) HouseHistory(t int) []grid.HouseReadings {
	meters, arrived := w.housePasts(t)
	if arrived == 0 {
		return nil
	}
	return hoursOf(meters, 0, arrived)
}

func hoursOf(meters []grid.HouseReadings, from, until int) []grid.HouseReadings {
	part := make([]grid.HouseReadings, len(meters))
	for i, m := range meters {
		m.Start, m.Load = m.Start+protocol.Minute(60*from), slices.Clone(m.Load[from:until])
		part[i] = m
	}
	return part
}

// startBilling gives a site its meters, and queues the hours of the history that are still on their way.
func (p *Partition) startBilling(s *site) {
	if _, taken := p.network.(BillingNetwork); !taken {
		return
	}
	interval, lag := p.world.houseTerms()
	pasts, arrived := p.world.housePasts(s.number)
	for hour := arrived; hour < historyHours && pasts != nil; hour++ {
		p.collections.Add((p.world.calendar.first + protocol.Minute(60*hour+60)).Start().Add(lag), hoursOf(pasts, hour, hour+1))
	}
	for _, m := range pasts {
		m.Start, m.Interval, m.Load = (p.world.Start.Minute()+interval-1)/interval*interval, interval, nil
		s.billing = append(s.billing, billingMeter{HouseReadings: m})
	}
}

// bill adds a tick's load to the i'th of a site's billing meters, and returns it.
func (s *site) bill(i int, load protocol.Watts) int64 {
	if s.billing != nil {
		s.billing[i].wattTicks += int64(load)
	}
	return int64(load)
}

// readBilling closes the intervals that end with this minute, and collects them as the hour ends.
func (p *Partition) readBilling(s *site) {
	end := p.now.Minute() + 1
	var collected []grid.HouseReadings
	for i := range s.billing {
		m := &s.billing[i]
		if end%m.Interval == 0 {
			if end > m.Start {
				m.Load = append(m.Load, meanOfMinute(m.wattTicks/int64(m.Interval)))
			}
			m.wattTicks = 0
		}
		if end%collectionMinutes == 0 && len(m.Load) > 0 {
			collected = append(collected, m.HouseReadings)
			m.Start, m.Load = m.End(), nil
		}
	}
	if _, lag := p.world.houseTerms(); collected != nil {
		p.collections.Add(end.Start().Add(lag), collected)
	}
}

func (p *Partition) sendCollections(now protocol.Instant) {
	var readings []grid.HouseReadings
	for p.collections.Next() <= now {
		readings = append(readings, p.collections.Take()...)
	}
	p.network.(BillingNetwork).HouseMeters(now, readings)
}
