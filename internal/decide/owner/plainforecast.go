package owner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// This file keeps a ledger's forecast up to date where no planner does: in a freeze, and for plans that came with a home or back after a restore.

const (
	// headroomReview is how often such forecasts are compared with the meters.
	headroomReview protocol.Minute = 5
	// A forecast is replaced once it is too low by more than one part in notableShare of the limit.
	notableShare = 15
	// plainSigmas is the reserve for error in the forecast of other load. In a freeze it is frozenSigmas: no plan can
	// end later, so a turn that is taken for the sake of a margin comes back as catching up that nothing caps.
	plainSigmas, frozenSigmas = 3, 0.7
	// The reserve gives way to the homes' normal draw and swingSigmas of its swing, down to leastReserve of the limit.
	// Turns that add no more than that cause no overload of their own, and fewer would take the homes to their floors.
	swingSigmas, leastReserve = 1.4, 0.015
)

// forecastIsOld reports whether a transformer that is short of room needs a new forecast, which no planner will make.
func (s *section) forecastIsOld(index int32) bool {
	o, now := s.owner, s.owner.now.Minute()
	t, stored := &o.transformers[index], o.state.Transformers[index]
	return (t.forecastBasis != stored.Basis || o.elapsed(t.forecastAt, protocol.Hour)) && o.state.Squeezed(stored, now) &&
		(o.state.Frozen && (stored.UnbookedUntil > now || stored.Limit < stored.BookedLimit) || len(s.admitted(0)) == 0)
}

// watchHeadroom lists the transformers whose room has shrunk while no planner looks after them.
func (s *section) watchHeadroom() {
	for _, index := range s.members {
		if s.outgrown(index) || s.headroomFell(index) {
			s.owner.list(index, false)
		}
	}
}

// headroomFell reports whether other load or overrides will take more than was allowed for in the next hour, on a transformer with plans in force and no planner.
func (s *section) headroomFell(index int32) bool {
	o, now := s.owner, s.owner.now.Minute()
	t := o.state.Transformers[index]
	if t.Ledger.End() <= now || s.planned() {
		return false
	}
	outlook := s.survey()
	expected := expectedOf(outlook, t)
	if expected == nil {
		return false
	}
	surge := o.surge(outlook, expected, t)
	for m := now; m < now+60; m += ledger.Block {
		other, reserve, _ := t.Ledger.Headroom.Parts(m)
		block := outlook.Block(m)
		if max(0, expected.Other[block])+surge[block]+o.plainReserve(expected, t, block)-other-reserve > t.Limit/notableShare {
			return true
		}
	}
	return false
}

// plainForecast returns a booking with the present forecast for a transformer, and no plans.
func (o *Owner) plainForecast(t *shard.Transformer) ledger.Booking {
	outlook, now := o.sections[t.Section].survey(), o.now.Minute()
	expected := expectedOf(outlook, t)
	if expected == nil {
		return ledger.Booking{}
	}
	booking := ledger.Booking{
		Headroom: ledger.Headroom{Limit: t.Limit, From: outlook.Start, Other: slices.Clone(expected.Other[:])},
		Normal:   make([]protocol.Watts, len(t.Ledger.Accounts)),
		Running:  make([]protocol.Watts, len(t.Ledger.Accounts)),
	}
	for block, surge := range o.surge(outlook, expected, t) {
		booking.Headroom.Reserve = append(booking.Headroom.Reserve, o.plainReserve(expected, t, block)+surge)
	}
	for i := range expected.Heaters {
		if account := t.Ledger.Find(expected.Heaters[i].Slot); account >= 0 {
			h := &expected.Heaters[i]
			booking.Normal[account], booking.Running[account] = h.Normal(now), ledger.RunningOf(t.Ledger.Accounts[account].Nameplate, h.Cap(now), h.Running(now))
		}
	}
	return booking
}

// plainReserve returns the reserve for error in one block.
func (o *Owner) plainReserve(expected *forecast.Transformer, t *shard.Transformer, block int) protocol.Watts {
	now, sigmas := o.now.Minute(), float64(plainSigmas)
	if o.state.Frozen {
		sigmas = frozenSigmas
	}
	var normal, variance float64
	for i := range expected.Heaters {
		mean := expected.Heaters[i].Normal(now)
		normal, variance = normal+float64(mean), variance+float64(mean)*float64(max(0, expected.Heaters[i].Running(now)-mean))
	}
	spare := float64(t.Limit-max(0, expected.Other[block])) - normal - swingSigmas*math.Sqrt(variance)
	return protocol.Watts(min(sigmas*float64(expected.Error[block]), max(0, spare)+leastReserve*float64(t.Limit)))
}

// surge returns what a transformer's overridden devices will draw beyond the caps that they are charged for.
func (o *Owner) surge(outlook *forecast.Outlook, expected *forecast.Transformer, t *shard.Transformer) (surge forecast.Blocks) {
	now := o.now.Minute()
	add := func(a *ledger.Account, runsUntil protocol.Minute, normal protocol.Watts) {
		caps := a.Newest().Caps
		for m := max(now, a.Newest().Start()); m < min(caps.End(), outlook.Start+protocol.Horizon); m++ {
			draw := normal
			if m < runsUntil {
				draw = a.Draws()
			}
			if limit, block := caps.At(m), outlook.Block(m); limit != protocol.Free {
				minutes := min(forecast.BlockMinutes, outlook.Start+protocol.Minute(block+1)*forecast.BlockMinutes-now)
				surge[block] += (draw - limit) / protocol.Watts(minutes)
			}
		}
	}
	overridden := func(account int) *ledger.Account {
		if account < 0 || t.Ledger.Accounts[account].Newest() == nil || o.state.Devices[t.Ledger.Accounts[account].Slot].OverriddenUntil <= now {
			return nil
		}
		return &t.Ledger.Accounts[account]
	}
	for i := range expected.Heaters {
		h := &expected.Heaters[i]
		if a := overridden(t.Ledger.Find(h.Slot)); a != nil {
			add(a, reconcile.RunsUntil(a, h, now), h.Normal(now))
		}
	}
	for i := range expected.Batteries {
		b := &expected.Batteries[i]
		if a := overridden(t.Ledger.Find(b.Slot)); a != nil {
			add(a, now+protocol.Minute(60*int64(b.Wanted-b.Stored)/int64(max(1, a.Draws()))), 0)
		}
	}
	for block := range surge {
		surge[block] = max(0, surge[block])
	}
	return surge
}
