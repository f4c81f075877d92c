package command

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// A charger can signal only these currents to a car.
const leastAmps, mostAmps = 6, 80

// usualMinRun is what a blank cell means in a heat pump's enrolment.
const usualMinRun = 5 * protocol.OneMinute

// rating is a number on a nameplate.
type rating struct {
	flag, usage string
	// kinds are those that have it. None means all.
	kinds              []driver.Kind
	usual, least, most float64
	set                func(*hub.Pairing, float64)
}

func centi(c float64) protocol.CentiC { return protocol.CentiC(math.Round(100 * c)) }

var (
	thermostats = []driver.Kind{driver.Thermostat}
	tanks       = []driver.Kind{driver.Tank}
	chargers    = []driver.Kind{driver.Charger}
	ratings     = []rating{
		{"kw", "its rated_kw", nil, 0, 0.05, 100, func(p *hub.Pairing, v float64) { p.Rated = protocol.WattsOf(v) }},
		{"strips-kw", "a heat pump's strips_kw", thermostats, 0, 0, 100, func(p *hub.Pairing, v float64) { p.Strips = protocol.WattsOf(v) }},
		{"min-run-s", "its min_run_s (default 300 for a heat pump)", thermostats, 0, 0, 3600, func(p *hub.Pairing, v float64) { p.MinRun = protocol.Millis(1000 * v) }},
		{"deadband-c", "a thermostat's whole swing", thermostats, 1, 0.1, 4, func(p *hub.Pairing, v float64) { p.Deadband = centi(v) }},
		{"capacity-kwh", "its capacity_kwh", []driver.Kind{driver.Tank, driver.Battery}, 0, 0.5, 500, func(p *hub.Pairing, v float64) { p.Capacity = protocol.WattHours(1000 * v) }},
		{"hot-c", "the temperature to which a tank's own thermostat heats it", tanks, 60, 45, 90, func(p *hub.Pairing, v float64) { p.Hot = centi(v) }},
		{"restarts-at-c", "in Home Assistant, the temperature at which a held tank heats by itself", tanks, 45, 35, 65, func(p *hub.Pairing, v float64) { p.RestartsAt = centi(v) }},
		{"volts", "a charger's voltage, on each phase", chargers, 240, 100, 280, func(p *hub.Pairing, v float64) { p.Supply.Volts = protocol.Watts(v) }},
		{"phases", "a charger's phases", chargers, 1, 1, 3, func(p *hub.Pairing, v float64) { p.Supply.Phases = int(v) }},
	}
)

func addNameplateFlags(command *cobra.Command) {
	for _, r := range ratings {
		command.Flags().Float64(r.flag, r.usual, r.usage)
	}
	command.Flags().String("kind", "", "a thermostat's kind: heat_pump, resistance or furnace")
	command.Flags().Bool("may-export", false, "a battery's may_export")
	command.Flags().String("temperature-sensor", "", "in Home Assistant, the entity that gives its temperature")
	command.Flags().String("power-sensor", "", "in Home Assistant, the entity that gives its power")
}

// describe sets a pairing's nameplate from the flags.
func describe(command *cobra.Command, seen *hub.Seen, p *hub.Pairing) error {
	kind, flags := seen.Kind, command.Flags()
	for _, flag := range seen.Needs {
		if !flags.Changed(flag) {
			return fmt.Errorf("%s needs --%s", seen.Name, flag)
		}
	}
	for flag, applies := range map[string]bool{
		"kind": kind == driver.Thermostat, "may-export": kind == driver.Battery, "charger-password-file": kind == driver.Charger,
		"temperature-sensor": seen.Driver == hub.HomeAssistant, "power-sensor": seen.Driver == hub.HomeAssistant, "restarts-at-c": seen.Driver == hub.HomeAssistant,
	} {
		if flags.Changed(flag) && !applies {
			return fmt.Errorf("--%s does not apply to a %s through %s", flag, kind, seen.Driver)
		}
	}
	p.Kind, p.TemperatureSensor, p.PowerSensor = kind, flags.Lookup("temperature-sensor").Value.String(), flags.Lookup("power-sensor").Value.String()
	p.MayExport, _ = flags.GetBool("may-export")
	for _, r := range ratings {
		switch value, _ := command.Flags().GetFloat64(r.flag); {
		case r.kinds != nil && !slices.Contains(r.kinds, kind):
			if command.Flags().Changed(r.flag) {
				return fmt.Errorf("--%s does not apply to a %s", r.flag, kind)
			}
		case r.least <= value && value <= r.most:
			r.set(p, value)
		default:
			return fmt.Errorf("a %s needs --%s, from %g to %g", kind, r.flag, r.least, r.most)
		}
	}
	heating := flags.Lookup("kind").Value.String()
	if kind == driver.Thermostat && !slices.Contains([]string{"heat_pump", "resistance", "baseboard", "furnace"}, heating) {
		return errors.New("a thermostat needs --kind, as in its enrolment: heat_pump, resistance or furnace")
	}
	if heating == "heat_pump" && !flags.Changed("min-run-s") {
		p.MinRun = usualMinRun
	}
	if perAmp := p.Supply.PerAmp(); kind == driver.Charger {
		p.Least, p.Supply.Amps = leastAmps*perAmp, (p.Rated+perAmp/2)/perAmp
		if p.Supply.Amps < leastAmps || p.Supply.Amps > mostAmps {
			return fmt.Errorf("--kw, --volts and --phases come to %d A, and a charger gives %d to %d", p.Supply.Amps, leastAmps, mostAmps)
		}
	}
	return nil
}
