package hub_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// model is a product on sale.
type model struct {
	driver, name string
	steward.Spec
	// own is how its resident has it set, and turned what they set when they override.
	own, turned float64
}

func (m model) hasControls() bool { return m.Kind == driver.Thermostat || m.Kind == driver.Tank }

var (
	baseboard = steward.Spec{Kind: driver.Thermostat, Rated: 3000, Deadband: 100}
	cylinder  = steward.Spec{Kind: driver.Tank, Rated: 3000, Capacity: 3000, Hot: 6000, RestartsAt: 4500}
	wallbox   = steward.Spec{Kind: driver.Charger, Rated: 7200, Least: 1440}
	cabinet   = steward.Spec{Kind: driver.Battery, Rated: 5000, Capacity: 50_000}

	kinds = map[driver.Kind]grid.Kind{driver.Thermostat: grid.Resistance, driver.Tank: grid.WaterHeater, driver.Charger: grid.CarCharger, driver.Battery: grid.Battery}

	models = []model{
		{"zigbee2mqtt", "TH1123ZB", baseboard, 21, 22},
		{"zigbee2mqtt", "HT402", baseboard, 21, 22},
		{"zigbee2mqtt", "STZB402", baseboard, 21, 22}, // it has no meter
		{"zigbee2mqtt", "RM3500ZB", cylinder, 1, 1},
		{"ocpp", "amperes", wallbox, 7200, 7200},
		{"ocpp", "watts", wallbox, 7200, 7200}, // it has room for one period, and no meter
		{"sunspec", "hybrid", cabinet, 5000, 5000},
		{"sunspec", "plain", cabinet, 5000, 5000},
		{"home-assistant", "climate", baseboard, 21, 22},
		{"home-assistant", "climate with a range in °F", baseboard, (70 - 32) / 1.8, (72 - 32) / 1.8},
		{"home-assistant", "climate of whole °C shown in °F", baseboard, 21, 22},
		{"home-assistant", "water_heater", cylinder, 60, 59},
		{"home-assistant", "switch", cylinder, 1, 1},
	}
)

// appliance is a played device and its physics. Rooms and tanks are light, and reach their floors in under half an hour.
type appliance struct {
	model
	sensed
	played
	t       *testing.T
	peers   *peers
	pairing hub.Pairing
	calling bool
}

var appliances atomic.Int32

// install puts a device in a home, and adds its driver to the home's settings.
func (p *peers) install(t *testing.T, m model, config *hub.Config) *appliance {
	a := &appliance{model: m, t: t, peers: p, sensed: sensed{Now: epoch}}
	a.Name = fmt.Sprint("floor 1/", m.name, " ", appliances.Add(1))
	a.Celsius = map[driver.Kind]float64{driver.Thermostat: 20.4, driver.Tank: 54}[m.Kind]
	add := map[string]any{"driver": m.driver, "model": m.name}
	if m.driver == "zigbee2mqtt" {
		if config.Zigbee.URL == "" {
			config.Zigbee.URL = fmt.Sprint(p.broker, "/home", appliances.Add(1))
		}
		add["broker"], add["base"] = p.broker, config.Zigbee.URL[len(p.broker)+1:]
	}
	a.pairing = hub.Pairing{Driver: m.driver, Name: a.Name, Spec: m.Spec}
	if m.driver == hub.OCPP {
		a.Name, config.OCPP.Listen = strings.ReplaceAll(a.Name, "/", " "), freeAddress(t)
		a.pairing.Target = driver.Target{Secret: "00ff10203040", Supply: driver.Supply{Volts: 240, Amps: 30, Phases: 1}}
		add["url"], a.Password = config.OCPP.URL(), a.pairing.Secret
	}
	if m.driver == "sunspec" {
		config.SunSpec = freeAddress(t)
		add["address"] = config.SunSpec
	}
	if m.driver == hub.HomeAssistant {
		address := freeAddress(t)
		add["address"], config.HomeAssistant.URL, config.HomeAssistant.Token = address, "http://"+address, "token"
	}
	switch m.name {
	case "switch":
		a.pairing.TemperatureSensor = "sensor.water"
	case "water_heater":
		a.pairing.PowerSensor = "sensor.power"
	}
	a.pairing.Address = p.ask(t, sensed{Name: a.Name, Add: add}).Address
	a.live(0)
	return a
}

// live lets some time pass.
func (a *appliance) live(d protocol.Millis) {
	hours := float64(d) / float64(protocol.Hour)
	a.Now, a.Drawn = a.Now.Add(d), a.Drawn+a.Watts*hours
	on := a.Watts / float64(a.Rated)
	switch a.Kind {
	case driver.Thermostat:
		a.Celsius += (12*on - 5) * hours
		a.calling = a.Celsius <= a.Setting-0.5 || a.calling && a.Celsius < a.Setting+0.5
	case driver.Tank:
		a.Celsius += (50*on - 25) * hours
		top := map[bool]float64{true: 60, false: a.Setting}[a.Setting == 1]
		a.calling = a.Celsius <= top-5 || a.calling && a.Celsius < top
	}
	if a.Watts = 0; a.calling && !a.Dark {
		a.Watts = float64(a.Rated)
	}
	if (a.Kind == driver.Charger || a.Kind == driver.Battery) && !a.Dark && !a.Away {
		a.Watts = a.Setting
	}
	a.played, a.Turn = a.peers.ask(a.t, a.sensed), nil
}

// belowFloor allows for the tenth of a degree that sensors resolve.
func (a *appliance) belowFloor() bool {
	return a.Celsius != 0 && a.Celsius < map[driver.Kind]float64{driver.Thermostat: a.own - 2.5, driver.Tank: 45}[a.Kind]-0.1
}
