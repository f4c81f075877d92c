package zigbee

import (
	"math"
	"slices"
	"testing"
)

func TestDemandIsAShareOfFullPower(t *testing.T) {
	for _, c := range []struct {
		vendor, exposed string
		shown, duty     float64
	}{
		{"Sinopé", "pi_heating_demand", 39, 0.39},
		{"Stelpro", "pi_heating_demand", 39, 1},
		{"Stelpro", "running_state", 3, 0.08}, // it is called idle under a tenth
	} {
		var d listed
		d.Definition.Vendor, d.Definition.Exposes = c.vendor, features{{Type: "climate", Features: features{{Name: c.exposed, Property: c.exposed}}}}
		l := d.layout()
		if r := l.read(map[string]any{"pi_heating_demand": c.shown, "running_state": "idle"}); math.Abs(r.Duty.Value-c.duty) > 0.01 {
			t.Errorf("%+v reads %+v", c, r.Duty)
		}
	}
}

func TestMarksAreNotTemperatures(t *testing.T) {
	l := layout{temperature: feature{Property: "local_temperature"}}
	for shown, known := range map[float64]bool{-327.68: false, 327.65: false, 327.67: false, -5: true, 90: true} {
		if r := l.read(map[string]any{"local_temperature": shown}); r.Temperature.Known != known {
			t.Errorf("%v reads %+v", shown, r.Temperature)
		}
	}
}

func TestAThermostatWithNoMeterIsAskedWhetherItRuns(t *testing.T) {
	l := layout{running: feature{Property: "running_state"}}
	if !slices.ContainsFunc(l.draw(), func(f feature) bool { return f.Property == "running_state" }) {
		t.Errorf("it is asked for %+v", l.draw())
	}
}
