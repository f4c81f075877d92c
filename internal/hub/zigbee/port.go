package zigbee

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const surveyEvery = 5 * time.Minute

// port finds its device afresh each time, since a resident can rename it.
type port struct {
	bridge  *Bridge
	address string
	// setting is as last read.
	setting any
	// askedAt is when the device was last asked for its setting, or zero if that has been changed since.
	askedAt time.Time
	// surveyedAt is when it was last asked for everything, or zero if it has failed to answer since.
	surveyedAt time.Time
}

// Open implements driver.Driver.
func (b *Bridge) Open(target driver.Target) driver.Port {
	return &port{bridge: b, address: target.Address}
}

func (p *port) find(ctx context.Context) (name string, l layout, err error) {
	devices, err := p.bridge.listing(ctx)
	if err != nil {
		return "", l, err
	}
	i := slices.IndexFunc(devices, func(d listed) bool { return d.Address == p.address })
	if i < 0 {
		return "", l, fmt.Errorf("device %s has left Zigbee2MQTT", p.address)
	}
	if l = devices[i].layout(); l.unfit != "" {
		err = fmt.Errorf("%s cannot be driven: %s", devices[i].Name, l.unfit)
	}
	return devices[i].Name, l, err
}

// Read believes a setting only from the device. Zigbee2MQTT repeats its cached one in every message, and after a restart that
// may be hours old. Nothing marks the answer to a question, so a change is asked about once more.
func (p *port) Read(ctx context.Context) (r driver.Reading, err error) {
	name, l, err := p.find(ctx)
	due := time.Since(p.askedAt) >= p.bridge.Fresh
	var values map[string]any
	if err == nil {
		values, err = p.state(ctx, name, due, l.setting)
	}
	if err == nil && !reflect.DeepEqual(values[l.setting.Property], p.setting) {
		values, err = p.state(ctx, name, true, l.setting)
	}
	if err == nil && due {
		values, err = p.survey(ctx, name, &l, values)
	}
	if err != nil {
		p.askedAt, p.surveyedAt = time.Time{}, time.Time{}
		return r, err
	}
	p.setting = values[l.setting.Property]
	return l.read(values), nil
}

// state returns what the device has said, once that has all of some features. With ask, it asks for the first, and waits for a new message.
func (p *port) state(ctx context.Context, name string, ask bool, needed ...feature) (values map[string]any, err error) {
	if ask {
		p.askedAt = time.Now()
		if err := p.ask(ctx, name, needed[0]); err != nil {
			return nil, err
		}
	}
	err = p.bridge.await(ctx, fmt.Errorf("%s does not answer Zigbee2MQTT; check its power, and that the bridge's output is json", name), func() bool {
		s := p.bridge.states[p.address]
		if s == nil || s.at.Before(p.askedAt) {
			return false
		}
		values = maps.Clone(s.values)
		return !slices.ContainsFunc(needed, func(f feature) bool {
			_, told := values[f.Property]
			return !told && f.Access&gettable != 0
		})
	})
	return values, err
}

func (p *port) ask(ctx context.Context, name string, about ...feature) error {
	wanted := map[string]any{}
	for _, f := range about {
		if f.Access&gettable != 0 {
			wanted[f.Property] = ""
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	return p.bridge.publish(ctx, name+"/get", wanted)
}

// survey asks for the rest, and waits only for what safety rests on. Some firmware never reports its power, and any device's reports can be left unconfigured.
func (p *port) survey(ctx context.Context, name string, l *layout, before map[string]any) (map[string]any, error) {
	about := l.draw()
	if time.Since(p.surveyedAt) >= surveyEvery {
		about, p.surveyedAt = append(about, l.temperature, l.energy, l.mode, l.occupancy, l.restartsAt), time.Now()
	}
	if err := p.ask(ctx, name, about...); err != nil {
		return nil, err
	}
	values, err := p.state(ctx, name, false, l.temperature, l.restartsAt)
	if err == nil {
		values[l.setting.Property] = before[l.setting.Property]
	}
	return values, err
}

// draw returns the features that tell what the device draws.
func (l *layout) draw() []feature {
	if l.power.Property == "" {
		return []feature{l.demand, l.running}
	}
	return []feature{l.power}
}

func (l *layout) read(values map[string]any) driver.Reading {
	number := func(f feature) driver.Maybe[float64] { return driver.Number(values[f.Property]) }
	perUnit := map[string]float64{"W": 1, "kW": 1000, "Wh": 1, "kWh": 1000}
	var r driver.Reading
	if factor := perUnit[l.power.Unit]; factor != 0 {
		r.Power = driver.Scaled[protocol.Watts](number(l.power), factor)
	}
	if factor := perUnit[l.energy.Unit]; factor != 0 {
		r.Energy = driver.Scaled[protocol.WattHours](number(l.energy), factor)
	}
	// Zigbee's mark for no reading comes through as -327.68, and Stelpro's for a room too cold to measure as 327.65.
	if t := number(l.temperature); t.Value > -273 && t.Value < 300 {
		r.Temperature = driver.Scaled[protocol.CentiC](t, 100)
	}
	if l.kind == driver.Tank {
		state := values[l.setting.Property]
		r.On = driver.Maybe[bool]{Value: state == "ON", Known: state == "ON" || state == "OFF"}
		r.RestartsAt = driver.Just(driver.Scaled[protocol.CentiC](number(l.restartsAt), 100).Value)
		return r
	}
	r.Setpoint = driver.Scaled[protocol.CentiC](number(l.setting), 100)
	// The common converter rounds to half degrees, whatever step is declared.
	r.Scale = device.Scale{Step: max(l.setting.Step, 0.5), Least: protocol.CentiC(100 * l.setting.Min), Most: protocol.CentiC(100 * l.setting.Max)}
	mode, _ := values[l.mode.Property].(string)
	preset, _ := values["preset"].(string)
	r.Preset = driver.PresetOf(mode, preset)
	r.Ungoverned = !slices.Contains([]string{"", "heat", "auto", "emergency_heating"}, mode) || values[l.occupancy.Property] == "unoccupied"
	if demand := number(l.demand); demand.Known {
		r.Duty = driver.Just(min(max(demand.Value/l.fullDemand, 0), 1))
	} else if running, ok := values[l.running.Property].(string); ok {
		r.Duty = driver.Just(map[string]float64{"heat": 1, "cool": 1}[running])
	}
	return r
}

func (p *port) Write(ctx context.Context, order driver.Order) error {
	name, l, err := p.find(ctx)
	if err != nil {
		return err
	}
	p.askedAt = time.Time{}
	if order.Preset != "" {
		mode, preset := driver.SplitPreset(order.Preset)
		both := map[string]any{l.mode.Property: mode, "preset": preset}
		maps.DeleteFunc(both, func(_ string, value any) bool { return value == "" })
		return p.bridge.publish(ctx, name+"/set", both)
	}
	var setting any = order.Setpoint.C()
	if l.kind == driver.Tank {
		setting = map[bool]string{true: "ON", false: "OFF"}[order.On]
	}
	return p.bridge.publish(ctx, name+"/set", map[string]any{l.setting.Property: setting})
}
