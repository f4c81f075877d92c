package homeassistant_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/homeassistant"
)

func holding(t *testing.T, id, state, attributes string) *homeassistant.Instance {
	return holdingIn(t, "°C", id, state, attributes)
}

// holdingIn returns an instance that has one entity.
func holdingIn(t *testing.T, unit, id, state, attributes string) *homeassistant.Instance {
	entity := fmt.Sprintf(`{"entity_id":%q,"state":%q,"attributes":{%s}}`, id, state, attributes)
	answers := map[string]string{"/api/config": `{"unit_system":{"temperature":"` + unit + `"}}`, "/api/states": "[" + entity + "]", "/api/states/" + id: entity}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write([]byte(answers[r.URL.Path])) }))
	t.Cleanup(server.Close)
	h, err := homeassistant.New(homeassistant.Settings{URL: server.URL, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

func TestAnUnknownStateIsNotOff(t *testing.T) {
	for id, inReach := range map[string]bool{"switch.a": false, "climate.a": false, "water_heater.a": true} {
		if r, err := holding(t, id, "unknown", "").Open(driver.Target{Address: id}).Read(t.Context()); (err == nil) != inReach {
			t.Errorf("%s reads %+v, %v", id, r, err)
		}
	}
}

func TestAHeatPumpThatChoosesItsModeIsCounted(t *testing.T) {
	const attributes = `"hvac_modes":["off","heat","cool","auto","heat_cool"],"temperature":21,"current_temperature":18`
	for state, duty := range map[string]driver.Maybe[float64]{"auto": driver.Just(1.0), "heat_cool": driver.Just(1.0), "heat": {}, "off": {}} {
		if r, err := holding(t, "climate.a", state, attributes).Open(driver.Target{Address: "climate.a"}).Read(t.Context()); err != nil || r.Duty != duty {
			t.Errorf("in %s it reads %+v, %v", state, r, err)
		}
	}
}

func TestAnAssumedStateIsUnfit(t *testing.T) {
	if found, err := holding(t, "switch.a", "off", `"assumed_state":true`).List(t.Context()); len(found) != 1 || found[0].Unfit == "" {
		t.Errorf("it lists %+v, %v", found, err)
	}
}

func TestEachModeIsAPreset(t *testing.T) {
	preset := func(state string) string {
		r, _ := holding(t, "climate.a", state, `"temperature":21,"preset_mode":"none"`).Open(driver.Target{Address: "climate.a"}).Read(t.Context())
		return r.Preset
	}
	if preset("heat") == preset("auto") {
		t.Error("a setpoint that one mode keeps would pass for the resident's")
	}
}

func TestAScheduleIsResumedByItsModeOrItsPreset(t *testing.T) {
	calls := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 {
			calls <- r.URL.Path + string(body)
		}
		_, _ = io.WriteString(w, `{"unit_system":{"temperature":"°C"},"entity_id":"climate.a","state":"heat","attributes":{"preset_mode":"manual"}}`)
	}))
	defer server.Close()
	h, _ := homeassistant.New(homeassistant.Settings{URL: server.URL, Token: "token"})
	port := h.Open(driver.Target{Address: "climate.a"})
	_, _ = port.Read(t.Context())
	for preset, want := range map[string]string{
		"auto/manual":   `set_hvac_mode{"entity_id":"climate.a","hvac_mode":"auto"}`,
		"heat/Schedule": `set_preset_mode{"entity_id":"climate.a","preset_mode":"Schedule"}`,
	} {
		if err := port.Write(t.Context(), driver.Order{Preset: preset}); err != nil {
			t.Fatal(err)
		} else if got := <-calls; got != "/api/services/climate/"+want {
			t.Errorf("for %s it calls %s", preset, got)
		}
	}
}

func TestAScheduleIsResumedByWhatDiffers(t *testing.T) {
	for shown, want := range map[string]string{"heat/Manual": "hvac_mode preset_mode ", "auto/Manual": "preset_mode ", "heat/Program": "hvac_mode "} {
		var mu sync.Mutex
		state, calls := shown, ""
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			if name, ok := strings.CutPrefix(r.URL.Path, "/api/services/climate/set_"); ok {
				state, calls = "auto/Program", calls+name+" "
			}
			mode, preset := driver.SplitPreset(state)
			_, _ = fmt.Fprintf(w, `{"unit_system":{"temperature":"°C"},"entity_id":"climate.a","state":%q,"attributes":{"preset_mode":%q}}`, mode, preset)
		}))
		h, err := homeassistant.New(homeassistant.Settings{URL: server.URL, Token: "token"})
		if err != nil {
			t.Fatal(err)
		}
		port := h.Open(driver.Target{Address: "climate.a"})
		for range 2 { // the second follows what may be an echo
			_, unread := port.Read(t.Context())
			err = errors.Join(err, unread, port.Write(t.Context(), driver.Order{Preset: "auto/Program"}))
		}
		h.Close()
		if server.Close(); err != nil || calls != want+want {
			t.Errorf("from %s it sets %s: %v", shown, calls, err)
		}
	}
}

func TestAChangeOfUnitsMovesNoTemperature(t *testing.T) {
	var mu sync.Mutex
	var system, attributes, order string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if body, _ := io.ReadAll(r.Body); len(body) > 0 {
			order = string(body)
		}
		_, _ = fmt.Fprintf(w, `{"unit_system":{"temperature":%q},"entity_id":"climate.a","state":"heat","attributes":{%s}}`, system, attributes)
	}))
	defer server.Close()
	h, _ := homeassistant.New(homeassistant.Settings{URL: server.URL, Token: "token"})
	port := h.Open(driver.Target{Address: "climate.a"})
	const celsius, fahrenheit = `"temperature":20,"current_temperature":25`, `"temperature":68,"current_temperature":77`
	// An entity may be converted at once, or only at its next update.
	for _, step := range [][2]string{{"°C", celsius}, {"°F", fahrenheit}, {"°C", fahrenheit}, {"°C", fahrenheit}, {"°C", celsius}, {"°F", celsius}, {"°F", celsius}, {"°F", fahrenheit}} {
		mu.Lock()
		system, attributes = step[0], step[1]
		mu.Unlock()
		r, unread := port.Read(t.Context())
		err := errors.Join(unread, port.Write(t.Context(), driver.Order{Setpoint: 1500}))
		mu.Lock()
		if want := map[string]string{"°C": ":15}", "°F": ":59}"}[system]; err != nil || r.Setpoint.Value != 2000 || r.Temperature.Value != 2500 || !strings.HasSuffix(order, want) {
			t.Errorf("at %v it reads %v and %v, and orders %s: %v", step, r.Setpoint, r.Temperature, order, err)
		}
		mu.Unlock()
	}
}

// afterARestart reads an entity that is set to 20 °C with a port that is told its earlier range.
func afterARestart(t *testing.T, was driver.Settable, id, system, unit string, most float64) driver.Reading {
	in := func(c float64) float64 { return map[string]float64{"°C": c, "°F": math.Round(32 + 1.8*c)}[unit] }
	shown := fmt.Sprintf(`"temperature":%g,"min_temp":%g,"max_temp":%g`, in(20), in(7), in(most))
	r, err := holdingIn(t, system, id, "heat", shown).Open(driver.Target{Address: id, Settable: was}).Read(t.Context())
	if err != nil || r.Setpoint.Value != 2000 {
		t.Errorf("after %+v, in a system of %s, %s with %s reads %v: %v", was, system, id, shown, r.Setpoint, err)
	}
	return r
}

func TestARestartInAChangeOfUnitsMovesNoTemperature(t *testing.T) {
	names := []string{"°C", "°F"}
	for _, id := range []string{"climate.a", "water_heater.a"} {
		for _, most := range []float64{25, 35, 60, 75, 110} {
			for _, was := range names {
				scale := afterARestart(t, driver.Settable{}, id, was, was, most).Scale
				for _, system := range names {
					for _, entity := range []string{was, system} {
						afterARestart(t, driver.Settable{Least: scale.Least, Most: scale.Most}, id, system, entity, most)
					}
				}
			}
		}
	}
}

func TestARangeThatChangedWhileTheHubWasStoppedIsNoChangeOfUnits(t *testing.T) {
	afterARestart(t, driver.Settable{Least: 700, Most: 3500}, "climate.a", "°C", "°C", 95)
	afterARestart(t, driver.Settable{Least: 700, Most: 9500}, "climate.a", "°F", "°F", 35)
}
