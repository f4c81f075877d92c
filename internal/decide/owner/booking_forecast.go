package owner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// This file gives a forecast to a ledger whose plans came with a home, or back after a restore, until the planner makes one.

const (
	// plainSigmas is the reserve for error in the forecast of other load.
	plainSigmas = 3
	// The reserve gives way to the homes' normal draw and swingSigmas of its swing, down to leastReserve of the limit.
	// Turns that add no more than that cause no overload of their own, and fewer would take the homes to their floors.
	swingSigmas, leastReserve = 1.4, 0.015
)

// plainForecast returns a booking with the present forecast for a transformer, and no plans.
func (o *Owner) plainForecast(t *shard.Transformer) ledger.Booking {
	outlook, now := o.sections[t.Section].survey(), o.now.Minute()
	expected := expectedOf(outlook, t)
	if expected == nil {
		return ledger.Booking{}
	}
	index, _ := o.state.FindTransformer(t.ID)
	expected = planner.Distrust(expected, outlook.Start, &o.transformers[index].trusted)
	booking := ledger.Booking{
		Headroom: ledger.Headroom{Limit: t.Limit, From: outlook.Start, Other: slices.Clone(expected.Other[:])},
		Normal:   make([]protocol.Watts, len(t.Ledger.Accounts)),
		Running:  make([]protocol.Watts, len(t.Ledger.Accounts)),
	}
	for block := range expected.Other {
		booking.Headroom.Reserve = append(booking.Headroom.Reserve, max(o.plainReserve(expected, t, block), expected.Hidden[block])+expected.Allowance[block])
	}
	for i := range expected.Heaters {
		if account := t.Ledger.Find(expected.Heaters[i].Slot); account >= 0 {
			h := &expected.Heaters[i]
			booking.Normal[account], booking.Running[account] = h.Normal(now), ledger.RunningOf(t.Ledger.Accounts[account].Nameplate, h.Cap(now), h.Running(now))
		}
	}
	for _, a := range expected.Appliances {
		if account := t.Ledger.Find(a.Slot); account >= 0 {
			booking.Normal[account], booking.Running[account] = a.Normal, ledger.RunningOf(t.Ledger.Accounts[account].Nameplate, a.Most, a.Most)
		}
	}
	return booking
}

// plainReserve returns the reserve for error in one block.
func (o *Owner) plainReserve(expected *forecast.Transformer, t *shard.Transformer, block int) protocol.Watts {
	now := o.now.Minute()
	var normal, variance float64
	for i := range expected.Heaters {
		mean := expected.Heaters[i].Normal(now)
		normal, variance = normal+float64(mean), variance+float64(mean)*float64(max(0, expected.Heaters[i].Running(now)-mean))
	}
	for _, a := range expected.Appliances {
		normal, variance = normal+float64(a.Normal), variance+a.Variance(now)
	}
	spare := float64(t.Limit-max(0, expected.Other[block])) - normal - swingSigmas*math.Sqrt(variance)
	return protocol.Watts(min(plainSigmas*float64(expected.Error[block]), max(0, spare)+leastReserve*float64(t.Limit)))
}
