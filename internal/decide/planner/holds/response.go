package holds

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// tailSlots is how long a house is followed after its hold.
	tailSlots = 7 * 12
	// A restart is booked for at most mostRestartSlots, and warming for at most mostWarmingSlots more, or until warmedShare of the heat is back.
	mostRestartSlots, mostWarmingSlots = 13, 4 * 12
	warmedShare                        = 0.75
	// A room counts as warm again once it is nearlyWarm degrees short, even at the bottom of its swing. The guard allows one.
	nearlyWarm = 0.9
)

// ages are the lengths of hold, in slots, after which a rise is simulated. Walls have cooled about as far as they will by the last.
var ages = [...]int{6, 24, 60}

// response is how one house answers one offset, whenever that begins. The weather of a few hours earlier or later changes little.
type response struct {
	thermostat *Thermostat
	account    *ledger.Account
	offset     protocol.CentiC
	// fall is the kW that it draws beyond no event in each slot of a hold, which is mostly less than none.
	fall []float32
	// states has the held house and the one left alone, at each of the ages.
	states [len(ages)][2]forecast.Phases
	rises  [len(ages)]*rise
	// risesAt is the minute whose weather its rises are simulated in.
	risesAt protocol.Minute
	// lingers means that the hold leaves the room warm enough to outlast the recovery.
	lingers bool
}

// rise is what follows the end of a hold.
type rise struct {
	// extra is the kW beyond no event in each slot.
	extra []float32
	// Its restart is granted load for so many slots. Then it takes warming beyond its normal draw, for so many more.
	load, warming              protocol.Watts
	restartSlots, warmingSlots int
	// coldSlots is how long its room stays cold.
	coldSlots int
}

// unnoticed returns the degrees by which its room may be short and not count as cold. A unit that modulates has no swing.
func (t *Thermostat) unnoticed() float32 {
	if t.House.Modulates() {
		return nearlyWarm
	}
	return nearlyWarm - 1.2*t.House.Falls // its twin swings too
}

// shallow returns the deepest offset that does not leave its room cold.
func (t *Thermostat) shallow() protocol.CentiC {
	const grain = 10
	return protocol.CentiC(100*t.unnoticed()+grain/2) / grain * grain
}

func newResponse(t *Thermostat, account *ledger.Account, offset protocol.CentiC, from, risesAt protocol.Minute, slots int) *response {
	r := &response{thermostat: t, account: account, offset: offset, fall: make([]float32, max(slots, ages[len(ages)-1])), risesAt: risesAt}
	held, alone := t.House.Held, t.House.Alone
	for k, age := 0, 0; k < len(r.fall); k++ {
		m := from + protocol.Minute(k)*Slot
		if r.fall[k] = t.House.Run(&held, m, Slot, offset) - t.House.Run(&alone, m, Slot, 0); age < len(ages) && k+1 == ages[age] {
			r.states[age], age = [2]forecast.Phases{held, alone}, age+1
		}
	}
	return r
}

// riseAfter returns the rise that ends a hold of so many slots.
func (r *response) riseAfter(slots int) *rise {
	age := 0
	for age+1 < len(ages) && 4*slots > 5*ages[age] {
		age++
	}
	if r.rises[age] == nil {
		r.rises[age] = r.simulateRise(r.states[age][0], r.states[age][1])
	}
	return r.rises[age]
}

func (r *response) simulateRise(held, alone forecast.Phases) *rise {
	t, plate := r.thermostat, &r.account.Nameplate
	x := &rise{extra: make([]float32, tailSlots)}
	// The house of a unit that modulates is only a guess.
	const doubt = 0.1
	var peak float32
	warm := t.unnoticed()
	if t.House.Modulates() && measure.Degrees(r.offset) > warm+0.01 {
		warm -= doubt
	}
	for k := range x.extra {
		m := r.risesAt + protocol.Minute(k)*Slot
		draw := t.House.Run(&held, m, Slot, 0)
		x.extra[k], peak = draw-t.House.Run(&alone, m, Slot, 0), max(peak, draw)
		if alone.Air()-held.Air() > warm && x.coldSlots == k {
			x.coldSlots++
		}
	}
	load, _ := r.account.RestartAfter(r.offset, t.Normal)
	if stripsJoin := peak > 1.1*measure.KW(load); stripsJoin && r.account.Running < plate.Strips {
		load = plate.Rated + plate.Strips
	}
	const slack = 2 // minutes, since the forecast of its normal draw may have moved a little when it is booked
	x.load = load
	x.restartSlots = max(int((ledger.RestartLength(r.offset, load, t.Normal)+slack+Slot-1)/Slot), min(x.coldSlots, mostRestartSlots))
	var owed, repaid float32
	for _, kW := range x.extra[x.restartSlots:] {
		owed += kW
	}
	for ; repaid < warmedShare*owed && x.warmingSlots < mostWarmingSlots; x.warmingSlots++ {
		repaid += x.extra[x.restartSlots+x.warmingSlots]
	}
	if repaid > 0 {
		x.warming = measure.Watts(repaid / float32(x.warmingSlots))
	}
	return x
}

// at returns the kW beyond no event in slot k, for a hold from one slot until another.
func (r *response) at(k, start, end int, x *rise) float32 {
	switch {
	case k < start:
		return 0
	case k < end:
		return r.fall[min(k-start, len(r.fall)-1)]
	case x != nil && k-end < len(x.extra):
		return x.extra[k-end]
	}
	return 0
}

// charge returns the kW beyond its allowance that the ledger will count so many slots after its hold ends. It begins a slot early.
func (r *response) charge(x *rise, after int) float32 {
	if after < x.restartSlots {
		return max(0, measure.KW(x.load-r.thermostat.Normal))
	}
	return measure.KW(x.warming)
}
