package zigbee

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/hub/driver"
)

// The bits of a feature's access.
const settable, gettable = 2, 4

// listed is an entry of bridge/devices.
type listed struct {
	Address    string `json:"ieee_address"`
	Name       string `json:"friendly_name"`
	Disabled   bool   `json:"disabled"`
	Definition struct {
		Vendor  string   `json:"vendor"`
		Model   string   `json:"model"`
		Exposes features `json:"exposes"`
	} `json:"definition"`
}

// feature is something that a device exposes. Name says what it is, and Property is its key in messages.
type feature struct {
	Type     string   `json:"type"`
	Name     string   `json:"name"`
	Property string   `json:"property"`
	Access   int      `json:"access"`
	Unit     string   `json:"unit"`
	Min      float64  `json:"value_min"`
	Max      float64  `json:"value_max"`
	Step     float64  `json:"value_step"`
	Features features `json:"features"`
}

type features []feature

// named returns the first feature that has one of the names, or a zero one.
func (fs features) named(names ...string) feature {
	for _, name := range names {
		if i := slices.IndexFunc(fs, func(f feature) bool { return f.Name == name }); i >= 0 {
			return fs[i]
		}
	}
	return feature{}
}

// inside returns the features of the first group of a type, and how many such groups there are.
func (fs features) inside(group string) (members features, groups int) {
	for _, f := range slices.Backward(fs) {
		if f.Type == group {
			members, groups = f.Features, groups+1
		}
	}
	return members, groups
}

// layout is where a device keeps what the hub reads and sets.
type layout struct {
	kind  driver.Kind
	unfit string
	// setting is what the hub changes.
	setting, temperature, power, energy          feature
	mode, occupancy, demand, running, restartsAt feature
	// fullDemand is what demand shows when it heats all the time.
	fullDemand float64
}

func (d *listed) layout() layout {
	all := d.Definition.Exposes
	l := layout{power: all.named("power"), energy: all.named("energy")}
	if climate, zones := all.inside("climate"); zones > 0 {
		l.kind, l.setting, l.temperature = driver.Thermostat, climate.named("occupied_heating_setpoint", "current_heating_setpoint"), climate.named("local_temperature")
		l.mode, l.demand, l.occupancy = climate.named("system_mode"), climate.named("pi_heating_demand"), all.named("thermostat_occupancy")
		l.running = slices.Concat(climate, all).named("running_state")
		if l.fullDemand = 100; d.Definition.Vendor == "Stelpro" {
			// Theirs give a percentage, which the converter takes for a share of 255, and publishes whether or not it is exposed.
			l.demand.Property, l.fullDemand = "pi_heating_demand", 39
		}
		switch {
		case zones > 1:
			l.unfit = "it has several zones"
		case l.temperature.Property == "":
			l.unfit = "it does not give the room's temperature"
		case l.setting.Unit != "°C":
			l.unfit = "it has no heating setpoint in Celsius"
		}
	} else if relay, relays := all.inside("switch"); relays == 1 && l.power.Property != "" {
		l.kind, l.setting, l.temperature, l.restartsAt = driver.Tank, relay.named("state"), all.named("temperature"), all.named("low_water_temp_protection")
		if l.temperature.Property == "" || l.restartsAt.Property == "" {
			l.unfit = "only a switch that turns itself on when its water is cold can be trusted with a tank"
		}
	}
	if l.setting.Access&(settable|gettable) != settable|gettable {
		l.unfit = cmp.Or(l.unfit, "its setting cannot be both changed and read back")
	}
	if d.Disabled {
		l.unfit = "it is disabled in Zigbee2MQTT"
	}
	return l
}

func (d *listed) found() driver.Found {
	l := d.layout()
	return driver.Found{Address: d.Address, Name: d.Name, Model: d.Definition.Vendor + " " + d.Definition.Model, Kind: l.kind, Unfit: l.unfit}
}
