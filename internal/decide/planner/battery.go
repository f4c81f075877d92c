package planner

const (
	// rechargeHours sets a battery's charging cap: small turns fit the gaps that heaters leave.
	rechargeHours = 4
	// loadMargin is how much more than forecast a home may draw before its battery runs out early.
	loadMargin = 1.1
	// rechargeMargin is the extra charging time booked, as a share of the energy
	// supplied. A battery that is freed before it is full recharges at full power.
	rechargeMargin = 0.3
	// dischargeGrain is the least change of discharge that is worth a step in a plan, in kW.
	dischargeGrain = 0.25
)

// battery is a home battery.
type battery struct {
	member
	rated, charging float32 // kW when free, and in a turn
	reserve         float32
	efficiency      float32 // of a round trip; all the loss falls on charging
	exports         bool
	homeLoad        []float32 // its home's load without heating, by step
	usual           []float32 // what it supplies with no event, for its owner, by step
	limits          []float32 // the most that the last simulation with new plans let it supply, by step

	initial batteryState
	batteryState
}

// batteryState is what a simulation changes.
type batteryState struct {
	stored     float32
	resting    float32 // its charge with no event
	spare      float32 // kWh of turns still to book once it is expected to be full
	kept       float32 // charge that it is to keep, as no more could be put back in time
	needed     float32 // kWh that its home will draw in the rest of the cut
	limit      float32 // most that it may supply in this step
	heating    float32 // what its home's heater draws in this step
	enlisted   bool    // it takes part in the cut
	held, on   bool
	overridden float32
}

func (b *battery) usable() float32 { return most(0, b.stored-b.reserve) }

func (b *battery) spendable() float32 { return most(0, b.stored-b.kept) }

// deficit returns the energy that it must draw to be full again.
func (b *battery) deficit() float32 {
	const full = 0.01 // kWh; readings are rounded
	if b.resting-b.stored < full {
		return 0
	}
	return (b.resting - b.stored) / b.efficiency
}

// ration returns the most that the battery should supply in one step of a cut.
//
// The end of a cut is the hardest part, because overrides have mounted up by then. So
// the home's load in the rest of the cut has first call, and this step gets what is left.
// Where heaters cannot make up for that, evenness is the share of its fair part that a
// step gets anyway. Share is below 1 if batteries alone could give more than was asked.
func (b *battery) ration(k int, hours, share, evenness float32) float32 {
	load := b.homeLoad[k]
	fair := load * b.spendable() / (b.needed*loadMargin + 1e-3)
	b.needed = most(0, b.needed-load*hours)
	limit := most((b.spendable()-b.needed*loadMargin)/hours, fair*evenness)
	switch {
	case share < 1:
		limit = least(limit, load*share)
	case b.exports:
		limit = least(limit, fair)
	}
	limit = most(limit, b.usual[k])
	return least(b.rated, float32(int(limit/dischargeGrain+0.5))*dischargeGrain)
}

// supply returns what it gives, within its limit, to a home that draws load.
func (b *battery) supply(load, hours float32) float32 {
	if b.exports {
		load = b.rated
	}
	return least(least(b.limit, load), b.usable()/hours)
}

// recharge returns its mean draw under a cap.
func (b *battery) recharge(limit, hours float32) float32 { return least(limit, b.deficit()/hours) }

// run advances the battery by step k and returns its expected draw, given the rate of overrides an hour.
func (b *battery) run(k int, overrideRate, hours float32) float32 {
	var draw, refill float32
	switch {
	case !b.held:
		draw, b.limit = b.recharge(b.rated, hours), b.usual[k]
	case b.on:
		draw = b.recharge(b.charging, hours)
		b.spare -= (b.charging - draw) * hours
	default:
		fresh := (1 - b.overridden) * overrideRate * hours
		b.overridden += fresh
		refill = fresh * b.deficit() / hours
	}
	supply := b.supply(b.homeLoad[k]+b.heating, hours)
	b.stored += (draw*b.efficiency - supply) * hours
	if b.usual[k] > 0 {
		b.resting = least(b.resting, most(b.resting-b.usual[k]*hours, b.reserve))
	}
	b.spare += supply * hours * rechargeMargin
	return (1-b.overridden)*(draw-supply) - b.overridden*b.usual[k] + refill
}
