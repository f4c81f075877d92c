package homeassistant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// The bits of supported_features.
const takesTarget, takesRange = 1, 2

type entity struct {
	ID         string `json:"entity_id"`
	State      string
	Attributes map[string]any
}

func (e *entity) domain() string {
	domain, _, _ := strings.Cut(e.ID, ".")
	return domain
}

func (e *entity) number(attribute string) driver.Maybe[float64] {
	return driver.Number(e.Attributes[attribute])
}

func (e *entity) text(attribute string) string {
	text, _ := e.Attributes[attribute].(string)
	return text
}

func (e *entity) preset() string { return cmp.Or(e.text("preset_mode"), e.text("away_mode")) }

func (e *entity) hasMode(wanted ...string) bool {
	modes, _ := e.Attributes["hvac_modes"].([]any)
	return slices.ContainsFunc(wanted, func(mode string) bool { return slices.Contains(modes, any(mode)) })
}

// heatingTarget names the attribute that governs its heating now, if any does. In other modes the same one is a setpoint for cooling, or for frost.
func (e *entity) heatingTarget() string {
	switch {
	case e.State == "off":
	case e.domain() == "water_heater", e.State == "heat" && e.number("temperature").Known:
		return "temperature"
	case e.number("target_temp_low").Known && slices.Contains([]string{"heat", "heat_cool", "auto"}, e.State):
		return "target_temp_low"
	case e.State == "auto" && !e.hasMode("cool"):
		return "temperature"
	}
	return ""
}

// unit is a scale of temperature: Celsius is origin plus degree times a reading.
type unit struct{ origin, degree, usualStep float64 }

var units = map[string]unit{"°C": {0, 1, 0.5}, "°F": {-32 / 1.8, 1 / 1.8, 1}}

func (u unit) celsius(reading driver.Maybe[float64]) driver.Maybe[protocol.CentiC] {
	reading.Value = u.origin + u.degree*reading.Value
	return driver.Scaled[protocol.CentiC](reading, 100)
}

func (u unit) reading(t protocol.CentiC) float64 {
	return math.Round(10*(t.C()-u.origin)/u.degree) / 10
}

func (u unit) settable(e *entity) driver.Settable {
	return driver.Settable{Least: u.celsius(e.number("min_temp")).Value, Most: u.celsius(e.number("max_temp")).Value}
}

// port is a driver.Port.
type port struct {
	*Instance
	target driver.Target
	last   entity
	// system is the unit in which services take temperatures, as of systemAt. The entity is shown in unit, which follows that at its next update.
	system, unit unit
	systemAt     time.Time
	// setsMode and setsPreset say what it last took to resume a schedule.
	setsMode, setsPreset bool
}

// Open implements driver.Driver.
func (h *Instance) Open(target driver.Target) driver.Port { return &port{Instance: h, target: target} }

func (p *port) state(ctx context.Context, id string) (e entity, err error) {
	if err = p.call(ctx, "states/"+url.PathEscape(id), nil, &e); errors.Is(err, errNotFound) {
		err = fmt.Errorf("%s has no entity %s", p.base, id)
	}
	return e, err
}

// sensor returns a sensor's value and unit. One that has failed or gone costs only its reading.
func (p *port) sensor(ctx context.Context, id string) (driver.Maybe[float64], string) {
	if id == "" {
		return driver.Maybe[float64]{}, ""
	}
	e, _ := p.state(ctx, id)
	value, err := strconv.ParseFloat(e.State, 64)
	return driver.Maybe[float64]{Value: value, Known: err == nil}, e.text("unit_of_measurement")
}

// apart returns how far an entity's temperatures are from those that it last showed, if they are in some unit.
func (p *port) apart(e *entity, u unit) (degrees float64) {
	for _, attribute := range []string{"current_temperature", "temperature", "target_temp_low", "min_temp", "max_temp"} {
		if before, now := p.unit.celsius(p.last.number(attribute)), u.celsius(e.number(attribute)); before.Known && now.Known {
			degrees += math.Abs(now.Value.C() - before.Value.C())
		}
	}
	return degrees
}

// learnUnit finds the unit of an entity's new state, which does not name it.
func (p *port) learnUnit(ctx context.Context, e *entity) error {
	const jump = 5 // degrees; a change of unit moves every temperature further
	if time.Since(p.systemAt) >= time.Minute || p.apart(e, p.unit) > jump {
		if err := p.learnSystem(ctx); err != nil {
			return err
		}
	}
	if p.unit.degree == 0 {
		p.unit = p.firstUnit(e)
	} else if p.apart(e, p.system) <= p.apart(e, p.unit) {
		p.unit = p.system
	}
	return nil
}

// firstUnit is the system's, unless the entity has yet to be converted. Then its range, read in the other unit, is the one that the hub last saw.
func (p *port) firstUnit(e *entity) unit {
	const rounding = 100
	was := p.target.Settable
	for _, u := range units {
		if now := u.settable(e); was.Most != 0 && max(now.Least-was.Least, was.Least-now.Least, now.Most-was.Most, was.Most-now.Most) <= rounding {
			return u
		}
	}
	return p.system
}

func (p *port) learnSystem(ctx context.Context) error {
	var config struct {
		UnitSystem struct{ Temperature string } `json:"unit_system"`
	}
	if err := p.call(ctx, "config", nil, &config); err != nil {
		return err
	}
	if p.system = units[config.UnitSystem.Temperature]; p.system.degree == 0 {
		return fmt.Errorf("%s gives temperatures in %q", p.base, config.UnitSystem.Temperature)
	}
	p.systemAt = time.Now()
	return nil
}

func (p *port) Read(ctx context.Context) (r driver.Reading, err error) {
	state, err := p.state(ctx, p.target.Address)
	e := &state
	// A water heater's state is its mode, which is always unknown for one that has none.
	if err == nil && (e.State == "unavailable" || e.State == "unknown" && e.domain() != "water_heater") {
		err = fmt.Errorf("%s is %s", e.ID, e.State)
	}
	if err == nil {
		err = p.learnUnit(ctx, e)
	}
	if err != nil {
		p.systemAt = time.Time{}
		return r, err
	}
	p.last = state
	r.Temperature, r.Setpoint = p.unit.celsius(e.number("current_temperature")), p.unit.celsius(e.number(e.heatingTarget()))
	r.Polled = true // nothing tells which integrations poll
	r.Preset = driver.PresetOf(e.State, e.preset())
	settable := p.unit.settable(e)
	r.Scale = device.Scale{
		Origin: p.unit.origin, Step: p.unit.degree * max(e.number("target_temp_step").Value, p.unit.usualStep),
		Least: settable.Least, Most: settable.Most,
		Converted: p.unit.origin != 0, // nothing tells the entity's own unit
	}
	if action := e.text("hvac_action"); action != "" {
		r.Duty = driver.Just(map[string]float64{"heating": 1, "preheating": 1, "defrosting": 1, "cooling": 1, "drying": 1}[action])
	} else if e.domain() == "climate" && !r.Setpoint.Known && e.State != "off" && e.State != "fan_only" {
		r.Duty = driver.Just(1.0) // it is on, and nothing tells when it runs
	}
	if e.domain() == "switch" {
		r.On = driver.Maybe[bool]{Value: e.State == "on", Known: e.State == "on" || e.State == "off"}
	}
	if value, name := p.sensor(ctx, p.target.TemperatureSensor); p.target.TemperatureSensor != "" {
		value.Known = value.Known && units[name].degree != 0
		r.Temperature = units[name].celsius(value)
	}
	if value, name := p.sensor(ctx, p.target.PowerSensor); name == "W" || name == "kW" {
		r.Power = driver.Scaled[protocol.Watts](value, map[string]float64{"W": 1, "kW": 1000}[name])
	}
	return r, nil
}

func (p *port) Write(ctx context.Context, order driver.Order) error {
	if order.Preset != "" {
		return p.resume(ctx, order.Preset)
	}
	e := &p.last
	service, data := "set_temperature", map[string]any{"entity_id": e.ID}
	switch target := e.heatingTarget(); {
	case e.domain() == "switch":
		service = map[bool]string{true: "turn_on", false: "turn_off"}[order.On]
	case target == "target_temp_low":
		data["target_temp_high"] = e.Attributes["target_temp_high"] // the service takes both or neither
		fallthrough
	default:
		if err := p.learnSystem(ctx); err != nil {
			return err
		}
		data[target] = p.system.reading(order.Setpoint)
		if high := p.unit.celsius(driver.Number(data["target_temp_high"])); high.Known && p.unit != p.system {
			data["target_temp_high"] = p.system.reading(high.Value)
		}
	}
	return p.call(ctx, "services/"+e.domain()+"/"+service, data, new(json.RawMessage))
}

// resume sets whichever of the mode and the preset differ. If neither does, that may be an echo, so it sets the same as last time.
func (p *port) resume(ctx context.Context, both string) (err error) {
	e := &p.last
	set := func(key, value string) error {
		return p.call(ctx, "services/"+e.domain()+"/set_"+key, map[string]any{"entity_id": e.ID, key: value}, new(json.RawMessage))
	}
	mode, preset := driver.SplitPreset(both)
	if otherMode, otherPreset := mode != e.State, preset != e.preset(); otherMode || otherPreset {
		p.setsMode, p.setsPreset = otherMode, otherPreset
	}
	if p.setsMode {
		err = set("hvac_mode", mode)
	}
	if p.setsPreset && err == nil {
		err = set("preset_mode", preset)
	}
	return err
}
