package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const (
	// A defrost takes frostShare of the unit's full heat from the house for each degree under frostFreeC.
	frostShare = 0.01
	frostFreeC = 7.2
	// The loop that picks a speed gives full output for each degree of error, with this integral time.
	integralTime = protocol.Hour
)

// speed is one operating point, for the whole home.
type speed struct{ heatKW, drawKW float64 }

// heatPumpTraits describe a heat pump that does more than draw its nameplate.
type heatPumpTraits struct {
	curves                       [][]speed // by minute of the calendar; nil if the COP table serves
	defrostBelowC, lockoutBelowC float64
	defrostEvery, defrostFor     protocol.Millis
	// relay means that its thermostat only closes contacts, and knows nothing but the nameplate.
	relay bool
}

// tabulate returns a type's speeds in each minute of a climate, or nil if it gives none.
func tabulate(speeds []scenario.Speed, zone *climate) (curves [][]speed) {
	for i := 0; i < len(zone.outdoor) && len(speeds) > 0; i++ {
		points := make([]speed, len(speeds))
		for j, s := range speeds {
			points[j] = speed{s.HeatKW.At(zone.outdoor[i]), s.DrawKW.At(zone.outdoor[i])}
		}
		curves = append(curves, points)
	}
	return curves
}

// drawHeatPump returns nil for a type that is on or off at its nameplate.
func drawHeatPump(kind *homeType, s chance.Stream) *heatPumpTraits {
	if kind.curves == nil && kind.Defrost == nil && !kind.LockoutBelowC.Given() {
		return nil
	}
	t := &heatPumpTraits{curves: kind.curves, relay: kind.ReportsNameplate, defrostBelowC: math.Inf(-1)}
	t.lockoutBelowC = kind.LockoutBelowC.Or(-math.MaxFloat32).Draw(&s)
	if d := kind.Defrost; d != nil {
		t.defrostBelowC, t.defrostEvery, t.defrostFor = d.BelowC.Draw(&s), scenario.Minutes(d.EveryMin.Draw(&s)), scenario.Minutes(d.ForMin.Draw(&s))
	}
	return t
}

// heatPump is such a unit in one minute's weather.
type heatPump struct {
	*heatPumpTraits
	speeds []speed // lowest first
	// unit is what its thermostat knows of it.
	unit device.Unit
	// frostKW is what a defrost takes from the house. frosts says that there are any.
	frostKW float64
	frosts  bool
}

func (t *traits) heatPumpIn(c *conditions) heatPump {
	h := heatPump{heatPumpTraits: t.heatPump}
	if h.curves != nil {
		h.speeds = h.curves[c.index]
	} else {
		rated := t.heater.Rated.KW() * float64(t.rooms)
		h.speeds = []speed{{rated * c.cop, rated}}
	}
	h.frosts, h.frostKW = c.outdoor < h.defrostBelowC, frostShare*max(frostFreeC-c.outdoor, 0)*h.fullHeatKW()
	h.unit.StripsOnly = c.outdoor < h.lockoutBelowC
	if !h.relay {
		h.unit.Least = max(watts(h.speeds[0].drawKW/float64(t.rooms)), 1)
	}
	return h
}

func (h *heatPump) fullHeatKW() float64 { return h.speeds[len(h.speeds)-1].heatKW }

// compressor is what one room's heat pump remembers.
type compressor struct {
	integral float64         // as a share of full output
	frost    protocol.Millis // run since the last defrost ended
}

// run returns the heat and the draw of one step, for the whole home. limitKW is on both stages together.
func (h *heatPump) run(c *compressor, stages device.Stages, errorC, limitKW, stripsKW float64, step protocol.Millis) speed {
	defrosting := stages.Main && h.frosts && c.frost >= h.defrostEvery
	var total speed
	if stages.Strips || defrosting && (h.relay || limitKW >= h.speeds[0].drawKW+stripsKW) {
		total = speed{stripsKW, stripsKW}
	}
	if !stages.Main {
		return total
	}
	point := h.speeds[0]
	if len(h.speeds) > 1 {
		point = h.modulate(c, errorC, limitKW-total.drawKW, step)
	}
	if defrosting {
		point.heatKW = -h.frostKW
	}
	if h.frosts {
		c.frost = (c.frost + step) % (h.defrostEvery + h.defrostFor)
	}
	return speed{total.heatKW + point.heatKW, total.drawKW + point.drawKW}
}

// modulate picks a point between the speeds. The integral does not rise while the output cannot follow it.
func (h *heatPump) modulate(c *compressor, errorC, limitKW float64, step protocol.Millis) speed {
	wanted := (errorC + c.integral) * h.fullHeatKW()
	point := h.speeds[0]
	for _, next := range h.speeds[1:] {
		share := 1.0
		if next.heatKW > point.heatKW {
			share = (wanted - point.heatKW) / (next.heatKW - point.heatKW)
		}
		if next.drawKW > limitKW {
			share = min(share, (limitKW-point.drawKW)/max(next.drawKW-point.drawKW, 1e-9))
		}
		if share <= 0 || wanted <= point.heatKW {
			break
		}
		if share < 1 {
			point = speed{point.heatKW + share*(next.heatKW-point.heatKW), point.drawKW + share*(next.drawKW-point.drawKW)}
			break
		}
		point = next
	}
	const follows = 1e-6
	if wanted < point.heatKW+follows || errorC < 0 {
		c.integral = min(max(c.integral+errorC*float64(step)/float64(integralTime), 0), 1)
	}
	return point
}
